package backfill

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/time/rate"

	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// probeAfter without an acknowledgement, a path asks for one.
const probeAfter = 250 * time.Millisecond

// path carries the chunks of every offer and parcel to one store, a piece of each in turn, within one congestion window.
//
// The store acknowledges each piece. A connection keeps its order, so that settles all earlier pieces too:
// they have arrived, or never will. No piece is ever taken for lost because it is late. A path that hears
// nothing sends an empty probe, whose acknowledgement settles what went before it.
type path struct {
	send func(msg.Message)
	// peerBusy is from the store's latest acknowledgement. Parcels then keep to busyPace.
	peerBusy atomic.Bool
	busyPace *rate.Limiter

	mu     sync.Mutex
	window congestionWindow
	// waiting has the chunks that are not wholly sent, in the order of their turns.
	waiting []*shipment
	// flying has the pieces that are not settled, oldest first, and flyingBytes is their sum.
	flying      []piece
	flyingBytes int
	// Parts through serial have been sent, and those through settled are settled.
	serial, settled uint64
	// sentAt is when the last part was sent, and heardAt when the store last asked or acknowledged.
	sentAt, heardAt time.Time
}

// shipment is a chunk that a path is sending.
type shipment struct {
	chunk *msg.SnapshotPart
	// left has the pieces that are still to be sent.
	left pieceSet
	// sent receives the serial of the last.
	sent chan uint64
}

type piece struct {
	serial uint64
	// flyingBytes is the path's, just after the piece left.
	bytes, flyingBytes int
	sentAt             time.Time
}

func newPath(send func(msg.Message)) *path {
	// An acknowledgement that was meant for an earlier process then fits no part of this one's.
	first := rand.Uint64N(1 << 40)
	return &path{send: send, busyPace: rate.NewLimiter(busyPeerBytesPerSecond, chunkBytes), serial: first, settled: first}
}

// ship starts to send a chunk, but for the pieces that the store has. It does not wait.
func (p *path) ship(chunk *msg.SnapshotPart, has pieceSet) *shipment {
	s := &shipment{chunk: chunk, left: piecesOf(0, len(chunk.Data)) &^ has, sent: make(chan uint64, 1)}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.waiting = append(p.waiting, s)
	p.fillLocked()
	return s
}

// cancel sends no more of a chunk.
func (p *path) cancel(s *shipment) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.waiting = slices.DeleteFunc(p.waiting, func(other *shipment) bool { return other == s })
}

// fillLocked sends pieces until the window is full.
func (p *path) fillLocked() {
	for len(p.waiting) > 0 {
		now := time.Now()
		limit := p.window.limit(now)
		if p.flyingBytes >= limit {
			return
		}
		s := p.waiting[0]
		p.waiting = slices.Delete(p.waiting, 0, 1)
		// A wide path takes whole chunks, which cost less.
		if from, to := s.left.firstRun(max(limit/piecesPerWindow, pieceBytes)); from < to {
			part, size := *s.chunk, len(s.chunk.Data)
			to = min(to, size)
			part.Data, part.Offset, part.Rest = part.Data[from:to], uint64(from), uint64(size-to)
			part.Sum = xxhash.Sum64(part.Data)
			s.left &^= piecesOf(from, to)
			p.sendLocked(now, &part)
			p.flyingBytes += to - from
			p.flying = append(p.flying, piece{p.serial, to - from, p.flyingBytes, now})
		}
		if s.left == 0 {
			s.sent <- p.serial
		} else {
			p.waiting = append(p.waiting, s)
		}
	}
}

func (p *path) sendLocked(now time.Time, part *msg.SnapshotPart) {
	p.serial++
	p.sentAt, part.Serial = now, p.serial
	p.send(part)
}

func (p *path) acknowledge(serial uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if serial <= p.settled || serial > p.serial {
		return
	}
	p.settled, p.heardAt = serial, time.Now()
	before := p.flyingBytes
	for ; len(p.flying) > 0 && p.flying[0].serial <= serial; p.flying = p.flying[1:] {
		f := p.flying[0]
		p.flyingBytes -= f.bytes
		if f.serial == serial {
			p.window.acknowledged(p.heardAt, p.heardAt.Sub(f.sentAt), before-p.flyingBytes, f.flyingBytes)
		}
	}
	p.fillLocked()
}

// queried is called as a query from the store arrives, and returns the last part that is settled.
// The store asks again for as long as it waits, so a path needs no timer for its probes.
func (p *path) queried() (settled uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.heardAt = time.Now()
	return p.remindLocked()
}

// remind is like queried, for a sender whom nobody asks.
func (p *path) remind() (settled uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.remindLocked()
}

func (p *path) remindLocked() (settled uint64) {
	if now := time.Now(); len(p.flying) > 0 && now.Sub(p.sentAt) >= probeAfter {
		p.sendLocked(now, &msg.SnapshotPart{})
	}
	return p.settled
}

// unanswered is how long the oldest piece in flight has been.
func (p *path) unanswered() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.flying) == 0 {
		return 0
	}
	return time.Since(p.flying[0].sentAt)
}

// silence is how long the store has said nothing.
func (p *path) silence() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return time.Since(p.heardAt)
}
