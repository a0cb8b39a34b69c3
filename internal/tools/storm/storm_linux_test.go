package storm_test

import (
	"flag"
	"fmt"
	"math"
	"strings"
	"testing"
	"text/tabwriter"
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

var (
	http2   = flag.Bool("http2", false, "call over HTTP/2, which needs fewer cores")
	program = flag.String("program", "", "run the nodes of this build of cellgate, to compare commits")
)

func TestMain(m *testing.M) { labtest.Main(m) }

// shape says what is slow, and what it is asked.
type shape struct {
	workload  load.Workload
	routers   bool
	slow      func(lab.Node) bool
	busyLoops int
	// host, unless zero, gives each site a host of so many HTTPS gateways, with their router.
	host int
	// ownCores gives the lab three stores, each with a core to itself. Nothing is then slow.
	ownCores bool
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

// aim is what a storm may cost.
type aim struct {
	// served is the least part of the capacity, or of a load that fits, in any five seconds.
	served float64
	// So long after the peak, failures must have fallen to a trickle, or if flawless is set, have ended.
	within   time.Duration
	flawless bool
}

func on(s shape) func(*testing.B) *rig { return func(b *testing.B) *rig { return newRig(b, s) } }

func newFullRouter(b *testing.B) *rig {
	r := newRig(b, shape{workload: load.Reference, routers: true, slow: isFirstSitesRouter, busyLoops: 45})
	r.callFrom("a")
	r.traffic.HTTP2, r.traffic.Connections = true, 0 // Over HTTP/1.1 the one gateway would fill first.
	return r
}

var starvedGateway = shape{workload: load.Reference, slow: func(n lab.Node) bool { return n.Name == "gateway-a1" }, busyLoops: 14}

// fullGateway has one gateway on the slow core. With a host of one, it speaks HTTPS.
func fullGateway(host int) func(*testing.B) *rig {
	return func(b *testing.B) *rig {
		s := starvedGateway
		s.host = host
		r := newRig(b, s)
		r.callFrom("a")
		return r
	}
}

var (
	routed       = shape{workload: load.Transfers, routers: true, slow: isStore, busyLoops: 3}
	referenceMix = shape{workload: load.Reference, slow: isStore, busyLoops: 7}

	served, hurried = aim{served: 0.85, within: 3 * second}, aim{served: 0.7, within: 3 * second}
	// noFailure counts from before the load began.
	noFailure = aim{within: -time.Hour, flawless: true}
)

var rows = []struct {
	name  string
	rig   func(*testing.B) *rig
	storm storm
	aim   aim
}{
	{"surge", on(transfers), surge(second), served},
	{"hurried-surge", on(transfers), surge(second / 2), hurried},
	{"routers", on(routed), surge(second), served},
	{"reference-mix", on(referenceMix), surge(second), served},
	{"full-router", newFullRouter, surge(second), served},
	{"patient-full-gateway", fullGateway(0), surge(6 * second), served},
	{"hurried-full-gateway", fullGateway(0), surge(second / 2), hurried},
	{"patient-https-gateway", fullGateway(1), surge(6 * second), served},
	{"hurried-https-gateway", fullGateway(1), surge(second / 2), hurried},
	{"full-host", newFullHost, surge(second), served},
	{"hurried-full-host", newFullHost, surge(second / 2), hurried},
	{"cut-at-75", on(transfers), storm{usual: 0.75, peak: 0.75, hangUp: second, cut: "e"}, aim{0.9, 3 * second, true}},
	{"load-of-80", on(transfers), storm{usual: 0.8, peak: 0.8, hangUp: second}, noFailure},
	{"burst", on(transfers), storm{usual: 0.5, peak: 1.5, lasts: second, hangUp: second}, noFailure},
	{"cut-at-60", on(transfers), storm{usual: 0.6, peak: 0.6, hangUp: second, cut: "e"}, noFailure},
}

// BenchmarkStorms ends with a table of its rows. It fails for a wrong answer, and not for a missed aim.
func BenchmarkStorms(b *testing.B) {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "CASE\tCAPACITY/S\tSERVED\tRECOVERY\tFAILED\tAFTER 3 S\tUNSENT\tAIM")
	for _, row := range rows {
		b.Run(row.name, func(b *testing.B) {
			got := row.rig(b).measure(row.storm)
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(100*got.share, "%served")
			fmt.Fprintf(table, "%s\t%.0f\t%.0f%%\t%.1f s\t%d\t%d\t%d\t%s\n", row.name, got.capacity, 100*got.share, got.recovery.Seconds(),
				got.failedAfter(noFailure.within), got.failedAfter(3*second), got.last().Dropped, got.verdict(row.aim))
		})
	}
	_ = table.Flush() // It writes to memory.
	fmt.Print(text.String())
}

// outcome is what a storm cost.
type outcome struct {
	timeline
	capacity, share float64
	// The peak ended at ended, and failures fell to a trickle so long after.
	ended, recovery time.Duration
}

func (o outcome) failedAfter(d time.Duration) int64 {
	if o.ended+d < 0 {
		return o.last().Failed
	}
	return o.last().Failed - o.at(o.ended+d).Failed
}

func (o outcome) verdict(a aim) string {
	if o.share < a.served || a.flawless && o.failedAfter(a.within) > 0 || !a.flawless && o.recovery > a.within {
		return "MISSED"
	}
	return "met"
}

// measure finds the capacity, sends a storm, and checks every answer.
func (r *rig) measure(s storm) outcome { return r.send(s, r.capacity()) }

// send is measure for a capacity that is known.
func (r *rig) send(s storm, capacity float64) outcome {
	ended := lead + s.lasts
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
	r.check()
	got := outcome{timeline: samples, capacity: capacity, ended: ended, recovery: max(samples.calmFrom(o.Rate)-ended, 0)}
	got.share = samples.worst(lead, o.Duration) / o.Rate
	if s.lasts >= window {
		got.share = samples.worst(lead, ended) / capacity
	}
	return got
}

// window is the time over which goodput is taken.
const window = 5 * second

// timeline has a load's counts at each multiple of sampleGap.
type timeline []load.Stats

func (t timeline) at(d time.Duration) load.Stats { return t[min(int(d/sampleGap), len(t)-1)] }

func (t timeline) last() load.Stats { return t[len(t)-1] }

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
