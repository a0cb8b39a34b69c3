package history

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxFetching is enough for 8,000 reads a second at 30 ms each. Each holds up to half a MiB.
	maxFetching = 256
	// maxFetches bounds those and the ones that wait for their turn.
	maxFetches = 4096
	// A scan holds a block of every volume, and calls for 32 at once. So scans have turns and a queue of their own.
	maxScanning, maxScans = 8, 256
	// fetchTimeout includes that wait. A gateway leaves a request alone for 3 s once it is told that it is queued.
	fetchTimeout = 2500 * time.Millisecond
	// turnTimeout leaves a fetch that gets its turn the time to end. Otherwise a long queue would give each its turn just
	// before its end: the place would work only on calls that are then given up, and each would cost a connection.
	turnTimeout = time.Second
)

// Miss is a read that needs a place.
type Miss interface {
	// Fetch keeps the rows in memory for a while.
	Fetch(ctx context.Context) error
	// ReadsEveryVolume says that the index cannot tell which have the rows.
	ReadsEveryVolume() bool
}

// Fetcher fetches the cold rows for which a store's loops wait. It shares nothing with the reads of the disk.
type Fetcher struct {
	// Fetches counts all that were asked for, and Failed those that gave no rows.
	Fetches, Failed atomic.Uint64

	ctx                   context.Context
	stop                  context.CancelFunc
	lookups, scans, ahead queue
	running               sync.WaitGroup
}

// queue bounds the fetches of one kind that are under way, and those that are open.
type queue struct {
	turns   chan struct{}
	open    atomic.Int64
	maxOpen int64
}

// NewFetcher returns one that must be closed.
func NewFetcher() *Fetcher {
	f := &Fetcher{
		lookups: queue{turns: make(chan struct{}, maxFetching), maxOpen: maxFetches},
		scans:   queue{turns: make(chan struct{}, maxScanning), maxOpen: maxScans},
		ahead:   queue{turns: make(chan struct{}, maxFetching), maxOpen: maxFetching},
	}
	f.ctx, f.stop = context.WithCancel(context.Background())
	return f
}

// Start does not wait. It calls done from another goroutine, unless it reports false because too many wait.
func (f *Fetcher) Start(miss Miss, done func(error)) bool {
	q := &f.lookups
	if miss.ReadsEveryVolume() {
		q = &f.scans
	}
	started := f.start(q, miss, done)
	if !started {
		f.Fetches.Add(1)
		f.Failed.Add(1)
	}
	return started
}

// StartAhead is like Start, for a lookup that nothing waits for yet. Those have turns of their own and never wait, and so delay no other.
func (f *Fetcher) StartAhead(miss Miss, done func(error)) bool { return f.start(&f.ahead, miss, done) }

func (f *Fetcher) start(q *queue, miss Miss, done func(error)) bool {
	if q.open.Add(1) > q.maxOpen {
		q.open.Add(-1)
		return false
	}
	f.Fetches.Add(1)
	f.running.Go(func() {
		err := q.fetch(f.ctx, miss)
		q.open.Add(-1)
		if err != nil {
			f.Failed.Add(1)
		}
		done(err)
	})
	return true
}

func (q *queue) fetch(ctx context.Context, miss Miss) error {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	select {
	case q.turns <- struct{}{}:
		defer func() { <-q.turns }()
		return miss.Fetch(ctx)
	case <-time.After(turnTimeout):
		return context.DeadlineExceeded
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Close ends the fetches, and waits for them. No Start may follow.
func (f *Fetcher) Close() {
	f.stop()
	f.running.Wait()
}
