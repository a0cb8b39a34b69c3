package backfill

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowise/cellgate/internal/admission"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/internal/tools/knownbug"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

// keepBusy has a store's work wait until stop is called.
func (p *pair) keepBusy(node cell.NodeID) (stop func()) {
	stopped := make(chan struct{})
	p.flying.Go(func() {
		for {
			select {
			case <-stopped:
				return
			case <-time.After(tick):
				p.stores[node].service.NoteBusy()
			}
		}
	})
	return func() { close(stopped) }
}

// rateOf asks for cells for a time, and returns the bytes a second that the source sent.
func (p *pair) rateOf(span time.Duration, cells ...cell.ID) float64 {
	var sent int
	p.setLink(func(m msg.Message) bool {
		if part, ok := m.(*msg.SnapshotPart); ok {
			sent += len(part.Data)
		}
		return true
	})
	p.want(span, cells...)
	p.setLink(nil)
	return float64(sent) / span.Seconds()
}

func TestEitherEndSlowsCopyingWhileItIsBusy(t *testing.T) {
	long.Test(t)
	for name, node := range map[string]cell.NodeID{"source": source, "target": target} {
		t.Run(name, func(t *testing.T) {
			withPair(t, func(p *pair) {
				p.fill(1, 12*largeKeys, 5)
				stop := p.keepBusy(node)
				p.want(2*time.Second, 1)
				busy := p.rateOf(4*time.Second, 1)
				stop()
				p.want(time.Second, 1)
				calm := p.rateOf(time.Second, 1)
				if busy < 0.8*minBytesPerSecond || busy > 1.2*minBytesPerSecond || calm < 5*minBytesPerSecond {
					p.Errorf("sent %.0f bytes a second while busy, and %.0f soon after", busy, calm)
				}
			})
		})
	}
}

// Fetches that share a slow source each hear too seldom, and ask again.
func TestBusySourceSpendsItsPaceOnNewChunks(t *testing.T) {
	withPair(t, func(p *pair) {
		cells := []cell.ID{1, 2, 3, 4, 5, 6, 7, 8}
		for _, id := range cells {
			p.fill(id, largeKeys, 5)
		}
		defer p.keepBusy(source)()
		least := time.Duration(len(cells)*largeKeys*1024) * time.Second / minBytesPerSecond
		p.mustGet(least*5/4, cells...)
	})
}

func TestSparesDoNotSlowAnUrgentCopy(t *testing.T) {
	withPair(t, func(p *pair) {
		cells := []cell.ID{1, 2, 3, 0}
		for _, id := range cells {
			p.fill(id, 4*largeKeys, 5)
		}
		defer p.keepBusy(source)()
		p.want(time.Second, 1, 2, 3)
		// The others each have a window under way.
		alone := time.Duration(4*largeKeys*1024+3*smallBytes) * time.Second / reservedBytesPerSecond
		if arrived := p.want(alone*5/4, cells...); !slices.Contains(arrived, 0) {
			p.Errorf("only %v arrived", arrived)
		}
	})
}

func TestUrgentCopyKeepsItsShareOfABusyStore(t *testing.T) {
	for name, node := range map[string]cell.NodeID{"source": source, "target": target} {
		t.Run(name, func(t *testing.T) {
			withPair(t, func(p *pair) {
				p.fill(0, 10*largeKeys, 5)
				defer p.keepBusy(node)()
				p.want(time.Second, 0)
				if got := p.rateOf(4*time.Second, 0); got < 0.8*reservedBytesPerSecond || got > 1.2*reservedBytesPerSecond {
					p.Errorf("sent %.0f bytes a second", got)
				}
			})
		})
	}
}

// The simulator relies on this: there an urgent parcel waits only for its link.
func TestOnlyAnUrgentParcelOutrunsThePaceOfABusyStore(t *testing.T) {
	const pacedSeconds = 24
	for name, urgent := range map[string]bool{"urgent": true, "paced": false} {
		t.Run(name, func(t *testing.T) {
			withPair(t, func(p *pair) {
				defer p.keepBusy(source)()
				sender, log := p.stores[source].service, []*msg.Append{{Entries: []cell.Entry{{Changes: make([]byte, minBytesPerSecond)}}}}
				sender.SendParcel(replica.Parcel{To: target, Appends: slices.Repeat(log, pacedSeconds), Urgent: urgent})
				time.Sleep(pacedSeconds * time.Second / 4)
				if sender.CarriesParcel(0, urgent) == urgent {
					p.Errorf("that it is still on its way is %t", urgent)
				}
			})
		})
	}
}

func TestOvertakenFetchKeepsItsSnapshot(t *testing.T) {
	long.Test(t)
	withPair(t, func(p *pair) {
		// On a busy store with no reserve, the urgent cell takes longer than a source waits for a query.
		p.stores[target].service.pace.pull.reserved.SetLimit(minBytesPerSecond)
		p.fill(0, int(offerIdle/time.Second+10)*minBytesPerSecond/1024, 5)
		p.fill(1, 4*largeKeys, 5)
		defer p.keepBusy(target)()
		p.want(time.Second, 1)
		p.setLink(func(m msg.Message) bool {
			if part, ok := m.(*msg.SnapshotPart); ok && part.Status == msg.SnapshotGone {
				p.Error("the source dropped a snapshot that was still wanted")
			}
			return true
		})
		p.mustGet(2*offerIdle, 1, 0)
	})
}

// A source whose disk stalls, or that is frozen, while it takes a snapshot has not worked for that long.
func TestAStallInOneSnapshotDoesNotHoldUpTheNext(t *testing.T) {
	withPair(t, func(p *pair) {
		s, began := p.stores[source].service, time.Now()
		s.pace.rest(s.ctx, time.Minute)
		if rested := time.Since(began); rested > 2*time.Second {
			p.Errorf("no snapshot could be taken for %v", rested)
		}
	})
}

// meanPace is what the four sources of a refill send, if each has a wait in so many of a second's intervals.
func meanPace(t *testing.T, wait time.Duration, waiting int) (bytesPerSecond float64) {
	const sources, intervals = 4, 300
	synctest.Test(t, func(*testing.T) {
		p := newPace(func() time.Duration { return 0 })
		for n := range intervals {
			time.Sleep(paceInterval)
			if n%int(time.Second/paceInterval) < waiting {
				p.noteWait(wait)
			}
			bytesPerSecond += sources * float64(p.adjust()) / intervals
		}
	})
	return bytesPerSecond
}

// A source with room to spare still has a wait now and then, which often spans two intervals.
func TestThePaceYieldsByHowLongWorkWaits(t *testing.T) {
	if short, long := meanPace(t, 2*admission.BusyWait, 2), meanPace(t, halvingWait, 2); short < 200e6 || long > 25e6 {
		t.Errorf("the sources sent %.0f MB/s with a short wait each second, and %.0f with a long one", short/1e6, long/1e6)
	}
}

// Sources that were 60% busy before they took over the emptied store's callers have many.
func TestManyShortWaitsLeaveARefillAt200MBPerSecond(t *testing.T) {
	if knownbug.Shows(t, `the sources sent \d+ MB/s`) {
		return
	}
	if mean := meanPace(t, 25*time.Millisecond, 5); mean < 200e6 {
		t.Errorf("the sources sent %.0f MB/s", mean/1e6)
	}
}
