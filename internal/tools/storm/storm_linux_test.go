package storm_test

import (
	"flag"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/lab"
	"github.com/ferrowise/cellgate/internal/tools/lab/labtest"
	"github.com/ferrowise/cellgate/internal/tools/load"
)

const (
	second = time.Second
	// Each storm begins after lead, and its callers' retries multiply its requests by tries at most.
	lead, tries = 2 * second, 3
	sampleGap   = 100 * time.Millisecond
)

var http2 = flag.Bool("http2", false, "call over HTTP/2, which needs fewer cores")

func TestMain(m *testing.M) { labtest.Main(m) }

// shape says what is slow, and what it is asked.
type shape struct {
	workload  load.Workload
	routers   bool
	slow      func(lab.Node) bool
	busyLoops int
	// host, unless zero, gives each site a host of so many HTTPS gateways, with their router.
	host int
}

func isStore(n lab.Node) bool { return n.Role == cell.RoleStore }

func isFirstSitesRouter(n lab.Node) bool { return strings.HasPrefix(n.Name, "router-a") }

var transfers = shape{workload: load.Transfers, slow: isStore, busyLoops: 3}

// storm is a load, in parts of the capacity, that is at its peak for a time.
type storm struct {
	usual, peak   float64
	lasts, hangUp time.Duration
	// cut is the site that is lost as the peak begins, if any is.
	cut string
}

func surge(hangUp time.Duration) storm {
	return storm{usual: 0.5, peak: 3, lasts: 10 * second, hangUp: hangUp}
}

func BenchmarkSurge(b *testing.B)        { newRig(b, transfers).measure(surge(second)) }
func BenchmarkHurriedSurge(b *testing.B) { newRig(b, transfers).measure(surge(second / 2)) }

func BenchmarkSurgeThroughRouters(b *testing.B) {
	s := transfers
	s.routers = true
	newRig(b, s).measure(surge(second))
}

func BenchmarkSurgeOfTheReferenceMix(b *testing.B) {
	newRig(b, shape{workload: load.Reference, slow: isStore, busyLoops: 7}).measure(surge(second))
}

func BenchmarkSurgeAtAFullRouter(b *testing.B) {
	r := newRig(b, shape{workload: load.Reference, routers: true, slow: isFirstSitesRouter, busyLoops: 45})
	r.callFrom("a")
	r.measure(surge(second))
}

func BenchmarkLoadThatFits(b *testing.B) {
	newRig(b, transfers).measure(storm{usual: 0.8, peak: 0.8, hangUp: second})
}

func BenchmarkBurst(b *testing.B) {
	newRig(b, transfers).measure(storm{usual: 0.5, peak: 1.5, lasts: second, hangUp: second})
}

func BenchmarkCutAt60(b *testing.B) {
	newRig(b, transfers).measure(storm{usual: 0.6, peak: 0.6, hangUp: second, cut: "e"})
}

func BenchmarkCutAt75(b *testing.B) {
	newRig(b, transfers).measure(storm{usual: 0.75, peak: 0.75, hangUp: second, cut: "e"})
}

// measure reports what was served in a storm's worst five seconds, as a part of what could have been.
func (r *rig) measure(s storm) {
	capacity, ended := r.capacity(), lead+s.lasts
	if s.cut != "" {
		r.callFrom("a", "b", "c", "d")
	}
	o := r.traffic
	o.Rate, o.Duration, o.Storm, o.HangUp = s.usual*capacity, ended+8*second, tries, s.hangUp
	if s.lasts > 0 {
		o.Surge, o.SurgeFrom, o.SurgeUntil = s.peak/s.usual, lead, ended
	}
	samples := r.run(o, func(at time.Duration) {
		if at == lead && s.cut != "" {
			r.cut(s.cut)
		}
	})
	if s.cut != "" {
		_, err := r.Heal()
		r.must(err)
	}
	for at := second; at <= o.Duration && testing.Verbose(); at += second {
		r.b.Logf("%v: %.0f served; so far %v", at, samples.served(at-second, at), samples.at(at))
	}
	worst := samples.worst(lead, o.Duration) / o.Rate
	if s.lasts >= window {
		worst = samples.worst(lead, ended) / capacity
	}
	r.b.ReportMetric(0, "ns/op")
	r.b.ReportMetric(capacity, "capacity/s")
	r.b.ReportMetric(100*worst, "%served")
	r.b.ReportMetric(max(samples.calmFrom(o.Rate)-ended, 0).Seconds(), "s-to-recover")
	r.b.ReportMetric(float64(samples.at(o.Duration).Failed), "failed")
	r.b.ReportMetric(float64(samples.at(o.Duration).Dropped), "unsent")
	r.check()
}

// window is the time over which goodput is taken.
const window = 5 * second

// timeline has a load's counts at each multiple of sampleGap.
type timeline []load.Stats

func (t timeline) at(d time.Duration) load.Stats { return t[min(int(d/sampleGap), len(t)-1)] }

func (t timeline) served(from, until time.Duration) float64 {
	return float64(t.at(until).Answered-t.at(from).Answered) / (until - from).Seconds()
}

func (t timeline) worst(from, until time.Duration) float64 {
	least := math.Inf(1)
	for ; from+window <= until; from += sampleGap {
		least = min(least, t.served(from, from+window))
	}
	return least
}

// calmFrom is the time after which no second has more failures than 2% of a rate.
func (t timeline) calmFrom(rate float64) time.Duration {
	at := time.Duration(len(t)-1) * sampleGap
	for at > 0 && float64(t.at(at-sampleGap+second).Failed-t.at(at-sampleGap).Failed) <= 0.02*rate {
		at -= sampleGap
	}
	return at
}
