package node

import (
	"errors"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/node/config/configtest"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

func TestAStoreIsKeptWhileItHoldsCells(t *testing.T) {
	long.Test(t)
	cfg, path := configtest.New(t, 2, 1)
	n := start(t, path, "a-gateway-1", cell.RoleGateway, Options{})
	var route atomic.Pointer[cell.Route]
	store, _ := cfg.Named("b-store-2")
	route.Store(&cell.Route{Home: store.ID})
	n.KeepStores(func(id cell.ID) cell.Route {
		if id != cell.Count-1 {
			return cell.Route{}
		}
		return *route.Load()
	})

	spec := configtest.Spec(2, 1)
	spec.Sites[1].Stores[0].Count = nil
	_, err := config.Init(spec, cfg.KeyDir, config.Changes{RemoveStores: []string{store.Name}})
	must(t, err)
	for _, r := range []cell.Route{{Home: store.ID}, {Standby: store.ID}, {Spare: store.ID}, {NextHome: store.ID}} {
		route.Store(&r)
		if n.Reload() == nil || !strings.Contains(n.ReloadFailure(), "hold cells (b-store-2)") {
			t.Fatalf("with %+v the failure is %q", r, n.ReloadFailure())
		}
		if _, kept := n.Config().Named(store.Name); !kept {
			t.Fatalf("with %+v the store has gone", r)
		}
	}
	changed := n.Changed()
	route.Store(&cell.Route{})
	eventually(t, "the store to go once it is empty", func() bool {
		_, kept := n.Config().Named(store.Name)
		return !kept && n.ReloadFailure() == ""
	})
	select {
	case <-changed:
	case <-time.After(time.Minute):
		t.Error("nobody was told of the change")
	}
}

func TestRoutesGiveARemovedStoreNoRightsBack(t *testing.T) {
	cfg, path := configtest.New(t, 2, 1)
	removed, _ := cfg.Named("b-store-2")
	key, err := cfg.Credentials(removed)
	must(t, err)
	spec := configtest.Spec(2, 1)
	spec.Sites[1].Stores[0].Count = nil
	_, err = config.Init(spec, cfg.KeyDir, config.Changes{RemoveStores: []string{removed.Name}})
	must(t, err)

	n := start(t, path, "a-gateway-1", cell.RoleGateway, Options{})
	n.KeepStores(func(cell.ID) cell.Route { return cell.Route{Epoch: 5, Home: removed.ID} })
	must(t, n.Reload())
	if _, back := n.Config().Node(removed.ID); back || n.Credentials().Recheck(key.Certificate.Leaf) == nil {
		t.Fatal("the store is let in")
	}
	_, err = config.Init(configtest.Spec(2, 1), cfg.KeyDir, config.Changes{RestoreStores: []string{removed.Name}})
	must(t, err)
	must(t, n.Reload())
	must(t, n.Credentials().Recheck(key.Certificate.Leaf))
}

func TestAnOlderFileBringsNothingBack(t *testing.T) {
	cfg, path := configtest.New(t, 1, 1)
	old, err := os.ReadFile(path)
	must(t, err)
	token, err := cfg.Token(config.WalletToken)
	must(t, err)
	wallet := []config.TokenKind{config.WalletToken}
	_, err = config.Init(configtest.Spec(1, 1), cfg.KeyDir, config.Changes{RotateTokens: wallet, RetireTokens: wallet})
	must(t, err)
	n := start(t, path, "a-gateway-1", cell.RoleGateway, Options{})
	must(t, os.WriteFile(path, old, 0o600))
	if err := n.Reload(); err != nil || n.Config().Accepts(config.WalletToken, []byte(token)) {
		t.Errorf("the retired token is back, and the error is %v", err)
	}
}

func TestAGatewayBeyondItsHostsCountIsToldToStop(t *testing.T) {
	dir, spec := t.TempDir(), configtest.Spec(1, 1)
	spec.Sites[0].Gateways[0].Count = new(2)
	_, err := config.Init(spec, dir, config.Changes{})
	must(t, err)
	var causes [2]atomic.Value
	var nodes []*Node
	for i, name := range []string{"a-gateway-1", "a-gateway-1.2"} {
		nodes = append(nodes, start(t, dir+"/"+config.FileName, name, cell.RoleGateway, Options{Removed: func(err error) { causes[i].Store(err) }}))
	}
	_, err = config.Init(configtest.Spec(1, 1), dir, config.Changes{})
	must(t, errors.Join(err, nodes[0].Reload()))
	if err := nodes[1].Reload(); !errors.Is(err, ErrRemoved) || causes[1].Load() == nil || causes[0].Load() != nil {
		t.Errorf("got %v, with the causes %v and %v", err, causes[0].Load(), causes[1].Load())
	}
}

func TestANodeReportsAFileThatGivesItAnotherDataFolder(t *testing.T) {
	spec := configtest.Spec(1, 1)
	cfg, path := configtest.From(t, spec)
	n := start(t, path, "a-store-1", cell.RoleStore, Options{})
	overridden := start(t, path, "b-store-1", cell.RoleStore, Options{DataDir: t.TempDir()})
	right := spec.DataDir
	for _, spec.DataDir = range []string{"mistyped", right} {
		_, err := config.Init(spec, cfg.KeyDir, config.Changes{})
		must(t, err)
		if err := n.Reload(); (err == nil) != (spec.DataDir == right) {
			t.Errorf("with data_dir %s the reload gave %v", spec.DataDir, err)
		}
		must(t, overridden.Reload())
	}
}

func TestKeptStoresNeverMakeTooManySites(t *testing.T) {
	spec := configtest.Spec(1, 1)
	addSite := func(name rune) {
		spec.Sites = append(spec.Sites, config.SiteSpec{Name: string(name), Stores: spec.Sites[0].Stores})
	}
	for _, name := range "fghi" {
		addSite(name)
	}
	cfg, path := configtest.From(t, spec)
	removed, _ := cfg.Named("i-store-1")
	oldRoute := func(cell.ID) cell.Route { return cell.Route{Epoch: 5, Home: removed.ID} }
	running := start(t, path, "a-gateway-1", cell.RoleGateway, Options{})
	running.KeepStores(oldRoute)

	spec.Sites = spec.Sites[:cell.MaxSites-1]
	_, err := config.Init(spec, cfg.KeyDir, config.Changes{RemoveStores: []string{removed.Name}})
	must(t, err)
	addSite('j')
	_, err = config.Init(spec, cfg.KeyDir, config.Changes{})
	must(t, err)
	for _, n := range []*Node{running, start(t, path, "b-controller", cell.RoleController, Options{})} {
		n.KeepStores(oldRoute)
		_ = n.Reload()
		if sites := n.Config().Topology().Sites().Count(); sites != cell.MaxSites {
			t.Errorf("%s counts %d sites", n.Self.Name, sites)
		}
	}
}
