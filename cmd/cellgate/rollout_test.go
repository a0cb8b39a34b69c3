package main

import (
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/cell/celltest"
	"github.com/ferrowise/cellgate/internal/tools/lab"
	"github.com/ferrowise/cellgate/internal/tools/lab/labtest"
)

// keepFiles returns a function that puts a lab's files back as they are now.
func keepFiles(t *testing.T, l *lab.Lab, names ...string) (restore func()) {
	texts := make(map[string][]byte)
	for _, name := range names {
		text, err := os.ReadFile(filepath.Join(l.Dir(), name))
		noError(t, err)
		texts[name] = text
	}
	return func() {
		for name, text := range texts {
			noError(t, os.WriteFile(filepath.Join(l.Dir(), name), text, 0o600))
		}
	}
}

func TestStatusNamesOldConfigurationsAndMachines(t *testing.T) {
	t.Parallel()
	l := labtest.Up(t, lab.Options{DelayScale: lab.NoDelay})
	o := operator{t, l.Dir()}
	noError(t, l.IssueKeys(config.Changes{RotateTokens: []config.TokenKind{config.WalletToken}}))
	o.retypes("status", 0, `config_old: .*: controller-a, controller-b.* and 10 more\n`)

	// Two machines are passed over when the files are copied.
	restore := keepFiles(t, l, "site-b-gateways.yaml", "certs/gateway-b1.pem", "site-c-gateways.yaml")
	noError(t, errors.Join(l.Kill("gateway-b1"), l.Kill("gateway-c1"), l.UpdateKeys(config.Changes{Revoke: []string{"gateway-b1"}})))
	restore()
	noError(t, errors.Join(l.Start("gateway-b1"), l.Start("gateway-c1")))
	o.retypes("status", 0, `config_old: .*: gateway-c1\n`)
	o.retypes("status", 0, `machine_refused: .*: gateway-b1 from 127\.`)
}

// replaceStore puts another store in the place of store-a1.
func replaceStore(cfg *config.Cluster) *config.Node {
	n := &cfg.Nodes[slices.IndexFunc(cfg.Nodes, func(n config.Node) bool { return n.Name == "store-a1" })]
	n.Name, n.ID = "store-a9", 99
	return n
}

func sitesOf(cfg *config.Cluster) *config.Spec {
	spec := &config.Spec{Sites: make([]config.SiteSpec, celltest.Sites)}
	for _, n := range cfg.Nodes {
		switch site, host := &spec.Sites[n.Site], (config.Host{Host: n.Host(), Name: n.Name}); n.Role {
		case cell.RoleController:
			site.Name, site.Controller = n.SiteName, host
		case cell.RoleStore:
			site.Stores = append(site.Stores, host)
		case cell.RoleRouter:
			site.Routers = append(site.Routers, host)
		case cell.RoleGateway:
			site.Gateways = append(site.Gateways, host)
		}
	}
	return spec
}

func awaitMetric(t *testing.T, n lab.Node, line string) {
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
		answer, err := http.Get(strings.TrimSuffix(n.MetricsURL, "/metrics") + "/metrics")
		noError(t, err)
		text, err := io.ReadAll(answer.Body)
		noError(t, errors.Join(err, answer.Body.Close()))
		if strings.Contains(string(text), "\n"+line+"\n") {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("%s does not have %s", n.Name, line)
		}
	}
}

func TestAStoreLeavesOnlyOnceItIsRetired(t *testing.T) {
	t.Parallel()
	l := labtest.Up(t, lab.Options{Routers: 1, DelayScale: lab.NoDelay})
	o := operator{t, l.Dir()}
	cfg, err1 := l.Config()
	info, err2 := l.Info()
	noError(t, errors.Join(err1, err2))
	replaceStore(cfg).Address = "another-host:7100" // It is only planned, never dialled.
	spec := sitesOf(cfg)
	if _, err := admin.PlanInit(t.Context(), spec, l.Dir(), config.Changes{}); err == nil || !strings.Contains(err.Error(), "no longer has store-a1") {
		t.Fatalf("init gave %v", err)
	}

	views := []string{"site-b.yaml", "site-b-gateways.yaml"}
	restore := keepFiles(t, l, views...)
	for _, name := range views {
		view, err := config.Load(filepath.Join(l.Dir(), name))
		noError(t, err)
		replaceStore(view)
		noError(t, view.Save(filepath.Join(l.Dir(), name)))
	}
	inB := slices.DeleteFunc(info.Nodes, func(n lab.Node) bool { return n.Site != "b" })
	for _, n := range inB {
		awaitMetric(t, n, "cellgate_config_reload_failed 1")
	}
	o.retypes("status", 0, `reload_failed: .*hold cells \(store-a1\)`)

	noError(t, l.Kill("store-a1"))
	o.retypes("store retire store-a1 --confirm-stopped --no-wait", 0, "")
	for _, n := range inB {
		awaitMetric(t, n, "cellgate_config_reload_failed 0")
	}
	// Init asks members that have not yet had its file, and so still know the store.
	restore()
	o.retypes("status", 0, `store-a1 .*retired`)
	plan, err := admin.PlanInit(t.Context(), spec, l.Dir(), config.Changes{})
	if err != nil || len(plan.Cluster.Retired) != 1 {
		t.Fatalf("init gave %v", err)
	}
}

func TestInitRefusesAnOldCopyOfTheFolder(t *testing.T) {
	t.Parallel()
	l := labtest.Up(t, lab.Options{DelayScale: lab.NoDelay})
	cfg, err := l.Config()
	noError(t, err)
	restore := keepFiles(t, l, config.FileName)
	noError(t, l.UpdateKeys(config.Changes{Revoke: []string{"gateway-b1"}}))
	restore()
	operator{t, l.Dir()}.retypes("status --json", 0, `"controller-a":2`)
	if _, err := admin.PlanInit(t.Context(), sitesOf(cfg), l.Dir(), config.Changes{}); err == nil || !strings.Contains(err.Error(), "old copy") {
		t.Errorf("init gave %v", err)
	}
}

func TestInitKnowsAnOldFolderThatCannotAskForStatus(t *testing.T) {
	t.Parallel()
	l := labtest.Up(t, lab.Options{DelayScale: lab.NoDelay})
	cfg, err := l.Config()
	noError(t, err)
	backup := t.TempDir()
	for _, name := range []string{config.FileName, "ca.crt", "secrets/ca.pem", "secrets/admin.token", "secrets/wallet.token"} {
		text, err := os.ReadFile(filepath.Join(l.Dir(), name))
		noError(t, err)
		noError(t, os.MkdirAll(filepath.Dir(filepath.Join(backup, name)), 0o700))
		noError(t, os.WriteFile(filepath.Join(backup, name), text, 0o600))
	}
	plan := func() error {
		_, err := admin.PlanInit(t.Context(), sitesOf(cfg), backup, config.Changes{})
		return err
	}
	expect := func(want string) {
		t.Helper()
		for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(100 * time.Millisecond) {
			if err := plan(); err != nil && strings.Contains(err.Error(), want) {
				return
			} else if time.Now().After(deadline) {
				t.Fatalf("init gave %v, and should say %q", err, want)
			}
		}
	}
	// The members refuse a token of the operator's own too, but the folder is not old for that.
	noError(t, os.WriteFile(filepath.Join(backup, "secrets/admin.token"), []byte("a-token-that-no-member-has-yet"), 0o600))
	noError(t, plan())
	noError(t, l.UpdateKeys(config.Changes{NewCA: true}))
	expect("does not come from the revision 2")
}
