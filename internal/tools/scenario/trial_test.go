package scenario

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/tools/lab/labtest"
)

func TestMain(m *testing.M) { labtest.Main(m) }

func write(t *testing.T, path, text string) string {
	t.Helper()
	if err := os.WriteFile(path, []byte(text), 0o700); err != nil {
		t.Fatal(err)
	}
	return path
}

// listHosts makes up 17 hosts on loopback addresses. The last two send the load.
func listHosts() (hosts []string, list string) {
	network := fmt.Sprintf("127.%d.%d.", 10+rand.N(200), rand.N(250))
	add := func(site, role string) {
		hosts = append(hosts, fmt.Sprint(network, len(hosts)+1))
		list += fmt.Sprintln(hosts[len(hosts)-1], site, role)
	}
	for _, site := range []string{"a", "b", "c", "d", "e"} {
		for _, role := range []string{"controller", "store", "gateway"} {
			add(site, role)
		}
	}
	add("-", "load")
	add("-", "load")
	return hosts, list
}

const loopbackPlan = `{
  "users": 1000, "entries": 2000, "gateways": 6, "rate": 100, "probe_every": "3s", "seconds": 16, "steady": [1, 4],
  "aims": {"outage_ms": 1, "answered_percent": 1, "read_p99_ms": 60000, "server_cores": 100000},
  "skew_ms": 500, "consumer": true, "merchant_share": 0.1, "balance": true, "round_trips_ms": [[0,0,0,0,0],[0,0,0,0,0],[0,0,0,0,0],[0,0,0,0,0],[0,0,0,0,0]],
  "steps": [
    {"name": "a pretended cut", "do": "cut", "on": "c-store-1", "at": 1, "until": 2, "surge": 2},
    {"do": "kill-leader", "on": ".-controller", "at": 4, "until": 11},
    {"name": "site e's store frozen", "do": "freeze", "on": "e-(store|gateway).*", "lost": ["e"], "storm": 2, "at": 5, "until": 11},
    {"name": "gateways restart", "do": "restart", "on": "a-gateway-.*", "at": 12, "until": 16}
  ]
}`

// TestTrialOnManyHosts runs an operator's commands, each host's in a process of its own.
// It leaves out `align`, which would set this machine's clock, and nft is a script that keeps its input.
func TestTrialOnManyHosts(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("needs Linux's loopback addresses")
	}
	binary, dir := labtest.Binary(t), t.TempDir()
	labtest.Reserve(t)
	hosts, list := listHosts()
	cluster, rules := filepath.Join(dir, "cluster"), filepath.Join(dir, "rules")
	write(t, filepath.Join(dir, "nft"), fmt.Sprintf("#!/bin/sh\n{ cat; echo \"$@\"; } >> %q\n", rules))
	t.Setenv("PATH", dir+":"+os.Getenv("PATH"))
	t.Setenv("GOMAXPROCS", "2")
	run := func(args ...string) string {
		out, err := exec.Command(binary, append([]string{"trial"}, args...)...).CombinedOutput()
		if err != nil {
			t.Errorf("%v: %v\n%s", args, err, out)
		}
		return string(out)
	}
	on := func(hosts []string, args ...string) string {
		outs := make([]string, len(hosts))
		var commands []func() error
		for i, host := range hosts {
			work := filepath.Join(dir, host)
			commands = append(commands, func() error {
				outs[i] = run(append([]string{"--dir", cluster, "--host", host, "--data", work + "/data", "--work", work}, args...)...)
				return nil
			})
		}
		if _ = together(commands...); t.Failed() && args[0] != "stop" {
			t.FailNow()
		}
		return strings.Join(outs, "")
	}
	run("configure", write(t, filepath.Join(dir, "hosts"), list), write(t, filepath.Join(dir, "plan"), loopbackPlan), "--out", cluster)
	t.Cleanup(func() { on(hosts, "stop") })
	on(hosts, "seed")
	on(hosts, "start")
	on(hosts[:1], "ready")
	out := on(hosts, "run", "--start", fmt.Sprint(time.Now().Unix()+10))
	t.Log(out)
	for _, want := range []string{
		`processes: gateway 6, controller 5, store 5`, `served/s mean [1-9]`, `(?m)^ store +\d+/\d+ .* \| \d+/\d+ [1-9]\d*$`, `(?m)^ load +\d`,
		`cut 127\S+ at 0\.`, `froze e-\S+ at 0\.\d+, and 1 more`, `killed .-controller after it isolated cell`, `moves: .*store_dead \d+`,
		`cells' longest wait: slowest`, `cell \d+: .* via [a-d]; .1\(\d+\)\+.1`, `write latency above floor: p50`, `check: PASS`,
		`cell \d+: \S+ via [a-d] = `, `MISSED outage of site e`, `met +answered`, `met +server cores: [1-9]`, `survivors' p99 ms: read [1-9]`,
		`first write of the [1-9]\d* cells that waited for a move: \d\S+/\S+/\d`, `(?m)^  time +\d`, `events: [1-9]\d*, of which 0 out`,
	} {
		if !regexp.MustCompile(want).MatchString(out) {
			t.Errorf("the report lacks %s", want)
		}
	}
	if reports, _ := filepath.Glob(filepath.Join(dir, hosts[15], "reports", "*", "*")); len(reports) != 5 {
		t.Errorf("the report's folder has %v", reports)
	}
	if strings.Contains(out, "MISSING") {
		t.Error("something is missing from the report")
	}
	// Site c's store must drop site a's member, and neither its own site's nor a load host.
	text, _ := os.ReadFile(rules)
	if got := string(text); !strings.Contains(got, hosts[0]+",") || strings.Contains(got, hosts[6]) || strings.Contains(got, hosts[15]) || !strings.Contains(got, "delete table") {
		t.Errorf("nft got:\n%s", got)
	}
}

func TestAWrongTrialIsRefusedAndWritesNothing(t *testing.T) {
	_, list := listHosts()
	for _, c := range []struct{ old, new, want string }{
		{`"storm"`, `"strom"`, `unknown field "strom"`},
		{`"users": 1000`, `"users": "1000"`, `"users" must be a whole number`},
		{`"users": 1000`, `"users": null`, `needs "users" above zero`},
		{list, "# nothing", "no line of HOST SITE ROLE"},
		{`"freeze"`, `"melt"`, "must be one of"},
		{`"freeze"`, `"wipe"`, "only for stores"},
		{`"balance": true`, `"standbys": 3`, "standbys"},
		{`"merchant_share": 0.1`, `"merchant_share": 10`, "share must be"},
		{`"until": 16`, `"until": 17`, "within the run"},
		{`"c-store-1"`, `"c-store"`, "whole name"},
		{`"c-store-1"`, `"("`, `"on"`},
		{`["e"]`, `["f"]`, "not a site"},
		{`"surge"`, `"storm"`, "one storm"},
		{`"3s"`, `"3"`, "probe_every"},
		{`"balance": true`, `"workload": "idle"`, "unknown workload"},
		{`"balance": true`, `"probe_hosts": 2`, "fewer than the load hosts"},
		{`"do": "cut"`, `"do": "block-push"`, "only a lab"},
		{"a store", "a shop", "HOST SITE ROLE"},
		{"a gateway", "a controller", "5 controllers in all"},
		{"a store", "f store", `site "a" has no stores`},
	} {
		dir := t.TempDir()
		hosts := write(t, filepath.Join(dir, "hosts"), strings.Replace(list, c.old, c.new, 1))
		plan := write(t, filepath.Join(dir, "plan"), strings.Replace(loopbackPlan, c.old, c.new, 1))
		err := Configure(hosts, plan, filepath.Join(dir, "out"), nil, t.Output())
		if _, statErr := os.Stat(filepath.Join(dir, "out")); err == nil || !strings.Contains(err.Error(), c.want) || statErr == nil {
			t.Errorf("%s gave %v, and the folder %v", c.new, err, statErr)
		}
	}
}

func TestTheShippedPlansAreValid(t *testing.T) {
	_, list := listHosts()
	// The full-size plan keeps two load hosts for probes, and its gateways need routers.
	list += "127.0.9.1 - load\n127.0.9.2 a router\n127.0.9.3 b router\n127.0.9.4 c router\n127.0.9.5 d router\n127.0.9.6 e router\n"
	plans, _ := filepath.Glob("../../../scripts/plans/*.json")
	if len(plans) == 0 {
		t.Fatal("there are no plans")
	}
	for _, plan := range plans {
		if err := Configure(write(t, filepath.Join(t.TempDir(), "hosts"), list), plan, t.TempDir(), nil, t.Output()); err != nil {
			t.Error(err)
		}
	}
}
