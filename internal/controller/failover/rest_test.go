package failover_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/cell/celltest"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

var restSeeds = flag.Int("rest-seeds", 12, "number of seeds for TestThePlannerComesToRest")

// restCells is two runs of every pair of sites.
const restCells = 40

// Each seed draws a few lasting faults and operators' commands, and then changes nothing more.
func TestThePlannerComesToRest(t *testing.T) {
	long.Test(t)
	cases := map[string][]string{
		"a drain with a store down":        {"new stores=2", "kill a2", "ask drain store=d2"},
		"an evacuation over a cut link":    {"new stores=1", "cut a c", "ask evacuate site=c"},
		"a drain over a cut link":          {"new stores=1", "cut a c", "ask drain store=c1"},
		"a spare cut off from the standby": {"new stores=1", "cut d b", "ask evacuate site=a"},
		"two drains and a cut link":        {"new stores=2", "ask drain store=d1", "run 20s", "cut d a", "ask drain store=b1"},
	}
	for seed := range uint64(*restSeeds) {
		cases[fmt.Sprint("seed=", seed)] = drawLasting(rand.New(rand.NewPCG(seed, 0)))
	}
	for name, lines := range cases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := &script{t: t}
			for i, line := range lines {
				s.do(strings.Fields(line))
				if i == 0 && strings.HasPrefix(name, "seed") {
					s.topology.Idle = cell.Count - restCells
				}
				s.run(3 * time.Second)
			}
			if err := s.awaitRest(); err != nil {
				t.Errorf("after %q: %v", lines, err)
			}
		})
	}
}

func drawLasting(random *rand.Rand) []string {
	perSite := 1 + random.IntN(2)
	site := func() string { return siteNames[random.IntN(celltest.Sites)] }
	store := func() string { return fmt.Sprint(site(), 1+random.IntN(perSite)) }
	lines, killed := []string{fmt.Sprint("new stores=", perSite)}, false
	for range 2 + random.IntN(3) {
		switch a, b, kind := site(), site(), random.IntN(8); {
		case kind < 2 && a != b:
			lines = append(lines, "cut "+a+" "+b)
		case kind == 2 && !killed:
			lines, killed = append(lines, "kill "+store()), true
		case kind == 3:
			lines = append(lines, "ask evacuate site="+a)
		case kind == 4:
			lines = append(lines, fmt.Sprintf("ask move cell=%d home=%s standby=%s", random.IntN(restCells), store(), store()))
		case kind == 5:
			lines = append(lines, "ask add store="+store(), "run 20s")
		default:
			lines = append(lines, "ask drain store="+store())
		}
	}
	return lines
}

// awaitRest demands a time with no move that outlasts the wait for a lost spare, and then that no cell could be better off.
func (s *script) awaitRest() error {
	const still, limit = 70 * time.Second, 6 * time.Minute
	start, movedAt, last := s.now, s.now, s.state.LastEvent()
	for ; s.now-movedAt < still; s.run(time.Second) {
		if events := s.state.Events(last); len(events) > 0 {
			movedAt, last = s.now, s.state.LastEvent()
			if s.now-start > limit {
				return fmt.Errorf("cells still move: %s", s.story(events[0].Cell))
			}
		}
	}
	for id := range cell.ID(s.topology.Cells() - 1) {
		if err := s.judgeRest(id); err != nil {
			return fmt.Errorf("%w: %s", err, s.story(id))
		}
	}
	return s.judgeRest(cell.ID(s.topology.Cells() - 1))
}

// judgeRest goes by the faults and the constraints, and not by the controller's word.
func (s *script) judgeRest(id cell.ID) error {
	status := s.coordinators[s.leader].Cell(s.now, s.wall(), s.state, id)
	r := status.Record
	if r.State != cell.Serving {
		return nil // Its pair was lost together, which is not the planner's to mend.
	}
	at := [3]*puppet{s.store(r.Home.Store), s.store(r.Standby.Store)}
	if r.Spare != 0 && s.reach(at[0], s.store(r.Spare)) {
		at[2] = s.store(r.Spare)
	}
	switch best := s.bestWithinReach(at); {
	case s.worth(at) < s.worth(best) && !s.state.Pinned(id):
		return fmt.Errorf("it could be on %s, %s and %s, and waits for %+v", best[0].Name, best[1].Name, best[2].Name, status.Wait)
	case !s.allowed(r) && (status.Wait == nil || status.Wait.Remedy == ""):
		return fmt.Errorf("it is where it may not stay, and gives no remedy: %+v", status.Wait)
	}
	return nil
}

func (s *script) holds(p *puppet) bool { return p != nil && s.state.Mode(p.ID) == failover.ModeActive }

func (s *script) pairs(p *puppet) bool { return s.holds(p) && !s.state.Evacuated(p.Site) }

func (s *script) allowed(r cell.Record) bool {
	return s.pairs(s.store(r.Home.Store)) && s.pairs(s.store(r.Standby.Store)) && (r.Spare == 0 || s.holds(s.store(r.Spare)))
}

// worth is 1 for three copies within the constraints.
func (s *script) worth(at [3]*puppet) int {
	if s.pairs(at[0]) && s.pairs(at[1]) && s.holds(at[2]) {
		return 1
	}
	return 0
}

// bestWithinReach searches all that planned moves can lead to. A home copies the cell to a spare
// at a third site, and any two current copies that reach each other may become the pair.
func (s *script) bestWithinReach(from [3]*puppet) [3]*puppet {
	for found, i := [][3]*puppet{from}, 0; i < len(found); i++ {
		at := found[i]
		if s.worth(at) > 0 {
			return at
		}
		visit := func(home, standby, spare *puppet) {
			if spare != nil && !s.reach(home, spare) {
				spare = nil
			}
			if to := [3]*puppet{home, standby, spare}; !slices.Contains(found, to) {
				found = append(found, to)
			}
		}
		for _, spare := range s.stores {
			if s.holds(spare) && spare.Site != at[0].Site && spare.Site != at[1].Site {
				visit(at[0], at[1], spare)
			}
		}
		visit(at[1], at[0], at[2])
		if s.pairs(at[2]) {
			visit(at[0], at[2], at[1])
			if s.reach(at[1], at[2]) {
				visit(at[1], at[2], at[0])
			}
		}
	}
	return from
}

// story gives where a cell belongs, and its last placements.
func (s *script) story(id cell.ID) string {
	var places []string
	for _, e := range s.state.Events(0) {
		if e.Cell == id && e.State == cell.Serving {
			places = append(places, fmt.Sprintf("%s/%s/%s", s.name(e.Home), s.name(e.Standby), s.name(e.Spare)))
		}
	}
	w := s.coordinators[s.leader].Cell(s.now, s.wall(), s.state, id).Wanted
	return fmt.Sprintf("cell %d belongs on %s/%s/%s, and was last on %v", id, s.name(w.Home), s.name(w.Standby), s.name(w.Spare), places[max(0, len(places)-6):])
}
