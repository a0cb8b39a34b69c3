package admin

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/sys/clock"
)

const (
	// transitTime allows for the hops of a report between machines, which its age leaves out.
	transitTime = 500 * time.Millisecond
	// freshPatience is well above the time after which any word is replaced or dropped.
	freshPatience = 15 * time.Second
)

// AwaitFreshWord returns a status that either fails SafeToRestart, or rests only on what the nodes have
// said since the call. A process that has just died is vouched for by its last report for a few seconds.
func AwaitFreshWord(ctx context.Context, status func(context.Context) (*Status, error)) (*Status, error) {
	for began := time.Now(); ; {
		waited := time.Since(began)
		s, err := status(ctx)
		if err != nil || s.SafeToRestart() != nil {
			return s, err
		}
		stale := slices.IndexFunc(s.Nodes, func(n Node) bool { return time.Duration(n.AgeMillis)*time.Millisecond+transitTime > waited })
		if stale < 0 {
			return s, nil
		}
		if waited > freshPatience || !clock.Sleep(ctx, awaitEvery) {
			return nil, fmt.Errorf("no new word has come from %s", s.Nodes[stale].Name)
		}
	}
}
