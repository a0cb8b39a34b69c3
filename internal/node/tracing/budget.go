package tracing

import (
	"sync/atomic"
	"time"
)

// Budget allows PerSecond spans a second, after a burst of as many. Every request
// asks it, on every core, so unlike a rate.Limiter it has no lock, and a refusal writes nothing.
type Budget struct {
	PerSecond int
	// paidUntil is the time.Duration by which the spans so far will have been earned.
	paidUntil atomic.Int64
}

// Spent reports whether Take would fail.
func (b *Budget) Spent(now time.Duration) bool {
	_, ok := b.next(b.paidUntil.Load(), now)
	return !ok
}

// Take counts a span, unless it is one too many.
func (b *Budget) Take(now time.Duration) bool {
	for {
		old := b.paidUntil.Load()
		if next, ok := b.next(old, now); !ok || b.paidUntil.CompareAndSwap(old, int64(next)) {
			return ok
		}
	}
}

func (b *Budget) next(paidUntil int64, now time.Duration) (_ time.Duration, ok bool) {
	next := max(time.Duration(paidUntil), now) + time.Second/time.Duration(b.PerSecond)
	return next, next <= now+time.Second
}
