package store

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ferrowise/cellgate/internal/admission"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/protocol/quarantine"
	"github.com/ferrowise/cellgate/internal/protocol/version"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/internal/store/storage/state"
	"github.com/ferrowise/cellgate/internal/sys/clock"
	"github.com/ferrowise/cellgate/internal/sys/threads"
	"github.com/ferrowise/cellgate/internal/transport/wire"
	"github.com/ferrowise/cellgate/kv"
)

// usualTurns is about how many turns a worker's usual time is taken from.
const usualTurns = 8

// While no cell is moving, a report takes less time than reading the clock. So reportsTogether share one reading.
const reportsTogether = 16

// A store has workersPerCore, so that a loop which has run out of work finds some that another has not begun.
const workersPerCore, maxWorkers = 3, 64

// batchTransfers is how many messages between cells a turn takes. It only guards against a stall: they finish accepted
// work, and any that are left waiting are soon sent again.
const batchTransfers = 8192

// worker drives a share of the store's copies, and is their replica.Host. It has one turn at a time, on any loop.
type worker struct {
	*store
	index            int
	inbox            inbox
	tasks            chan task
	doneReads        doneReads[diskRead]
	doneHistoryReads doneReads[historyRead]
	// due says that the worker needs a turn. waiting says that its last left writes to be synced, or requests queued.
	// inUse says that it may have cells, and so needs ticks.
	due, waiting, inUse flag
	// busySince is when the present batch was taken, or zero when idle, and
	// movedAt when the turn was last seen to get somewhere.
	busySince, movedAt atomic.Int64
	outboxes           outboxSample
	effort             effort
	// misdealt says that it has a cell which is dealt to another.
	misdealt atomic.Bool
	// These are nil but for the worker that stands aside. slowTasks has those that it has taken, and that wait for the disk.
	poked     chan struct{}
	slowTasks []task

	// These are guarded by the agenda. listed says that it has a turn there, or is in one. missedRound says
	// that a round has brought it work since.
	listed, missedRound bool
	lastLoop            *loop

	// These belong to the loop that has claimed it. usual is how long its turns have lately been, and more says that the last left work over.
	usual time.Duration
	more  bool
	// turnBegan is when the present turn began, and turnNoted how far into it TurnTime last noted progress.
	turnBegan time.Time
	turnNoted time.Duration
	// runsTask says that it has a task, and that the loop has claimed no other worker, which that could hold up.
	runsTask bool
	// spent says that it had neither cells nor requests when it last consulted the shedder.
	spent bool
	// choresSince is when it first put off the chores that it still has, or zero.
	choresSince time.Duration
	group       *replica.Group
	note        *quarantine.Note
	out         *wire.SendBuffer
	tally       tally
	batch       []arrival
	queue       admission.Queue
	heard       uint64
	reports     int
	prefetcher  state.Prefetcher
	keys        kv.Changes
	wall        wallReading
	// misses counts the reads of the disk that it has started since its last batch ended.
	misses int
	// work counts each cell's since the last tick.
	work [cell.Count]int32
	// unwanted has the cells whose copies are to be erased once their records are durable.
	unwanted []cell.ID
	// failureLoggedAt is when a failure of the application was last logged.
	failureLoggedAt time.Time
}

func workerCount() int {
	if threads.Most == 1 {
		return 1
	}
	return min(workersPerCore*threads.Most, maxWorkers)
}

func newWorker(s *store) *worker {
	w := &worker{store: s, index: len(s.workers), note: new(quarantine.Note), tasks: make(chan task, 2*cell.Count)}
	w.join(&s.sets, 1<<w.index)
	return w
}

func (w *worker) poke() {
	if w.poked == nil {
		w.due.Store(true)
		w.pump.Wake()
		return
	}
	select {
	case w.poked <- struct{}{}:
	default:
	}
}

// turn is one pass of the loop that package replica asks of a driver. It reports whether more work is waiting.
// It finishes the writes that have been accepted before it takes new ones, and both before what no caller waits for.
func (w *worker) turn(out *wire.SendBuffer) (more bool) {
	w.out = out
	began := clock.Now()
	w.busySince.Store(int64(began))
	w.turnBegan, w.turnNoted = time.Now(), 0
	defer w.endWork(w.turnBegan)
	if !w.due.Swap(false) && !w.more && w.queue.Len() == 0 { // Only a sync has ended.
		more = w.flush(began)
		w.consult(began) // The answers make room in other workers too.
		return more
	}
	defer w.timeTurn(time.Now())

	w.group.SetDiskFull(w.engine.Room().RefusesWrites())
	now, _ := w.stepFrom(&w.inbox.replication, maxMessages)
	w.group.Postpone(w.postponer.get())
	w.hearReads(now)
	w.hearSync(now)
	w.group.Flush(now)
	now = w.serveRequests()
	if w.putsOffChores(now) {
		return w.flush(now)
	}
	return w.doChores()
}

// putsOffChores reports whether there are chores, and they can wait for the gap between two rounds.
func (w *worker) putsOffChores(now time.Duration) bool {
	if !w.pacer.hasGaps() && w.usual < lightTurns || len(w.tasks) > 0 || !w.group.TickDue(now) && (w.postponer.all.Load() || w.inbox.empty(&w.inbox.transfers)) {
		return false
	}
	w.choresSince = cmp.Or(w.choresSince, now)
	return true
}

func (w *worker) choresAlone(out *wire.SendBuffer) (more bool) {
	w.out = out
	w.busySince.Store(int64(clock.Now()))
	w.turnBegan, w.turnNoted = time.Now(), 0
	defer w.endWork(w.turnBegan)
	return w.doChores()
}

// endWork follows a turn, or chores.
func (w *worker) endWork(began time.Time) {
	w.followDeal()
	w.effort.add(time.Since(began))
	w.busySince.Store(0)
}

// doChores ends a turn with what no caller waits for: messages between cells, a task, and the copies' periodic work.
func (w *worker) doChores() (more bool) {
	w.choresSince = 0
	now := clock.Now()
	if !w.postponer.all.Load() {
		now, more = w.stepFrom(&w.inbox.transfers, batchTransfers)
	}
	if w.runsTask { // Only one, since it may wait for the disk.
		w.runsTask = false
		w.runTask(now, <-w.tasks)
	}
	if w.group.TickDue(now) {
		w.effort.addWork(&w.work)
	}
	w.group.PulseTogether(fewCores() || w.pacer.light.Load()) // A busy store would keep a round waiting for them all.
	w.group.Tick(now)
	w.outboxes.maybeSample(now, w.group)
	if w.spent && w.group.Empty() {
		w.inUse.Store(false)
	}
	return w.flush(now) || more
}

func (w *worker) timeTurn(began time.Time) { w.usual += (time.Since(began) - w.usual) / usualTurns }

// flush hands on what the worker has produced, and reports whether more work is waiting.
func (w *worker) flush(now time.Duration) (more bool) {
	w.hearSync(now)
	more = w.group.Flush(now) || len(w.tasks) > 0 || w.queue.Ready()
	w.count(&w.tally)
	w.controlPlane.sendNews()
	w.urgeSync()
	awaitsDisk := w.group.AwaitsDisk(func(cell.ID) bool { return true })
	w.waiting.Store(awaitsDisk || w.queue.Len() > 0)
	if awaitsDisk && w.synced.Load() != w.heard { // Then onSynced may not have seen it waiting.
		w.noteSync()
	}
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
	now = w.adopt()
	for run := range slices.Chunk(w.batch, runMessages) {
		w.stepRun(now, run)
	}
	clear(w.batch)
	return now, more
}

func (w *worker) noteProgress() (now time.Duration) {
	now = clock.Now()
	w.movedAt.Store(int64(now))
	return now
}

// TurnTime implements replica.Stopwatch. It seldom notes progress, whose clock needs a system call.
func (w *worker) TurnTime() time.Duration {
	took := time.Since(w.turnBegan)
	if took-w.turnNoted > longestBatch {
		w.turnNoted = took
		w.noteProgress()
	}
	return took
}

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

// stepRun acts on up to runMessages.
func (w *worker) stepRun(now time.Duration, run []arrival) {
	w.prefetch(now, run)
	for _, a := range run {
		w.step(now, a)
	}
	if len(run) == runMessages {
		w.noteProgress()
	}
}

func (w *worker) step(now time.Duration, a arrival) {
	w.tally.took(&w.meter, a.m, now-a.at)
	if id, ok := replica.CellOf(a.m); ok {
		w.work[id] += workOf(a.m)
	}
	if w.spans != nil {
		w.spans.took(now, a)
	}
	w.group.Step(now, a.from, a.m)
}

// workOf is about what a message costs, in balances.
func workOf(m msg.Message) int32 {
	const eachEntry = 3
	switch m := m.(type) {
	case *msg.Request:
		return int32(min(max(m.Cost, 1), 1000))
	case *msg.Append:
		return 1 + eachEntry*int32(len(m.Entries))
	case *msg.OutboxBatch:
		return eachEntry
	}
	return 1
}

// Send implements replica.Host.
func (w *worker) Send(to msg.Addr, m msg.Message) {
	if r, ok := m.(*msg.Reply); ok {
		w.queue.Stamp(r)
		r.SiteNumber = uint8(w.site) + 1
	}
	w.tally.sent(&w.meter, m)
	if w.spans != nil {
		w.spans.sent(to, m)
	}
	if to.Node == w.self.Store {
		w.receive(msg.To(w.self.Store), []msg.Message{m})
	} else {
		w.transmit(to, m)
	}
}

// SendDraft implements replica.Encoder.
func (w *worker) SendDraft(to msg.Addr, m msg.Message) {
	if to.Node == w.self.Store {
		m = replica.Keep(m)
	}
	w.Send(to, m)
}

// Learned implements replica.Host.
func (w *worker) Learned(r cell.Record) {
	w.hurryFor(r)
	w.controlPlane.learned(r)
	w.backfill.Learned(r, w.self.Store)
	// A home's accounts are kept in memory, and the other copies' in case they take
	// over. Only a home's are worth loading while the cell is moving.
	switch states := w.engine.States(); {
	case r.Home.Store == w.self.Store:
		states.Expect(r.Cell, state.ReadNow)
	case r.State != cell.Serving:
	case r.HasStore(w.self.Store):
		states.Expect(r.Cell, state.ReadLater)
	case r.Spare == w.self.Store:
		states.Expect(r.Cell, state.ReadMaybe)
	default:
		states.Expect(r.Cell, state.Unread)
		w.unwanted = append(w.unwanted, r.Cell)
	}
}

// Report implements replica.Host.
func (w *worker) Report(r msg.Report) {
	if w.reports%reportsTogether == 0 || w.pacer.hurrying.Load() {
		w.noteProgress()
	}
	w.reports++
	r.Inherited.Told = true
	r.Inherited.Volumes, r.Inherited.Indexed = w.engine.States().Inherited(r.Cell)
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
		w.tally.sent(&w.meter, m)
	}
	w.backfill.SendParcel(p)
}

// CarriesParcel implements replica.Host.
func (w *worker) CarriesParcel(id cell.ID, urgent bool) bool {
	return w.backfill.CarriesParcel(id, urgent)
}

func (w *worker) ClusterVersion() version.Version { return w.node.ClusterVersion() }

// newBootID draws from the runtime's generator, which the system seeds.
func newBootID() cell.BootID { return cell.BootID(rand.Uint64() | 1) }
