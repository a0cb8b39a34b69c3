package backup

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"time"

	"github.com/ferrowise/cellgate/internal/backup/archive"
	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/sys/clock"
)

const (
	// The keeper lists what the newest cut needs each listEvery. It reads all of that as often too,
	// but rests for auditRest times as long as the reading took.
	listEvery, auditRest = 20 * time.Second, 100
	// packEvery is about the time in which bundles fill a subfolder.
	packEvery = time.Minute
)

// whileKeeping runs work for each tenure that has a sound cut. The work's context ends with its tenure.
func (c *Coordinator) whileKeeping(ctx context.Context, work func(context.Context, *progress, *tenure)) {
	c.inTenures(ctx, func(t *tenure) bool { return t.sound != nil }, work)
}

// whileLoaded is whileKeeping for each tenure that has read the archive's end.
func (c *Coordinator) whileLoaded(ctx context.Context, work func(context.Context, *progress, *tenure)) {
	c.inTenures(ctx, func(t *tenure) bool { return t.checker != nil }, work)
}

func (c *Coordinator) inTenures(ctx context.Context, ready func(*tenure) bool, work func(context.Context, *progress, *tenure)) {
	for clock.Sleep(ctx, lookEvery) {
		c.mu.Lock()
		var t *tenure
		p := c.progress
		if p != nil && p.tenure != nil && ready(p.tenure) {
			t = p.tenure
		}
		c.mu.Unlock()
		if t != nil {
			until(ctx, t.over, func(ctx context.Context) { work(ctx, p, t) })
		}
	}
}

// during returns a copy of a tenure and the setting, unless the tenure is over.
func (c *Coordinator) during(p *progress, t *tenure) (tenure, failover.Backup, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return *t, c.cluster.Backup, c.progress == p && p.tenure == t
}

// audit finds what the archive has lost of the newest cut since it was checked. It reads all at each start of the backup.
func (c *Coordinator) audit(ctx context.Context, p *progress, t *tenure) {
	var listAt, readAt, since time.Time
	for ; ctx.Err() == nil; clock.Sleep(ctx, lookEvery) {
		now, setting, ok := c.during(p, t)
		if !ok {
			return
		}
		if !setting.Since.Equal(since) {
			listAt, readAt, since = time.Time{}, time.Time{}, setting.Since
		}
		if time.Now().Before(listAt) {
			continue
		}
		var listed bool
		var err error
		if time.Now().Before(readAt) {
			listed, err = t.checker.Listed(ctx, now.sound)
		}
		if err == nil && !listed {
			readAt, err = c.readAll(ctx, p, t, now.sound)
		}
		listAt = time.Now().Add(listEvery)
		if err != nil || readAt.IsZero() {
			listAt = time.Now().Add(archive.LookAgain)
		}
		c.mu.Lock()
		t.auditFailure = textOf(err)
		t.kept.unread.note(err)
		if err == nil && !readAt.IsZero() {
			t.auditedFor = since
		}
		c.mu.Unlock()
	}
}

// readAll audits a cut. It returns when to do so next, or zero unless the cut was sound.
func (c *Coordinator) readAll(ctx context.Context, p *progress, t *tenure, m *archive.Manifest) (next time.Time, err error) {
	if !m.Partial() && c.isMending(p) {
		return next, nil
	}
	began := time.Now()
	faults, err := patiently(ctx, func(cells []cell.ID) (archive.Faults, error) { return t.checkerOf(m).Audit(ctx, m, cells) })
	if err != nil {
		return next, err
	}
	if len(faults) == 0 {
		return time.Now().Add(auditRest * time.Since(began)), nil
	}
	c.condemnUnlessReplaced(p, t, m, faults)
	return next, nil
}

// isMending reports whether the newest cut has been condemned.
func (c *Coordinator) isMending(p *progress) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return p.news.Cut == 0
}

// condemnUnlessReplaced spares a cell that has had a new snapshot since a cut. It may need nothing that was faulty there, which may even have expired.
func (c *Coordinator) condemnUnlessReplaced(p *progress, t *tenure, m *archive.Manifest, faults archive.Faults) {
	now, _, _ := c.during(p, t)
	newest := now.sound
	if m.Partial() {
		newest = cmp.Or(now.laterPartial(), now.sound, m)
	}
	maps.DeleteFunc(faults, func(id cell.ID, _ error) bool {
		return newest.Lacks(id) || newest.Snapshot(id).Name != m.Snapshot(id).Name
	})
	if len(faults) > 0 {
		c.condemn(p, t, m, faults)
	}
}

// pack joins old objects and trims the links, so that the archive has few enough to list. That loses nothing, and so needs no confirmation.
func (c *Coordinator) pack(ctx context.Context, p *progress, t *tenure) {
	for clock.Sleep(ctx, packEvery) {
		now, _, ok := c.during(p, t)
		if !ok {
			return
		}
		a, err := p.open(ctx)
		if err == nil {
			err = errors.Join(a.TrimLinks(ctx, now.sound), a.Pack(ctx, now.sound.Cut))
		}
		c.mu.Lock()
		t.packFailure = textOf(err)
		c.mu.Unlock()
	}
}
