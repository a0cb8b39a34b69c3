package admission_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/gateway/route"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/cell/celltest"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

// small is one machine's lab: each site has a gateway, its host's router and the site's.
var small = shape{name: "a host in each site", stores: 5, gateways: 1, hosts: 1, capacity: 2000}

// In siteOnly the excess waits in the gateways, and then again in their site's router.
var siteOnly = shape{name: "sites' routers", stores: 5, gateways: 1, siteOnly: true, capacity: 2000}

func (s shape) at(capacity float64) shape {
	s.name, s.capacity = fmt.Sprint(s.name, " at ", capacity), capacity
	return s
}

func (s shape) committingInRounds() shape {
	s.inRounds = true
	return s
}

// expectStormToEndWithItsSurge has stores wait for their cores, which leaves a hurried caller little time for any queue.
func expectStormToEndWithItsSurge(t *testing.T, m *model, hangUp, wait time.Duration) {
	const usual = 0.6
	m.hangUp, m.tries = hangUp, 5
	m.starve(wait)
	m.run(3*second, usual, 0)
	m.run(2*second, 4*usual, 0)
	got := m.run(4*second, 4*usual, 0)
	if t.Logf("callers got %d of the %d that stores served", got.served, got.taken); got.served < got.taken*9/10 {
		t.Error("that is under 90%")
	}
	m.run(3*second, usual, 0)
	expectNoFailure(t, "3 s afterwards", m.run(2*second, usual, 0))
}

func TestAStormEndsWithItsSurge(t *testing.T) {
	long.Test(t)
	for _, c := range []struct {
		hangUp, wait time.Duration
		shapes       []shape
	}{
		{500 * ms, 20 * ms, []shape{small.at(200), small.at(1000), direct.at(200)}},
		{500 * ms, 60 * ms, []shape{small.at(1000), siteOnly.at(1000), direct.at(200), direct.at(1000)}},
		{500 * ms, 100 * ms, []shape{small.at(1000), direct.at(200), direct.at(1000)}},
		{500 * ms, 10 * ms, []shape{direct.at(150).committingInRounds(), siteOnly.at(300).committingInRounds()}},
		{second, 60 * ms, []shape{small.at(200), small.at(1000)}},
	} {
		t.Run(fmt.Sprint(c.hangUp, c.wait), func(t *testing.T) {
			inShapes(t, func(t *testing.T, m *model) { expectStormToEndWithItsSurge(t, m, c.hangUp, c.wait) }, c.shapes...)
		})
	}
}

// A full store's rounds are long, and a write waits for four of them. If none is answered in time, their
// retries keep the stores full. And a queue of only a few requests in a router is long at such a rate.
func TestRetriesOfLateWritesDoNotKeepStoresFull(t *testing.T) {
	inShapes(t, func(t *testing.T, m *model) {
		m.hangUp, m.tries = 500*ms, 5
		m.starve(10 * ms)
		m.run(3*second, 0.6, 0)
		expectShare(t, "in the surge", m.run(6*second, 2.4, 0), 0.6)
		m.run(3*second, 0.6, 0)
		expectNoFailure(t, "3 s afterwards", m.run(2*second, 0.6, 0))
	}, siteOnly.at(150).committingInRounds())
}

// A quarter of a second is too little for these writes at any load, so holding back cannot help.
func TestWritesThatAreLateAtAnyLoadDoNotStopTheReads(t *testing.T) {
	inShapes(t, func(t *testing.T, m *model) {
		m.hangUp = 250 * ms
		m.starve(60 * ms)
		m.run(12*second, 0.6, 0)
		expectShare(t, "60% busy", m.run(4*second, 0.6, 0), 0.36)
	}, direct.at(1000).committingInRounds())
}

func TestACallerWhoStaysIsNotRefusedForOthersWhoLeft(t *testing.T) {
	inShapes(t, func(t *testing.T, m *model) {
		m.hangUp, m.stores[0].busyUntil = 500*ms, m.now+1500*ms
		m.run(second, 0.3, 0)
		m.hangUp = patient
		m.run(600*ms, 0.3, 0)
		m.stores[0].busyUntil = m.now + 700*ms
		expectNoFailure(t, "patient callers", m.run(3*second, 0.3, 0))
	}, small)
}

// longestWaitOfPoliteCallers has one caller for each cell write again a second after each answer, for 40 s beside a load.
func (m *model) longestWaitOfPoliteCallers(load float64, except func(cell.ID) bool) (longest time.Duration) {
	var servedAt [cell.Count]time.Duration
	for id := range servedAt {
		if except(cell.ID(id)) {
			continue
		}
		servedAt[id] = m.now
		var write func()
		body := m.newBody()
		write = func() {
			m.submit(route.Request{Cell: cell.ID(id), Write: true, Keyed: true, Cost: 1, Body: body}, patient, func(served bool) {
				if longest = max(longest, m.now-servedAt[id]); served {
					servedAt[id], body = m.now, m.newBody()
				}
				m.after(second, write)
			})
		}
		m.after(time.Duration(m.rand.Int64N(int64(second))), write)
	}
	m.run(40*second, load, 0)
	return longest
}

func TestEveryCallerIsServedWithin30sOfALastingOverload(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, load := range []float64{0.5, 4} {
		if wait := warmModel(direct.at(200), 1).longestWaitOfPoliteCallers(load, func(cell.ID) bool { return false }); wait > 30*second {
			t.Fatalf("at %v times the capacity, a caller had no write for %v", load, wait)
		}
	}
}

// Half of the store's cells have a storm, and the others one caller each, whom a band that wide would seldom let in.
func TestNoCellGoes30sWithoutAWriteBesideAStarvedStore(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for name, loyal := range map[string]bool{"any gateway": false, "one gateway": true} {
		t.Run(name, func(t *testing.T) {
			inShapes(t, func(t *testing.T, m *model) {
				m.loyal = loyal
				expectQuietCellsToTakeWrites(t, m, 20)
			}, direct, routed, wide)
		})
	}
}

func expectQuietCellsToTakeWrites(t *testing.T, m *model, slowdown float64) {
	m.hangUp, m.tries, m.stores[0].slowdown = 500*ms, 3, slowdown
	stormy := func(id cell.ID) bool { return int(id)%(2*len(m.stores)) == 0 }
	for i := range cell.Count {
		if id := cell.ID(i); stormy(id) {
			m.every(8*ms, func() { m.call(route.Request{Cell: id, Write: true, Keyed: true, Cost: 1, Body: m.newBody()}, m.tries) })
		}
	}
	wait := m.longestWaitOfPoliteCallers(0.01, stormy)
	if t.Logf("a cell had no write for %v", wait); wait > 30*second {
		t.Error("that is over 30 s")
	}
}

// init accepts no more gateways without routers. These are the cases of known_test.go that 2,000 of them fail.
func TestNoLayoutThatInitAcceptsBuriesAStore(t *testing.T) {
	long.Test(t)
	t.Parallel()
	accepted := func(s shape) []shape {
		few, bySite, byHost := s, s, s
		few.name, few.gateways = "no routers", route.MaxUnrouted/celltest.Sites
		bySite.name, bySite.siteOnly = "sites' routers", true
		byHost.name, byHost.hosts = "hosts' routers", 5
		return []shape{few, bySite, byHost}
	}
	t.Run("full hosts", func(t *testing.T) {
		atLoads(t, []float64{1.15, 2}, expectNoCreep, accepted(throng.at(500).behindFullHosts())...)
	})
	t.Run("an ill host", func(t *testing.T) { inShapes(t, expectIllHostToServeProbes, accepted(vast)...) })
	t.Run("a cut", func(t *testing.T) {
		inShapes(t, func(t *testing.T, m *model) {
			m.declared = true
			expectStormToEnd(t, m, 250*ms)
		}, accepted(vast)...)
	})
}
