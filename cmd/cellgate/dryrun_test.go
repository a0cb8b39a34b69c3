package main

import (
	"crypto/sha256"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/ferrowise/cellgate/internal/command"
	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/tools/lab"
	"github.com/ferrowise/cellgate/internal/tools/lab/labtest"
)

// Each command that has --dry-run has a line here, with its exit status. The first kind goes to the leader.
var (
	askedDryRuns = map[string]int{
		"upgrade finalize":      0,
		"cell move 17 --home e": 0, "site evacuate c": 0, "site restore c": 0, "rebalance": 0, "hold --reason x": 0, "release": 0, "stop": 0,
		"store add store-a1": 0, "store drain store-a1": 0, "store retire store-a1": 3, "site add a": 0, "site drain a": 0, "site retire a": 3,
		"cell force 17": 3, "cell force --all": 3, "cell sign-off --all --reason x": 3, "cell sign-off 17 --reason x": 3, "recover": 3, "found": 3, "backup stop": 0,
		"apply LAB/own.yaml --rotate-token wallet": 0,
		"quarantine retry 1":                       3, "quarantine drop 1": 3,
	}
	localDryRuns = map[string]int{
		"cell accept 17 --name HOME --dir LAB": 1, "cell discard 17 --name HOME --dir LAB": 0, "import LAB/accounts.csv": 0,
		"cell revive 17 --name HOME --dir LAB": 1, "resend LAB/requests.jsonl --dir LAB": 0,
		"init LAB/sites.yaml --out LAB/first": 0, "init LAB/sites.yaml --out LAB/prod --new-ca --rotate-token wallet --revoke a-store-1": 0,
	}
)

func TestEveryDryRunIsTried(t *testing.T) {
	lines := slices.AppendSeq(slices.Collect(maps.Keys(askedDryRuns)), maps.Keys(localDryRuns))
	var visit func(*cobra.Command)
	visit = func(cmd *cobra.Command) {
		tries := func(line string) bool { return strings.HasPrefix("cellgate "+line+" ", cmd.CommandPath()+" ") }
		if cmd.Flags().Lookup("dry-run") != nil && !slices.ContainsFunc(lines, tries) {
			t.Errorf("no test tries %s --dry-run", cmd.CommandPath())
		}
		for _, sub := range cmd.Commands() {
			visit(sub)
		}
	}
	visit(rootCommand())
}

func TestNoDryRunChangesAnything(t *testing.T) {
	l := labtest.Up(t, lab.Options{})
	o := operator{t, l.Dir()}
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	fill := strings.NewReplacer("LAB", l.Dir(), "HOME", o.cell(17).Wanted.Home)
	run := func(line string, code int) {
		var out strings.Builder
		root := rootCommand()
		root.SetArgs(strings.Fields(fill.Replace(line)))
		root.SetOut(&out)
		root.SetErr(&out)
		if got := command.Execute(t.Context(), root); got != code {
			t.Errorf("%s exited with %d: %s", line, got, &out)
		}
	}
	cfg, err := l.Config()
	check(err)
	own := "sites:\n"
	for _, site := range sitesOf(cfg).Sites {
		host := func(h config.Host) string { return fmt.Sprintf("{host: %s, name: %s}", h.Host, h.Name) }
		own += fmt.Sprintf("- {name: %s, controller: %s, stores: [%s], gateways: [%s]}\n", site.Name, host(site.Controller), host(site.Stores[0]), host(site.Gateways[0]))
	}
	check(os.WriteFile(filepath.Join(l.Dir(), "own.yaml"), []byte(own), 0o600))
	// Running members write of their own accord, but whatever they commit for an operator is an event.
	for line, code := range askedDryRuns {
		run(line+" --dry-run --by rehearsal --dir LAB", code)
	}
	run("hold --reason x --by earnest --dir LAB", 0)
	if events := o.types("events", 0, "earnest"); strings.Contains(events, "rehearsal") {
		t.Errorf("a dry run was committed:\n%s", events)
	}

	if now, err := l.Config(); err != nil || now.Revision != cfg.Revision {
		t.Errorf("a dry run has changed the folder: %v", err)
	}

	info, err := l.Info()
	check(err)
	for _, n := range info.Nodes {
		check(l.Kill(n.Name))
	}
	sites := "sites:\n"
	for i, name := range "abcde" {
		sites += fmt.Sprintf("- {name: %c, controller: 127.209.0.%d, stores: [127.209.0.%[2]d]}\n", name, i+1)
	}
	check(os.WriteFile(filepath.Join(l.Dir(), "sites.yaml"), []byte(sites), 0o600))
	check(os.WriteFile(filepath.Join(l.Dir(), "accounts.csv"), []byte("id,balance\nann,5\n"), 0o600))
	check(os.WriteFile(filepath.Join(l.Dir(), "requests.jsonl"), []byte(`{"token":"wallet","method":"PUT","path":"/v1/accounts/ann","status":201}`), 0o600))
	run("init LAB/sites.yaml --out LAB/prod", 0)
	before := sumsUnder(t, l.Dir())
	for line, code := range localDryRuns {
		run(line+" --dry-run", code)
		if !maps.Equal(before, sumsUnder(t, l.Dir())) {
			t.Fatalf("%s --dry-run changed a file", line)
		}
	}
}

// sumsUnder leaves out the logs of a lab's processes.
func sumsUnder(t *testing.T, dir string) map[string][sha256.Size]byte {
	sums := map[string][sha256.Size]byte{}
	err := filepath.WalkDir(dir, func(path string, e fs.DirEntry, err error) error {
		var data []byte
		if path == filepath.Join(dir, "logs") {
			return filepath.SkipDir
		}
		if err == nil && e.Type().IsRegular() {
			data, err = os.ReadFile(path)
		}
		sums[path] = sha256.Sum256(data)
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return sums
}
