package store

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/internal/sys/clock"
)

const (
	// Long leases begin once homes have asked for them in busyLooks looks in a row, which one slow answer
	// does not bring about. They end once none has in quietLooks.
	leaseLookInterval     = 300 * time.Millisecond
	busyLooks, quietLooks = 4, 33
)

// longLeases says when a store's copies may promise more than replica.ShortLease.
//
// A process that starts waits out the longest promise that it knows of, and an earlier release knows only
// short ones. So the data folder has a mark, which such a release refuses, from before the first long
// promise until the last has run out. A kill leaves the mark, and a stop does not.
type longLeases struct{ asked, allowed atomic.Bool }

// leaseFolder is where the mark is kept. A *node.Node is one.
type leaseFolder interface {
	MarkLongLeases(out bool) error
	LongLeasesMarked() bool
}

// ask notes that a home wants a long lease, and reports whether it may have one.
func (l *longLeases) ask() bool {
	if !l.asked.Load() {
		l.asked.Store(true)
	}
	return l.allowed.Load()
}

// start keeps the mark until end is called, which returns once no long lease is out.
func (l *longLeases) start(folder leaseFolder, log *slog.Logger) (end func()) {
	mark := func(out bool) error {
		err := folder.MarkLongLeases(out)
		if err != nil {
			log.Warn("cannot record whether long leases are out, so only short ones are granted", "error", err)
		}
		return err
	}
	ctx, cancel := context.WithCancel(context.Background())
	var wg sync.WaitGroup
	wg.Go(func() {
		for {
			if folder.LongLeasesMarked() {
				time.Sleep(replica.MaxLease)
				_ = mark(false) // A mark that stays is safe.
			}
			if ctx.Err() != nil {
				return
			}
			l.await(ctx, true, busyLooks)
			if ctx.Err() == nil {
				l.allowed.Store(mark(true) == nil)
				l.await(ctx, false, quietLooks)
				l.allowed.Store(false)
			}
		}
	})
	return func() {
		cancel()
		wg.Wait()
	}
}

// await returns once so many looks in a row have found that homes asked, or that none did, or once ctx has ended.
func (l *longLeases) await(ctx context.Context, asked bool, looks int) {
	for row := 0; row < looks && clock.Sleep(ctx, leaseLookInterval); {
		found := l.asked.Swap(false)
		row++
		if found != asked {
			row = 0
		}
	}
}
