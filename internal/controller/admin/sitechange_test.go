package admin

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/node/config"
)

// specOf takes a letter for each site, and one for each member's site.
func specOf(sites, members string) *config.Spec {
	spec := new(config.Spec)
	for _, name := range strings.Split(sites, "") {
		site := config.SiteSpec{Name: name, Stores: []config.Host{{Host: "store." + name}}}
		for i := range strings.Count(members, name) {
			site.Controllers = append(site.Controllers, config.Host{Host: fmt.Sprint(name, i)})
		}
		spec.Sites = append(spec.Sites, site)
	}
	return spec
}

func TestAStepThatComesTooSoonIsRefusedWithTheReason(t *testing.T) {
	dir := t.TempDir()
	_, err1 := config.Init(specOf("abcd", "aabbd"), dir, config.Changes{})
	folder, err2 := config.Init(specOf("abcd", "aabbc"), dir, config.Changes{})
	add, err3 := config.NewPlan(specOf("abcde", "aabbc"), dir, config.Changes{})
	remove, err4 := config.NewPlan(specOf("abc", "aabbc"), dir, config.Changes{RemoveStores: []string{"d-store-1"}})
	move, err5 := config.NewPlan(specOf("abcd", "abbcc"), dir, config.Changes{})
	if err := errors.Join(err1, err2, err3, err4, err5); err != nil {
		t.Fatal(err)
	}
	lag := func(names ...string) func(*Status) {
		return func(s *Status) {
			for _, name := range names {
				s.Rollout.Revisions[name]--
			}
		}
	}
	for _, test := range []struct {
		plan    *config.Plan
		spoil   func(*Status)
		refusal string
	}{
		{add, lag("a-store-1"), ""},
		{add, lag("a-store-1", "b-store-1"), "stores of a and b are not known to have revision 2"},
		{add, func(s *Status) { s.Leader = "" }, "has a leader"},
		{remove, func(s *Status) { s.Stores[0].Witness = false }, ""},
		{remove, func(s *Status) { s.Stores[0].Witness, s.Stores[2].Witness = false, false }, "stores of a and c have yet to save"},
		{remove, func(s *Status) { s.Stores[3].Spares = 1 }, "d-store-1 still holds 1 copies"},
		{remove, func(s *Status) { s.Cells = []Cell{{Unconfirmed: true}} }, "records are in doubt"},
		{move, lag("a-controller"), ""},
		{move, lag("a-controller", "b-controller"), "which moved d-controller"},
	} {
		s := &Status{Leader: "a-controller", Member: "a-controller", Rollout: Rollout{Revisions: map[string]uint64{}}}
		for _, n := range folder.Nodes {
			s.Rollout.Revisions[n.Name] = folder.Revision
		}
		for _, n := range folder.Stores() {
			s.Stores = append(s.Stores, Store{Name: n.Name, Site: n.SiteName, Witness: true})
		}
		test.spoil(s)
		if err := checkStep(test.plan, folder, s); (err == nil) != (test.refusal == "") || !strings.Contains(fmt.Sprint(err), test.refusal) {
			t.Errorf("%q: got %v, want %q", test.plan.Describe(), err, test.refusal)
		}
	}
}

func TestANewSiteGetsNoCellsWhileAGatewayCannotReachIt(t *testing.T) {
	s := &Status{
		Stores:  []Store{{Name: "a1", Site: "a"}, {Name: "a2", Site: "a", Unused: true}, {Name: "d1", Site: "d", Unused: true}},
		Rollout: Rollout{Revision: 2, Revisions: map[string]uint64{"a1": 2, "gateway": 1}},
	}
	for req, refused := range map[*failover.Request]bool{{Site: "d"}: true, {Store: "d1"}: true, {Store: "a2"}: false} {
		if err := s.CheckNewSite(*req); (err != nil) != refused {
			t.Errorf("%+v: %v", req, err)
		}
	}
}

func TestARunningStoreWithCopiesLeavesOnlyIfItIsRevoked(t *testing.T) {
	s := &Status{Stores: []Store{{Name: "busy", Alive: true, Load: Load{Spares: 1}}, {Name: "drained", Alive: true}, {Name: "dead", Mode: failover.ModeRetired, Load: Load{Homes: 1}}}}
	busy := []string{"busy"}
	if err := checkStoresMayLeave(config.Changes{RemoveStores: busy}, s); err == nil {
		t.Error("it may leave")
	}
	if err := checkStoresMayLeave(config.Changes{RemoveStores: []string{"busy", "drained", "dead"}, Revoke: busy}, s); err != nil {
		t.Error(err)
	}
}

func TestAStoreThatCellsWouldGoBackToDoesNotLeave(t *testing.T) {
	for name, test := range map[string]struct {
		store  Store
		leaves bool
	}{
		"down":                         {Store{Mode: failover.ModeActive, Load: Load{Spares: 1}}, false},
		"down, with its spares remade": {Store{Mode: failover.ModeActive}, false},
		"just back":                    {Store{Mode: failover.ModeActive, Alive: true}, false},
		"down in mid-drain":            {Store{Mode: failover.ModeDraining, Load: Load{Spares: 1}}, false},
		"taken by a failover":          {Store{Mode: failover.ModeActive, Unused: true, Load: Load{Spares: 1}}, false},
		"drained":                      {Store{Mode: failover.ModeDraining}, true},
		"retired":                      {Store{Mode: failover.ModeRetired, Load: Load{Spares: 1}}, true},
		"never added":                  {Store{Mode: failover.ModeActive, Unused: true}, true},
	} {
		test.store.Name = name
		s, leaver := &Status{Stores: []Store{test.store}}, []string{name}
		if err := checkStoresMayLeave(config.Changes{RemoveStores: leaver}, s); (err == nil) != test.leaves {
			t.Errorf("%s: %v", name, err)
		}
		if err := checkStoresMayLeave(config.Changes{RemoveStores: leaver, Revoke: leaver}, s); err != nil {
			t.Errorf("%s, and revoked: %v", name, err)
		}
	}
}

func TestALostSitesMembersMoveAfterAnEarlierMove(t *testing.T) {
	dir := t.TempDir()
	_, err1 := config.Init(specOf("abcd", "aabbd"), dir, config.Changes{})
	folder, err2 := config.Init(specOf("abcd", "aabbc"), dir, config.Changes{})
	move, err3 := config.NewPlan(specOf("abcd", "abbcc"), dir, config.Changes{})
	if err := errors.Join(err1, err2, err3); err != nil {
		t.Fatal(err)
	}
	revisions := map[string]uint64{"b-controller": 2, "b-controller-2": 2, folder.LastMoved: 2}
	s := &Status{Nodes: []Node{{Name: folder.LastMoved, TakesPart: true}}, Rollout: Rollout{Revisions: revisions}}
	if err := checkStep(move, folder, s); err != nil {
		t.Errorf("once the last moved member has joined: %v", err)
	}
	revisions[folder.LastMoved] = 1
	if err := checkStep(move, folder, s); err == nil || errors.Is(err, errUnheard) {
		t.Errorf("while its old machine takes part: %v", err)
	}
	revisions[folder.LastMoved], s.Nodes[0].TakesPart = 2, false
	if err := checkStep(move, folder, s); !errors.Is(err, errUnheard) {
		t.Errorf("while it may never have joined: %v", err)
	}
}
