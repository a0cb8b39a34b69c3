package store

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/internal/sys/clock"
)

const (
	// maxReaders keep a fast disk busy, and leave a slow one's queue short enough for the log.
	maxReaders = 32
	// Any message is refused once so many reads wait in its queue.
	maxQueuedReads = 1 << 14
	// A disk serves in turn, so a write's read waits for all that are under way. Queries therefore have only minQueries
	// there, and as many more as the disk has lately got through in queueTime. That is judged over about rateTime.
	minQueries          = 2
	queueTime, rateTime = 10 * time.Millisecond, 200 * time.Millisecond
)

// The reads wait in these queues, and a reader takes from the first that has any. So however many requests come, they
// hold up no work that has been accepted, and a standby goes on answering its home.
const (
	acceptedReads = iota
	newWriteReads
	begunQueryReads
	newQueryReads
	readQueues
)

// readRules has each class's queue, and the wait there after which its message is refused. A new write gives up before
// its gateway would send it again. Batches share its queue and wait longer, so that credits keep up with debits.
var readRules = [...]struct {
	queue    int
	patience time.Duration
}{
	replica.ForAccepted:   {acceptedReads, math.MaxInt64},
	replica.ForNewWrite:   {newWriteReads, 250 * time.Millisecond},
	replica.ForNewBatch:   {newWriteReads, time.Second},
	replica.ForBegunQuery: {begunQueryReads, time.Second},
	replica.ForNewQuery:   {newQueryReads, 100 * time.Millisecond},
}

// diskReaders fetch what the loops have missed in memory.
type diskReaders struct {
	running sync.WaitGroup

	mu     sync.Mutex
	queues [readQueues][]diskRead
	// queries counts the readers that work for one.
	readers, queries int
	// lately counts the reads that have ended, each for less as it ages.
	lately float64
	// movedAt is when a read last ended, or the first began.
	movedAt time.Duration
	// atDisk has the time at which each read that is under way began, oldest first.
	atDisk []time.Duration
}

type diskRead struct {
	replica.DiskRead
	worker *worker
	at     time.Duration
	err    error
}

// StartRead implements replica.Host.
func (w *worker) StartRead(r replica.DiskRead) bool {
	w.misses++
	return w.readers.start(diskRead{DiskRead: r, worker: w, at: clock.Now()})
}

func (d *diskReaders) start(r diskRead) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	queue := &d.queues[readRules[r.For].queue]
	if len(*queue) >= maxQueuedReads {
		return false
	}
	*queue = append(*queue, r)
	if d.readers == 0 {
		d.moveLocked(r.at)
	}
	if d.readers < maxReaders {
		d.readers++
		d.running.Go(d.read)
	}
	return true
}

func (d *diskReaders) moveLocked(now time.Duration) {
	d.lately, d.movedAt = d.lately*math.Exp(-float64(max(0, now-d.movedAt))/float64(rateTime)), now
}

// takeLocked returns the read whose turn it is, if any. One that is late goes first, to be refused.
func (d *diskReaders) takeLocked() (r diskRead, late, ok bool) {
	for i := range d.queues {
		if q := &d.queues[i]; len(*q) > 0 && d.movedAt-(*q)[0].at > readRules[(*q)[0].For].patience {
			return takeFirst(q), true, true
		}
	}
	roomForQuery := d.queries < minQueries+int(d.lately*float64(queueTime)/float64(rateTime))
	for i := range d.queues {
		if q := &d.queues[i]; len(*q) > 0 && (i < begunQueryReads || roomForQuery) {
			return takeFirst(q), false, true
		}
	}
	return r, false, false
}

// read is a reader. It ends when it may take nothing.
func (d *diskReaders) read() {
	d.mu.Lock()
	defer d.mu.Unlock()
	for r, late, ok := d.takeLocked(); ok; r, late, ok = d.takeLocked() {
		query := 0
		if readRules[r.For].queue >= begunQueryReads {
			query = 1
		}
		d.queries += query
		began := clock.Now()
		d.atDisk = append(d.atDisk, began)
		d.mu.Unlock()
		r.err = replica.ErrDiskBusy
		if !late {
			r.err = r.Fetch()
		}
		r.worker.doneReads.add(r)
		r.worker.poke()
		d.mu.Lock()
		d.queries -= query
		i := slices.Index(d.atDisk, began)
		d.atDisk = slices.Delete(d.atDisk, i, i+1)
		d.moveLocked(clock.Now())
		if !late {
			d.lately++
		}
	}
	d.readers--
}

// stall is the age of the oldest read under way. That others end proves nothing: a few that hang hold all the queries' readers.
func (d *diskReaders) stall(now time.Duration) time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.atDisk) == 0 {
		return 0
	}
	return now - d.atDisk[0]
}

// doneReads has those that a worker has yet to hear of.
type doneReads[R any] struct {
	mu  sync.Mutex
	all []R
}

func (d *doneReads[R]) add(r R) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.all = append(d.all, r)
}

func (d *doneReads[R]) take() (all []R) {
	d.mu.Lock()
	defer d.mu.Unlock()
	all, d.all = d.all, nil
	return all
}

func (w *worker) readDone(r diskRead) {
	w.doneReads.add(r)
	w.poke()
}

func (w *worker) hearReads(now time.Duration) {
	w.hearHistoryReads(now)
	for _, r := range w.doneReads.take() {
		if w.group.Holds(r.Cell) {
			w.group.ReadDone(now, r.DiskRead, r.err)
		} else {
			w.workerOf(r.Cell).readDone(r)
		}
	}
}
