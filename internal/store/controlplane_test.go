package store

import (
	"testing"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/cell/celltest"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/internal/sys/clock"
)

func TestGatewaysAreServedWithoutTheLockThatBeatsNeed(t *testing.T) {
	var (
		s             controlPlane
		beats, pushes int
	)
	send := func(_ msg.Addr, m msg.Message) {
		switch m.(type) {
		case *msg.Beat:
			beats++
		case *msg.Routes:
			if pushes++; !s.mu.TryLock() {
				t.Fatal("routes are pushed under the lock")
			}
			s.mu.Unlock()
		}
	}
	topology := &cell.Topology{Nodes: make([]cell.Node, celltest.Sites)}
	s.vitals = func() replica.Vitals { return replica.Vitals{} }
	s.heartbeater, s.publisher = replica.NewHeartbeater(cell.Proc{}, topology, s.record, send), replica.NewRoutePublisher(topology, s.route, send)
	s.learned(cell.Record{Cell: 3, Epoch: 9})

	s.mu.Lock()
	s.hearSubscribe(clock.Now(), msg.To(cell.FirstGuest), &msg.Subscribe{})
	got := replica.AnswerQuery(&msg.RouteQuery{Cells: []cell.ID{3, 4}}, s.route).Routes
	s.mu.Unlock()
	if len(got) != 2 || got[0].Epoch != 9 || got[1].Epoch != 0 {
		t.Errorf("got %+v, want epochs 9 and 0", got)
	}

	s.publisherMu.Lock()
	s.tick()
	s.publisherMu.Unlock()
	if beats != celltest.Sites {
		t.Errorf("%d members got a beat while the route publisher was busy", beats)
	}
	if s.tick(); pushes == 0 {
		t.Error("the next tick pushed nothing")
	}
}
