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
	// A query is refused once it has waited maxReadWait for a reader. Any message is, past maxQueuedReads.
	maxReadWait    = 100 * time.Millisecond
	maxQueuedReads = 1 << 14
	// A disk serves in turn, so a write's read waits for all that are under way. Queries therefore have only minQueries
	// there, and as many more as the disk has lately got through in queueTime. That is judged over about rateTime.
	minQueries          = 2
	queueTime, rateTime = 10 * time.Millisecond, 200 * time.Millisecond
)

// diskReaders fetch what the loops have missed in memory, the writes' first.
type diskReaders struct {
	running sync.WaitGroup

	mu sync.Mutex
	// begun has the queries that the disk has already worked for.
	writes, begun, others []diskRead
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
	return w.readers.start(diskRead{DiskRead: r, worker: w, at: clock.Now()})
}

func (d *diskReaders) start(r diskRead) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	queue := &d.others
	if r.Urgent && r.Query {
		queue = &d.begun
	} else if r.Urgent {
		queue = &d.writes
	}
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

// nextLocked returns the queue whose turn it is, or nil.
func (d *diskReaders) nextLocked() *[]diskRead {
	switch {
	case len(d.writes) > 0:
		return &d.writes
	case d.queries >= minQueries+int(d.lately*float64(queueTime)/float64(rateTime)):
	case len(d.begun) > 0:
		return &d.begun
	case len(d.others) > 0:
		return &d.others
	}
	return nil
}

// read is a reader. It ends when it may take nothing.
func (d *diskReaders) read() {
	d.mu.Lock()
	defer d.mu.Unlock()
	for queue := d.nextLocked(); queue != nil; queue = d.nextLocked() {
		r := (*queue)[0]
		(*queue)[0], *queue = diskRead{}, (*queue)[1:]
		late, query := !r.Urgent && d.movedAt-r.at > maxReadWait, 0
		if queue != &d.writes {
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
type doneReads struct {
	mu  sync.Mutex
	all []diskRead
}

func (d *doneReads) add(r diskRead) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.all = append(d.all, r)
}

func (d *doneReads) take() (all []diskRead) {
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
	for _, r := range w.doneReads.take() {
		if w.group.Holds(r.Cell) {
			w.group.ReadDone(now, r.DiskRead, r.err)
		} else {
			w.workerOf(r.Cell).readDone(r)
		}
	}
}
