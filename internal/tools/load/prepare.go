package load

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowise/cellgate/internal/sys/clock"
	"github.com/ferrowise/cellgate/internal/tools/history"
	"github.com/ferrowise/cellgate/internal/tools/load/caller"
)

const prepareTries = 10

// prepare makes true what the checker takes for granted: users and probe
// accounts exist. It returns the gateways nearest to the hot account.
func (r *Run) prepare(ctx context.Context) (home []*gateway, err error) {
	endpoints, err := r.opts.Endpoints()
	if err != nil {
		return nil, err
	}
	for i, e := range endpoints {
		g := &gateway{Endpoint: e, url: r.opts.Gateways[i].URL, siteName: r.opts.Gateways[i].Site}
		r.gateways, r.bySite[g.siteName] = append(r.gateways, g), append(r.bySite[g.siteName], g)
	}
	if r.opts.Workload == Regional && r.opts.Regions == nil {
		return nil, errors.New("the regional workload needs a cluster with regions")
	}
	var homeSite string
	users := []history.Account{r.opts.user(r.opts.Users - 1), r.opts.user(0)}
	if r.opts.Workload == Commerce {
		// It needs no users, and a wrong token or address should still show at once.
		users = nil
		if _, err := r.insist(ctx, func(c *caller.Conn) (*caller.Response, error) { return c.Open(ctx, history.Probes.Account(0)) }); err != nil {
			return nil, fmt.Errorf("open an account: %w", err)
		}
	}
	for _, user := range users {
		homeSite, err = r.insist(ctx, func(c *caller.Conn) (*caller.Response, error) { return c.Entries(ctx, user, 1, 0) })
		if err != nil {
			return nil, fmt.Errorf("read %s, which must be imported before a load of %d users: %w", user.ID(r.opts.Regions), r.opts.Users, err)
		}
	}
	if err := r.openProbeAccounts(ctx); err != nil {
		return nil, fmt.Errorf("open the probe accounts: %w", err)
	}
	home = r.bySite[homeSite]
	if home == nil {
		home = r.gateways
	}
	r.out, err = history.Create(r.opts.Dir, r.opts.Client, r.opts.Regions)
	return home, err
}

func (r *Run) openProbeAccounts(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, account := range r.probeAccounts() {
		group.Go(func() error {
			_, err := r.insist(ctx, func(c *caller.Conn) (*caller.Response, error) { return c.Open(ctx, account) })
			return err
		})
	}
	return group.Wait()
}

// insist repeats a call until a store accepts it, and returns that store's site.
func (r *Run) insist(ctx context.Context, call func(*caller.Conn) (*caller.Response, error)) (string, error) {
	for try := 1; ; try++ {
		conn := r.pick(r.gateways).Conn(answerTimeout)
		response, err := call(conn)
		conn.Close()
		if err == nil {
			if response.Status < http.StatusMultipleChoices {
				return string(response.Site), nil
			}
			err = response.Err()
			if !response.Transient() {
				return "", err
			}
		}
		if try == prepareTries || !clock.Sleep(ctx, time.Duration(try)*firstBackoff) {
			return "", err
		}
	}
}
