package admin

import (
	"context"
	"errors"
	"net/http"
	"slices"

	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/sys/clock"
)

// Found asks for a change of failover.OpFound. While the nodes may only be starting it asks again, until ctx ends.
func (c *Client) Found(ctx context.Context, req Change) (*Outcome, error) {
	for {
		// A request that ctx cut short would have an unknown outcome.
		outcome, err := c.Change(context.WithoutCancel(ctx), req)
		p, answered := errors.AsType[*Problem](err)
		starting := !answered || p.Code == string(failover.CodeNotNow) || p.Status == http.StatusServiceUnavailable
		if err == nil || !starting || !clock.Sleep(ctx, awaitEvery) {
			return outcome, err
		}
	}
}

// FoundIfEmpty founds a cluster if its status shows every store up, on an empty folder. It is for
// tools that make a cluster's folders themselves, and so know that no data is elsewhere.
func (c *Client) FoundIfEmpty(ctx context.Context, s *Status) error {
	if !s.Unfounded() || slices.ContainsFunc(s.Stores, func(store Store) bool { return !store.Alive }) {
		return nil
	}
	_, err := c.Change(ctx, Change{Request: failover.Request{Op: failover.OpFound}})
	return err
}
