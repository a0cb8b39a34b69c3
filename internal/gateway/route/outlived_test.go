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
