package backup

import (
	"context"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/backup/archive"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/version"
	"github.com/ferrowise/cellgate/internal/sys/clock"
)

// A cell is lost to the backup once it is lostAfter cuts behind, and no sound cut has come for as long. That outlasts a failover and a stand-in.
const lostAfter = 5

// writePartials keeps the other cells' writes restorable while some are lost. See archive/partial.go.
func (c *Coordinator) writePartials(ctx context.Context, p *progress, t *tenure, confirm Confirm) {
	for clock.Sleep(ctx, cutEvery) {
		var err error
		if c.stalled(p) {
			err = c.writePartial(ctx, p, t, confirm)
		}
		if ctx.Err() != nil {
			return
		}
		c.mu.Lock()
		t.partialFailure, p.access.partialFailedAt = textOf(err), nowIf(err)
		c.mu.Unlock()
	}
}

// stalled reports whether sound cuts have been out for so long that partial ones are due.
func (c *Coordinator) stalled(p *progress) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.cluster.Version >= version.V2 && time.Since(p.newsAt) >= lostAfter*cutEvery
}

// laterPartial returns the last partial cut, unless a sound one is as new.
func (t *tenure) laterPartial() *archive.Manifest {
	if t.partial == nil || t.partial.Cut <= t.end {
		return nil
	}
	return t.partial
}

// restorablePartial is laterPartial, unless that has been condemned.
func (p *progress) restorablePartial(t *tenure) *archive.Manifest {
	if m := t.laterPartial(); m != nil && !p.spoilt(m) {
		return m
	}
	return nil
}

// auditPartials does for the newest partial cut what audit does for the sound one.
func (c *Coordinator) auditPartials(ctx context.Context, p *progress, t *tenure) {
	for readAt := (time.Time{}); clock.Sleep(ctx, listEvery); {
		c.mu.Lock()
		m := p.restorablePartial(t)
		c.mu.Unlock()
		var listed bool
		var err error
		if m != nil && time.Now().Before(readAt) {
			listed, err = t.partialChecker.Listed(ctx, m)
		}
		if m != nil && err == nil && !listed {
			readAt, err = c.readAll(ctx, p, t, m)
		}
		c.mu.Lock()
		t.partialAuditFailure = textOf(err)
		c.mu.Unlock()
	}
}

func (c *Coordinator) writePartial(ctx context.Context, p *progress, t *tenure, confirm Confirm) error {
	c.mu.Lock()
	heads, standstills := p.reported()
	sound, last := t.recent(), max(t.end, p.inherited)
	if m := t.laterPartial(); m != nil {
		sound, last = slices.Insert(sound, 0, m), max(last, m.Cut)
	}
	for i, s := range sound {
		sound[i] = s.Without(func(id cell.ID) bool { return p.spoiltIn(s, id) })
	}
	c.mu.Unlock()

	// A home whose word cannot be confirmed has given none.
	m := archive.PartialOf(heads, confirmed(ctx, standstills, confirm), lostAfter, sound)
	if m == nil || m.Cut <= last {
		return nil
	}
	m.Place = p.url
	if passed, err := c.judge(ctx, p, t, m, sound); !passed {
		return err
	}
	a, err := p.open(ctx)
	if err == nil {
		err = a.PutPartial(ctx, m)
	}
	if err == nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		t.partial = m
	}
	return err
}
