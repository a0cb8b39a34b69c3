package route

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/cell/celltest"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// leaveOwnSite moves every pair to the other sites.
func (w *world) leaveOwnSite() {
	for i := range w.truth {
		r, site := &w.truth[i], cell.Site(i%int(ownSite))
		r.Epoch, r.Home, r.Standby, r.Spare = r.Epoch+switchEpochs, storeOf(site), storeOf((site+1)%ownSite), storeOf(ownSite)
	}
}

// waitWithTrips is wait, while each site takes so long to answer a ping. It returns the number of pings.
func (w *world) waitWithTrips(d time.Duration, trips [celltest.Sites]time.Duration) (pings int) {
	due := map[packet]time.Duration{}
	w.sent = func(p packet) {
		if ping, ok := p.m.(*msg.Ping); ok {
			pings++
			due[packet{p.addr, &ping.Echo}] = w.now + trips[p.addr.Node-cell.FirstStore]
		}
	}
	for end := w.now + d; w.now < end; w.wait(10 * time.Millisecond) {
		for p, at := range due {
			if at <= w.now {
				delete(due, p)
				w.Receive(w.now, p.addr, p.m)
			}
		}
	}
	return pings
}

func TestAGatewayIsUnreadyOnlyWhileItsOwnSiteIsTheSlowOne(t *testing.T) {
	const far, slow = 180 * time.Millisecond, 550 * time.Millisecond
	sound, allSlow := [celltest.Sites]time.Duration{far, far, far, far}, [celltest.Sites]time.Duration{slow, slow, slow, slow}
	w := newWorld(1, DefaultLimits)
	w.wait(3 * time.Second)
	if pings := w.waitWithTrips(time.Minute, allSlow); !w.Ready() || pings > 0 {
		t.Errorf("the site has its cells, so the fault is the network's, but ready is %t after %d pings", w.Ready(), pings)
	}
	w.leaveOwnSite()
	for _, step := range []struct {
		name  string
		trips [celltest.Sites]time.Duration
		ready bool
	}{
		{"an evacuated site", sound, true},
		{"two others are slow", [celltest.Sites]time.Duration{slow, far, slow, far}, true},
		{"its own links are slow", allSlow, false},
		{"they are mended", sound, true},
	} {
		w.waitWithTrips(5*time.Second, step.trips)
		for range 10 {
			if w.Ready() != step.ready {
				t.Fatalf("%s: ready is %t", step.name, w.Ready())
			}
			w.waitWithTrips(3*time.Second, step.trips)
		}
	}
}
