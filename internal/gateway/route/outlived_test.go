package route

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

func TestRouteGivesWayOnlyToATableThatBeganAfterIt(t *testing.T) {
	for name, c := range map[string]struct {
		epoch cell.Epoch
		age   time.Duration
		taken bool
	}{
		"a new cluster":              {5, 10 * time.Second, true},
		"the same epoch elsewhere":   {50, 10 * time.Second, true},
		"a source that fell behind":  {5, time.Hour, false},
		"a source that just started": {5, time.Second, false},
		"a source with no route":     {0, 10 * time.Second, false},
	} {
		w := newWorld(1, DefaultLimits)
		w.truth[7].Epoch, w.truth[7].Home = 50, storeOf(1)
		w.wait(time.Minute)
		told := cell.Route{Cell: 7, Epoch: c.epoch, State: cell.Serving, Home: storeOf(2), Standby: storeOf(3)}
		w.Receive(w.now, msg.To(storeOf(0)), &msg.Routes{Routes: []cell.Route{told}, Age: c.age})
		var sum uint64
		for _, r := range w.routes {
			sum += uint64(r.Epoch)
		}
		if (w.Route(7) == told) != c.taken || sum != w.epochSum {
			t.Errorf("%s: the route is %+v, and the sum %d for %d", name, w.Route(7), w.epochSum, sum)
		}
	}
}

func TestRestartedRouterVouchesForNoMoreThanItsSource(t *testing.T) {
	for name, c := range map[string]struct {
		age   time.Duration
		taken bool
	}{
		"a source on an old disk":   {0, false},
		"a source that fell behind": {time.Hour, false},
		"a new cluster":             {time.Second, true},
	} {
		w := newWorld(1, DefaultLimits)
		w.truth[7].Epoch, w.truth[7].Home = 50, storeOf(1)
		w.wait(time.Minute)
		var told *msg.Routes
		r := NewRouter(w.now, Layout{Topology: w.topology, Site: ownSite}, Network{Send: func(to msg.Addr, m msg.Message) {
			if to.Node == theGateway {
				told = m.(*msg.Routes)
			}
		}})
		old := cell.Route{Cell: 7, Epoch: 5, State: cell.Serving, Home: storeOf(2), Standby: storeOf(3)}
		r.Receive(w.now, msg.To(storeOf(0)), &msg.Routes{Routes: []cell.Route{old}, Age: c.age})
		w.wait(10 * time.Second)
		r.Receive(w.now, msg.To(theGateway), &msg.Subscribe{Sum: w.epochSum})
		if told == nil || len(told.Routes) != 1 {
			t.Fatalf("%s: the router answers with %+v", name, told)
		}
		w.Receive(w.now, msg.To(siteRouter1), told)
		if (w.Route(7) == old) != c.taken {
			t.Errorf("%s: the router gives the age %v, and the gateway's route is %+v", name, told.Age, w.Route(7))
		}
	}
}

func TestRestartedRouterTellsOfItsGatewaysEpochsBeforeItHasAnAnswer(t *testing.T) {
	w := newWorld(1, DefaultLimits)
	var ahead uint64
	r := NewRouter(w.now, Layout{Topology: w.topology, Site: ownSite}, Network{Send: func(_ msg.Addr, m msg.Message) {
		if subscribe, ok := m.(*msg.Subscribe); ok {
			ahead = subscribe.Gateways.Ahead
		}
	}})
	r.Receive(w.now, msg.To(theGateway), &msg.Subscribe{Sum: 900})
	r.Tick(w.now)
	if ahead != 900 {
		t.Errorf("its source is told of the sum %d, want 900", ahead)
	}
}
