package backup

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowise/cellgate/internal/backup/archive"
	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/version"
	"github.com/ferrowise/cellgate/internal/sys/clock"
)

// A report is only a store's word, about its own view of the place. The keeper writes a
// manifest once it has found all that the cut needs there itself. A cell that fails the
// check has its snapshots spoilt, so that its home takes one which needs none of the old objects.

// tenure is what a member has done in one archive since it last became keeper.
// Coordinator.mu guards it. The pointers are set once, or replaced, and what they point to does not change.
type tenure struct {
	// resign ends over, and with it the tenure's reading. So does leaving the place.
	over   context.Context
	resign context.CancelFunc
	// checker is set once the archive's end has been read, and end is the highest cut there.
	checker *archive.Checker
	end     uint64
	// endName is the manifest of that cut when the end was read. It may be lost, or copied from another place.
	endName string
	// sound is the last cut that passed a check in this place, and written the last that this tenure wrote.
	sound, written *archive.Manifest
	// earlier has the sound cuts of the last moments before that, newest first. A new home may
	// lack the old one's last snapshot, and its log then leads to the snapshot that those have.
	earlier []*archive.Manifest
	// checked has passed its check, and is written next.
	checked *archive.Manifest
	// partial is the last partial cut that passed a check in this place. Those have a checker of their own,
	// since each remembers what it has read for the next audit.
	partial        *archive.Manifest
	partialChecker *archive.Checker
	// checking is when the check of the next cut began, or zero.
	checking time.Time
	// recorded is the setting that this tenure has put in the archive.
	recorded recorded
	// pins has those that its expiry last met.
	pins []string
	// damage is the note in the archive.
	damage archive.Damage

	// auditedFor is the start of the backup after which an audit has found a cut sound.
	auditedFor                                                                    time.Time
	auditFailure, partialFailure, partialAuditFailure, expiryFailure, packFailure string
	kept                                                                          kept
}

// recent returns the sound cuts that no retention can have let expire, newest first.
func (t *tenure) recent() []*archive.Manifest {
	if t.sound == nil {
		return nil
	}
	return slices.DeleteFunc(append([]*archive.Manifest{t.sound}, t.earlier...), func(m *archive.Manifest) bool {
		return m.Cut+archive.CutsIn(failover.MinRetain) < t.sound.Cut
	})
}

func (t *tenure) checkerOf(m *archive.Manifest) *archive.Checker {
	if m.Partial() {
		return t.partialChecker
	}
	return t.checker
}

func (c *Coordinator) writeManifests(ctx context.Context, confirm Confirm) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-c.manifestDue:
		}
		if p, _ := c.current(); p != nil {
			p.use(ctx, func(ctx context.Context) { c.noteFailure(ctx, p, c.writeManifest(ctx, p, confirm)) })
		}
	}
}

func (c *Coordinator) noteFailure(ctx context.Context, p *progress, err error) {
	c.mu.Lock()
	if err != nil && p.failures[0].text == "" && ctx.Err() == nil {
		c.log.Warn("cannot use the backup's archive, and will keep trying", "error", err)
	}
	p.failures[0] = failure{text: textOf(err), at: time.Now()}
	if p.tenure != nil {
		p.access.failedAt = nowIf(err)
	}
	c.mu.Unlock()
	if err != nil {
		clock.Sleep(ctx, cutEvery)
	}
}

func textOf(err error) string {
	if err == nil {
		return ""
	}
	return err.Error()
}

// writeManifest writes that of the cut which has passed its check, if this member is the keeper. It checks the next meanwhile, since each takes several calls.
func (c *Coordinator) writeManifest(ctx context.Context, p *progress, confirm Confirm) error {
	a, err := p.open(ctx)
	if err == nil {
		err = c.load(ctx, p, a)
	}
	if err == nil {
		err = c.recordSetting(ctx, p, a)
	}
	if err == nil {
		err = c.recordDamage(ctx, p, a)
	}
	if err != nil {
		return err
	}
	c.mu.Lock()
	t, next := p.tenure, p.candidate()
	if t == nil || t.checker == nil {
		c.mu.Unlock()
		return nil
	}
	checked, sound, end := t.checked, t.recent(), max(t.end, p.inherited)
	if checked != nil {
		sound, end = slices.Insert(sound, 0, checked), checked.Cut
	}
	for i, s := range sound {
		sound[i] = s.Without(func(id cell.ID) bool { return p.spoiltIn(s, id) })
	}
	c.mu.Unlock()

	var writing errgroup.Group
	if checked != nil {
		writing.Go(func() error { return c.publish(ctx, p, t, a, checked) })
	}
	passed := false
	if next != nil && next.Cut > end && len(confirmed(ctx, next.Standstills, confirm)) == len(next.Standstills) {
		passed, err = c.judge(ctx, p, t, next, sound)
	}
	err = cmp.Or(writing.Wait(), err)
	c.mu.Lock()
	defer c.mu.Unlock()
	t.checked = nil
	if passed && err == nil {
		t.checked = next
		wake(c.manifestDue)
	}
	return err
}

// judge reports whether a cut passes its check, and condemns the cells that fail it.
func (c *Coordinator) judge(ctx context.Context, p *progress, t *tenure, m *archive.Manifest, sound []*archive.Manifest) (passed bool, err error) {
	var faults archive.Faults
	until(ctx, t.over, func(ctx context.Context) { faults, err = c.check(ctx, t, m, sound) })
	if t.over.Err() != nil {
		return false, nil
	}
	if err == nil && len(faults) > 0 {
		c.condemn(p, t, m, faults)
	}
	return err == nil && len(faults) == 0, err
}

// publish makes a cut that has passed its check restorable.
func (c *Coordinator) publish(ctx context.Context, p *progress, t *tenure, a *archive.Archive, m *archive.Manifest) error {
	now, _, _ := c.during(p, t)
	_, cluster := c.current()
	m.Before, m.Finalized = now.endName, cluster.Version >= version.V2
	if now.written != nil {
		a.Link(m, now.written)
	}
	put := a.PutManifest
	if m.Finalized {
		put = a.AppendManifest
	}
	if m.Finalized && now.written == nil {
		if err := a.MendLinks(ctx, m.Before); err != nil {
			return err
		}
	}
	if err := c.noteWrite(p, put(ctx, m)); err != nil {
		return err
	}
	if m.Finalized && now.written == nil && m.Before != "" {
		// The last keeper may yet write a link that leads astray. A pointer that cannot move stops no cut, and pack tells of it.
		_ = a.PointTo(ctx, m)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	t.end, t.earlier, t.sound, t.written = m.Cut, t.recent(), m, m
	p.tellOf(m)
	c.gossipLocked(p)
	return nil
}

// check lets the status tell of it meanwhile.
func (c *Coordinator) check(ctx context.Context, t *tenure, m *archive.Manifest, sound []*archive.Manifest) (archive.Faults, error) {
	since := func(at time.Time) {
		c.mu.Lock()
		defer c.mu.Unlock()
		t.checking = at
	}
	since(time.Now())
	defer since(time.Time{})
	return patiently(ctx, func(cells []cell.ID) (archive.Faults, error) { return t.checkerOf(m).Check(ctx, m, sound, cells) })
}

// recordDamage has the archive keep what the members know of damage, since they may all restart.
func (c *Coordinator) recordDamage(ctx context.Context, p *progress, a *archive.Archive) error {
	c.mu.Lock()
	t, d := p.tenure, archive.Damage{What: p.news.Damage, UnixMicro: p.news.DamagedUnixMicro}
	done := t == nil || d.UnixMicro <= t.damage.UnixMicro
	c.mu.Unlock()
	if done {
		return nil
	}
	if err := c.noteWrite(p, a.PutDamage(ctx, d)); err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	t.damage = d
	return nil
}

// load reads the archive's end, at first and in each tenure, so that the backup goes on from there with no new snapshots.
// Once the members have restarted, only the last partial cut may tell where a lost cell's log ends.
func (c *Coordinator) load(ctx context.Context, p *progress, a *archive.Archive) error {
	c.mu.Lock()
	t := p.tenure
	done := p.loaded && (t == nil || t.checker != nil)
	c.mu.Unlock()
	if done {
		return nil
	}
	endName, err := a.Last(ctx) // It is read first, so that it is not above the end.
	if err != nil {
		return err
	}
	end, m, err := a.End(ctx)
	if err != nil {
		return err
	}
	partial, err := a.PartialEnd(ctx, end)
	if err != nil {
		return err
	}
	damage, err := a.Damage(ctx)
	if err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if damage.UnixMicro > p.news.DamagedUnixMicro {
		p.news.Damage, p.news.DamagedUnixMicro = damage.What, damage.UnixMicro
	}
	for _, last := range []*archive.Manifest{m, partial} {
		if last == nil {
			continue
		}
		c.takeLocked(p, last.Heads)
		c.cut = max(c.cut, last.Cut)
		for i := 0; i < len(last.Heads) && !p.loaded; i++ {
			p.inherited = max(p.inherited, last.Heads[i].Cut)
		}
	}
	p.loaded, c.cut = true, max(c.cut, end)
	if t == nil {
		return nil
	}
	t.checker, t.partialChecker, t.end, t.endName, t.damage = a.NewChecker(), a.NewChecker(), end, endName, damage
	// A manifest that was copied here vouches for nothing.
	if m != nil && m.Place == p.url {
		t.sound = m
		p.tellOf(m)
	}
	if partial != nil && partial.Place == p.url {
		t.partial = partial
	}
	return nil
}

// tellOf shows a cut that was checked as the newest that can be restored, unless it has been spoilt since.
func (p *progress) tellOf(m *archive.Manifest) {
	earliest, _ := m.Times()
	news := p.news
	news.Cut, news.UnixMicro = m.Cut, earliest.UnixMicro()
	if p.spoilt(m) {
		news.Cut = 0
	}
	p.hear(news)
}

// patiently checks every cell, and returns the faults that last.
func patiently(ctx context.Context, check func([]cell.ID) (archive.Faults, error)) (archive.Faults, error) {
	cells := make([]cell.ID, cell.Count)
	for id := range cells {
		cells[id] = cell.ID(id)
	}
	var faults archive.Faults
	err := archive.Patiently(ctx, func() (missed bool, err error) {
		faults, err = check(cells)
		cells = slices.Collect(maps.Keys(faults))
		return len(faults) > 0, err
	})
	return faults, err
}

// condemn spoils the snapshots of the cells that are faulty at a cut, the later ones too, which may need the same log.
func (c *Coordinator) condemn(p *progress, t *tenure, m *archive.Manifest, faults archive.Faults) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for id := range faults {
		r := &p.cells[id]
		for _, s := range r.head.Snapshots {
			r.spoil(s.Name)
		}
		r.spoil(m.Snapshot(id).Name)
	}
	t.kept.condemned++
	p.noteDamage(faults.First(), c.cluster.Backup)
	if t.sound != nil {
		p.tellOf(t.sound)
	}
	c.log.Error("the backup's archive lacks what some cells need, so they get new snapshots", "cells", len(faults), "error", p.news.Damage)
}
