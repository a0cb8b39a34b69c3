// Package backfill copies snapshots of cells, and the log that a spare has missed (parcel.go), between stores in the background.
//
// The store that needs a snapshot pulls it, a window of chunks at a time, so the source
// keeps nothing but the snapshot itself. Either end slows it when busy. Any message may be
// lost: the fetch asks again, and so carries on where it was when a broken link
// comes back. Each fetch and each offered snapshot has a goroutine of its own.
//
// The source sends the chunks in pieces, no faster than the link takes them without
// a queue, and sends again only what is known to be lost: see path.
//
// A store that holds an older state of the cell says so, and is sent only the
// difference if the source can prove that state to be in its own history. It skips the
// segments that it has, and takes large ones from two copies at once: see helper.go. Copies that are all damaged mend each other: see repair.go.
package backfill

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/internal/store/storage"
	"github.com/ferrowise/cellgate/internal/sys/threads"
)

const (
	// chunkBytes is part of the wire format.
	chunkBytes = 128 << 10
	// A fetch's window is the chunks that it has asked for and not yet written. It holds
	// windowTime of the pace, within these bounds.
	minWindow, maxWindow = 8, 64
	windowTime           = 125 * time.Millisecond
	// A snapshot that fits in the least window is small, and does not queue behind
	// large ones: it takes two round trips at most.
	smallBytes = minWindow * chunkBytes
	// maxUnpacking bounds the small snapshots being written, checked or opened.
	// Many fetches hide the round trips, but if they all compute at once the
	// store's beats and replication queue behind them, and it is taken for dead.
	// Their syncs only wait, and so overlap.
	maxUnpacking = 1
	// maxAuditing bounds the large snapshots being audited, as the threads do. A whole core would audit 400 MB of segments
	// a second, or 200 of a cold index, but each step of a millisecond lets all other work go first.
	maxAuditing = 4
)

// tick is the unit of every wait. Waits are counted in ticks and not read from a
// clock, so a process that was paused does not find them all expired.
const tick = 50 * time.Millisecond

// Service is one store's end of all its transfers. It is safe for concurrent use.
type Service struct {
	engine *storage.Engine
	send   func(msg.Addr, msg.Message)
	done   func(cell.ID, replica.Snapshot)
	log    *slog.Logger

	fetched [cell.Count]atomic.Uint64
	pace    *pace
	// busyUntil is in Unix nanoseconds.
	busyUntil                    atomic.Int64
	deliveries, urgentDeliveries [cell.Count]atomic.Pointer[delivery]
	// refusedAt has when each cell's copy was last found not to fit, unless it has fitted since.
	refusedAt [cell.Count]atomic.Pointer[time.Time]
	// exporting counts the bytes of the states whose snapshots are being taken.
	exporting *semaphore.Weighted
	// unpacking holds a token for each small snapshot that is being put on disk, and auditing for each step of a large one's
	// audit. With one thread they are the same.
	unpacking, auditing chan struct{}
	// lending holds a token for each SegmentQuery that is being answered. loans has, by ID, a chan *msg.SegmentPart for each of this store's own.
	lending chan struct{}
	loans   sync.Map

	ctx     context.Context
	stop    context.CancelFunc
	workers sync.WaitGroup

	mu struct {
		sync.Mutex
		fetches  map[cell.ID]*fetch
		offers   map[offerKey]*offer
		paths    map[cell.NodeID]*path
		failed   [cell.Count]failure
		arriving [cell.Count]partAppend
		others   [cell.Count]otherCopies
		// started counts the fetches, to serve them in order.
		started uint64
	}
}

// New starts a service. send must not wait. done is given each whole, checked
// snapshot; one that is not installed within a minute is removed. It is given nil for one that has failed its audit.
func New(engine *storage.Engine, send func(msg.Addr, msg.Message), done func(cell.ID, replica.Snapshot), log *slog.Logger) *Service {
	s := &Service{
		engine: engine, send: send, done: done, log: log, pace: newPace(engine.Stall),
		exporting: semaphore.NewWeighted(smallBytes),
		unpacking: make(chan struct{}, maxUnpacking),
		lending:   make(chan struct{}, maxLending),
	}
	s.auditing = s.unpacking
	if threads.Most > 1 {
		s.auditing = make(chan struct{}, min(threads.Most, maxAuditing))
	}
	s.mu.fetches = make(map[cell.ID]*fetch)
	s.mu.offers = make(map[offerKey]*offer)
	s.mu.paths = make(map[cell.NodeID]*path)
	s.ctx, s.stop = context.WithCancel(context.Background())
	s.workers.Go(s.runRepairs)
	s.workers.Go(s.runLentFetches)
	s.workers.Go(s.runIndexLoans)
	return s
}

// Want asks for a snapshot of a cell from a store, at or above position least. It
// does not wait. A fetch ends a few seconds after it was last asked for. None
// starts while the disk could not read it back.
func (s *Service) Want(id cell.ID, from cell.NodeID, least cell.Position, urgent bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f := s.mu.fetches[id]
	if f == nil || f.from != from {
		if s.ctx.Err() != nil || s.engine.States().Unreadable() {
			return
		}
		s.mu.started++
		f = newFetch(s, id, from, s.mu.started)
		s.mu.fetches[id] = f
		s.workers.Go(f.run)
	}
	f.least, f.urgent, f.unwanted = least, urgent, 0
}

// Handle takes a message about a snapshot or a segment. It does not wait. It returns the Append
// that the message completes, or nil.
func (s *Service) Handle(from msg.Addr, m msg.Message) *msg.Append {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch m := m.(type) {
	case *msg.SnapshotQuery:
		s.queryLocked(from, m)
	case *msg.SegmentQuery:
		s.lendLocked(from, m)
	case *msg.SegmentPart:
		if answer, awaited := s.loans.Load(m.ID); awaited {
			sendOrDrop(answer.(chan *msg.SegmentPart), m)
		}
	case *msg.SnapshotAck:
		if p := s.mu.paths[from.Node]; p != nil {
			p.peerBusy.Store(m.Busy)
			p.acknowledge(m.Serial)
		}
	case *msg.SnapshotPart:
		// It is acknowledged here, so that the round trip is the link's and not the disk's.
		if m.Serial != 0 {
			s.send(from, &msg.SnapshotAck{Serial: m.Serial, Busy: time.Now().UnixNano() < s.busyUntil.Load()})
		}
		if m.Status == msg.SnapshotLog {
			return decodeAppend(s.gatherLocked(from.Node, m))
		}
		for f := s.mu.fetches[m.Cell]; f != nil; f = f.helper {
			if f.from == from.Node && f.id == m.Fetch {
				sendOrDrop(f.parts, m)
			}
		}
	}
	return nil
}

// Fetched rises for as long as a cell's fetch or parcel makes progress. It counts the bytes
// received for the cell, and those received for others while it waited its turn.
func (s *Service) Fetched(id cell.ID) uint64 { return s.fetched[id].Load() }

// NoteBusy slows copying as fast as it can. Call it at each tick while the store sheds requests.
func (s *Service) NoteBusy() { s.NoteWait(halvingWait) }

// NoteWait slows copying in both directions, by more for a longer wait. Call it at each tick while the store's requests wait.
func (s *Service) NoteWait(wait time.Duration) {
	s.pace.noteWait(wait)
	s.busyUntil.Store(time.Now().Add(paceInterval).UnixNano())
}

func (s *Service) pathLocked(to cell.NodeID) *path {
	if s.mu.paths[to] == nil {
		s.mu.paths[to] = newPath(func(m msg.Message) { s.send(msg.To(to), m) })
	}
	return s.mu.paths[to]
}

// Close ends every transfer and removes the snapshots that were not installed.
func (s *Service) Close() {
	s.mu.Lock()
	s.stop()
	s.mu.Unlock()
	s.workers.Wait()
}

func sendOrDrop[T any](c chan<- T, v T) {
	select {
	case c <- v:
	default:
	}
}
