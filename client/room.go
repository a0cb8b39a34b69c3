package client

import (
	"context"
	"runtime"
	"time"
)

// callsPerCore is about a second's work for a core, which is well within an attempt's time.
const callsPerCore = 4096

// room bounds the calls that have attempts in flight. Without it, a process that has fallen behind shares its
// cores among so many attempts that all time out, and it never catches up. A call that waits here costs nothing.
type room struct {
	// Retries have their own places, so that calls to cells that are down do not keep the others waiting.
	first, again places
}

// places has an element for each that is taken. Those who wait are served in order.
type places chan struct{}

func newRoom() room {
	n := callsPerCore * runtime.GOMAXPROCS(0)
	return room{make(places, n), make(places, n)}
}

// take reports whether it has got a place by a time, and while the context lasts.
func (p places) take(ctx context.Context, by time.Time) bool {
	select {
	case p <- struct{}{}:
		return true
	default:
	}
	select {
	case p <- struct{}{}:
		return true
	case <-ctx.Done():
	case <-time.After(time.Until(by)):
	}
	return false
}

// scarce reports whether half are taken.
func (p places) scarce() bool { return 2*len(p) >= cap(p) }

func (p places) release() { <-p }
