package history

import (
	"container/list"
	"context"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxFetching is enough for 8,000 reads a second at 30 ms each.
	maxFetching = 256
	// maxFetches bounds those and the ones that wait for their turn.
	maxFetches = 4096
	// A scan calls for a block of every volume, 128 at once. So scans have turns and a queue of their own.
	maxScanning, maxScans = 8, 256
	// fetchTimeout includes that wait. A gateway leaves a request alone for 3 s once it is told that it is queued.
	fetchTimeout = 2500 * time.Millisecond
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
//
// The newest gets the next turn. If the oldest did, a long queue would give each its turn just before
// its end: the place would work only on calls that are then given up, and each would cost a connection.
type queue struct {
	open    atomic.Int64
	maxOpen int64

	mu        sync.Mutex
	freeTurns int
	// waiting has a channel for each fetch that waits, the newest first. Closing it gives that one a turn.
	waiting list.List
}

// NewFetcher returns one that must be closed.
func NewFetcher() *Fetcher {
	f := &Fetcher{
		lookups: queue{freeTurns: maxFetching, maxOpen: maxFetches},
		scans:   queue{freeTurns: maxScanning, maxOpen: maxScans},
		ahead:   queue{freeTurns: maxFetching, maxOpen: maxFetching},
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
	if !q.awaitTurn(ctx) {
		return ctx.Err()
	}
	defer q.endTurn()
	return miss.Fetch(ctx)
}

// awaitTurn reports whether it has got one before the context ended.
func (q *queue) awaitTurn(ctx context.Context) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.freeTurns > 0 {
		q.freeTurns--
		return true
	}
	turn := make(chan struct{})
	place := q.waiting.PushFront(turn)
	q.mu.Unlock()
	select {
	case <-turn:
	case <-ctx.Done():
	}
	q.mu.Lock()
	select {
	case <-turn:
		return true
	default:
		q.waiting.Remove(place)
		return false
	}
}

func (q *queue) endTurn() {
	q.mu.Lock()
	defer q.mu.Unlock()
	if next := q.waiting.Front(); next != nil {
		close(q.waiting.Remove(next).(chan struct{}))
	} else {
		q.freeTurns++
	}
}

// Close ends the fetches, and waits for them. No Start may follow.
func (f *Fetcher) Close() {
	f.stop()
	f.running.Wait()
}
