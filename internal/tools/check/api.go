package check

import (
	"context"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/sys/clock"
	"github.com/ferrowise/cellgate/internal/tools/history"
	"github.com/ferrowise/cellgate/internal/tools/load"
	"github.com/ferrowise/cellgate/internal/tools/load/caller"
)

const (
	// patience is how long one read is retried.
	patience       = 2 * Bound
	pageTimeout    = 10 * time.Second
	longestBackoff = time.Second
	// transferTime is twice what the API allows a credit while both cells serve.
	transferTime = 2 * time.Second
	// gatewaysPerSite bounds the gateways used, and so the idle connections.
	gatewaysPerSite = 4
)

// API reads ledgers through a cluster's gateways. It sends each read to the
// cell's home site, where it costs no round trip.
func API(target load.Target) Ledgers {
	endpoints, err := target.Endpoints()
	a := &api{err: err, bySite: map[string][]*source{}}
	for _, i := range rand.Perm(len(endpoints)) {
		if site := target.Gateways[i].Site; len(a.bySite[site]) < gatewaysPerSite {
			s := &source{endpoint: endpoints[i], site: site}
			a.all, a.bySite[site] = append(a.all, s), append(a.bySite[site], s)
		}
	}
	return a
}

type api struct {
	err    error // What is wrong with the target, for Settle to report.
	all    []*source
	bySite map[string][]*source
	// nearest is a gateway at each cell's home, or nil until one is known.
	nearest [cell.Count]atomic.Pointer[source]
}

// source is a gateway and its idle connections.
type source struct {
	endpoint *caller.Endpoint
	site     string

	mu   sync.Mutex
	idle []*caller.Conn
}

func (s *source) take() *caller.Conn {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.idle) == 0 {
		return s.endpoint.Conn(pageTimeout)
	}
	conn := s.idle[len(s.idle)-1]
	s.idle = s.idle[:len(s.idle)-1]
	return conn
}

func (s *source) put(conn *caller.Conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.idle = append(s.idle, conn)
}

func (a *api) Close() {
	for _, s := range a.all {
		s.mu.Lock()
		for _, conn := range s.idle {
			conn.Close()
		}
		s.mu.Unlock()
	}
}

func (a *api) Settle(ctx context.Context) error {
	if a.err != nil {
		return a.err
	}
	group, readCtx := errgroup.WithContext(ctx)
	for _, account := range history.ProbeAccounts() {
		group.Go(func() error {
			_, err := a.Page(readCtx, "", account, 1, 0)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	clock.Sleep(ctx, transferTime)
	return ctx.Err()
}

func (a *api) Page(ctx context.Context, run history.Run, account history.Account, limit int, before uint64) ([]history.Entry, error) {
	nearest, began := &a.nearest[account.Cell()], time.Now()
	for backoff := 10 * time.Millisecond; ctx.Err() == nil; backoff = min(2*backoff, longestBackoff) {
		s := nearest.Load()
		if s == nil {
			s = a.all[rand.IntN(len(a.all))]
		}
		conn := s.take()
		response, err := conn.Entries(ctx, account, limit, before)
		if err == nil && !response.Transient() {
			defer s.put(conn)
			if home := a.bySite[string(response.Site)]; home != nil {
				nearest.Store(home[int(account.Cell())%len(home)])
			}
			return entries(response, run, limit)
		}
		if err == nil {
			err = response.Err()
		}
		s.put(conn)
		if time.Since(began) > patience {
			return nil, err
		}
		nearest.Store(nil)
		clock.Sleep(ctx, rand.N(backoff))
	}
	return nil, ctx.Err()
}

// entries reads a page. An account that does not exist has an empty ledger.
func entries(response *caller.Response, run history.Run, limit int) ([]history.Entry, error) {
	if response.Status != http.StatusOK {
		if response.Code() == history.AccountNotFound {
			return nil, nil
		}
		return nil, response.Err()
	}
	page := make([]history.Entry, 0, limit)
	err := response.EachEntry(run, func(e history.Entry) { page = append(page, e) })
	return page, err
}
