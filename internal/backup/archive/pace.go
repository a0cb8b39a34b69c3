package archive

import (
	"context"
	"time"

	"github.com/ferrowise/cellgate/internal/sys/clock"
)

// A check asks for many objects at once, since storage may be slow to answer. But a controller member may have one
// thread, and if they are all hashed and unpacked at once its heartbeats queue behind them, and it is deposed.

// A rest is put off until minRest is owed, since timers are coarse. maxRest bounds it after a pause of the process.
const minRest, maxRest = 2 * time.Millisecond, 250 * time.Millisecond

// pace lets each thread work on one object at a time, for half of the time at most.
type pace struct {
	// turn holds, for each thread that is not at work, the rest that it owes.
	turn chan time.Duration
	// calls has an item for each call that is under way to a storage that throttles.
	calls chan struct{}
}

type paceKey struct{}

// Paced returns a context under which all reads, together, use so many threads, and leave them to others between objects.
func Paced(ctx context.Context, threads int) context.Context {
	p := pace{make(chan time.Duration, threads), make(chan struct{}, throttledCalls)}
	for range threads {
		p.turn <- 0
	}
	return context.WithValue(ctx, paceKey{}, p)
}

// paceOf returns the zero pace if the context has none.
func paceOf(ctx context.Context) pace {
	p, _ := ctx.Value(paceKey{}).(pace)
	return p
}

func (p pace) threads() int { return cap(p.turn) }

// inTurn runs work, which must not wait for anything, at the context's pace if it has one.
func inTurn(ctx context.Context, work func() error) error {
	p := paceOf(ctx)
	if p.threads() == 0 {
		return work()
	}
	var owed time.Duration
	select {
	case <-ctx.Done():
		return ctx.Err()
	case owed = <-p.turn:
	}
	defer func() { p.turn <- owed }()
	if owed >= minRest {
		if !clock.Sleep(ctx, min(owed, maxRest)) {
			return ctx.Err()
		}
		owed = 0
	}
	began := time.Now()
	err := work()
	owed += time.Since(began)
	return err
}
