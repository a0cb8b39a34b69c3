package store

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/internal/sys/clock"
	"github.com/ferrowise/cellgate/internal/sys/pace"
	"github.com/ferrowise/cellgate/internal/sys/threads"
)

const (
	// A packet, a sync and a wake-up each cost as much as several requests, so all in a round share them. A round lasts
	// minRound, and grows to maxRound as the store's Load.Work rises to busyWork, which is about 2,000 requests a second.
	minRound, maxRound = time.Millisecond, 4 * time.Millisecond
	busyWork           = 5000
	// From there to lightWork, rounds are most of a store's cost, and their turns are so short that callers have the time for a lightRound.
	lightWork, lightRound = 4 * busyWork, 7 * time.Millisecond
	// While one of its cells is moving a store "hurries": no tick or chore waits. It does so for hurryTime
	// after each record, which outlasts one step of a move at twice the reference delay.
	hurryTime = 500 * time.Millisecond
	// After the open record it hurries for openingTime, one round trip for the writes that gateways held.
	// After the serving record it needs only servingTime, for that record's sync.
	openingTime, servingTime = 200 * time.Millisecond, 20 * time.Millisecond
	// What no client waits for is written to a connection once in minBackgroundGap at most.
	minBackgroundGap = 25 * time.Millisecond
	// maxSpareGap is short, as what a spare lacks must be sent to it during a failover.
	maxSpareGap = 90 * time.Millisecond
)

// pacer says how long a round lasts, and how long each message may wait for others to
// share its packet. A round grows with the store's work. Both grow with the window, which is zero unless the machine is
// small and busy. A cell's move does not wait for that.
type pacer struct {
	window *pace.Window
	// byWork is the round that the work calls for.
	byWork atomic.Int64
	// light says that it is beneath lightWork.
	light atomic.Bool
	// moving has, for each cell, the clock.Now until which it counts as moving. hurried is the latest of them.
	hurried atomic.Int64
	moving  [cell.Count]atomic.Int64
	// hurrying says that the last round fell in a hurry.
	hurrying atomic.Bool
	// hurryMu keeps hurried in step with moving.
	hurryMu sync.Mutex
	// syncedAt is when a sync was last asked for, and syncOwed says that one has been put off since.
	syncedAt atomic.Int64
	syncOwed atomic.Bool
	// syncUrgent says that the next must not be put off.
	syncUrgent atomic.Bool
	// manyCores says that the window stays shut.
	manyCores bool
}

// fewCores reports whether the kernel's work for packets and syncs is taken from requests.
func fewCores() bool { return threads.Most == 1 }

func newPacer() *pacer { return &pacer{window: pace.New(pace.Store), manyCores: !fewCores()} }

// follow keeps the window up to date. With cores to spare for packets it stays shut.
func (p *pacer) follow(ctx context.Context) {
	if !p.manyCores {
		p.window.Follow(ctx)
	}
}

// hurry says that a cell has taken a step that concerns this store.
func (p *pacer) hurry(now time.Duration, r cell.Record) {
	until := now + hurryTime
	switch r.State {
	case cell.Open:
		until = now + openingTime
	case cell.Serving:
		until = now + servingTime
	default:
	}
	p.hurryMu.Lock()
	defer p.hurryMu.Unlock()
	p.moving[r.Cell].Store(int64(until))
	var last int64
	for id := range p.moving {
		last = max(last, p.moving[id].Load())
	}
	p.hurried.Store(last)
}

func (p *pacer) hurries(now time.Duration) bool { return int64(now) < p.hurried.Load() }

// moves counts the cells that are moving.
func (p *pacer) moves(now time.Duration) (n int) {
	for id := range p.moving {
		if int64(now) < p.moving[id].Load() {
			n++
		}
	}
	return n
}

func (p *pacer) noteWork(work uint64) {
	p.byWork.Store(int64(maxRound) * int64(min(work, busyWork)) / busyWork)
	p.light.Store(work < lightWork)
}

// usualRound is how long a round lasts while no cell is moving.
func (p *pacer) usualRound() time.Duration {
	return max(p.window.Get(), time.Duration(p.byWork.Load()), minRound)
}

// hasGaps reports whether rounds are at their full length, so that another is sure to come, and work fits between them.
func (p *pacer) hasGaps() bool {
	return p.manyCores && !p.hurrying.Load() && time.Duration(p.byWork.Load()) == maxRound
}

// announced is how seldom the store asks gateways and routers to write. Each millisecond of that adds one to their answers.
func (p *pacer) announced() time.Duration {
	return max(p.window.Get(), time.Duration(p.byWork.Load())/2)
}

// round is how long the round that has just been made is to last. A move cuts short only the long rounds of one core.
// With more, that would save it a few milliseconds, for two thirds more CPU just when that is scarce.
func (p *pacer) round(now time.Duration) time.Duration {
	hurrying := p.hurries(now)
	p.hurrying.Store(hurrying)
	switch {
	case hurrying && !p.manyCores:
		return minRound
	case p.light.Load() && p.hasGaps():
		return lightRound
	}
	return p.usualRound()
}

// everyOtherRound is a gap between one and two rounds long, so that something is done in every second
// round despite jitter. Syncs and replication go at that pace, since a write has twice the latency budget
// of a read.
func everyOtherRound(window time.Duration) time.Duration { return window * 3 / 2 }

// takeSync reports whether the log is to be synced now. With many cores it is synced whenever a caller
// waits for that, and otherwise once a tick. With few the window sets
// the pace. A sync that is put off makes the loop owe another round.
func (p *pacer) takeSync(now time.Duration) bool {
	due, last := p.syncUrgent.Swap(false), time.Duration(p.syncedAt.Load())
	if p.manyCores {
		due = due || last < now.Truncate(replica.TickInterval)
	} else {
		due = due || now-last >= everyOtherRound(p.window.Get())
		p.syncOwed.Store(!due)
	}
	if due {
		p.syncedAt.Store(int64(now))
	}
	return due
}

// backgroundRest is how long flushes and compactions leave the thread to the loop.
func (p *pacer) backgroundRest() time.Duration { return max(p.window.Get()/2, minRound) }

// isMoving reads the clock only for a cell that has lately moved.
func (p *pacer) isMoving(id cell.ID) bool {
	until := p.moving[id].Load()
	if until != 0 && int64(clock.Now()) >= until {
		p.moving[id].CompareAndSwap(until, 0)
		return false
	}
	return until != 0
}

// gap is how long after the last write to its connection a message may leave.
//
// Answers go in the round that makes them, and their gap only keeps the short rounds of
// a hurry from multiplying packets.
func gap(m msg.Message, lane msg.Lane, window time.Duration, hurrying bool, stores int) time.Duration {
	switch m.(type) {
	case *msg.OutboxBatch, *msg.OutboxAck:
		// Every store has transfers for every other. A round for each keeps that to one packet a round.
		return min(max(time.Duration(stores)*window, minBackgroundGap), replica.MaxOutboxDelay)
	case *msg.Append:
		if lane == msg.LaneSpare {
			return max(maxSpareGap*window/pace.Store, minBackgroundGap)
		}
		return everyOtherRound(window)
	case *msg.Ack:
		if lane == msg.LaneSpare {
			return minBackgroundGap
		}
	case *msg.Notice:
		return 0
	}
	if hurrying {
		return window
	}
	return 0
}

// urgeSync has the writes that cannot wait synced at once.
func (w *worker) urgeSync() {
	if w.pacer.manyCores && w.group.NeedsSync() || w.pacer.window.Get() > 0 && w.group.AwaitsDisk(w.pacer.isMoving) {
		w.pacer.syncUrgent.Store(true)
	}
}

// transmit sends a worker's message to another node.
func (w *worker) transmit(to msg.Addr, m msg.Message) {
	s := w.store
	lane, window := msg.LaneOf(m), s.pacer.window.Get()
	id, _ := replica.CellOf(m)
	switch m := m.(type) {
	case *msg.Reply:
		id = m.Cell
	case *msg.Ack:
		// A spare answers on the lane that feeds it, so that one packet also does for TCP's acknowledgement.
		if r := s.controlPlane.route(id); r.State.Active() && r.Spare == s.self.Store {
			lane = msg.LaneSpare
		}
	}
	if window > 0 && s.pacer.isMoving(id) {
		window = 0
	}
	wait := gap(m, lane, window, s.pacer.hurrying.Load(), len(s.node.Config().Topology().Stores()))
	if to.Via != 0 && msg.RelayDelay(m) > 0 {
		wait = replica.MaxOutboxDelay - msg.RelayDelay(m)
	}
	w.out.Send(to, lane, m, wait)
}

// hurryFor ends the loop's sleep if any of some records is news that concerns this store.
func (s *store) hurryFor(records ...cell.Record) {
	for _, r := range records {
		if r.Names(s.self.Store) && r.Epoch > s.controlPlane.route(r.Cell).Epoch {
			s.pacer.hurry(clock.Now(), r)
			s.pump.Rouse()
		}
	}
}
