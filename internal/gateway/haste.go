package gateway

import (
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// A full gateway lets new callers in for as long as it can serve them all in time. Callers who
// give up sooner come back on new connections, until nobody is served. While they do, it lets few in.

// strayHangUps is how many callers may give up in a second without showing that the wait is too long.
const strayHangUps = 10

// hastyFor is how long a hang-up is remembered.
const hastyFor = 5 * time.Second

// hurriedLeeway is a wait that even hurried callers bear. With none, a gateway whose turns are long at any
// load would keep too few connections for its usual callers, and their retries would keep its door narrow.
const hurriedLeeway = 200 * time.Millisecond

// haste remembers that callers have given up: those of the whole gateway, or of one HTTP/2 connection.
type haste struct {
	// until is the time.Duration until which they count as hurried.
	until atomic.Int64
}

func (h *haste) note(now time.Duration)         { h.until.Store(int64(now + hastyFor)) }
func (h *haste) hurried(now time.Duration) bool { return now < time.Duration(h.until.Load()) }

// prolong is for while callers are being kept out. Hurried ones would give up, but for that.
func (h *haste) prolong(now time.Duration) {
	if h.hurried(now) {
		h.note(now)
	}
}

func newStrayHangUps() *rate.Limiter { return rate.NewLimiter(strayHangUps, strayHangUps) }

// noteGaveUp is told of a caller for whom the gateway was too slow.
func (g *gateway) noteGaveUp() {
	if !g.strays.Allow() {
		g.haste.note(g.shards.Now())
	}
}

// leeway is how long a request may wait for its turn.
func (g *gateway) leeway() time.Duration {
	now := g.shards.Now()
	if g.clients.Crowded() {
		g.haste.prolong(now)
	}
	if g.haste.hurried(now) {
		return hurriedLeeway
	}
	return defaultTimeout / thinFrom
}
