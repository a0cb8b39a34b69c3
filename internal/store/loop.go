package store

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/ferrowise/cellgate/internal/sys/clock"
	"github.com/ferrowise/cellgate/internal/sys/poll"
	"github.com/ferrowise/cellgate/internal/sys/watchdog"
	"github.com/ferrowise/cellgate/internal/transport/wire"
)

// A store works in rounds. In each it reads the connections, gives each worker that has work a turn, and then starts
// one sync and writes each connection once. So a round's messages share packets, a sync and a wake-up.
//
// Two things happen between rounds. The end of a sync sends what waited for it, since a write waits for two. And a busy
// store does its chores there, which no caller waits for.
//
// There is a loop for each core, and any of them does any of these jobs. A light round is one loop's, and the others
// stay asleep. No loop waits for the end of another's turn: the first to run out of work starts the next round.

const (
	// A further loop is woken for each loopShare of work in a round. That costs about 50 µs.
	loopShare = 2 * time.Millisecond
	// Turns of up to lightTurns in all are one job, and share the taking of each connection's lock.
	lightTurns = 500 * time.Microsecond
	// After lullRounds with nothing to do, a round is unlikely to have a successor worth sleeping for.
	lullRounds = 2
	// While syncs take less than quickSync, a busy round's packets wait for its own, and so carry what that releases too.
	quickSync = 2 * time.Millisecond
	// Chores that have found no gap for choreTurns of their worker's turns go ahead of the next round. So a full
	// store does more of them at once, and less often.
	choreTurns, minChoreDelay, maxChoreDelay = 10, 2 * maxRound, 60 * time.Millisecond
)

// agenda is what is left of the present round. Its lock is taken for each job, and never for a message.
type agenda struct {
	mu sync.Mutex
	// These have not been begun.
	reads, writes []wire.Job
	turns         []*worker
	// reading and turning count the jobs that have not ended, begun or not.
	reading, turning int
	// unsent says that the round has yet to start its sync and its writes.
	unsent bool
	// followsSync says that it is the first since one ended. An interim round is only for that, and reads nothing.
	followsSync, interim bool
	// syncDue is quickSync after the last sync's start, and holding says that the writes wait for its end until then.
	// slowDisk says that the last to end was late.
	syncDue           time.Duration
	holding, slowDisk bool
	// starting says that a loop is waiting to start the next round, at nextAt or later.
	starting bool
	nextAt   time.Duration
	// backlog has the workers that left work over. The next round then starts at once.
	backlog []*worker
	// chores has those that have put off theirs until nothing else is to be done. They are not listed.
	chores []*worker
	// resting has the loops that are asleep. The last is woken first, since its core's cache is the warmest.
	resting []*loop
	// leastResting is how many of them would only take a core from the others.
	leastResting int
}

// loop is a goroutine that does a round's jobs. Its methods are called with the agenda's lock, which they release while they work.
type loop struct {
	*store
	*agenda
	out  *wire.SendBuffer
	wake chan struct{}
	// goroutine is its number, which tells the watchdog where a worker's call is running.
	goroutine uint64
	// claimed has the workers of its present job.
	claimed []*worker
}

func newPoller() (poll.Poller, error) {
	if fewCores() {
		return poll.NewParking()
	}
	return poll.New()
}

// runLoop is one of the store's loops.
func (s *store) runLoop(ctx context.Context) {
	l := &loop{store: s, agenda: &s.agenda, out: s.net.NewSendBuffer(), wake: make(chan struct{}, 1), goroutine: watchdog.Goroutine()}
	l.mu.Lock()
	for ctx.Err() == nil || len(l.writes) > 0 { // Net.Close waits for each write.
		switch {
		case len(l.writes) > 0:
			l.unlocked(takeFirst(&l.writes).Do)
		case len(l.resting) < l.leastResting:
			l.rest()
		case len(l.reads) > 0:
			l.unlocked(takeFirst(&l.reads).Do)
			l.reading--
			if l.reading == 0 {
				l.listTurns()
			}
		case len(l.turns) > 0:
			l.giveTurns()
		case len(l.chores) > 0 && !l.roundDue():
			l.doChores(takeFirst(&l.chores))
		case !l.starting && l.reading == 0:
			l.startRound(ctx)
		default:
			l.rest()
		}
	}
	l.leastResting = 0
	l.wakeLoops(len(l.resting))
	l.mu.Unlock()
}

func (l *loop) rest() {
	l.resting = append(l.resting, l)
	l.unlocked(func() { <-l.wake })
}

func (a *agenda) unlocked(work func()) {
	a.mu.Unlock()
	work()
	a.mu.Lock()
}

func takeFirst[T any](list *[]T) (first T) {
	first, (*list)[0], *list = (*list)[0], first, (*list)[1:]
	return first
}

// startRound sleeps out the last round's time, and then waits for something to do. So a message that finds the
// store idle does not wait.
func (l *loop) startRound(ctx context.Context) {
	var reads []wire.Job
	l.starting = true
	l.sleep()
	if !l.interim {
		reads = l.poll(ctx)
	}
	if l.unsent {
		l.passOn(false) // A turn is still going on, and what the others have produced must not wait for that.
	}
	l.starting, l.unsent, l.reads, l.reading = false, true, reads, len(reads)
	l.turns, l.turning = append(l.turns, l.backlog...), l.turning+len(l.backlog)
	l.wakeLoops(len(l.backlog))
	l.backlog = l.backlog[:0]
	if l.reading == 0 {
		l.listTurns()
	}
}

func (l *loop) sleep() {
	if len(l.backlog) > 0 {
		l.nextAt = min(l.nextAt, clock.Now())
	}
	var now time.Duration
	until := l.wakeAt()
	l.unlocked(func() {
		l.pump.Sleep(until - clock.Now())
		now = clock.Now()
	})
	l.followsSync = l.syncEnded.Swap(false)
	if l.followsSync || l.holding {
		l.slowDisk = now >= l.syncDue
	}
	l.interim = (l.followsSync || l.holding) && (now < l.nextAt || l.choresOverdue(now)) && l.pacer.manyCores
	l.unsent, l.holding = l.unsent || l.holding && !l.interim, false
}

func (a *agenda) wakeAt() time.Duration {
	if a.holding {
		return min(a.nextAt, a.syncDue)
	}
	return a.nextAt
}

// poll also sets the next round's time. After a lull, that has no sleep before it.
func (l *loop) poll(ctx context.Context) (reads []wire.Job) {
	var nextAt time.Duration
	free := len(l.chores) == 0 && !l.followsSync
	l.unlocked(func() {
		asked := clock.Now()
		reads, nextAt = l.pump.Poll(func() bool { return ctx.Err() == nil && free && l.idle() }, l.untilTick(asked))
		l.tickWorkers(nextAt)
		if round := l.pacer.round(nextAt); nextAt-asked < lullRounds*round {
			nextAt += round
		}
	})
	l.nextAt, l.followsSync = nextAt, l.syncEnded.Swap(false) || l.followsSync
	return reads
}

// noteSync gives a turn to the workers that wait for the disk. One core leaves that to the next round, which saves packets.
func (s *store) noteSync() {
	s.syncEnded.Store(true)
	s.pump.Wake()
	if s.pacer.manyCores {
		s.pump.Rouse()
	}
}

func (s *store) idle() bool {
	return s.sets.due.Load() == 0 && !s.syncEnded.Load() && !s.pacer.syncOwed.Load() && !s.pacer.syncUrgent.Load()
}

// listTurns follows a round's reads.
func (l *loop) listTurns() {
	var work time.Duration
	for w := range l.workersIn(l.sets.due.Load() | l.sets.waiting.Load()) {
		switch due := w.due.Load(); {
		case !due && (!l.followsSync || !w.waiting.Load()):
		case w.listed:
			w.missedRound = true
		default:
			w.listed, l.turns, l.turning = true, append(l.turns, w), l.turning+1
			if due {
				work += w.expectedTurn()
			}
		}
	}
	l.chores = slices.DeleteFunc(l.chores, func(w *worker) bool { return w.listed })
	l.wakeLoops(min(int(work/loopShare), len(l.turns)-1))
	if l.turning == 0 {
		l.endRound()
	}
}

// giveTurns gives one worker its turn, or several if they have little to do.
func (l *loop) giveTurns() {
	l.claimTurns()
	l.unlocked(func() {
		for _, w := range l.claimed {
			w.note.Goroutine = l.goroutine
			w.more = w.turn(l.out)
		}
		l.out.Commit() // Before another loop can send what comes after.
	})
	l.turning -= len(l.claimed)
	last := l.turning == 0 && l.reading == 0
	for _, w := range l.claimed {
		l.release(w)
	}
	if last {
		l.endRound()
	}
}

// release ends a loop's claim on a worker.
func (a *agenda) release(w *worker) {
	switch {
	case w.choresSince != 0 && (!w.missedRound && !w.more || w.choresOverdue(clock.Now())):
		w.listed, a.chores = false, append(a.chores, w)
	case w.missedRound, w.more && a.starting:
		a.turns, a.turning = append(a.turns, w), a.turning+1
	case w.more:
		w.due.Store(true)
		a.backlog = append(a.backlog, w)
	default:
		w.listed = false
	}
}

// roundDue reports whether this loop should start a round now.
func (l *loop) roundDue() bool {
	now := clock.Now()
	switch {
	case l.starting || l.reading > 0:
		return false
	case l.choresOverdue(now):
		// Only one sync goes ahead of them. Each may bring the next, and no connection is read meanwhile.
		return l.syncEnded.Load() && l.pacer.manyCores && !l.interim
	}
	return len(l.backlog) > 0 || l.syncEnded.Load() || now >= l.wakeAt()
}

func (a *agenda) choresOverdue(now time.Duration) bool {
	return slices.ContainsFunc(a.chores, func(w *worker) bool { return w.choresOverdue(now) })
}

func (w *worker) choresOverdue(now time.Duration) bool {
	return now-w.choresSince >= min(max(choreTurns*w.usual, minChoreDelay), maxChoreDelay)
}

// doChores leaves what they produce to the next round's sync and packets.
func (l *loop) doChores(w *worker) {
	w.listed = true
	l.unlocked(func() {
		w.note.Goroutine = l.goroutine
		w.more = w.choresAlone(l.out)
		l.out.Commit()
	})
	l.pump.Wake()
	l.release(w)
}

// expectedTurn is longer than usual for a task, which may wait for the disk, and in a move, which opens machines.
func (w *worker) expectedTurn() time.Duration {
	switch {
	case len(w.tasks) > 0:
		return max(w.usual, loopShare)
	case w.pacer.hurrying.Load():
		return max(w.usual, lightTurns)
	}
	return w.usual
}

// claimTurns prefers the workers that this loop had last, since its core may still have their memory.
func (l *loop) claimTurns() {
	l.claimed = l.claimed[:0]
	for work := time.Duration(0); work < lightTurns && len(l.turns) > 0; {
		i := max(slices.IndexFunc(l.turns, func(w *worker) bool { return w.lastLoop == l && !w.missedRound && !w.more }), 0)
		w := l.turns[i]
		if len(w.tasks) > 0 {
			if len(l.claimed) > 0 {
				return
			}
			w.runsTask = true // Its expected turn fills the job.
		}
		w.lastLoop, w.missedRound, work = l, false, work+w.expectedTurn()
		l.turns, l.claimed = slices.Delete(l.turns, i, i+1), append(l.claimed, w)
	}
}

// passOn starts the sync and the sending of what the workers have produced.
func (l *loop) passOn(mayHold bool) {
	now, awaited := clock.Now(), l.pacer.syncUrgent.Load()
	l.holding, l.unsent = false, l.turning > 0
	if l.pacer.takeSync(now) {
		if l.engine.Submit() {
			l.syncDue = now + quickSync
			l.holding = mayHold && awaited && !l.slowDisk && l.pacer.hasGaps() && now+quickSync/2 < l.nextAt
		}
	} else if l.pacer.syncOwed.Load() {
		l.pump.Wake()
	}
	if !l.holding {
		l.writes = append(l.writes, l.pump.Writes()...)
	}
}

// endRound may hold the writes only if the next round has yet to go to sleep, and so can wake for them.
func (l *loop) endRound() { l.passOn(!l.interim && !l.starting && len(l.backlog) == 0) }

func (a *agenda) wakeLoops(n int) {
	for ; n > 0 && len(a.resting) > a.leastResting; n-- {
		last := len(a.resting) - 1
		a.resting[last].wake <- struct{}{}
		a.resting = a.resting[:last]
	}
}

// relieve wakes a loop if a round is overdue, as when a turn is far longer than usual.
func (a *agenda) relieve(now time.Duration, leastResting int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.leastResting = leastResting
	if !a.starting && now > a.nextAt+maxRound {
		a.wakeLoops(1 + len(a.turns))
	}
}
