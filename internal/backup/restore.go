package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/ferrowise/cellgate/internal/backup/archive"
	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/internal/sys/clock"
	"github.com/ferrowise/cellgate/kv"
)

const (
	// cellsAtOnce are read and loaded together, which covers the round trip of each one's commits.
	// A larger cluster loads cellsPerStore, if the command has memoryPerCell for the parts of their snapshots.
	cellsAtOnce, cellsPerStore, memoryPerCell = 48, 9, 64 << 20
	// callsPerMember is within a member's limit. Steps without rows wait only for that.
	callsPerMember = 56
	// A step has at most batchBytes of changes, or one larger change alone. With its headers it fits a connection's buffer of 512 KiB.
	batchBytes = 508 << 10
	// A volume's rows have about volumeGain times its bytes.
	volumeGain = 2
	// A step is tried for stepPatience, which outlasts a failover that is followed by another.
	stepPatience, stepPause = time.Minute, 200 * time.Millisecond
)

// Restore fills a cluster from an archive. It closes every cell, loads them all, has them inherit their history, and
// only then opens any. The cells keep count, so running it again takes up where it ended.
type Restore struct {
	Cluster *admin.Client
	Archive *archive.Archive
	Schema  kv.Schema
	// AcceptLoss takes a cut in which some cells lack history.
	AcceptLoss bool
	// At, unless zero, is the time after which no write is restored.
	At time.Time
	// Partial takes the newest partial cut, in place of the newest sound one. At must be zero.
	Partial bool
	// GiveUp, if set, must list all the cells that the cut lacks. They then open empty, and otherwise stay closed.
	GiveUp []int
	// Whole has the cells load all their history, and inherit none. The cluster then needs the archive no more once
	// it serves, but that takes as much longer as the history is larger. See journal/restore-first.md.
	Whole bool
	// Unpinned has the cells inherit though nothing keeps their history from expiring. It makes a restore that cannot write to
	// the archive as quick as any. Set it only if no cluster writes there any more. See journal/pins.md.
	Unpinned bool
	// Note is told, in words, of what the operator should know.
	Note func(string)
	// MemoryBytes is what the process may use, or zero if that is unknown.
	MemoryBytes int64
	// Progress is told of the bytes done and expected, one call at a time.
	Progress func(done, total int64)
	// Found, if set, is shown each row of the cut whose key has Prefix, one call at a time. A cell's are in memory until it is loaded.
	Prefix string
	Found  func(key, value []byte)

	// restUntil holds back every new step while a store is overloaded, since it takes other homes' entries too.
	restUntil atomic.Pointer[time.Time]
	// excess bounds what the steps under way have beyond batchBytes. A member drops what overfills its queue for a store.
	excess *semaphore.Weighted
	// calls has a *semaphore.Weighted for each member's name.
	calls sync.Map

	mu          sync.Mutex
	status      *admin.Status
	statusAt    time.Time
	done, total int64
	source      string
	pinName     string
	cells       [cell.Count]replica.Restored
	inherits    [cell.Count]inheritance
}

// Run returns the cut, once every cell serves it that is not to stay Closed.
func (r *Restore) Run(ctx context.Context) (*archive.Manifest, error) {
	r.excess = semaphore.NewWeighted(msg.MaxBytes)
	m, err := r.choose(ctx)
	if err != nil {
		return nil, err
	}
	if r.GiveUp != nil && !slices.Equal(slices.Sorted(slices.Values(r.GiveUp)), m.Absent()) {
		return nil, fmt.Errorf("only the cells of which the cut has nothing can be given up, all at once, and those are %v; nothing was changed", m.Absent())
	}
	reader, err := r.Archive.Read(m)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	if hasUndigested(m) {
		reader.Prefetch(ctx, m.OldestSeq(), func() {})
	}
	if err := r.planInheritance(ctx, reader); err != nil {
		return nil, err
	}
	if err := r.refuseOtherSource(); err != nil {
		return nil, err
	}
	for _, id := range m.Cells() {
		r.total += int64(m.Snapshot(id).Bytes+m.Heads[id].LogBytes) + volumeGain*r.inherits[id].otherBytes
	}
	// The logs are read first: a fault there then leaves the cluster as it was.
	reader.Prefetch(ctx, m.OldestSeq(), func() { r.advance(0) })
	openings, err := readOpenings(ctx, reader)
	if err != nil {
		return nil, err
	}
	if err := firstThenEach(ctx, r.close); err != nil {
		return nil, errors.Join(err, r.survey(ctx))
	}
	// A backup that starts from here on takes no cut until every cell is open. One that has begun could mix
	// cells from before the restore with cells from after it.
	if err := r.refuseUnfit(ctx); err != nil {
		return nil, err
	}
	r.disinheritWiped()
	var loaded [cell.Count]uint64
	err = eachCell(ctx, r.loadsAtOnce(), func(ctx context.Context, id cell.ID) (err error) {
		loaded[id], err = r.load(ctx, reader, id)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("%w\n%s, or with an earlier --at", err, unfinished)
	}
	err = firstThenEach(ctx, func(ctx context.Context, id cell.ID) error { return r.inherit(ctx, id, loaded[id]) })
	inheritedAt := time.Now()
	if err == nil {
		err = r.awaitIndexed(ctx)
	}
	if err == nil {
		err = firstThenEach(ctx, func(ctx context.Context, id cell.ID) error {
			if m.Lacks(id) && r.GiveUp == nil {
				return nil
			}
			return r.open(ctx, openings[id])
		})
	}
	if err != nil {
		return nil, fmt.Errorf("%w\n%s", err, unfinished)
	}
	return m, r.awaitStatus(ctx, inheritedAt)
}

// readOpenings reads each cell's log to its end, and returns the steps that say how the cells are to go on.
func readOpenings(ctx context.Context, reader *archive.Reader) (*[cell.Count]msg.Restore, error) {
	steps := new([cell.Count]msg.Restore)
	err := eachCell(ctx, cellsAtOnce, func(ctx context.Context, id cell.ID) (err error) {
		steps[id], err = readOpening(ctx, reader, id)
		return err
	})
	// With one epoch for all, a cell that a force takes back to before this can learn its own from any other.
	var latest cell.Epoch
	for i := range steps {
		latest = max(latest, steps[i].Origin.Epoch)
	}
	if reader.Partial() {
		latest = replica.OriginPastUnseen(latest)
	}
	for i := range steps {
		steps[i].Origin.Epoch = latest
	}
	return steps, err
}

func readOpening(ctx context.Context, reader *archive.Reader, id cell.ID) (msg.Restore, error) {
	const fromTheFirst = 1 // A LostAfter of zero says that nothing is lost.
	h := &reader.Heads[id]
	if reader.Lacks(id) {
		return msg.Restore{Cell: id, Origin: cell.Mark{Epoch: h.Last.Plus(h.Origin).Epoch}, LostAfter: fromTheFirst}, nil
	}
	end, err := reader.Log(ctx, id, reader.Snapshot(id).Applied, func(_, _ []byte) error { return nil })
	step := msg.Restore{Cell: id, Origin: end.Meta.At.Mark, LostAfter: end.Meta.LostAfter}
	if h.Forced != 0 {
		step.ForcedBranch = replica.EventBranch(h.Forced, end.Meta.Origin)
	}
	if ended := max(h.UnixMicro, fromTheFirst); slices.Contains(reader.Lost, id) {
		step.LostAfter = min(cmp.Or(step.LostAfter, ended), ended)
	}
	return step, err
}

// Closed returns the cells that a Run has left so, since its cut lacks them.
func (r *Restore) Closed() (cells []int) {
	for id := range r.cells {
		if r.cells[id].Closed {
			cells = append(cells, id)
		}
	}
	return cells
}

const unfinished = "the restore is unfinished, and the cluster serves nothing of it that is incomplete; run it again to go on"

// loadsAtOnce needs a step to have been taken.
func (r *Restore) loadsAtOnce() int {
	return max(min(cellsPerStore*len(r.status.Stores), int(r.MemoryBytes/memoryPerCell)), cellsAtOnce)
}

// awaitStatus waits until the controller too has heard that every cell is open, and from each store since it began to borrow.
// Until then its status would say that the archive can go.
func (r *Restore) awaitStatus(ctx context.Context, inheritedAt time.Time) error {
	for {
		since := time.Since(inheritedAt).Milliseconds()
		s, err := r.Cluster.Status(ctx)
		outdated := func(n admin.Node) bool { return n.Role == cell.RoleStore && n.Reporting > 0 && n.AgeMillis >= since }
		if err != nil || r.heardOpen(s) && (r.InheritedBytes() == 0 || !slices.ContainsFunc(s.Nodes, outdated)) {
			return err
		}
		if !clock.Sleep(ctx, stepPause) {
			return ctx.Err()
		}
	}
}

// heardOpen reports whether a status has none of the cells as closed that the restore has opened.
func (r *Restore) heardOpen(s *admin.Status) bool {
	for id := range s.Cells {
		if s.Cells[id].Restoring && !r.cells[id].Closed {
			return false
		}
	}
	return true
}

func eachCell(ctx context.Context, atOnce int, f func(context.Context, cell.ID) error) error {
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(atOnce)
	for id := 0; id < cell.Count && ctx.Err() == nil; id++ {
		all.Go(func() error { return f(ctx, cell.ID(id)) })
	}
	stopped := ctx.Err()
	if err := all.Wait(); err != nil {
		return err
	}
	return stopped
}

// firstThenEach lets cell 0 take a step before any other. So that cell names the latest run's
// cut, and of two runs that overlap, the one that has lost it leaves the rest alone.
func firstThenEach(ctx context.Context, f func(context.Context, cell.ID) error) error {
	if err := f(ctx, 0); err != nil {
		return err
	}
	return eachCell(ctx, cell.Count, f)
}

func (r *Restore) close(ctx context.Context, id cell.ID) error {
	for c := &r.cells[id]; !r.finished(id) && (!c.Closed || c.Source != r.source); {
		if err := r.step(ctx, &msg.Restore{Cell: id, Step: msg.RestoreClose}); err != nil {
			return err
		}
		switch {
		case c.Bound && c.Source != r.source:
			return fmt.Errorf("another restore is writing to cell %d", id)
		case c.Closed || r.finished(id):
		case opened(c):
			return fmt.Errorf("another restore has opened cell %d; if that one is unfinished, run it again without --at", id)
		default:
			return fmt.Errorf("a caller has written to the cluster as the restore began, in cell %d", id)
		}
	}
	return nil
}

// load sends a cell its snapshot and then its log, less what it already has or is to inherit. It returns how many changes that makes.
func (r *Restore) load(ctx context.Context, reader *archive.Reader, id cell.ID) (uint64, error) {
	wanted := wantedRows{r, map[string][]byte{}}
	if reader.Lacks(id) {
		return 0, nil
	} else if r.finished(id) {
		return 0, wanted.reread(ctx, reader, id)
	}
	l := &loader{Restore: r, cell: id}
	add := func(key, value []byte) error {
		wanted.note(key, value)
		return l.add(ctx, key, value)
	}
	err := reader.Changes(ctx, id, len(r.inherits[id].Periods), add)
	if err == nil {
		_, err = reader.Log(ctx, id, reader.Snapshot(id).Applied, add)
	}
	if err != nil {
		return 0, err
	}
	wanted.show()
	return l.seen, l.send(ctx) // Even with nothing to send, to learn that no other restore has taken the cell.
}

// loader sends one cell's changes in batches. seen counts them, with those that the cell had already.
type loader struct {
	*Restore
	cell  cell.ID
	batch kv.Changes
	seen  uint64
}

func (l *loader) add(ctx context.Context, key, value []byte) error {
	if len(l.batch) > 0 && len(l.batch)+len(key)+len(value) > batchBytes {
		if err := l.send(ctx); err != nil {
			return err
		}
	}
	l.seen++
	if l.seen <= l.cells[l.cell].Loaded {
		l.advance(len(key) + len(value))
	} else {
		l.batch = l.batch.Add(key, value)
	}
	return nil
}

func (l *loader) send(ctx context.Context) error {
	if excess := int64(min(len(l.batch), msg.MaxBytes) - batchBytes); excess > 0 {
		if err := l.excess.Acquire(ctx, excess); err != nil {
			return err
		}
		defer l.excess.Release(excess)
	}
	c := &l.cells[l.cell]
	err := l.step(ctx, &msg.Restore{Cell: l.cell, Step: msg.RestoreLoad, Loaded: c.Loaded, Changes: l.batch})
	// An earlier run may have gone on to the periods.
	if err == nil && (c.Source != l.source || c.Loaded < l.seen || c.Loaded > l.seen && !c.Bound) {
		err = fmt.Errorf("another restore is writing to cell %d", l.cell)
	}
	l.advance(len(l.batch))
	l.batch = l.batch[:0]
	return err
}

// open takes a step that says how the cell is to go on.
func (r *Restore) open(ctx context.Context, step msg.Restore) error {
	id := step.Cell
	step.Step, step.Loaded = msg.RestoreOpen, r.cells[id].Loaded
	err := r.step(ctx, &step)
	if err == nil && !r.finished(id) {
		err = fmt.Errorf("another restore is writing to cell %d", id)
	}
	return err
}

func (r *Restore) advance(bytes int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.done += int64(bytes)
	r.Progress(min(r.done, r.total), r.total)
}

// locate returns a status that is at most a second old.
func (r *Restore) locate(ctx context.Context) (s *admin.Status, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if time.Since(r.statusAt) > time.Second {
		s, err = r.Cluster.Status(ctx)
		if err != nil {
			return nil, err
		}
		r.status, r.statusAt = s, time.Now()
	}
	return r.status, nil
}

// step has a cell take a step, wherever its home is, and notes how it then stands.
func (r *Restore) step(ctx context.Context, step *msg.Restore) error {
	step.Source = cmp.Or(step.Source, r.source)
	for until := r.restUntil.Load(); until != nil && time.Now().Before(*until) && clock.Sleep(ctx, time.Until(*until)); {
		until = r.restUntil.Load()
	}
	for try, began := 0, time.Now(); ; try++ {
		err := r.tryStep(ctx, step, try)
		if err == nil || admin.HasCode(err, admin.CodeUnauthorized) {
			return err
		}
		if time.Since(began) > stepPatience || !clock.Sleep(ctx, stepPause) {
			return fmt.Errorf("cell %d: %w", step.Cell, err)
		}
	}
}

// call sends a step to a store through a member, once that has room for the call.
func (r *Restore) call(ctx context.Context, member, store string, step *msg.Restore) ([]byte, error) {
	found, _ := r.calls.LoadOrStore(member, semaphore.NewWeighted(callsPerMember))
	room := found.(*semaphore.Weighted)
	if err := room.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer room.Release(1)
	return r.Cluster.Restore(ctx, member, store, msg.Encode(nil, step))
}

func (r *Restore) tryStep(ctx context.Context, step *msg.Restore, try int) error {
	status, err := r.locate(ctx)
	if err != nil {
		return err
	}
	c := status.Cells[step.Cell]
	if !c.State.Active() || c.Closed {
		return fmt.Errorf("it takes no writes: %s", c.Reason)
	}
	step.Epoch = c.Epoch
	// The home's own member saves a trip, and the one that gave the status is known to be up.
	member := [...]string{r.Cluster.MemberAt(c.Home), status.Member}[try%2]
	answer, err := r.call(ctx, member, c.HomeStore, step)
	if err != nil {
		return err
	}
	m, _ := msg.Decode(answer)
	switch reply, ok := m.(*msg.Reply); {
	case ok && reply.Status == msg.Done:
		return r.cells[step.Cell].Decode(reply.Body)
	case ok && reply.Status == msg.Overloaded:
		r.restUntil.Store(new(time.Now().Add(2 * stepPause)))
	}
	return fmt.Errorf("its home %s is busy, or is no longer its home", c.HomeStore)
}
