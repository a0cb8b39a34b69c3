package store

import (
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
)

// diskReaders fetch what the loops have missed in memory, the urgent first.
type diskReaders struct {
	running sync.WaitGroup

	mu             sync.Mutex
	urgent, others []diskRead
	readers        int
	// movedAt is when a read last ended, or the first began.
	movedAt time.Duration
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
	if r.Urgent {
		queue = &d.urgent
	}
	if len(*queue) >= maxQueuedReads {
		return false
	}
	*queue = append(*queue, r)
	if d.readers == 0 {
		d.movedAt = r.at
	}
	if d.readers < maxReaders {
		d.readers++
		d.running.Go(d.read)
	}
	return true
}

// read is a reader. It ends when nothing waits.
func (d *diskReaders) read() {
	d.mu.Lock()
	for len(d.urgent)+len(d.others) > 0 {
		queue := &d.urgent
		if len(d.urgent) == 0 {
			queue = &d.others
		}
		r := (*queue)[0]
		(*queue)[0], *queue = diskRead{}, (*queue)[1:]
		late := !r.Urgent && d.movedAt-r.at > maxReadWait
		d.mu.Unlock()
		r.err = replica.ErrDiskBusy
		if !late {
			r.err = r.Fetch()
		}
		r.worker.readDone(r)
		d.mu.Lock()
		d.movedAt = clock.Now()
	}
	d.readers--
	d.mu.Unlock()
}

// stall is how long reads have been under way with none ending.
func (d *diskReaders) stall(now time.Duration) time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.readers == 0 {
		return 0
	}
	return now - d.movedAt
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
