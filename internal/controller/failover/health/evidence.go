package health

import (
	"time"
)

// evidence is a leaky bucket: time in trouble fills it, and other time drains it at half
// the rate. So trouble that comes and goes adds up, if it takes over a third of the time.
type evidence struct {
	level time.Duration
	// proven is set at the top, and cleared at the bottom.
	proven bool
}

func (e *evidence) fill(by, top time.Duration) {
	e.level = min(e.level+by, top)
	e.proven = e.proven || e.level == top
}

func (e *evidence) drain(passed time.Duration) {
	e.level = max(e.level-passed/2, 0)
	e.proven = e.proven && e.level > 0
}
