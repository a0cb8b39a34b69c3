package backup

import (
	"context"
	"errors"
	"time"

	"github.com/ferrowise/cellgate/internal/backup/archive"
	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/sys/clock"
)

// Old objects are removed ten times in the time for which they are kept, within these bounds.
const minExpireEvery, maxExpireEvery = time.Second, 10 * time.Minute

// start is an operator's request, made in a history of the members' log. It is no consent to another place or retention.
type start struct {
	archive, url string
	retain       time.Duration
	history      uint64
}

func startOf(b failover.Backup, history uint64) start {
	return start{b.Archive, b.URL, b.Retain, history}
}

// NoteStart takes an operator's start once it is committed. Only that lets cuts expire after most members have restarted,
// since a setting that was merely found in their folders may have been ended since.
func (c *Coordinator) NoteStart(setting failover.Backup, history uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.started = startOf(setting, history)
}

// wasStarted reports whether an operator is known to have given the present setting, in the present history.
func (c *Coordinator) wasStarted(p *progress) bool {
	s := startOf(c.cluster.Backup, c.cluster.History)
	return s == c.started || s == p.started
}

// recorded is what the archive is told of a setting. consent says that an operator gave it in history.
type recorded struct {
	archive.Retention
	history uint64
	consent bool
}

// recordSetting comes before each cut, so the archive has a setting by the time that `backup start` returns.
func (c *Coordinator) recordSetting(ctx context.Context, p *progress, a *archive.Archive) error {
	c.mu.Lock()
	t, history := p.tenure, c.cluster.History
	r := recorded{archive.Retention{Period: c.cluster.Retain, Since: c.cluster.Since}, history, c.wasStarted(p)}
	done := p != c.progress || t == nil || t.recorded == r
	c.mu.Unlock()
	if done {
		return nil
	}
	putConsent := a.PutFirstConsent
	if r.consent {
		putConsent = a.PutConsent
	}
	err := a.PutRetention(ctx, r.Retention)
	if err == nil {
		err = putConsent(ctx, history)
	}
	if c.noteWrite(p, err) != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	t.recorded, t.expiryFailure = r, ""
	return nil
}

// expire removes old objects. A member that was frozen may think that it is the keeper, under a setting that
// has been replaced. So it picks them first, and then has both confirmed before each removal.
func (c *Coordinator) expire(ctx context.Context, p *progress, t *tenure, confirm Confirm) {
	var expirer *archive.Expirer
	for last := time.Now(); clock.Sleep(ctx, minExpireEvery); {
		now, setting, ok := c.during(p, t)
		if !ok {
			return
		}
		if now.written == nil || time.Since(last) < min(setting.Retain/10, maxExpireEvery) {
			continue
		}
		last = time.Now()
		a, err := p.open(ctx)
		if err == nil && expirer == nil {
			expirer = a.NewExpirer()
		}
		if err == nil {
			err = expirer.Expire(ctx, now.recorded.Retention, now.written, func() error {
				s, err := confirm(ctx)
				if err != nil || !s.On || !p.is(s.Archive, s.URL) || s.Retain != now.recorded.Period {
					return errUnconfirmed
				}
				return a.CheckConsent(ctx, s.History)
			})
		}
		c.mu.Lock()
		if expirer != nil {
			t.pins = expirer.Pins
		}
		if !errors.Is(err, errUnconfirmed) && t.recorded == now.recorded {
			t.expiryFailure = textOf(err)
		}
		c.mu.Unlock()
	}
}
