package route

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/fanout"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/cell/celltest"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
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
		w.topology.Nodes = append(w.topology.Nodes, cell.Node{ID: cell.FirstStore + celltest.Sites + i, Site: ownSite})
	}
	w.setCallers(400)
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

// A crowded source hears a gateway long before, or long after, its answer is of any use.
func TestAGatewayIsCountedByOneSourceHoweverManyItTries(t *testing.T) {
	for _, moreStores := range []cell.NodeID{0, 8} {
		w := newWorld(1, DefaultLimits)
		for i := range moreStores {
			w.topology.Nodes = append(w.topology.Nodes, cell.Node{ID: cell.FirstStore + celltest.Sites + i, Site: ownSite})
		}
		w.setCallers(400)
		sources := map[cell.NodeID]*fanout.Set{}
		for _, n := range w.topology.Nodes {
			sources[n.ID] = new(fanout.Set)
		}
		w.sent = func(p packet) {
			if m, ok := p.m.(*msg.Subscribe); ok {
				sources[p.addr.Node].Subscribe(w.now, msg.To(cell.FirstGuest), m)
			}
		}
		expect := func(when string, want int, answers func(cell.Node) bool) {
			t.Helper()
			for _, n := range w.topology.Nodes {
				w.dead[n.ID] = !answers(n)
			}
			count := 0
			for end := w.now + 2*fanout.Life; w.now < end; {
				w.wait(sweepGap)
				count = 0
				for _, s := range sources {
					s.Expire(w.now, nil)
					count += s.RouteCoverage().Count
				}
				if count > 1 {
					t.Fatalf("%s, with %d more stores: counted %d times at %v", when, moreStores, count, w.now)
				}
			}
			if count != want {
				t.Errorf("%s, with %d more stores: counted %d times, want %d", when, moreStores, count, want)
			}
		}
		expect("before any answer", 0, func(cell.Node) bool { return false })
		expect("fed from abroad", 1, func(n cell.Node) bool { return n.Site != ownSite })
		expect("fed at home", 1, func(cell.Node) bool { return true })
		first := w.direct().sources.own
		expect("after losing its source", 1, func(n cell.Node) bool { return n.ID != first })
	}
}

// The pair may have reached the stamp since it gave an answer that was long on its way.
func TestALateAnswerFromThePairDoesNotRefuseALaterStamp(t *testing.T) {
	w := newWorld(1, DefaultLimits)
	w.wait(3 * time.Second)
	var questions []packet
	w.sent = func(p packet) {
		if _, ok := p.m.(*msg.EpochQuery); ok {
			questions = append(questions, p)
		}
	}
	stamped := Request{Cell: testCell, Stamped: true, Stamp: 99, Timeout: time.Second}
	w.Submit(w.now, stamped, &testCaller{answer: func(Answer) {}})
	w.wait(time.Second)
	late, route := questions, w.truth[testCell]

	w.dead[route.Home], w.dead[route.Standby] = true, true
	var got Answer
	w.Submit(w.now, stamped, &testCaller{answer: func(a Answer) { got = a }})
	w.wait(2 * stampCheck)
	for _, q := range late {
		w.Receive(w.now, q.addr, &msg.Reply{ID: q.m.(*msg.EpochQuery).ID, Cell: testCell, Status: msg.Stale, Route: &route})
	}
	w.wait(time.Second)
	if len(late) == 0 || got.Outcome != Unavailable {
		t.Errorf("after %d late answers the request got %v", len(late), got.Outcome)
	}
}
