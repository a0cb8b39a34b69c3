package backup

import (
	"context"
	"sync"
	"time"

	"github.com/ferrowise/cellgate/internal/backup/archive"
	"github.com/ferrowise/cellgate/internal/sys/clock"
)

// watchSegments looks for missing segments each listEvery. Every later cut needs a segment, so
// this waits neither for the listings of the log, which can take minutes, nor for a reading.
func (c *Coordinator) watchSegments(ctx context.Context, p *progress, t *tenure) {
	a, err := p.open(ctx)
	if err != nil {
		return // It is tried again, and the audit tells of it.
	}
	watch := a.NewSegmentWatch()
	var wg sync.WaitGroup
	wg.Go(func() { // The cuts of earlier keepers may need segments that the newest does not.
		for clock.Sleep(ctx, archive.LookAgain) {
			if now, _, ok := c.during(p, t); !ok || now.kept.inventory != nil && watch.AddKept(ctx, now.kept.inventory) == nil {
				return
			}
		}
	})
	c.keepWatch(ctx, p, t, watch)
	wg.Wait()
}

func (c *Coordinator) keepWatch(ctx context.Context, p *progress, t *tenure, watch *archive.SegmentWatch) {
	add := watch.Adder()
	for next := time.Now(); clock.Sleep(ctx, max(time.Until(next), lookEvery)); {
		now, _, ok := c.during(p, t)
		if !ok {
			return
		}
		next = time.Now().Add(listEvery)
		var newest, older archive.Faults
		err := add(ctx, now.sound)
		if err == nil {
			newest, older, err = watch.Look(ctx, now.sound.Cut, c.keptSince(p, t))
		}
		if err == nil && !c.isMending(p) {
			c.condemnUnlessReplaced(p, t, now.sound, newest)
		}
		c.mu.Lock()
		t.kept.watchFailure = textOf(err)
		if err == nil && len(older) > 0 {
			c.noteLossLocked(p, older.First())
		}
		c.mu.Unlock()
	}
}
