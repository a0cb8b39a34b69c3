package quota

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// load is a token's requests to a cluster, for 40 s.
type load struct {
	rate, gateways int
	// offered gives the requests a second, as a multiple of the rate.
	offered func(now time.Duration) float64
	pick    func(r *rand.Rand, now time.Duration, gateways int) int
	// The store restarts at restart, or answers nothing if it is down.
	restart time.Duration
	down    bool
}

// run returns how many requests passed in each second, and how many were refused and waited in all.
func (l load) run() (passed [40]int, refused, waited int) {
	const step, roundTrip = time.Millisecond, 90 * time.Millisecond
	type ask struct {
		gateway int
		permits msg.Permits
		due     time.Duration
	}
	var store Buckets
	var asks []ask
	r, gateways := rand.New(rand.NewPCG(1, 2)), slices.Repeat([]Allowance{{Rate: l.rate, Gateways: l.gateways}}, l.gateways)
	for now, due := time.Duration(0), 0.0; now < 40*time.Second; now += step {
		maybeAsk := func(g int) {
			if permits, ok := gateways[g].Ask(now); ok {
				asks = append(asks, ask{g, permits, now + roundTrip})
			}
		}
		if now == l.restart {
			store = Buckets{}
		}
		for ; len(asks) > 0 && asks[0].due <= now; asks = asks[1:] {
			var pass, refuse int
			if g := &gateways[asks[0].gateway]; l.down {
				pass, refuse = g.Fail(now)
			} else {
				pass, refuse = g.Answer(now, store.Grant(now, asks[0].permits).Count)
			}
			passed[now/time.Second] += pass
			refused += refuse
			maybeAsk(asks[0].gateway)
		}
		for due += l.offered(now) * float64(l.rate) * step.Seconds(); due >= 1; due-- {
			g := l.pick(r, now, l.gateways)
			switch gateways[g].Take(now) {
			case Pass:
				passed[now/time.Second]++
			case Wait:
				waited++
			case Refuse:
				refused++
			}
			maybeAsk(g)
		}
	}
	return passed, refused, waited
}

var spreads = map[string]func(*rand.Rand, time.Duration, int) int{
	"one":    func(*rand.Rand, time.Duration, int) int { return 0 },
	"all":    func(r *rand.Rand, _ time.Duration, n int) int { return r.IntN(n) },
	"moving": func(_ *rand.Rand, now time.Duration, n int) int { return int(now/(700*time.Millisecond)) % n },
}

func eachCluster(t *testing.T, test func(*testing.T, load)) {
	for _, rate := range []int{1, 20, 1000} {
		for _, gateways := range []int{1, 5, 60, 2000} {
			for name, pick := range spreads {
				t.Run(fmt.Sprintf("%d a second at %s of %d", rate, name, gateways), func(t *testing.T) { test(t, load{rate: rate, gateways: gateways, pick: pick}) })
			}
		}
	}
}

func steady(times float64) func(time.Duration) float64 {
	return func(time.Duration) float64 { return times }
}

// windows returns the least and the most that passed in any 10 s.
func windows(passed [40]int) (least, most int) {
	var sums []int
	for i := range len(passed) - 9 {
		sums = append(sums, 0)
		for _, n := range passed[i : i+10] {
			sums[i] += n
		}
	}
	return slices.Min(sums), slices.Max(sums)
}

func TestATokenPastItsRateGetsThatWithinAFactorOfTwo(t *testing.T) {
	eachCluster(t, func(t *testing.T, l load) {
		for _, times := range []float64{1.2, 3, 30} {
			l.offered, l.restart = steady(times), 5*time.Second
			passed, _, _ := l.run()
			least, most := windows(passed)
			t.Logf("at %v times the rate: %.2f to %.2f of it", times, float64(least)/float64(10*l.rate), float64(most)/float64(10*l.rate))
			if least < 5*l.rate || most > 20*l.rate {
				t.Errorf("at %v times the rate, %d to %d passed in 10 s", times, least, most)
			}
		}
	})
}

func TestATokenWithinItsRateIsNeverRefused(t *testing.T) {
	eachCluster(t, func(t *testing.T, l load) {
		bursts := func(now time.Duration) float64 {
			if now%(4*time.Second) == 0 {
				return 1000 // A whole second's requests.
			}
			return 0
		}
		for name, offered := range map[string]func(time.Duration) float64{"half the rate": steady(0.5), "a trickle": steady(0.05), "bursts": bursts} {
			l.offered = offered
			if _, refused, _ := l.run(); refused > 0 {
				t.Errorf("%s: %d were refused", name, refused)
			}
		}
	})
}

func TestFewRequestsWaitForTheStore(t *testing.T) {
	for name, pick := range spreads {
		if _, _, waited := (load{rate: 1000, gateways: 5, offered: steady(0.8), pick: pick}).run(); waited > 0 {
			t.Errorf("%s: %d have waited", name, waited)
		}
	}
}

func TestWithNoStoreEachGatewayKeepsToItsShare(t *testing.T) {
	passed, _, _ := load{rate: 1000, gateways: 5, offered: steady(10), pick: spreads["all"], down: true}.run()
	if least, most := windows(passed); least < 9000 || most > 15000 {
		t.Errorf("%d to %d passed in 10 s", least, most)
	}
}
