package main

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"github.com/ferrowise/cellgate/client"
	"github.com/ferrowise/cellgate/internal/command"
	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/tools/lab"
	"github.com/ferrowise/cellgate/internal/tools/lab/labtest"
)

func TestMain(m *testing.M) { labtest.Main(m) }

// operator types commands at a lab.
type operator struct {
	*testing.T
	dir string
}

// types runs a command line, which must exit with code and print something like
// want, and returns its standard output.
func (o operator) types(line string, code int, want string) string {
	o.Helper()
	var out, errs strings.Builder
	root := rootCommand()
	root.SetArgs(append(strings.Fields(line), "--dir", o.dir))
	root.SetOut(&out)
	root.SetErr(&errs)
	if got := command.Execute(o.Context(), root); got != code || !regexp.MustCompile(want).MatchString(out.String()+errs.String()) {
		o.Fatalf("cellgate %s exited with %d, want %d and %q:\n%s%s", line, got, code, want, &out, &errs)
	}
	return out.String()
}

// awaits runs a command line until it prints something like want.
func (o operator) awaits(line, want string) {
	o.Helper()
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		if regexp.MustCompile(want).MatchString(o.types(line, 0, "")) {
			return
		}
	}
	o.types(line, 0, want)
}

func (o operator) cell(id int) (c admin.Cell) {
	o.Helper()
	if err := json.Unmarshal([]byte(o.types(fmt.Sprint("cell show --json ", id), 0, "")), &c); err != nil {
		o.Fatal(err)
	}
	return c
}

func TestAnOperatorsDay(t *testing.T) {
	l := labtest.Up(t, lab.Options{})
	o := operator{t, l.Dir()}
	o.types("status", 0, `Leader +controller-`)
	o.types("locate user-1", 0, `Cell +161\n`)
	for _, mistake := range []string{"stats", "store drian x", "cell show", "cell show 256", "cell move 17 --home z", "hold", "cell force 17", "cell force 17 --all --dry-run", "cell force --all --store store-a1 --dry-run", "cell sign-off --reason x", "status --jsn", "events --since -1m", "events --operators --cell 1", "top --limit 0"} {
		o.types(mistake, 2, "^cellgate: ")
	}
	o.types("cell move 17 --home a --standby a", 3, "two sites")
	o.types("cell move 17 --home e --if-epoch 9999", 3, "not 9999")

	before := o.cell(17).Wanted
	o.types("cell move 17 --home e --dry-run --json", 0, `"warnings":\[\],"cells":\[17\],"dry_run":true`)
	if after := o.cell(17).Wanted; after != before {
		t.Errorf("a dry run changed %v to %v", before, after)
	}
	o.types("cell move 17 --home e --by ana", 0, "Done in")
	if c := o.cell(17); c.Wanted.Home != "store-e1" {
		t.Errorf("after the move: %+v", c)
	}
	o.types("events --cell 17", 0, `isolated .* operator, asked by ana`)

	o.awaits("status --json", `"if_lost":.*"measured":true,"state_bytes":[0-9]+,"free_bytes":[1-9]`)

	accounts := filepath.Join(t.TempDir(), "new.csv")
	if err := os.WriteFile(accounts, []byte("id,balance\nann,900000000000\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	o.types("import --expect-count 1 --expect-total 900000000000 "+accounts, 0, "1 opened")
	o.types("events --operators", 0, `(?s)ana: move.*"new.csv" begins: 1 accounts, 900000000000 in all.*is complete: 1 opened`)
	o.awaits("events --operators", `admin token: POST /v1/admin/import .* at least 1, for an amount of 900000000000\n`)

	info, err := l.Info()
	if err != nil {
		t.Fatal(err)
	}
	caller, err := client.New(client.Config{Gateways: []string{info.Gateways()[0].URL}, Token: info.Token})
	if err != nil {
		t.Fatal(err)
	}
	defer caller.Close()
	if _, err := caller.Transfer(t.Context(), "ann", "shop", 1); err != nil {
		t.Fatal(err)
	}
	o.awaits("top", `(?s)PAYER\n[^\n]*"ann".*PAYEE\n[^\n]*"shop".*TOKEN\n[^\n]*"wallet"`)

	o.types("hold --reason disks --by bo", 0, "Recorded")
	o.types("site evacuate c --timeout 300ms", 1, `(?s)a hold covers.*The work goes on`)
	o.types("status", 0, `(?s)by "bo": "disks".*Under way +evacuate c`)
	o.types("stop", 0, "no longer being evacuated")
	o.types("release", 0, "Recorded")
	o.types("site restore c --dry-run", 0, "Dry run")

	o.types("hold --reason test --failover", 0, "Recorded")
	if err := l.Kill("store-e1"); err != nil {
		t.Fatal(err)
	}
	for deadline := time.Now().Add(time.Minute); !o.cell(17).Closed && time.Now().Before(deadline); {
		time.Sleep(50 * time.Millisecond)
	}
	o.types("status --check", 1, "TAKE NO WRITES")
	o.types("verify --cpu 100", 4, `Skipped .* on store-e1: the store is dead`)
}

// Each line of each example must name a command, and give it flags and arguments that it takes.
func TestExamplesInHelpParse(t *testing.T) {
	var visit func(*cobra.Command)
	visit = func(cmd *cobra.Command) {
		if cmd.Example == "" && !cmd.HasSubCommands() && !cmd.Hidden {
			t.Errorf("%s has no example", cmd.CommandPath())
		}
		for _, line := range regexp.MustCompile(`(?m)^ +cellgate ([^#|&>\\\n]*)`).FindAllStringSubmatch(cmd.Example, -1) {
			_, err := parseLine(line[1])
			if err != nil {
				t.Errorf("cellgate %s: %v", line[1], err)
			}
		}
		for _, sub := range cmd.Commands() {
			visit(sub)
		}
	}
	visit(rootCommand())
}
