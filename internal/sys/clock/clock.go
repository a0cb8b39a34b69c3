// Package clock is the time source that the drivers hand to the pure cores.
package clock

import (
	"time"

	"github.com/ferrowise/cellgate/internal/sys/invariant"
)

// Now is the time since an arbitrary origin. It never jumps, and it runs
// through a suspend: a home that slept must find its lease expired.
func Now() time.Duration {
	ts, ok := read()
	invariant.Check(ok, "the monotonic clock can be read")
	return time.Duration(ts.Nano())
}
