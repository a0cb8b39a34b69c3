package backup

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/ferrowise/cellgate/internal/backup/archive"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/protocol/version"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/internal/sys/clock"
	"github.com/ferrowise/cellgate/kv"
)

const (
	// A cell gets a new snapshot after snapshotEvery, or once its log since the last
	// is larger than both that and minLogBytes. A restore so reads at most about twice the state.
	snapshotEvery = 6 * time.Hour
	minLogBytes   = 16 << 20
	partBytes     = 4 << 20
	// After each step a snapshot rests, for so many times as long as it has worked:
	// firstRest while the cell has none, which holds back every cut, and laterRest otherwise. An idle store takes first ones without rests.
	firstRest, laterRest = 3, 50
	maxRest              = 500 * time.Millisecond
)

// uploadSnapshots takes those that are due: one at a time, but for the first ones of an idle store.
func (u *Uploader) uploadSnapshots(ctx context.Context, j *job) {
	var tried [cell.Count]bool // Guarded by u.mu.
	var failed atomic.Bool
	u.snapshotters.Run(func(stay func() bool) {
		for !failed.Load() && stay() {
			c, ok := u.nextSnapshot(j, &tried)
			if !ok || u.current() != j {
				return
			}
			switch s, err := u.uploadSnapshot(ctx, j, c); {
			case errors.Is(err, errOvertaken), errors.Is(err, integrity.ErrWrong): // A wrong copy stands down, and says so itself.
			case err != nil:
				failed.Store(true)
				u.report(j, &j.snapshotFailure, err)
			default:
				u.adopt(j, c, *s)
				u.noteSuccess(j, &failed)
			}
		}
	})
	if failed.Load() {
		clock.Sleep(ctx, assignedFor)
	}
}

// spareCores returns the idle ones while a cell holds back every cut.
func (u *Uploader) spareCores() int {
	u.mu.Lock()
	wanted := u.job != nil && u.job.lacksSnapshot()
	u.mu.Unlock()
	if !wanted || u.IdleCores == nil {
		return 0
	}
	return u.IdleCores()
}

// lacksSnapshot reports whether one of the store's cells has none.
func (j *job) lacksSnapshot() bool {
	for i := range j.cells {
		if c := &j.cells[i]; len(c.head.Snapshots) == 0 && c.assigned() {
			return true
		}
	}
	return false
}

// noteSuccess leaves it to the next bundle's report, unless another snapshot has just failed.
func (u *Uploader) noteSuccess(j *job, failed *atomic.Bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if !failed.Load() {
		j.snapshotFailure = nil
	}
}

// nextSnapshot puts the cells that have none first.
func (u *Uploader) nextSnapshot(j *job, tried *[cell.Count]bool) (next uploaded, ok bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for id, c := range &j.cells {
		if c.assigned() && c.head.Seq != 0 && !tried[id] && (u.needsSnapshot(&c.head) || c.stubsDue()) && (!ok || len(c.head.Snapshots) == 0) {
			next, ok = c, true
		}
	}
	if ok {
		tried[next.head.Cell] = true
	} else if *tried == [cell.Count]bool{} {
		j.snapshotFailure = nil // The cell whose snapshot failed has moved.
	}
	return next, ok
}

// needsSnapshot also replaces one without digests, which may lack history. Before version 3 a member could drop them again.
func (u *Uploader) needsSnapshot(h *msg.Head) bool {
	if len(h.Snapshots) == 0 {
		return true
	}
	last := h.Snapshots[len(h.Snapshots)-1]
	if !last.Digested && u.Version != nil && u.Version() >= version.V3 {
		return true
	}
	return h.LogBytes > max(last.Bytes, minLogBytes) || h.Cut > last.Cut+archive.CutsIn(snapshotEvery)
}

// errOvertaken means that a snapshot is no longer wanted from this store, or must be begun again later.
var errOvertaken = errors.New("the cell has moved on")

// wanted reports whether a snapshot that was begun for c can still join the cell's log.
// Unless it is a first one, it gives way to those, which hold back every cut.
func (u *Uploader) wanted(j *job, c *uploaded) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	if len(c.head.Snapshots) > 0 && j.lacksSnapshot() {
		return false
	}
	now := &j.cells[c.head.Cell]
	return u.job == j && now.breaks == c.breaks && now.assigned()
}

// uploadSnapshot returns a snapshot that is in the archive, and whose rows add up to the digests in the cell's log.
func (u *Uploader) uploadSnapshot(ctx context.Context, j *job, c uploaded) (*msg.Snapshot, error) {
	a, err := j.open(ctx)
	if err != nil {
		return nil, err
	}
	view, err := u.store.View(c.head.Cell)
	if err != nil {
		return nil, err
	}
	defer view.Close()
	meta, err := replica.ReadMeta(view)
	if err != nil {
		return nil, err
	}
	if view.Applied().Less(c.head.Last) || meta.Closed || view.Provisional() || view.Unindexed() {
		return nil, errOvertaken
	}
	rest := u.rests(ctx, j, &c)
	if !u.needsSnapshot(&c.head) && !u.findsStubbed(ctx, j, a, &c, view, rest) {
		return nil, errOvertaken
	}
	s := &msg.Snapshot{Name: a.NameSnapshot(c.head.Cell, c.head.Seq), Applied: view.Applied(), Cut: meta.Cut, Seq: c.head.Seq, UnixMicro: u.store.Now().UnixMicro()}
	s.LostAfter, s.Digested, s.SealedDigest = meta.LostAfter, true, view.SealedDigest()
	segments, err := uploadSegments(ctx, a, &c.head, view, rest)
	if err == nil {
		s.Stubs = uint64(len(stubbedIn(segments, view)))
		err = a.PutSegmentList(ctx, s, segments)
	}
	if err != nil {
		return nil, err
	}
	return s, uploadRows(partBytes, rest, view.AuditHot, func(part kv.Changes, _ bool) error {
		if len(part) == 0 && (s.Parts > 0 || s.Segments == 0) {
			return nil
		}
		_ = part.Each(func(_, _ []byte) { s.Keys++ }) // Add wrote them.
		s.Parts, s.Bytes = s.Parts+1, s.Bytes+uint64(len(part))
		return a.PutPart(ctx, s, s.Parts-1, part)
	})
}

// rests returns what a snapshot calls after each step, with the time that this took.
func (u *Uploader) rests(ctx context.Context, j *job, c *uploaded) func(worked time.Duration) error {
	factor := time.Duration(laterRest)
	if len(c.head.Snapshots) == 0 {
		factor = firstRest
	}
	return func(worked time.Duration) error {
		rest := min(factor*worked, maxRest) * time.Duration(u.snapshotters.Sharers())
		if u.Slowdown != nil {
			rest *= u.Slowdown()
		}
		if !clock.Sleep(ctx, rest) || !u.wanted(j, c) {
			return errOvertaken
		}
		return nil
	}
}

// adopt adds a snapshot that was begun for c to the cell's head.
func (u *Uploader) adopt(j *job, c uploaded, s msg.Snapshot) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if now := &j.cells[c.head.Cell]; now.breaks == c.breaks {
		h := &now.head
		// The last one stays until every cell has marked a cut above this one.
		h.Snapshots = append(append([]msg.Snapshot{}, h.Snapshots[max(0, len(h.Snapshots)-1):]...), s)
		h.LogBytes -= c.head.LogBytes
	}
}
