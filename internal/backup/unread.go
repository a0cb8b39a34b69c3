package backup

import (
	"context"
	"errors"
	"time"

	"github.com/ferrowise/cellgate/internal/backup/archive"
	"github.com/ferrowise/cellgate/internal/sys/clock"
)

// An object that the storage refuses, as in a cold class or on a bad sector, is neither missing nor damaged, and ends
// each check that meets it. A check may take hours to get there again, so the keeper asks for that object alone.

// unreadPatience is how long a refusal must last before it counts.
const unreadPatience = 20 * time.Second

// unread is an object or a folder that has not been read since it ended a check.
type unread struct {
	name  string
	since time.Time
	// lasting is its error, once unreadPatience has passed.
	lasting string
}

// note takes the outcome of a check.
func (u *unread) note(err error) {
	if failed, ok := errors.AsType[*archive.PlaceError](err); ok && u.name == "" {
		u.name, u.since = failed.Name, time.Now()
	}
}

// probeUnread asks for it until the storage answers.
func (c *Coordinator) probeUnread(ctx context.Context, p *progress, t *tenure) {
	for clock.Sleep(ctx, archive.LookAgain) {
		now, _, _ := c.during(p, t)
		u := now.kept.unread
		if u.name == "" {
			continue
		}
		a, err := p.open(ctx)
		if err == nil {
			err = a.Probe(ctx, u.name)
		}
		if err == nil {
			u = unread{}
		} else if time.Since(u.since) >= unreadPatience {
			u.lasting = err.Error()
		}
		c.mu.Lock()
		t.kept.unread = u
		c.mu.Unlock()
	}
}
