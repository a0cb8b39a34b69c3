package admission_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/admission"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// serveDrifting has an idle store serve senders whose clocks lose time at the given rates. Each is
// offered demand requests a second, and drops what has waited a second. It returns the part
// that was served, over two minutes and in the worst five seconds.
func serveDrifting(seed uint64, demand float64, drifts ...float64) (share, worst float64) {
	const length, period, oneWay = 120 * second, 5 * second, 20 * ms
	type event struct {
		at time.Duration
		do func()
	}
	var (
		now     time.Duration
		granter admission.Granter
		onWay   []event
		id      uint64
		random  = rand.New(rand.NewPCG(seed, 0))
		windows = make([]admission.Window, len(drifts))
		waiting = make([][]time.Duration, len(drifts))
		served  = make([]float64, length/period)
	)
	clock := func(i int) time.Duration { return time.Duration(float64(now) * (1 - drifts[i])) }
	travel := func(do func()) { onWay = append(onWay, event{now + oneWay, do}) }
	for ; now < length; now += ms {
		for ; len(onWay) > 0 && onWay[0].at <= now; onWay = onWay[1:] {
			onWay[0].do()
		}
		granter.Flush(now, func(to msg.Addr, m msg.Message) {
			travel(func() { windows[to.Node].Hear(clock(int(to.Node)), m.(*msg.Credit)) })
		})
		for i := range drifts {
			if random.Float64() < demand*ms.Seconds() {
				waiting[i] = append(waiting[i], now)
			}
			for len(waiting[i]) > 0 && now-waiting[i][0] > second {
				waiting[i] = waiting[i][1:]
			}
			for w := &windows[i]; len(waiting[i]) > 0 && w.Open(clock(i), 1); waiting[i] = waiting[i][1:] {
				id++
				r, from := &msg.Request{ID: id}, msg.To(cell.NodeID(i))
				w.Send(clock(i), r)
				travel(func() {
					granter.Arrived(now, from, r)
					granter.Took(now, from, r, admission.Backlog{})
					served[now/period] += 1 / (demand * float64(len(drifts)) * period.Seconds())
					travel(func() { w.Return(clock(i), r.ID) })
				})
			}
		}
	}
	for _, s := range served {
		share += s / float64(len(served))
	}
	return share, slices.Min(served)
}

// A slow clock makes each of its sender's requests seem later than the last, as a growing queue would.
func TestSlowClocksDoNotStarveAnIdleStore(t *testing.T) {
	for _, drifts := range [][]float64{{0.08}, {0.04, 0.06, 0.08}, {0.08, 0.06, 0.04, -0.01}} {
		for _, demand := range []float64{5, 15, 100} {
			t.Run(fmt.Sprint(drifts, demand), func(t *testing.T) {
				share, worst := 1.0, 1.0
				for seed := range uint64(3) {
					s, w := serveDrifting(seed, demand, drifts...)
					share, worst = min(share, s), min(worst, w)
				}
				if t.Logf("served %.2f, and %.2f at worst", share, worst); share < 0.8 || worst < 0.4 {
					t.Error("that is too little")
				}
			})
		}
	}
}
