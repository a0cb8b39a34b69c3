package config

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

func TestInitAddsKeepsAndRemovesRouters(t *testing.T) {
	dir := t.TempDir()
	withRouters := func(hosts string) *Cluster {
		text := edited(t, sample, "    gateways:\n", "    routers: ["+hosts+"]\n    gateways:\n")
		return must(Init(must(specOf(text)), dir, Changes{}))
	}
	expect := func(c *Cluster, want string) {
		t.Helper()
		var got []string
		for _, n := range c.Routers() {
			got = append(got, n.Name+" "+n.Address)
		}
		if slices.Sort(got); fmt.Sprint(got) != want {
			t.Fatalf("the routers are %v, want %s", got, want)
		}
	}
	gateway := must(withRouters("").Credentials(named(t, withRouters(""), "a-gateway-1")))

	// Only the host with several gateways gets a router of its own.
	two := withRouters("10.0.1.6, 10.0.1.7")
	expect(two, "[a-host-router-1 10.0.1.4:7500 a-router-1 10.0.1.6:7500 a-router-2 10.0.1.7:7500]")
	host := named(t, two, "a-host-router-1")
	for name, want := range map[string]struct {
		onHost bool
		inSite int
	}{"a-gateway-1.3": {true, 2}, "a-gateway-2": {false, 2}, "a-host-router-1": {false, 2}, "a-router-1": {}, "b-gateway-1": {}} {
		if layout := two.Layout(named(t, two, name)); (layout.HostRouter == host.ID) != want.onHost || len(layout.SiteRouters) != want.inSite {
			t.Errorf("%s sends to %d and %v", name, layout.HostRouter, layout.SiteRouters)
		}
	}
	for name, want := range map[string]int{"a-gateway-1.3": 4, "a-gateway-2": 1} {
		if got := two.GatewaysOnHost(named(t, two, name)); got != want {
			t.Errorf("%s is one of %d gateways on its host, want %d", name, got, want)
		}
	}
	before := credentialsOf(t, two)

	one := withRouters("10.0.1.7")
	expect(one, "[a-host-router-1 10.0.1.4:7500 a-router-2 10.0.1.7:7500]")
	if was, is := named(t, two, "a-router-2"), named(t, one, "a-router-2"); was.ID != is.ID {
		t.Errorf("a-router-2 had id %d, and has %d", was.ID, is.ID)
	}
	store := credentialsOf(t, one)["b-store-1"]
	for name, stays := range map[string]bool{"a-router-1": false, "a-router-2": true, "a-host-router-1": true} {
		if _, err := store.Verify(chain(before[name])); (err == nil) != stays {
			t.Errorf("the old certificate of %s: %v", name, err)
		}
	}

	none := withRouters("")
	expect(none, "[]")
	must(credentialsOf(t, none)["b-store-1"].Verify(chain(gateway)))
	if layout := none.Layout(named(t, none, "a-gateway-1")); layout.HostRouter != 0 || layout.SiteRouters != nil {
		t.Errorf("a gateway still sends to %+v", layout)
	}
}

func TestALargeSiteTakesConcentratorsFromItsRouters(t *testing.T) {
	for _, c := range []struct{ senders, routers, stores, want int }{
		{38, 8, 65, 3}, {126, 20, 200, 9}, {8, 2, 15, 0}, {400, 2, 65, 0}, {12, 4, 20, 0}, {0, 4, 5, 0}, {38, 0, 65, 0},
		{10, 5, 5, 3}, // The drill "concentrator" relies on this one.
	} {
		if got := concentrators(c.senders, c.routers, c.stores); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}

	var hosts string
	for i := range 30 {
		hosts += fmt.Sprintf("      - {host: 10.0.9.%d, count: %d}\n", i+1, 1+i%3)
	}
	text := edited(t, sample, "    gateways:\n", "    routers: [10.0.8.1, 10.0.8.2, 10.0.8.3, 10.0.8.4, 10.0.8.5]\n    gateways:\n"+hosts)
	c := must(Init(must(specOf(text)), t.TempDir(), Changes{}))
	shares := map[cell.NodeID]int{}
	for _, n := range c.Nodes {
		layout := c.Layout(n)
		if n.SiteName != "a" || n.Role.KeepsData() || layout.HostRouter != 0 {
			continue
		}
		if id := layout.Concentrator; id != 0 {
			shares[id]++
		} else if n.Role != cell.RoleRouter || n.HostRouter {
			t.Errorf("%s has no concentrator", n.Name)
		}
		if slices.Contains(layout.SiteRouters, layout.Concentrator) || slices.Contains(layout.SiteRouters, n.ID) {
			t.Errorf("%s sends to %+v", n.Name, layout)
		}
	}
	if got := slices.Sorted(maps.Values(shares)); !slices.Equal(got, []int{10, 11, 11}) {
		t.Errorf("the concentrators have %v senders", got)
	}
}

func TestInitRefusesACrowdOfGatewaysWithoutRouters(t *testing.T) {
	crowd := edited(t, sample, "count: 4", "count: 70")
	if _, err := Init(must(specOf(crowd)), t.TempDir(), Changes{}); err == nil || !strings.Contains(err.Error(), "without routers") {
		t.Errorf("got %v", err)
	}
	routed := must(Init(must(specOf(edited(t, crowd, "    gateways:\n", "    routers: [10.0.1.6]\n    gateways:\n"))), t.TempDir(), Changes{}))
	earlier := must(layOut(must(specOf(crowd)), routed))
	if earlier.checkUnrouted(routed) == nil {
		t.Error("their routers can be removed")
	}
	if err := earlier.checkUnrouted(earlier); err != nil {
		t.Errorf("a cluster that has them already cannot be renewed: %v", err)
	}
}
