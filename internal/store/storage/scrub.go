package storage

import (
	"context"
	"errors"
	"time"

	"github.com/ferrowise/cellgate/internal/sys/clock"
)

const (
	// scrubInterval lies between two rounds of Check in the background.
	scrubInterval = time.Minute
	// scrubRest follows each segment of the log, so it is read at about 4 MiB/s.
	scrubRest = 4 * time.Second
)

// Check reads from the disk all that a start would, but for the states: see state.View.CheckFiles. It returns
// what was wrong, which the engine then mends. It calls rest between steps, and gives up with that function's error.
func (e *Engine) Check(rest func() error) error {
	var stopped error
	fault := e.log.Scrub(func() error {
		stopped = rest()
		return stopped
	})
	if stopped != nil {
		return stopped
	}
	for id := range e.copies {
		fault = errors.Join(fault, e.copies[id].mendDoubts())
	}
	if fault != nil {
		e.opts.Mended(fault)
	}
	return fault
}

func (e *Engine) scrub(ctx context.Context) {
	for clock.Sleep(ctx, scrubInterval) {
		_ = e.Check(func() error { // A fault has been reported.
			clock.Sleep(ctx, scrubRest)
			return ctx.Err()
		})
	}
}
