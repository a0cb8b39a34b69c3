package backup

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/backup/archive"
	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/sys/clock"
)

// Members that go back to older folders take up the setting which those hold, and would let the cuts expire in a place
// that the backup has left since. So the leader marks each such place as ended, and tries until it can.
// Every member remembers which they are, and so does the archive that followed, since the members may all restart.

// markTimeout is the time for one place's answers, and markPause follows a failure.
const markTimeout, markPause = 30 * time.Second, 5 * time.Second

// A start that fails puts the last setting back. So the marks wait for the first cut under a setting, or for trialTime.
const trialTime = time.Minute

func endingOf(setting failover.Backup) archive.Ending {
	return archive.Ending{Archive: setting.Archive, URL: setting.URL, StartedUnixMicro: setting.Since.UnixMicro()}
}

// continues reports whether a setting has the backup in the place of an ending.
func continues(setting failover.Backup, e archive.Ending) bool {
	return setting.On && setting.Archive == e.Archive && setting.URL == e.URL
}

// noteEndingsLocked takes the setting that is about to replace that in c.cluster.
func (c *Coordinator) noteEndingsLocked(next failover.Backup) {
	last := c.cluster.Backup
	// A start that is undone ends nothing. Its URL may lead to the archive that is back in use.
	undone := next.Since.Before(last.Since)
	if last.On && !undone && !continues(next, endingOf(last)) {
		c.oweLocked(endingOf(last))
	}
	if !next.On && next.Archive != "" && endingOf(next) != endingOf(last) {
		c.oweLocked(endingOf(next))
	}
}

func (c *Coordinator) oweLocked(endings ...archive.Ending) {
	for _, e := range endings {
		if !slices.Contains(c.unmarked, e) {
			c.unmarked = append(c.unmarked, e)
		}
	}
	c.unmarked = c.unmarked[max(0, len(c.unmarked)-archive.MaxEndings):]
}

// markEndings has a goroutine of its own, since a place may have been left because it hangs.
func (c *Coordinator) markEndings(ctx context.Context) {
	// settled is the setting under which this member, as leader, found nothing more to mark.
	var settled failover.Backup
	failing := false
	for clock.Sleep(ctx, lookEvery) {
		_, cluster := c.current()
		if !cluster.Leading {
			settled = failover.Backup{}
		}
		if !cluster.Leading || cluster.Archive == "" || cluster.Backup == settled || c.onTrial() {
			continue
		}
		err := c.settleEndings(ctx, cluster.Backup)
		if err == nil {
			settled, failing = cluster.Backup, false
			continue
		}
		if !failing && ctx.Err() == nil && len(c.owed()) > 0 {
			c.log.Warn("cannot mark a place that the backup has left as ended, and will keep trying", "error", err)
			failing = true
		}
		clock.Sleep(ctx, markPause)
	}
}

func (c *Coordinator) onTrial() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	p := c.progress
	return p != nil && (p.tenure == nil || p.tenure.written == nil) && time.Since(p.began) < trialTime
}

// owed adds some endings to those that await their marks, and returns them all.
func (c *Coordinator) owed(more ...archive.Ending) []archive.Ending {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.oweLocked(more...)
	return slices.Clone(c.unmarked)
}

// settleEndings marks the places that it can reach, and lists the others in the archive of a setting.
func (c *Coordinator) settleEndings(ctx context.Context, setting failover.Backup) error {
	listed, errListed := listedIn(ctx, endingOf(setting))
	failures := errListed
	for i, all := 0, c.owed(listed...); i < len(all); i++ {
		// The backup may have left a place before any member had read the list there.
		earlier, err := listedIn(ctx, all[i])
		if err == nil {
			earlier = slices.DeleteFunc(earlier, func(e archive.Ending) bool { return slices.Contains(all, e) })
			all = append(all, earlier...)
			c.owed(earlier...)
			err = c.mark(ctx, all[i])
		}
		failures = errors.Join(failures, err)
	}
	left := c.owed()
	if errListed != nil || slices.Equal(left, listed) {
		return failures
	}
	return errors.Join(failures, briefly(ctx, endingOf(setting), func(ctx context.Context, a *archive.Archive) error { return a.PutUnmarked(ctx, left) }))
}

// listedIn returns the endings that await their marks, as the archive in the place of another has them.
func listedIn(ctx context.Context, place archive.Ending) (listed []archive.Ending, _ error) {
	err := briefly(ctx, place, func(ctx context.Context, a *archive.Archive) (err error) {
		listed, err = a.Unmarked(ctx)
		return err
	})
	return listed, err
}

// mark forgets an ending once its place has the mark, or has the backup again.
func (c *Coordinator) mark(ctx context.Context, e archive.Ending) error {
	if _, cluster := c.current(); !continues(cluster.Backup, e) {
		ctx, cancel := context.WithTimeout(ctx, markTimeout)
		defer cancel()
		if err := e.Mark(ctx); err != nil {
			return err
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.unmarked = slices.DeleteFunc(c.unmarked, func(other archive.Ending) bool { return other == e })
	return nil
}

// briefly gives work the archive in the place of an ending, and markTimeout.
func briefly(ctx context.Context, e archive.Ending, work func(context.Context, *archive.Archive) error) error {
	ctx, cancel := context.WithTimeout(ctx, markTimeout)
	defer cancel()
	a, err := archive.OpenOwn(ctx, e.URL, e.Archive)
	if err != nil {
		return err
	}
	return work(ctx, a)
}
