package backup

import (
	"context"
	"time"

	"github.com/ferrowise/cellgate/internal/backup/archive"
	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/sys/clock"
)

// The audit mends the newest cut. Nothing mends an older one, but the keeper tells which are lost.
// Reading them all can take hours, so another goroutine lists their objects meanwhile.

// kept is what a tenure has found of the cuts within the retention.
type kept struct {
	inventory *archive.Inventory
	// listedFor is the start of the backup under which that was taken.
	listedFor time.Time
	// shrunk is a folder that was seen to list less at shrunkAt, after the last survey that has ended began.
	shrunk   string
	shrunkAt time.Time
	// lasting says that a later listing has not made up for that.
	lasting bool
	// condemned counts the times that the newest cut was found faulty, as earlier ones then may be.
	condemned int
	// found is the result of the last survey, or of the present one if only that has met a loss.
	found                                    admin.KeptCuts
	listFailure, surveyFailure, watchFailure string
	unread                                   unread
}

// keptSince returns the time from which the present setting lets no cut expire.
func (c *Coordinator) keptSince(p *progress, t *tenure) time.Time {
	now, setting, _ := c.during(p, t)
	newest, _ := now.sound.Times()
	return newest.Add(-setting.Retain)
}

// listKept takes an inventory at each start of the backup, and then each listEvery.
func (c *Coordinator) listKept(ctx context.Context, p *progress, t *tenure) {
	var next, since time.Time
	for ; ctx.Err() == nil; clock.Sleep(ctx, lookEvery) {
		now, setting, ok := c.during(p, t)
		if !ok {
			return
		}
		if time.Now().Before(next) && setting.Since.Equal(since) {
			continue
		}
		var inventory *archive.Inventory
		var shrunk string
		a, err := p.open(ctx)
		if err == nil {
			inventory, shrunk, err = a.TakeInventory(ctx, c.keptSince(p, t), now.kept.inventory)
		}
		next, since = time.Now().Add(listEvery), setting.Since
		c.mu.Lock()
		t.kept.listFailure = textOf(err)
		t.kept.unread.note(err)
		if err == nil {
			t.kept.inventory, t.kept.listedFor = inventory, since
			t.kept.lasting = inventory.Lacks(t.kept.shrunk)
		}
		if shrunk != "" {
			t.kept.shrunk, t.kept.shrunkAt = shrunk, time.Now()
			next = time.Now().Add(archive.LookAgain) // The next listing says whether that lasts.
		}
		c.mu.Unlock()
	}
}

// surveyKept reads the kept cuts at each start of the backup, at any sign of a loss, and for a hundredth of the time.
func (c *Coordinator) surveyKept(ctx context.Context, p *progress, t *tenure) {
	var last kept
	var next time.Time
	for ; ctx.Err() == nil; clock.Sleep(ctx, lookEvery) {
		now, _, ok := c.during(p, t)
		if !ok {
			return
		}
		k, began := now.kept, time.Now()
		// A loss that reached the last cut which was read may have gone on.
		suspect := k.shrunk != "" || k.condemned != last.condemned || k.found.Lost > 0 && k.found.LostTo.Equal(k.found.To)
		if k.inventory == last.inventory || !suspect && k.listedFor.Equal(last.listedFor) && began.Before(next) {
			continue
		}
		found, err := c.survey(ctx, p, t, k.inventory)
		last, next = k, time.Time{}
		c.mu.Lock()
		t.kept.surveyFailure = textOf(err)
		t.kept.unread.note(err)
		if err == nil {
			t.kept.found, next = found, time.Now().Add(auditRest*time.Since(began))
			if t.kept.shrunkAt.Equal(k.shrunkAt) {
				t.kept.shrunk = ""
			}
		}
		c.mu.Unlock()
	}
}

// survey tells of a loss as soon as it meets one.
func (c *Coordinator) survey(ctx context.Context, p *progress, t *tenure, inventory *archive.Inventory) (found admin.KeptCuts, err error) {
	err = inventory.Survey(ctx, func() time.Time { return c.keptSince(p, t) }, func(v archive.Verdict) {
		found.Add(v.Since, v.Time, v.Fault)
		c.mu.Lock()
		defer c.mu.Unlock()
		if v.Fault != nil && found.Lost > t.kept.found.Lost {
			t.kept.found = found
		}
		if v.Fault != nil && found.Lost == 1 {
			c.noteLossLocked(p, v.Fault)
		}
	})
	found.CheckedAt = c.wall().UTC()
	return found, err
}

// noteLossLocked tells of an older cut's fault. The archive keeps this word, so the next keeper shows it before it has looked itself.
func (c *Coordinator) noteLossLocked(p *progress, fault error) {
	if !p.damagedUnder(c.cluster.Backup) {
		p.noteDamage(fault, c.cluster.Backup)
		c.log.Error("the backup's archive lacks what some kept cuts need", "error", fault)
	}
}

// noteDamage dates a fault after the setting under which it was found, even if a fast clock has dated that.
func (p *progress) noteDamage(fault error, setting failover.Backup) {
	p.news.Damage, p.news.DamagedUnixMicro = fault.Error(), max(time.Now().UnixMicro(), setting.Since.UnixMicro()+1)
}

// damagedUnder reports whether damage was found within a setting's retention, and since it was made.
func (p *progress) damagedUnder(setting failover.Backup) bool {
	at := time.UnixMicro(p.news.DamagedUnixMicro)
	return p.news.Damage != "" && at.After(setting.Since) && time.Since(at) < setting.Retain
}

// describe returns what is known. A folder that stays shrunk is told of if the survey that it caused is slow.
func (k *kept) describe() admin.KeptCuts {
	s := k.found
	s.Unreadable = k.unread.lasting
	s.Failure = max(k.listFailure, k.surveyFailure, k.watchFailure)
	if k.lasting {
		s.Shrunk = k.shrunk
	}
	return s
}
