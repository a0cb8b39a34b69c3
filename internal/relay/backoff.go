package relay

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/ferrowise/cellgate/internal/sys/clock"
)

const (
	// The pause after a failure doubles from firstPause to longestPause. A receiver may ask for up to longestAsked.
	firstPause, longestPause, longestAsked = 100 * time.Millisecond, 30 * time.Second, 10 * time.Minute
	// complainEvery spaces the lines in the log about a sink that takes nothing.
	complainEvery = 10 * time.Second
)

// backoff spaces the tries at one delivery.
type backoff struct{ last time.Duration }

// sleep takes the pause that the receiver has asked for, if any.
func (b *backoff) sleep(ctx context.Context, asked time.Duration) {
	b.last = min(max(2*b.last, firstPause), longestPause)
	clock.Sleep(ctx, max(b.last/2+rand.N(b.last/2), min(asked, longestAsked)))
}
