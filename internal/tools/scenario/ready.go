package scenario

import (
	"context"
	"crypto/tls"
	"fmt"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/sys/clock"
	"github.com/ferrowise/cellgate/internal/tools/load/caller"
)

const (
	readyPatience = 3 * time.Minute
	// Up to readyAtOnce gateways are asked at a time, each for at most readyTimeout.
	readyAtOnce, readyTimeout = 256, 5 * time.Second
)

// Ready waits until every cell is settled and every gateway is ready. It asks each gateway, as the
// controller's count has one twice for some seconds after it changes its source of routes.
func (h *Host) Ready(ctx context.Context) error {
	cluster, err := h.cluster()
	if err != nil {
		return err
	}
	trust, err := cluster.ClientTLS(cell.RoleGateway)
	if err != nil {
		return err
	}
	gateways := where(h.Nodes, func(n Node) bool { return n.Role == cell.RoleGateway })
	for began, left := time.Now(), gateways; ; {
		status, err := h.status(ctx)
		if err == nil {
			err = h.ask(ctx, func(ctx context.Context, c *admin.Client) error { return c.FoundIfEmpty(ctx, status) })
		}
		if err == nil {
			settled := len(where(status.Cells, func(c admin.Cell) bool { return c.Settled }))
			if settled == cell.Count {
				left = unready(ctx, left, trust)
			}
			if settled < cell.Count {
				err = fmt.Errorf("%d cells settled, leader %s", settled, status.Leader)
			} else if len(left) > 0 {
				err = fmt.Errorf("%d of %d gateways fail /readyz, such as %s", len(left), len(gateways), left[0].Name)
			} else {
				_, err := fmt.Fprintf(h.Out, "%d cells settled, %d gateways ready, leader %s, after %.0f s\n", settled, len(gateways), status.Leader, time.Since(began).Seconds())
				return err
			}
		}
		if time.Since(began) > readyPatience || !clock.Sleep(ctx, time.Second) {
			return fmt.Errorf("not ready: %w", err)
		}
	}
}

// unready returns the gateways that fail their health check, or do not answer it.
func unready(ctx context.Context, gateways []Node, trust *tls.Config) []Node {
	var passed sync.Map
	var group errgroup.Group
	group.SetLimit(readyAtOnce)
	for _, g := range gateways {
		group.Go(func() error {
			endpoint, err := caller.NewEndpoint(g.URL, "none", trust)
			if err != nil {
				return err
			}
			conn := endpoint.Conn(readyTimeout)
			defer conn.Close()
			response, err := conn.Ready(ctx)
			if err == nil && response.Status == http.StatusOK {
				passed.Store(g.Name, true)
			}
			return err
		})
	}
	_ = group.Wait() // Each error leaves its gateway in the list.
	return where(gateways, func(g Node) bool { _, ok := passed.Load(g.Name); return !ok })
}
