// Package examples_test holds the examples, the runbook and the logs to a running lab.
package examples_test

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/lab"
	"github.com/ferrowise/cellgate/internal/tools/lab/labtest"
)

func TestMain(m *testing.M) { labtest.Main(m) }

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// find returns what a pattern's group matches in some files, and fails if that is nothing.
func find(t *testing.T, pattern, glob string) (found []string) {
	t.Helper()
	for _, path := range must(filepath.Glob(glob)) {
		for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(string(must(os.ReadFile(path))), -1) {
			found = append(found, match[1])
		}
	}
	if len(found) == 0 {
		t.Fatalf("%s has nothing like %s", glob, pattern)
	}
	return found
}

func tool(t *testing.T, name string) string {
	path, err := exec.LookPath(name)
	if err != nil {
		t.Skipf("needs %s on PATH", name)
	}
	return path
}

func run(t *testing.T, cmd *exec.Cmd) {
	t.Helper()
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%s: %v\n%s", cmd, err, out)
	}
}

// answer is a response. Its status is zero if there was none.
type answer struct {
	status int
	header http.Header
	body   string
}

func call(t *testing.T, method, url, token string) answer {
	req := must(http.NewRequestWithContext(t.Context(), method, url, nil))
	req.Header.Set("Authorization", "Bearer "+token)
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return answer{body: err.Error()}
	}
	defer resp.Body.Close()
	return answer{resp.StatusCode, resp.Header, string(must(io.ReadAll(resp.Body)))}
}

func TestEveryAlertAndEveryWaitIsInTheRunbook(t *testing.T) {
	runbook := string(must(os.ReadFile("../docs/runbook.md")))
	alerts := find(t, `alert: (\w+)`, "prometheus/alerts.yml")
	waits := find(t, `(?m)^\t\w+ += "(\w+)"`, "../internal/controller/failover/wait/*.go")
	for _, name := range append(alerts, waits...) {
		if !strings.Contains(runbook, "\n### "+name+"\n") {
			t.Errorf("docs/runbook.md has no entry for %s", name)
		}
	}
}

func TestAlertRules(t *testing.T) {
	run(t, exec.Command(tool(t, "promtool"), "test", "rules", "prometheus/alerts_test.yml"))
}

func TestOnALab(t *testing.T) {
	l := labtest.Up(t, lab.Options{})
	info := must(l.Info())
	t.Run("alerts name real metrics", func(t *testing.T) { testMetrics(t, info) })
	t.Run("dashboard", func(t *testing.T) { testDashboard(t, info) })
	t.Run("haproxy", func(t *testing.T) { testHAProxy(t, l, info) })
	t.Run("logs hold no secrets", func(t *testing.T) { testLogs(t, l, info) })
}

func testMetrics(t *testing.T, info lab.Info) {
	var scraped strings.Builder
	for _, n := range info.Nodes {
		scraped.WriteString(call(t, http.MethodGet, strings.TrimSuffix(n.MetricsURL, "/metrics")+"/metrics", "").body)
	}
	for _, name := range find(t, `\b(cellgate_\w+)`, "prometheus/alerts.yml") {
		if !strings.Contains(scraped.String(), "\n# TYPE "+name+" ") {
			t.Errorf("no node has %s", name)
		}
	}
}

// labEdge is the example before a lab.
type labEdge struct {
	t             *testing.T
	info          lab.Info
	base, cellMap string
	socket        *os.File
	process       *exec.Cmd
}

func startHAProxy(t *testing.T, info lab.Info) *labEdge {
	_, _, _ = tool(t, "haproxy"), tool(t, "curl"), tool(t, "jq")
	listener := must(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0"))
	defer listener.Close()
	// The listener's own File would make the socket block at each start of a process, and so hang the last one.
	own := must(listener.(*net.TCPListener).File())
	defer own.Close()
	socket := os.NewFile(uintptr(must(unix.FcntlInt(own.Fd(), unix.F_DUPFD_CLOEXEC, 0))), "edge")
	e := &labEdge{t: t, info: info, base: "http://" + listener.Addr().String(), cellMap: emptyMap(t), socket: socket}
	t.Cleanup(func() { _ = e.socket.Close() })
	if !e.follow() {
		t.Fatal("no gateway gave a map")
	}
	return e
}

// follow updates the map, and replaces the process if that is called for, as the manual does.
func (e *labEdge) follow() (reloaded bool) {
	update, proxy := exec.Command("haproxy/update-map.sh", e.cellMap), exec.CommandContext(e.t.Context(), "haproxy", "-f", "haproxy/haproxy.cfg", "-n", "100")
	update.Env = append(os.Environ(), "CELLGATE_TOKEN="+e.info.Token)
	proxy.Env, proxy.ExtraFiles, proxy.Stderr = []string{"LISTEN=fd@3", "PLAIN_HTTP=yes", "CELL_MAP=" + e.cellMap}, []*os.File{e.socket}, e.t.Output()
	for _, n := range e.info.Nodes {
		if n.AdminURL == "" && n.URL != "" {
			update.Args = append(update.Args, n.URL)
			proxy.Env = append(proxy.Env, "GATEWAY_"+strings.ToUpper(n.Site)+"="+must(url.Parse(n.URL)).Host)
		}
	}
	if update.Run() != nil {
		return false
	}
	if e.process != nil {
		proxy.Args = append(proxy.Args, "-sf", fmt.Sprint(e.process.Process.Pid))
	}
	e.process = must(proxy, proxy.Start())
	e.t.Cleanup(func() { _ = proxy.Wait() })
	return true
}

func testHAProxy(t *testing.T, l *lab.Lab, info lab.Info) {
	proxy := startHAProxy(t, info)
	base := proxy.base
	cells := must(l.Status(t.Context())).Cells
	// await opens an account until that succeeds through a gateway in a fitting site.
	await := func(id string, fits func(site string) bool) {
		t.Helper()
		for deadline := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
			a := call(t, http.MethodPut, base+"/v1/accounts/"+url.PathEscape(id), info.Token)
			if a.status/100 == 2 && fits(strings.TrimSuffix(a.header.Get("Edge-Gateway"), "1")) {
				return
			} else if time.Now().After(deadline) {
				t.Fatalf("%q, whose home was %s: %+v", id, cells[cell.Of(id)].Home, a)
			}
		}
	}
	var inC string
	for i := 0; i < 20 || inC == ""; i++ {
		id := fmt.Sprint([]string{"user-", "a/b c+é?"}[i%2], i)
		home := cells[cell.Of(id)].Home
		await(id, func(site string) bool { return site == home })
		// The fallback takes the gateways in turn, so it is never right twice running.
		if a := call(t, http.MethodGet, base+"/v1/accounts/"+url.PathEscape(id)+"/entries?limit=1", info.Token); a.header.Get("Edge-Gateway") != home+"1" {
			t.Errorf("%q, whose home is %s: %+v", id, home, a)
		}
		if home == "c" {
			inC = id
		}
	}
	// A frozen gateway still accepts connections, so only its checks show that it is dead.
	if err := l.Pause("gateway-c1"); err != nil {
		t.Fatal(err)
	}
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); {
		hasty := http.Client{Timeout: time.Second}
		if resp, err := hasty.Get(base + "/v1/accounts/" + url.PathEscape(inC)); err == nil {
			_ = resp.Body.Close()
			break
		}
	}
	old := proxy.process
	must(0, os.Remove(proxy.cellMap)) // The map then counts as changed.
	if !proxy.follow() {
		t.Fatal("HAProxy was not reloaded")
	}
	_, _ = old.Process.Kill(), old.Wait() // So that the new one takes the next call.
	if a := call(t, http.MethodGet, base+"/v1/accounts/"+url.PathEscape(inC), info.Token); a.status != http.StatusOK {
		t.Errorf("just after a reload, with a dead gateway: %+v", a)
	}
	if err := l.Resume("gateway-c1"); err != nil {
		t.Fatal(err)
	}
	await(inC, func(site string) bool { return site == "c" })

	if err := l.Cut("c"); err != nil {
		t.Fatal(err)
	}
	await(inC, func(site string) bool { return site != "c" })
	if err := l.Heal(); err != nil {
		t.Fatal(err)
	}
	await(inC, func(site string) bool { return site == "c" })
}

func testLogs(t *testing.T, l *lab.Lab, info lab.Info) {
	secrets := []string{info.Token, info.AdminToken, "PRIVATE KEY"}
	err := filepath.WalkDir(l.Dir(), func(path string, entry os.DirEntry, err error) error {
		if err != nil || entry.IsDir() && entry.Name() == "data" {
			return filepath.SkipDir
		}
		if ext := filepath.Ext(path); ext == ".pem" || ext == ".key" {
			if _, key, ok := strings.Cut(string(must(os.ReadFile(path))), "PRIVATE KEY-----\n"); ok {
				secrets = append(secrets, strings.Fields(key)[0])
			}
		}
		return nil
	})
	if err != nil || len(secrets) < len(info.Nodes) {
		t.Fatalf("found %d secrets: %v", len(secrets), err)
	}
	// Mistakes are what gets logged: the wrong kind of token, or one in the wrong place.
	for _, n := range info.Nodes {
		for _, token := range secrets[:2] {
			if base := n.URL + n.AdminURL; base != "" {
				call(t, http.MethodPost, base+"/v1/changes?token="+token, token)
				call(t, http.MethodGet, base+"/v1/accounts/x?token="+token, token+"x")
			}
		}
	}
	if err := l.Down(); err != nil {
		t.Fatal(err)
	}
	for _, n := range info.Nodes {
		log := string(must(os.ReadFile(n.Log)))
		for i, secret := range secrets {
			if log == "" || strings.Contains(log, secret) {
				t.Fatalf("the log of %s is empty, or has secret %d", n.Name, i)
			}
		}
	}
}
