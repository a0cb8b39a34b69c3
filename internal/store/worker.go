package store

import (
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/ferrowise/cellgate/internal/admission"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/internal/store/storage/state"
	"github.com/ferrowise/cellgate/internal/sys/clock"
	"github.com/ferrowise/cellgate/internal/sys/threads"
	"github.com/ferrowise/cellgate/kv"
)

// usualTurns is about how many turns a worker's usual time is taken from.
const usualTurns = 8

// A worker whose usual turn takes busyTurn has one in nearly every round.
const busyTurn = minRound / 10

// batchTransfers is how many messages between cells a turn takes.
const batchTransfers = 256

// stepsPerStamp is how many messages share one reading of the clock.
const stepsPerStamp = 32

// worker drives a share of the store's copies, a turn at a time, and is their
// replica.Host.
type worker struct {
	*store
	inbox     inbox
	doneReads doneReads
	// tasks come from the disk and from backfill, and run on the worker.
	tasks chan func(now time.Duration)
	// due says that the worker needs a turn. apart says that its own goroutine,
	// which start sets going, takes the turns, and not the store's loop.
	due, apart atomic.Bool
	start      chan struct{}
	// busySince is when the present batch was taken, or zero when idle, and
	// movedAt when the turn was last seen to get somewhere.
	busySince, movedAt atomic.Int64
	outboxes           outboxSample

	// These belong to the goroutine that takes the turns.
	group *replica.Group
	batch []arrival
	queue admission.Queue
	// usual is how long its turns have lately been.
	usual time.Duration
	// phase is how far into each TickInterval a busy worker ticks, and ticked is when it last did.
	phase, ticked time.Duration
	heard         uint64
	disputed      [cell.Count]bool
}

// workerCount leaves half of the cores to the loop, the log and compaction.
func workerCount() int { return min((threads.Most+1)/2, maxWorkers) }

func newWorker(s *store) *worker {
	w := &worker{store: s, tasks: make(chan func(time.Duration), 2*cell.Count), start: make(chan struct{}, 1)}
	w.phase = replica.TickInterval * time.Duration(len(s.workers)) / time.Duration(workerCount())
	return w
}

func (w *worker) poke() {
	w.due.Store(true)
	w.pump.Wake()
}

// do queues a task. Those who send them repeat them, so one may be dropped.
func (w *worker) do(task func(now time.Duration)) {
	select {
	case w.tasks <- task:
		w.poke()
	default:
	}
}

// turn is one pass of the loop that package replica asks of a driver. It reports whether more work is waiting.
// It finishes the writes that have been accepted before it takes new ones, and both before what no caller waits for.
func (w *worker) turn() (more bool) {
	w.due.Store(false)
	began := clock.Now()
	w.busySince.Store(int64(began))
	defer w.busySince.Store(0)

	now, _ := w.stepFrom(&w.inbox.replication, maxMessages)
	w.hearReads(now)
	w.hearSync(now)
	w.group.Flush(now)
	w.serveRequests()

	now, more = w.stepFrom(&w.inbox.transfers, batchTransfers)
	if len(w.tasks) > 0 { // Only one, since it may wait for the disk.
		(<-w.tasks)(now)
	}
	if w.takeTick(now) {
		w.group.Tick(now)
	}
	w.outboxes.maybeSample(now, w.group)
	w.hearSync(now)
	more = w.group.Flush(now) || more || len(w.tasks) > 0 || w.queue.Ready()
	w.controlPlane.sendNews()
	w.urgeSync()
	w.usual += (clock.Now() - began - w.usual) / usualTurns
	return more
}

func (w *worker) hearSync(now time.Duration) {
	if ticket := w.synced.Load(); ticket != w.heard {
		w.heard = ticket
		w.group.Synced(now, replica.Ticket(ticket))
	}
}

// stepFrom acts on up to n of peers' messages. It returns a time after they all came, and whether more are waiting.
func (w *worker) stepFrom(q *messageQueue, n int) (now time.Duration, more bool) {
	w.batch, more = w.inbox.take(q, w.batch[:0], n)
	now = clock.Now()
	for i, a := range w.batch {
		w.step(now, a)
		if i%stepsPerStamp == stepsPerStamp-1 {
			w.noteProgress()
		}
	}
	clear(w.batch)
	return now, more
}

// takeTick reports whether the turn is to include periodic work. Busy workers take theirs at different
// times, so that no round has them all. Should no turn follow the phase, the next tick's makes up for it.
func (w *worker) takeTick(now time.Duration) bool {
	tick := now.Truncate(replica.TickInterval)
	if w.usual >= busyTurn && now < tick+w.phase && w.ticked >= tick-replica.TickInterval && !w.pacer.hurrying.Load() {
		return false
	}
	w.ticked = now
	return true
}

func (w *worker) noteProgress() { w.movedAt.Store(int64(clock.Now())) }

// stall is how long the worker has been stuck. A long turn that keeps moving
// only counts as busy: were its cells moved, the next store would have as long a one.
func (w *worker) stall(now time.Duration) time.Duration {
	began := time.Duration(w.busySince.Load())
	if began == 0 {
		return 0
	}
	stuck := now - max(began, time.Duration(w.movedAt.Load()))
	return max(stuck, min(now-began, msg.BusyStall))
}

func (w *worker) step(now time.Duration, a arrival) {
	w.meter.took(a.m, now-a.at)
	w.group.Step(now, a.from, a.m)
}

// Send implements replica.Host.
func (w *worker) Send(to msg.Addr, m msg.Message) {
	if r, ok := m.(*msg.Reply); ok {
		w.queue.Stamp(r)
	}
	w.store.Send(to, m)
}

// Learned implements replica.Host.
func (w *worker) Learned(r cell.Record) {
	w.hurryFor(r)
	w.controlPlane.learned(r)
	// A home's accounts are kept in memory, and the other copies' in case they take
	// over. Only a home's are worth loading while the cell is moving.
	switch states := w.engine.States(); {
	case r.Home.Store == w.self.Store:
		states.Expect(r.Cell, state.ReadNow)
	case r.State != cell.Serving:
	case r.Standby.Store == w.self.Store:
		states.Expect(r.Cell, state.ReadLater)
	case r.Spare == w.self.Store:
		states.Expect(r.Cell, state.ReadMaybe)
	default:
		states.Expect(r.Cell, state.Unread)
	}
}

// Report implements replica.Host.
func (w *worker) Report(r msg.Report) {
	w.noteProgress()
	w.controlPlane.report(r)
	w.noteDispute(r.Cell, r.Home != nil && r.Home.Disputed)
}

// noteDispute tells the operator of a cell that is closed because its home's state is in question.
func (w *worker) noteDispute(id cell.ID, disputed bool) {
	if disputed == w.disputed[id] {
		return
	}
	w.disputed[id] = disputed
	if !disputed {
		w.metrics.disputed.Dec()
		return
	}
	w.metrics.disputed.Inc()
	w.node.Log.Error("this home's state is in question, and the cell is closed until that is settled", "cell", id)
}

// Route implements replica.Host.
func (w *worker) Route(id cell.ID) cell.Route { return w.controlPlane.route(id) }

// OpenMachine implements replica.Host.
func (w *worker) OpenMachine(id cell.ID, state kv.Reader) (replica.Machine, error) {
	return openMachine(w.app, id, state, w.node.Log)
}

// Fetch implements replica.Host.
func (w *worker) Fetch(id cell.ID, from cell.NodeID, least cell.Position, urgent bool) {
	w.backfill.Want(id, from, least, urgent)
}

// SendParcel implements replica.Host.
func (w *worker) SendParcel(p replica.Parcel) {
	for _, m := range p.Appends {
		w.meter.sent(m)
	}
	w.backfill.SendParcel(p)
}

// CarriesParcel implements replica.Host.
func (w *worker) CarriesParcel(id cell.ID) bool { return w.backfill.CarriesParcel(id) }

// UnixMicro implements replica.Host.
func (w *worker) UnixMicro() int64 { return time.Now().UnixMicro() }

// newBootID draws from the runtime's generator, which the system seeds.
func newBootID() cell.BootID { return cell.BootID(rand.Uint64() | 1) }
