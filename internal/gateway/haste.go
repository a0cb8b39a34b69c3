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

// haste tells whether callers are giving up on a gateway that is behind.
type haste struct {
	stray *rate.Limiter
	// until is the time.Duration until which they count as hurried.
	until atomic.Int64
}

func newHaste() *haste { return &haste{stray: rate.NewLimiter(strayHangUps, strayHangUps)} }

// noteGaveUp is told of a caller for whom the gateway was too slow.
func (g *gateway) noteGaveUp() {
	if !g.haste.stray.Allow() {
		g.haste.until.Store(int64(g.shards.Now() + hastyFor))
	}
}

// leeway is how long a request may wait for its turn.
func (g *gateway) leeway() time.Duration {
	now := g.shards.Now()
	if now >= time.Duration(g.haste.until.Load()) {
		return defaultTimeout / thinFrom
	}
	if g.clients.Crowded() {
		g.haste.until.Store(int64(now + hastyFor)) // They would give up, but for the ration.
	}
	return 0
}
