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

func TestARouteFromARouterIsAsOldAsItWasThere(t *testing.T) {
	for name, c := range map[string]struct {
		age   time.Duration
		taken bool
	}{
		"the table began after the router had it": {10 * time.Second, true},
		"the table began before":                  {2 * time.Minute, false},
	} {
		w := newWorld(1, DefaultLimits)
		r := NewRouter(w.now, Layout{Topology: w.topology, Site: ownSite}, Network{Send: func(to msg.Addr, m msg.Message) {
			if to.Node == theGateway {
				w.Receive(w.now, msg.To(siteRouter1), m)
			}
		}})
		later := cell.Route{Cell: 7, Epoch: 50, State: cell.Serving, Home: storeOf(1), Standby: storeOf(3)}
		r.Receive(w.now, msg.To(storeOf(0)), &msg.Routes{Routes: []cell.Route{later}})
		w.wait(time.Minute)
		r.Tick(w.now)
		r.Receive(w.now, msg.To(theGateway), &msg.Subscribe{})
		if w.Route(7) != later {
			t.Fatalf("%s: the router has left the gateway with %+v", name, w.Route(7))
		}
		w.Receive(w.now, msg.To(storeOf(0)), &msg.Routes{Routes: w.truth[:], Age: c.age})
		if (w.Route(7) != later) != c.taken {
			t.Errorf("%s: the gateway's route is %+v", name, w.Route(7))
		}
	}
}

func TestEpochsAreShownOnlyToASourceThatMayLackThem(t *testing.T) {
	source := cell.Member(0)
	for name, c := range map[string]struct {
		then  func(*world)
		shown bool
	}{
		"it has just vouched": {func(*world) {}, false},
		"it vouches no more":  {func(w *world) { w.wait(2 * agreementLasts) }, true},
		"it has hung up":      {func(w *world) { w.Disconnected(w.now, source) }, true},
		"it is behind": {func(w *world) {
			w.Receive(w.now, msg.To(source), &msg.Routes{Routes: []cell.Route{{Cell: 7, Epoch: firstEpoch - 1}}, Age: time.Hour})
		}, true},
	} {
		w := newWorld(1, DefaultLimits)
		w.Receive(w.now, msg.To(source), &msg.Routes{Routes: w.truth[:], Age: time.Hour})
		c.then(w)
		w.subscribeTo(source, 0)
		later := w.outbox[len(w.outbox)-1].m.(*msg.Subscribe).Gateways.Later
		if (later != nil) != c.shown || c.shown && later[7] != firstEpoch {
			t.Errorf("%s: it is shown %v", name, later)
		}
	}
}

func TestARouterPassesOnJustTheEpochsThatItLacks(t *testing.T) {
	var later *cell.Epochs
	r := NewRouter(0, Layout{Topology: testTopology(), Site: ownSite}, Network{Send: func(to msg.Addr, m msg.Message) {
		if subscribe, ok := m.(*msg.Subscribe); ok && to.Node == cell.Member(ownSite) {
			later = subscribe.Gateways.Later
		}
	}})
	r.Receive(0, msg.To(cell.Member(ownSite)), &msg.Routes{Routes: []cell.Route{{Cell: 1, Epoch: 30}}, Age: time.Hour})
	for i, epochs := range []*cell.Epochs{{1: 30, 2: 9, 3: 4}, {2: 8, 3: 6}} {
		r.Receive(0, msg.To(theGateway+cell.NodeID(i)), &msg.Subscribe{Gateways: msg.RouteCoverage{Later: epochs}})
	}
	r.Tick(0)
	if later == nil || *later != (cell.Epochs{2: 9, 3: 6}) {
		t.Errorf("its source is shown %v", later)
	}
}
