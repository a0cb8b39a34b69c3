package wire

import (
	"fmt"
	"runtime"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// reportCPU reports the CPU time of both ends from now until its result is called.
func reportCPU(b *testing.B) func() {
	used := func() int64 {
		var usage syscall.Rusage
		must(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return usage.Utime.Nano() + usage.Stime.Nano()
	}
	start := used()
	return func() { b.ReportMetric(float64(used()-start)/float64(b.N), "cpu-ns/op") }
}

// BenchmarkCalls sends requests of 100 bytes at a steady rate over one link, and
// each is answered. The gap between them is spent asleep in the kernel, since
// Go's timers are too coarse.
func BenchmarkCalls(b *testing.B) {
	for _, coalesce := range []time.Duration{0, tuningFor(cell.RoleStore).coalesce} {
		for _, load := range []struct {
			gap   time.Duration
			burst int
		}{{2 * time.Millisecond, 1}, {50 * time.Microsecond, 1}, {50 * time.Microsecond, 16}} {
			b.Run(fmt.Sprintf("coalesce=%v/gap=%v/burst=%d", coalesce, load.gap, load.burst), func(b *testing.B) {
				c := newCluster(b)
				c.tune = func(t *tuning) { t.coalesce, t.minBackoff = coalesce, time.Hour } // No dials to absent peers.
				benchmarkCalls(b, c, load.gap, load.burst)
			})
		}
	}
}

func benchmarkCalls(b *testing.B, c *cluster, gap time.Duration, burst int) {
	body, start, done := make([]byte, 100), time.Now(), make(chan struct{})
	store := c.startWith("a-store-1", func(e *endpoint, from msg.Addr, batch []msg.Message) {
		for _, m := range batch {
			e.Send(from, &msg.Reply{ID: m.(*msg.Request).ID, Body: body})
		}
	})
	var answered int
	var waited time.Duration
	gateway := c.startWith("a-gateway-1", func(_ *endpoint, _ msg.Addr, batch []msg.Message) {
		now := time.Since(start)
		for _, m := range batch {
			waited += now - time.Duration(m.(*msg.Reply).ID)
		}
		if answered += len(batch); answered == b.N {
			close(done)
		}
	})
	gateway.connect(store, msg.LaneMain)
	b.ReportAllocs()
	b.ResetTimer()
	defer reportCPU(b)()
	for i := range b.N {
		gateway.Send(store.addr, &msg.Request{ID: uint64(time.Since(start)), Body: body})
		if i%burst == 0 {
			_, _ = unix.Select(0, nil, nil, nil, new(unix.NsecToTimeval(int64(gap))))
		}
	}
	<-done
	b.ReportMetric(float64(waited)/float64(b.N), "wait-ns/op")
}

// BenchmarkPush sends the routes of 102 cells to 2,000 gateways, and waits until
// all have them. It also reports how long they took to connect at once, and the
// memory of a link's two ends.
func BenchmarkPush(b *testing.B) {
	const gateways = 2000
	c := newCluster(b)
	member := c.start("a-controller")
	gateway := c.start("a-gateway-1")
	p := gateway.peers.Load().byID[member.addr.Node]
	before, start := memoryInUse(), time.Now()
	for range gateways {
		l := &link{net: gateway.Net, peer: p, standing: true, waiting: queue{net: gateway.Net, budget: &gateway.peerBudget}}
		l.send(frame{kind: framePing})
	}
	eventually(b, "the gateways", func() bool { return len(member.connections(nil)) == gateways })
	connected := time.Since(start)
	var guests []msg.Addr
	for _, c := range member.connections(nil) {
		guests = append(guests, msg.To(c.peer))
	}
	routes := &msg.Routes{Routes: make([]cell.Route, 102)}
	report := reportCPU(b)
	for b.Loop() {
		member.SendAll(guests, routes)
		for range gateways {
			<-gateway.inbox
		}
	}
	report()
	b.ReportMetric(connected.Seconds(), "connect-s")
	b.ReportMetric(float64(memoryInUse()-before)/gateways, "B/link")
}

// BenchmarkHandshake gives the cost, to both ends, of a new connection.
func BenchmarkHandshake(b *testing.B) {
	c := newCluster(b)
	c.tune = func(t *tuning) { t.minBackoff = time.Hour }
	store := c.start("a-store-1")
	gateway := c.start("a-gateway-1")
	defer reportCPU(b)()
	for b.Loop() {
		link, err := gateway.dial(gateway.peers.Load().byID[store.addr.Node], msg.LaneMain)
		must(b, err)
		must(b, link.socket.Close())
	}
}

func memoryInUse() uint64 {
	runtime.GC()
	runtime.GC() // The second empties the pools.
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return stats.HeapAlloc + stats.StackInuse
}
