package backfill

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/store/storage/state"
)

// How long a fetch waits, in ticks.
const (
	// askAgainTicks without an answer repeat the open queries. The source ignores those whose answers are on their way.
	askAgainTicks = int(500 * time.Millisecond / tick)
	// silentTicks without one give the fetch's turn to another.
	silentTicks   = int(2 * time.Second / tick)
	unwantedTicks = int(3 * time.Second / tick)
	// A fetch that was overtaken asks for a chunk each remindTicks, so that its source keeps the snapshot.
	remindTicks = int(offerIdle / 4 / tick)
	// restTicks follow the end of a fetch, before another of that cell.
	restTicks = int(time.Second / tick)
	// installTicks is how long a snapshot may wait to be installed.
	installTicks = int(time.Minute / tick)
)

var (
	errUnwanted = errors.New("the snapshot is no longer wanted")
	errGone     = errors.New("the source no longer has the snapshot")
)

// fetch is one attempt at one snapshot. If it fails, the next Want starts another.
type fetch struct {
	service *Service
	cell    cell.ID
	from    cell.NodeID
	ctx     context.Context
	// leader is set if this is a helper.
	leader *fetch
	order  uint64
	parts  chan *msg.SnapshotPart
	// failures counts the attempts that have failed in a row, just before this one.
	failures int

	// These are guarded by the service's mu.
	id       uint64
	helper   *fetch
	least    cell.Position
	urgent   bool
	large    bool
	unwanted int
	// queued says that it waits for its turn, and resting that it needs none
	// for now, because its source is silent or it has ended.
	queued, resting bool

	// The rest belong to run. received counts bytes.
	received   int
	stopHelper context.CancelFunc
	stream
}

// stream is how far one snapshot has come.
type stream struct {
	// name and chunks are zero until the first chunk.
	name, chunks uint64
	base         state.Point
	// Chunks beneath next are written, and those beneath asked are asked for.
	next, asked uint64
	early       map[uint64]assembly
	silent, age int
}

// failure is how a cell's last attempt ended. Its count is zero if that did not fail.
type failure struct {
	from  cell.NodeID
	count int
	at    time.Time
}

const (
	// One failure can come of a damaged table that was reused, and a second by chance.
	maxFailures = 3
	// An attempt that starts over inARow after the last is for another need.
	inARow = 10 * time.Second
)

// newFetch is called with the service's mu held.
func newFetch(s *Service, id cell.ID, from cell.NodeID, order uint64) *fetch {
	f := &fetch{
		service: s, cell: id, from: from, ctx: s.ctx, order: order,
		parts: make(chan *msg.SnapshotPart, 2*maxWindow*chunkBytes/pieceBytes),
	}
	if last := s.mu.failed[id]; last.from == from && time.Since(last.at) < inARow {
		f.failures = last.count
	}
	return f
}

func (f *fetch) run() {
	s := f.service
	ticks := time.NewTicker(tick)
	defer ticks.Stop()
	snapshot := s.engine.States().Receive(f.cell)
	snapshot.MayShare()
	err := f.pull(snapshot, ticks.C)
	if f.stopHelper != nil {
		f.stopHelper()
	}
	if err == nil && snapshot.IsSharing() {
		snapshot.Discard()
		snapshot = s.engine.States().Receive(f.cell)
		err = f.pull(snapshot, ticks.C)
	}
	defer snapshot.Discard()
	// It still counts among the fetches that run, which bounds the syncs and the checks.
	f.update(func() { f.queued = false })
	if err == nil {
		err = snapshot.Sync()
	}
	if err == nil {
		err = f.stepThrough(ticks.C, f.unpack, snapshot.CheckReused)
	}
	f.update(func() { f.resting = true })
	if err == nil {
		err = f.unpack(snapshot.Open)
	}
	if err == nil {
		err = f.stepThrough(ticks.C, f.paced, snapshot.Audit)
	}
	rest, failures := restTicks, 0
	switch {
	case err == nil:
		s.log.Info("fetched a snapshot", "cell", f.cell, "from", f.from, "applied", snapshot.Applied(),
			"difference", snapshot.IsDifference(), "bytes", f.received)
		s.done(f.cell, snapshot)
	case errors.Is(err, errUnwanted) || s.ctx.Err() != nil:
		snapshot.Discard()
	case state.IsNoRoom(err):
		s.log.Error("stopped copying a cell for lack of room on the disk", "cell", f.cell, "error", err)
		s.refusedAt[f.cell].Store(new(time.Now()))
		snapshot.Discard()
		rest = retryRoomTicks
	default:
		s.log.Warn("could not fetch a snapshot", "cell", f.cell, "from", f.from, "error", err)
		snapshot.Discard()
		if errors.Is(err, integrity.ErrWrong) && !snapshot.IsDifference() { // A difference's base may be at fault, and a whole one comes next.
			s.done(f.cell, nil)
		}
		if !errors.Is(err, errGone) {
			failures = f.failures + 1
		}
	}
	f.update(func() { s.mu.failed[f.cell] = failure{f.from, failures, time.Now()} })
	f.wait(ticks.C, rest, func() bool { return errors.Is(err, errUnwanted) })
	f.update(func() {
		if s.mu.fetches[f.cell] == f {
			delete(s.mu.fetches, f.cell)
		}
	})
	f.wait(ticks.C, installTicks, snapshot.Spent)
}

func (f *fetch) update(change func()) {
	f.service.mu.Lock()
	defer f.service.mu.Unlock()
	change()
}

// wait lets up to n ticks pass.
func (f *fetch) wait(ticks <-chan time.Time, n int, enough func() bool) {
	for ; n > 0 && !enough(); n-- {
		select {
		case <-ticks:
		case <-f.service.ctx.Done():
			return
		}
	}
}

// pull writes the whole stream to the snapshot.
func (f *fetch) pull(to *state.Snapshot, ticks <-chan time.Time) error {
	f.stream = stream{base: to.Base(), early: make(map[uint64]assembly)}
	f.update(func() { f.id = rand.Uint64() })
	defer f.service.send(msg.To(f.from), &msg.SnapshotQuery{Cell: f.cell, Fetch: f.id, Done: true})
	for f.chunks == 0 || f.next < f.chunks {
		f.maybeStartHelper(to)
		f.ask(to.Lacks())
		var err error
		select {
		case part := <-f.parts:
			err = f.take(part, to)
		case <-ticks:
			err = f.tick()
		case <-f.ctx.Done():
			err = f.ctx.Err()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// stepThrough has run take each step of a long check, which counts as progress. Even a small
// difference needs many, since its base may be a very large state.
func (f *fetch) stepThrough(ticks <-chan time.Time, run func(work func() error) error, step func() (more bool, err error)) (err error) {
	for more := true; more && err == nil; {
		err = run(func() (err error) {
			more, err = step()
			return err
		})
		if more {
			f.credit(1)
		}
		select {
		case <-ticks:
			err = cmp.Or(err, f.tick())
		default:
			err = cmp.Or(err, f.service.ctx.Err())
		}
	}
	return err
}

// ask fills the window, as far as so many bytes, if it is this fetch's turn.
func (f *fetch) ask(lacking int64) {
	s := f.service
	query := msg.SnapshotQuery{Cell: f.cell, Fetch: f.id, Snapshot: f.name, Base: f.base.Position, BaseStamp: f.base.Stamp}
	var queued bool
	var sources int
	f.update(func() {
		sources = cmp.Or(f.leader, f).sourcesLocked()
		f.resting = f.silent >= silentTicks
		if f.leader == nil {
			f.queued = !f.hasTurnLocked(sources)
		} else {
			f.queued, f.urgent = f.leader.queued, f.leader.urgent
		}
		queued, query.Least, query.Small, query.Urgent = f.queued, f.least, !f.large, f.urgent
	})
	end := min(f.next+s.pace.window(min(sources*maxLarge, 2*maxLarge)), f.next+uint64(lacking/chunkBytes)+1, max(f.chunks, 1))
	if f.silent >= silentTicks {
		end = f.next + 1
	}
	for ; !queued && f.asked < end; f.asked++ {
		if f.early[f.asked].whole() {
			continue
		}
		q := query
		q.Chunk, q.Has = f.asked, uint64(f.early[f.asked].has)
		s.send(msg.To(f.from), &q)
	}
}

func (f *fetch) tick() error {
	var wanted bool
	f.update(func() {
		f.unwanted++
		wanted = f.leader != nil || f.unwanted < unwantedTicks && f.service.mu.fetches[f.cell] == f
	})
	if !wanted {
		return errUnwanted
	}
	f.age++
	if f.age%remindTicks == 0 && f.queued && f.name != 0 {
		f.service.send(msg.To(f.from), &msg.SnapshotQuery{
			Cell: f.cell, Fetch: f.id, Snapshot: f.name, Chunk: f.next, Has: uint64(f.early[f.next].has),
		})
	}
	if f.asked > f.next {
		f.silent++
		if f.silent%askAgainTicks == 0 {
			f.asked = f.next
		}
	}
	return nil
}

func (f *fetch) take(p *msg.SnapshotPart, to *state.Snapshot) error {
	switch {
	case p.Fetch != f.id: // It is of the snapshot before.
		return nil
	case p.Status == msg.SnapshotGone:
		return errGone
	case p.Status == msg.SnapshotLarge:
		f.update(func() {
			if !f.large && f.chunks == 0 {
				f.large, f.asked, f.silent = true, 0, 0
			}
		})
		return nil
	case p.Status != msg.SnapshotChunk || !f.expects(p):
		return nil
	}
	chunk, isNew := f.early[p.Chunk].with(p.Data, int(p.Offset), int(p.Offset+p.Rest)+len(p.Data))
	if !isNew {
		return nil
	}
	f.name, f.chunks, f.silent = p.Snapshot, p.Chunks, 0
	f.early[p.Chunk] = chunk
	f.received += len(p.Data)
	f.credit(len(p.Data))
	var urgent bool
	f.update(func() { urgent = f.urgent })
	// A chunk is paid for when it comes, so that asking a slow source again costs nothing.
	if s := f.service; s.pace.wait(s.ctx, s.pace.pull, len(p.Data), urgent) != nil {
		return s.ctx.Err()
	}
	return f.unpack(func() error {
		for ; f.early[f.next].whole(); f.next++ {
			if _, err := to.Write(f.early[f.next].data); err != nil {
				return err
			}
			f.next += uint64(to.Skip(chunkBytes))
		}
		maps.DeleteFunc(f.early, func(chunk uint64, _ assembly) bool { return chunk < f.next })
		f.service.refusedAt[f.cell].Store(nil)
		f.asked = max(f.asked, f.next)
		return nil
	})
}

// unpack does local work on the snapshot, in its turn. Large snapshots are few,
// and take no turns: a small one would wait too long for them.
func (f *fetch) unpack(work func() error) error {
	if f.chunks <= minWindow {
		return f.inTurn(f.service.unpacking, work)
	}
	return work()
}

// paced does a short piece of work in its turn, and keeps the turn through the rest that a busy store needs.
func (f *fetch) paced(work func() error) error {
	turns := f.service.auditing
	if f.chunks <= minWindow {
		turns = f.service.unpacking
	}
	return f.inTurn(turns, func() error {
		began := time.Now()
		err := work()
		f.service.pace.rest(f.service.ctx, time.Since(began))
		return err
	})
}

func (f *fetch) inTurn(turns chan struct{}, work func() error) error {
	s := f.service
	select {
	case turns <- struct{}{}:
		defer func() { <-turns }()
		return work()
	case <-s.ctx.Done():
		return s.ctx.Err()
	}
}

// expects reports whether a part is sound, and of this snapshot and window. Any other
// counts as lost.
func (f *fetch) expects(p *msg.SnapshotPart) bool {
	return (f.chunks == 0 || p.Snapshot == f.name && p.Chunks == f.chunks) &&
		p.Chunk >= f.next && p.Chunk < min(f.next+maxWindow, p.Chunks) && max(p.Offset, p.Rest) < chunkBytes &&
		len(p.Data) > 0 && int(p.Offset+p.Rest)+len(p.Data) <= chunkBytes && xxhash.Sum64(p.Data) == p.Sum
}

// credit counts received bytes as progress, for those in the queue as well. A fetch that keeps
// failing makes none, however much it receives, and so the controller looks for another store.
func (f *fetch) credit(bytes int) {
	s := f.service
	f.update(func() {
		for id, other := range s.mu.fetches {
			if (other == f || other == f.leader || other.queued) && other.failures < maxFailures {
				s.fetched[id].Add(uint64(bytes))
			}
		}
	})
}
