package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/sys/clock"
)

// Found asks for a change of failover.OpFound. While the nodes may only be starting it asks again, until ctx ends.
func (c *Client) Found(ctx context.Context, req Change) (*Outcome, error) {
	for {
		// A request that ctx cut short would have an unknown outcome.
		outcome, err := c.tryFound(context.WithoutCancel(ctx), req)
		p, answered := errors.AsType[*Problem](err)
		starting := !answered || p.Code == string(failover.CodeNotNow) || p.Status == http.StatusServiceUnavailable
		if err == nil || !starting || !clock.Sleep(ctx, awaitEvery) {
			return outcome, err
		}
	}
}

// tryFound founds no cluster on an old configuration. Nodes that were emptied for a restore have lost the roster, and
// their own files may have tokens and keys that were withdrawn long ago. It is asked again, since a member reports only each second.
func (c *Client) tryFound(ctx context.Context, req Change) (*Outcome, error) {
	s, err := c.tryLeaderStatus(ctx)
	if err != nil {
		return nil, err
	}
	if has := s.Rollout.Revisions[s.Member]; s.Unfounded() && has < s.Rollout.Revision {
		return nil, &Problem{Status: http.StatusConflict, Code: string(failover.CodeNotNow), Detail: fmt.Sprintf(
			"%s has revision %d of the configuration, and the newest is %d: copy that %s, and its keys, to every member and store",
			s.Member, has, s.Rollout.Revision, config.FileName)}
	}
	return c.Change(ctx, req)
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
