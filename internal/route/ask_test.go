package route

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/cell"
	"github.com/ferrowise/cellgate/internal/msg"
)

// Stores that are overloaded answer late. Were each late answer to set off several
// questions, the fleet would keep them overloaded for good.
func TestLateAnswersSetOffFewQuestions(t *testing.T) {
	const requests, every = 200, 50 * time.Millisecond
	w := newWorld(1, DefaultLimits)
	w.wait(3 * time.Second)
	before := w.Stats().Queries
	for i := range requests {
		w.Submit(w.now, Request{Cell: cell.ID(i), Timeout: 5 * time.Second}, &testCaller{answer: func(Answer) {}})
		w.wait(every)
	}
	if n := w.Stats().Queries - before; n == 0 || n > requests/2 {
		t.Errorf("%d unanswered requests set off %d questions", requests, n)
	}
}

func TestLargeSiteTakesRoutesFromAStoreThatAnswers(t *testing.T) {
	w := newWorld(1, DefaultLimits)
	for i := range cell.NodeID(cell.FewStores) {
		w.topology.Nodes = append(w.topology.Nodes, cell.Node{ID: cell.FirstStore + cell.Sites + i, Site: ownSite})
	}
	w.SetTopology(w.topology)
	sources := func() map[cell.NodeID]bool {
		w.wait(10 * time.Second)
		seen := map[cell.NodeID]bool{}
		w.sent = func(p packet) {
			if _, ok := p.m.(*msg.Subscribe); ok {
				seen[p.addr.Node] = true
			}
		}
		w.wait(3 * time.Second)
		return seen
	}
	for range cell.FewStores {
		seen := sources()
		for id := range seen {
			if n, _ := w.topology.Node(id); len(seen) != 1 || id.Role() != cell.RoleStore || n.Site != ownSite || w.dead[id] {
				t.Fatalf("subscribed to %v, of which %v are dead; want one live store of its site", seen, w.dead)
			}
			w.dead[id] = true
		}
	}
	if len(w.dead) != cell.FewStores {
		t.Errorf("it had %d sources in turn", len(w.dead))
	}
}
