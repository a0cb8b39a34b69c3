package backfill

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/store/storage/state"
)

func TestAFetchThatKeepsFailingShowsNoProgress(t *testing.T) {
	withPair(t, func(p *pair) {
		p.fill(1, 10, 5)
		p.unreadable.Store(new(".sst"))
		p.want(15*time.Second, 1)
		before := p.stores[target].service.Fetched(1)
		if p.want(15*time.Second, 1); p.stores[target].service.Fetched(1) != before {
			p.Error("attempts that all fail count as progress")
		}
		if p.stores[target].engine.States().Unreadable() {
			p.Error("a disk that reads other files counts as unreadable")
		}
		p.unreadable.Store(nil)
		p.mustGet(5*time.Second, 1)
	})
}

func TestADiskThatCannotReadSaysSoAndFetchesNothing(t *testing.T) {
	withPair(t, func(p *pair) {
		p.fill(1, 10, 5)
		p.unreadable.Store(new(""))
		p.want(3*time.Second, 1)
		states, before := p.stores[target].engine.States(), p.stores[target].service.Fetched(1)
		if p.want(time.Minute, 1); !states.Unreadable() || p.stores[target].service.Fetched(1) != before {
			p.Errorf("it went on fetching, or does not say why not: %t", states.Unreadable())
		}
		p.unreadable.Store(nil)
		if p.mustGet(3*time.Second, 1); states.Unreadable() {
			p.Error("it still counts as unreadable")
		}
	})
}

func TestASnapshotThatFailsItsAuditIsReported(t *testing.T) {
	withPair(t, func(p *pair) {
		p.fill(1, 16, 5)
		p.must(p.stores[source].engine.States().Current(1).Plant(state.WrongRow{Key: []byte("k\x03"), OnDisk: true}))
		p.stores[target].service.Want(1, source, 5, false)
		select {
		case a := <-p.done:
			if a.snapshot != nil {
				p.Error("a state that lacks a row was offered for installing")
			}
		case <-time.After(3 * time.Second):
			p.Error("the copy was not told")
		}
	})
}
