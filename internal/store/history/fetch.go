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
	// fetchTimeout includes that wait. A gateway leaves a request alone for 3 s once it is told that it is queued.
	fetchTimeout = 2500 * time.Millisecond
)

// Miss is a read that needs a place.
type Miss interface {
	// Fetch keeps the rows in memory for a while.
	Fetch(ctx context.Context) error
}

// Fetcher fetches the cold rows for which a store's loops wait. It shares nothing with the reads of the disk.
type Fetcher struct {
	// Fetches counts all that were asked for, and Failed those that gave no rows.
	Fetches, Failed atomic.Uint64

	ctx     context.Context
	stop    context.CancelFunc
	turns   chan struct{}
	open    atomic.Int64
	running sync.WaitGroup
}

// NewFetcher returns one that must be closed.
func NewFetcher() *Fetcher {
	f := &Fetcher{turns: make(chan struct{}, maxFetching)}
	f.ctx, f.stop = context.WithCancel(context.Background())
	return f
}

// Start does not wait. It calls done from another goroutine, unless it reports false because too many wait.
func (f *Fetcher) Start(miss Miss, done func(error)) bool {
	f.Fetches.Add(1)
	if f.open.Add(1) > maxFetches {
		f.Failed.Add(1)
		f.open.Add(-1)
		return false
	}
	f.running.Go(func() {
		err := f.fetch(miss)
		f.open.Add(-1)
		if err != nil {
			f.Failed.Add(1)
		}
		done(err)
	})
	return true
}

func (f *Fetcher) fetch(miss Miss) error {
	ctx, cancel := context.WithTimeout(f.ctx, fetchTimeout)
	defer cancel()
	select {
	case f.turns <- struct{}{}:
		defer func() { <-f.turns }()
		return miss.Fetch(ctx)
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Close ends the fetches, and waits for them. No Start may follow.
func (f *Fetcher) Close() {
	f.stop()
	f.running.Wait()
}
