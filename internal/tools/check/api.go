package check

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/sys/clock"
	"github.com/ferrowise/cellgate/internal/tools/commerce"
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
	// maxAsking bounds the reads of markets that are under way.
	maxAsking = 512
)

// API reads ledgers through a cluster's gateways. It sends each read to the
// cell's home site, where it costs no round trip.
func API(target load.Target) Ledgers {
	endpoints, err := target.Endpoints()
	a := &api{err: err, regions: target.Regions, web: load.NewWeb(target, false), asking: semaphore.NewWeighted(maxAsking), bySite: map[string][]*source{}}
	for _, i := range rand.Perm(len(endpoints)) {
		if site := target.Gateways[i].Site; len(a.bySite[site]) < gatewaysPerSite {
			s := newSource(target.Gateways[i], endpoints[i])
			a.all, a.bySite[site] = append(a.all, s), append(a.bySite[site], s)
		}
	}
	return a
}

type api struct {
	err     error // What is wrong with the target, for Settle to report.
	regions cell.Regions
	all     []*source
	bySite  map[string][]*source
	web     *load.Web
	asking  *semaphore.Weighted
	// nearest is a gateway at each cell's home, or nil until one is known.
	nearest [cell.Count]atomic.Pointer[source]
}

func (a *api) Close() {
	a.web.Close()
	for _, s := range a.all {
		s.close()
	}
}

func (a *api) Settle(ctx context.Context) error {
	if a.err != nil {
		return a.err
	}
	group, readCtx := errgroup.WithContext(ctx)
	for _, account := range history.ProbeAccounts(a.regions) {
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

// insist repeats a read of a cell until it succeeds. The read returns the site that served it.
func (a *api) insist(ctx context.Context, id cell.ID, read func(*source) (site string, err error)) error {
	nearest, began := &a.nearest[id], time.Now()
	for backoff := 10 * time.Millisecond; ctx.Err() == nil; backoff = min(2*backoff, longestBackoff) {
		s := nearest.Load()
		if s == nil {
			s = a.all[rand.IntN(len(a.all))]
		}
		site, err := read(s)
		if home := a.bySite[site]; home != nil {
			nearest.Store(home[int(id)%len(home)])
		}
		if err == nil || time.Since(began) > patience {
			return err
		}
		nearest.Store(nil)
		clock.Sleep(ctx, rand.N(backoff))
	}
	return ctx.Err()
}

func (a *api) Page(ctx context.Context, run history.Run, account history.Account, limit int, before uint64) (page []history.Entry, final error) {
	id := account.Cell(a.regions)
	err := a.insist(ctx, id, func(s *source) (site string, refusal error) {
		err := s.entries(ctx, id, account, limit, before, func(response *caller.Response) {
			if response.Transient() {
				refusal = response.Err()
				return
			}
			site = string(response.Site)
			page, final = a.entries(response, run, limit)
		})
		return site, cmp.Or(err, refusal)
	})
	return page, cmp.Or(err, final)
}

func (a *api) Ask(ctx context.Context, reads []commerce.Request) ([]commerce.Answer, error) {
	answers := make([]commerce.Answer, len(reads))
	group, running := errgroup.WithContext(ctx)
	for i := 0; i < len(reads) && a.asking.Acquire(running, 1) == nil; i++ {
		group.Go(func() error {
			defer a.asking.Release(1)
			return a.insist(running, a.regions.CellOf(reads[i].Account), func(s *source) (site string, err error) {
				answers[i], site = a.web.Send(running, s.URL, &reads[i])
				if answers[i].Failed() {
					return "", fmt.Errorf("%s failed: %+v", &reads[i], answers[i])
				}
				return site, nil
			})
		})
	}
	return answers, cmp.Or(group.Wait(), ctx.Err())
}

// entries reads a page. An account that does not exist has an empty ledger.
func (a *api) entries(response *caller.Response, run history.Run, limit int) ([]history.Entry, error) {
	if response.Status != http.StatusOK {
		if response.Code() == history.AccountNotFound {
			return nil, nil
		}
		return nil, response.Err()
	}
	page := make([]history.Entry, 0, limit)
	err := response.EachEntry(run, a.regions, func(e history.Entry) { page = append(page, e) })
	return page, err
}
