package wire

import (
	"runtime"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/cell"
	"github.com/ferrowise/cellgate/internal/msg"
)

func TestOnlyADelayToEverySiteIsTheHosts(t *testing.T) {
	const (
		slow   = 300 * time.Millisecond
		silent = -1
	)
	var (
		floors [cell.Sites]pathFloor
		paths  [cell.Sites]pathInfo
		delays siteDelays
		now    time.Duration
	)
	expect := func(what string, lasts, want time.Duration, extra ...time.Duration) {
		t.Helper()
		for end := now + lasts; now < end; {
			now += 100 * time.Millisecond
			for site := range cell.Site(cell.Sites) {
				if p := &paths[site]; extra[site] != silent {
					p.roundTrip, p.ackedBytes = time.Duration(1+20*site)*time.Millisecond+extra[site], p.ackedBytes+1
				}
				if excess, fresh := floors[site].excess(now, paths[site]); fresh {
					delays.note(now, site, excess)
				}
			}
		}
		if got := delays.shared(now); got != want {
			t.Errorf("with %s, the host's delay is %v, want %v", what, got, want)
		}
	}
	expect("no queue", time.Second, 0, 0, 0, 0, 0, 0)
	expect("a slow way out of the site", time.Second, 0, 0, slow, slow, slow, slow)
	expect("a slow member and a cut", time.Second, 0, slow, silent, silent, silent, silent)
	expect("late acknowledgements", time.Second, 0, ackDelay, ackDelay, ackDelay, ackDelay, ackDelay)
	expect("a queue, and a site lost", time.Second, slow-ackDelay, slow, 2*slow, silent, slow, slow)
	expect("a delay that lasts", 2*floorLife, 0, slow, slow, slow, slow, slow)
}

func TestKernelTellsOfThePath(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux is asked")
	}
	c := newCluster(t)
	store, gateway := c.start("a-store-1"), c.start("a-gateway-1")
	gateway.Send(store.addr, &msg.Request{})
	store.next()
	link := &gateway.peers.Load().byID[store.addr.Node].links[msg.LaneMain]
	eventually(t, "a round trip to be measured", func() bool {
		c := link.current.Load()
		return c != nil && c.socket.path().ackedBytes > 0 && c.socket.path().roundTrip > 0
	})
}
