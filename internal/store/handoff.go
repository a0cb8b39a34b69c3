package store

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/internal/sys/clock"
	"github.com/ferrowise/cellgate/internal/sys/watchdog"
)

// A worker hands a cell to another between two of its turns. The messages in its inbox go along, so that they stay in
// order. A queued request, a task or the end of a read is passed on when its time comes.
//
// One worker stands aside from the rounds, on a goroutine of its own. It borrows a cell whose copy is to be installed
// or erased, since both wait for the disk.

// asidePoll is how often that worker looks for the end of a sync.
const asidePoll = 2 * time.Millisecond

// owners says which worker has each cell, or is about to find it in its inbox.
type owners struct {
	// mu is read-locked while messages are put in inboxes, and locked for a handoff.
	mu sync.RWMutex
	of [cell.Count]atomic.Pointer[worker]
	// pins counts the callers for whom no cell may move.
	pins int
}

func (o *owners) pin(n int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.pins += n
}

func (s *store) workerOf(id cell.ID) *worker { return s.owners.of[id].Load() }

// maybeRedeal is called at each tick.
func (s *store) maybeRedeal(now time.Duration) {
	if len(s.workers) == 1 || s.dealer.dealtAt >= now.Truncate(dealPeriod) || now-s.dealer.dealtAt < dealPeriod/2 {
		return
	}
	var work [cell.Count]int64
	busy := make([]time.Duration, len(s.workers))
	for i, w := range s.workers {
		busy[i] = w.effort.take(&work)
	}
	s.dealer.needless = len(s.workers) * int(s.needlessLoops.Load()) / s.loopCount()
	s.dealer.redeal(now, busy, &work)
	for id := range cell.Count {
		if w := s.workerOf(cell.ID(id)); w.index != int(s.dealer.deal[id].Load()) && w != s.aside {
			w.misdealt.Store(true)
			w.poke()
		}
	}
}

// effort is what a worker has done since the dealer last asked.
type effort struct {
	mu    sync.Mutex
	busy  time.Duration
	cells [cell.Count]int32
}

// add takes the time of a turn or of chores.
func (e *effort) add(busy time.Duration) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.busy += busy
}

// addWork empties a worker's own count into it.
func (e *effort) addWork(cells *[cell.Count]int32) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for id, n := range cells {
		e.cells[id] += n
	}
	clear(cells[:])
}

func (e *effort) take(work *[cell.Count]int64) (busy time.Duration) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.busy == 0 {
		return 0
	}
	for id, n := range &e.cells {
		work[id] += int64(n)
	}
	clear(e.cells[:])
	busy, e.busy = e.busy, 0
	return busy
}

// followDeal hands on the cells that are dealt to others, and lends those that are about to be erased.
func (w *worker) followDeal() {
	w.unwanted = slices.DeleteFunc(w.unwanted, func(id cell.ID) bool {
		return !w.group.Holds(id) || w.group.Applied(id) == cell.Mark{} || w.handOff(id, w.aside, nil)
	})
	if !w.misdealt.Load() {
		return
	}
	w.misdealt.Store(false)
	for i := range cell.Count {
		if id, to := cell.ID(i), w.workers[w.dealer.deal[i].Load()]; to != w && w.group.Holds(id) {
			w.handOff(id, to, nil)
		}
	}
}

// handOff gives a cell to another worker, with a task if that is not nil. It reports false if the cell cannot move now.
func (w *worker) handOff(id cell.ID, to *worker, t *task) bool {
	w.out.Commit() // Before the other can send what comes after.
	w.owners.mu.Lock()
	defer w.owners.mu.Unlock()
	if w.owners.pins > 0 {
		return false
	}
	messages, ok := w.inbox.takeCell(id)
	if !ok {
		return false
	}
	to.inbox.welcome(w.group.Remove(id), messages)
	w.owners.of[id].Store(to)
	w.outboxes.due = 0
	if t != nil {
		to.do(*t)
	}
	to.poke()
	return true
}

// adopt takes the cells that have been handed to it. It follows each taking of messages, which may be for those.
// It returns the time, which is later than any that their last worker gave them.
func (w *worker) adopt() (now time.Duration) {
	for _, c := range w.inbox.takeCopies() {
		w.group.Add(c)
		w.inUse.Store(true)
		w.group.Cut(w.cut.Load()) // It may have been between workers when they heard.
		w.outboxes.due = 0
	}
	return clock.Now()
}

// task is work that comes from the disk, from backfill or from the backup.
type task struct {
	run func(now time.Duration, g *replica.Group)
	// cell is the one that it is for, if forCell is set. Otherwise it is for whichever cells its worker has.
	cell    cell.ID
	forCell bool
	// waits says that it waits for the disk, and so is for the worker that stands aside.
	waits bool
}

// do queues a task. Those who send them repeat them, so one may be dropped.
func (w *worker) do(t task) {
	select {
	case w.tasks <- t:
		w.poke()
	default:
	}
}

func (w *worker) runTask(now time.Duration, t task) {
	switch {
	case t.forCell && !w.group.Holds(t.cell):
		w.workerOf(t.cell).do(t)
	case !t.waits || w == w.aside:
		t.run(now, w.group)
	case !w.handOff(t.cell, w.aside, &t):
		w.do(t)
	}
}

// onCell runs f on a cell's worker, and waits for it. After an error f may yet run.
func (s *store) onCell(ctx context.Context, id cell.ID, f func(*replica.Group)) error {
	return onWorkers(ctx, []*worker{s.workerOf(id)}, task{cell: id, forCell: true}, f)
}

// onEachCell is like onCell, for all cells. Several calls of f run at once.
func (s *store) onEachCell(ctx context.Context, f func(*replica.Group, cell.ID)) error {
	s.owners.pin(1)
	defer s.owners.pin(-1)
	return onWorkers(ctx, s.everyWorker, task{}, func(g *replica.Group) {
		for i := range cell.Count {
			if g.Holds(cell.ID(i)) {
				f(g, cell.ID(i))
			}
		}
	})
}

func onWorkers(ctx context.Context, workers []*worker, t task, f func(*replica.Group)) error {
	done := make(chan struct{}, len(workers))
	t.run = func(_ time.Duration, g *replica.Group) { f(g); done <- struct{}{} }
	for _, w := range workers {
		select {
		case w.tasks <- t:
			w.poke()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	for range workers {
		select {
		case <-done:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// standAside is the life of the worker that borrows cells.
func (w *worker) standAside(ctx context.Context) {
	w.out, w.note.Goroutine = w.net.NewSendBuffer(), watchdog.Goroutine()
	var again <-chan time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-w.poked:
		case <-again:
		}
		again = nil
		if w.turnAside() {
			again = time.After(asidePoll)
		}
	}
}

// turnAside leaves requests and transfers in the inbox, to go back with their cell. It reports whether it still has any cell, or a task.
func (w *worker) turnAside() (more bool) {
	w.busySince.Store(int64(clock.Now()))
	defer w.busySince.Store(0)
	now, _ := w.stepFrom(&w.inbox.replication, maxMessages)
	w.hearReads(now)
	w.unwanted = w.unwanted[:0]
	w.group.Tick(w.noteProgress())
	w.sortTasks()
	w.flush(w.noteProgress())
	for i := range cell.Count {
		if id := cell.ID(i); w.group.Holds(id) && !slices.ContainsFunc(w.slowTasks, func(t task) bool { return t.cell == id }) {
			saving := w.group.AwaitsDisk(func(waiting cell.ID) bool { return waiting == id }) // An erasure follows its record's sync.
			more = saving || !w.handOff(id, w.workers[w.dealer.deal[id].Load()], nil) || more
		}
	}
	w.out.Commit()
	if len(w.slowTasks) == 0 {
		return more || len(w.tasks) > 0
	}
	// Only one, since a standby here may have a caller's write to acknowledge. A home's goes first, as its requests are waiting.
	i := max(0, slices.IndexFunc(w.slowTasks, func(t task) bool {
		r := w.Route(t.cell)
		return r.Home == w.self.Store || r.NextHome == w.self.Store
	}))
	w.runTask(w.noteProgress(), w.slowTasks[i])
	w.slowTasks = slices.Delete(w.slowTasks, i, i+1)
	w.poke()
	return true
}

// sortTasks runs the tasks that have come, but keeps those that wait for the disk.
func (w *worker) sortTasks() {
	for range min(len(w.tasks), cap(w.tasks)-len(w.slowTasks)) {
		t := <-w.tasks
		now := w.adopt() // Its cell may have come only just now.
		if t.waits {
			w.slowTasks = append(w.slowTasks, t)
		} else {
			w.runTask(now, t)
		}
	}
}
