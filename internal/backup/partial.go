package backup

import (
	"context"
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
		err := c.writePartial(ctx, p, t, confirm)
		c.mu.Lock()
		t.partialFailure = textOf(err)
		c.mu.Unlock()
	}
}

func (c *Coordinator) writePartial(ctx context.Context, p *progress, t *tenure, confirm Confirm) error {
	c.mu.Lock()
	if c.cluster.Version < version.V2 || time.Since(p.newsAt) < lostAfter*cutEvery {
		c.mu.Unlock()
		return nil
	}
	heads, standstills := p.reported()
	sound := t.recent()
	if t.partial != nil && t.partial.Cut > t.sound.Cut {
		sound = append([]*archive.Manifest{t.partial}, sound...)
	}
	last := max(sound[0].Cut, p.inherited)
	for i, s := range sound {
		sound[i] = s.Without(func(id cell.ID) bool { return p.spoiltIn(s, id) })
	}
	c.mu.Unlock()

	// A home whose word cannot be confirmed has given none.
	m := archive.PartialOf(heads, confirmed(ctx, standstills, confirm), lostAfter)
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
