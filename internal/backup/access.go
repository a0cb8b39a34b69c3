package backup

import (
	"context"
	"time"

	"github.com/ferrowise/cellgate/internal/sys/clock"
)

// Only the keeper writes manifests, so one that alone cannot use the archive must be replaced. While no cut
// comes, every member tries the place, so that the leader can name one that finds the archive there.

const (
	// A member tries the place once no cut has come for tryAfter, and is shut out if that has not worked for shutOutAfter.
	tryAfter, shutOutAfter = 2 * cutEvery, 6 * cutEvery
	// Only a keeper writes, and reads the log. So one that failed at that is not tried again for refusalLife.
	refusalLife = 10 * time.Minute
)

// access is what a member knows of its own way to the archive.
type access struct {
	// workedAt is when it last had no cause for doubt.
	workedAt time.Time
	// refusedAt is when its last write failed, failedAt its last round of work as keeper, and partialFailedAt its last round
	// of partial cuts. Each is zero if that worked.
	refusedAt, failedAt, partialFailedAt time.Time
}

// ShutOut reports whether this member cannot use an archive that the stores can.
func (c *Coordinator) ShutOut() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.progress != nil && c.progress.shutOut()
}

func (p *progress) shutOut() bool { return time.Since(p.access.workedAt) > shutOutAfter }

// awaitsKeeper reports whether no cut comes, though most stores can upload.
func (p *progress) awaitsKeeper() bool {
	majority := 0
	for store, f := range p.failures {
		switch {
		case store == 0 || time.Since(f.at) >= failureLife:
		case f.heldUp:
			majority--
		default:
			majority++
		}
	}
	return majority > 0 && time.Since(p.newsAt) > tryAfter
}

// seemsToWork reports whether a member has no cause to doubt its way to the archive. Another keeper's cut says nothing of
// one that has failed. A storage that throttles does answer, and a new keeper would only add to its load by reading all again.
func (p *progress) seemsToWork(keeps bool) bool {
	if p.failedAsKeeper() {
		return keeps && !p.awaitsKeeper()
	}
	return !p.awaitsKeeper() || p.throttled()
}

func (p *progress) failedAsKeeper() bool {
	return min(time.Since(p.access.refusedAt), time.Since(p.access.failedAt), time.Since(p.access.partialFailedAt)) < refusalLife
}

// tryAccess reads the archive's label while no cut comes. That may hang, so it has a goroutine of its own.
func (c *Coordinator) tryAccess(ctx context.Context) {
	for clock.Sleep(ctx, cutEvery) {
		c.mu.Lock()
		p := c.progress
		due := p != nil && p.awaitsKeeper() && !p.failedAsKeeper()
		c.mu.Unlock()
		if !due {
			continue
		}
		p.use(ctx, func(ctx context.Context) {
			a, err := p.open(ctx)
			if err == nil && a.Check(ctx) == nil {
				c.mu.Lock()
				defer c.mu.Unlock()
				p.access.workedAt = time.Now()
			}
		})
	}
}

// noteWrite takes the outcome of a keeper's write, and returns it.
func (c *Coordinator) noteWrite(p *progress, err error) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	p.access.refusedAt = nowIf(err)
	return err
}

func nowIf(err error) time.Time {
	if err == nil {
		return time.Time{}
	}
	return time.Now()
}
