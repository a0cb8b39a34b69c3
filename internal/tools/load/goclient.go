package load

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/ferrowise/cellgate/client"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/sys/clock"
	"github.com/ferrowise/cellgate/internal/tools/history"
	"github.com/ferrowise/cellgate/internal/tools/load/caller"
	dialing "github.com/ferrowise/cellgate/internal/transport/dial"
)

// Call is one request as a caller of the Go client saw it. Times are on the record's clock.
type Call struct {
	Op         history.Op
	Cell       cell.ID
	Due, Ended time.Duration
	// Answered says that the client returned a store's answer, which may be a decline.
	Answered bool
	// Tries are in the order sent. There are none if the generator had too many calls in flight.
	Tries []Try
}

// Try is one attempt of a Call.
type Try struct {
	// Site is the gateway's.
	Site string
	// Received is zero if the call ended first.
	Sent, Received time.Duration
	Code           history.Code
}

// goClient sends the traffic through package client. It is that client's transport, and so sees each attempt.
type goClient struct {
	*Run
	wallet    *client.Client
	transport http.RoundTripper
	byHost    map[string]*gateway
	// attempting is held for reading during each attempt, since one that is outrun ends after its call.
	attempting sync.RWMutex
}

// calling is a call under way. Its context has it under callingKey.
type calling struct {
	request history.Request
	mu      sync.Mutex
	tries   []Try
}

type callingKey struct{}

func newGoClient(r *Run) (_ *goClient, err error) {
	config := client.Config{Token: r.opts.Token, TLS: r.opts.TLS}
	c := &goClient{Run: r, transport: client.NewTransport(config), byHost: map[string]*gateway{}}
	for _, g := range r.gateways {
		address, err := url.Parse(g.url)
		if err != nil {
			return nil, err
		}
		g.site = r.out.Site([]byte(g.siteName))
		config.Gateways, c.byHost[address.Host] = append(config.Gateways, g.url), g
	}
	config.Transport = c
	c.wallet, err = client.New(config)
	return c, err
}

// run sends requests as a Poisson process, and returns when all have ended.
func (c *goClient) run() {
	requests, room := newGenerator(&c.opts), semaphore.NewWeighted(int64(c.opts.Connections))
	var calls sync.WaitGroup
	for due := time.Duration(0); c.share() > 0 && c.await(due); due += requests.gap(c.share() * c.opts.multiple(due)) {
		j := requests.next(due)
		j.Stamp = 0 // The client has no way to send one.
		if !room.TryAcquire(1) {
			c.dropped.Add(1)
			c.opts.Called(Call{Op: j.Op, Cell: j.Account.Cell(c.opts.Regions), Due: due, Ended: c.Elapsed()})
			continue
		}
		calls.Go(func() {
			defer room.Release(1)
			c.send(&j)
		})
	}
	calls.Wait()
	c.attempting.Lock()
	defer c.attempting.Unlock()
	c.transport.(interface{ CloseIdleConnections() }).CloseIdleConnections()
}

// await sleeps until a request is due, and reports whether the run still goes on.
func (r *Run) await(due time.Duration) bool {
	if r.opts.Duration != 0 && due >= r.opts.Duration {
		return false
	}
	if wait := due - r.Elapsed(); wait > 0 {
		clock.Sleep(r.stopping, wait)
	}
	return r.stopping.Err() == nil
}

// send makes a job's call, and any replay that it asks for.
func (c *goClient) send(j *job) {
	if j.Op == history.Transfer {
		c.out.Add(j.notice(0))
	}
	call := c.call(j.Request)
	c.opts.Called(call)
	// An attempt that was outrun could follow the replay, and take its place as the key's first use.
	if call.Answered && len(call.Tries) == 1 && j.Op.Writes() && j.then != history.Traffic {
		if j.then == history.Reuse {
			j.Amount++
		}
		j.Purpose, j.Due = j.then, c.Elapsed()
		c.call(j.Request)
	}
}

func (c *goClient) call(r history.Request) Call {
	under := &calling{request: r}
	ctx, id := context.WithValue(context.Background(), callingKey{}, under), r.Account.ID(c.opts.Regions)
	key := func() client.Option { return client.WithKey(string(c.client.Run.AppendKey(nil, r.Key))) }
	var err error
	switch r.Op {
	case history.ReadBalance:
		_, err = c.wallet.Account(ctx, id)
	case history.ReadPage:
		_, err = c.wallet.Entries(ctx, id, client.Page{Limit: history.PageSize})
	case history.Deposit:
		_, err = c.wallet.Deposit(ctx, id, r.Amount, key())
	case history.Withdraw:
		_, err = c.wallet.Withdraw(ctx, id, r.Amount, key())
	default:
		_, err = c.wallet.Transfer(ctx, id, r.Other.ID(c.opts.Regions), r.Amount, key())
	}
	under.mu.Lock()
	defer under.mu.Unlock()
	answered := err == nil || errors.Is(err, client.ErrInsufficientFunds) || errors.Is(err, client.ErrBalanceLimit)
	return Call{Op: r.Op, Cell: r.Account.Cell(c.opts.Regions), Due: r.Due, Ended: c.Elapsed(), Answered: answered, Tries: slices.Clone(under.tries)}
}

// RoundTrip makes an attempt for the client, and records it.
func (c *goClient) RoundTrip(request *http.Request) (*http.Response, error) {
	c.attempting.RLock()
	defer c.attempting.RUnlock()
	if err := request.Context().Err(); err != nil {
		return nil, err // The record may be closed.
	}
	under, g := request.Context().Value(callingKey{}).(*calling), c.byHost[request.URL.Host]
	a := history.Attempt{Request: under.request, From: g.site}
	under.mu.Lock()
	a.Try, a.Sent = uint32(len(under.tries)), c.Elapsed()
	under.tries = append(under.tries, Try{Site: g.siteName, Sent: a.Sent})
	under.mu.Unlock()

	response, err := c.exchange(request, &a)

	a.Received = c.Elapsed()
	under.mu.Lock()
	under.tries[a.Try].Received, under.tries[a.Try].Code = a.Received, a.Code
	under.mu.Unlock()
	c.out.Add(&a)
	c.count(&a)
	return response, err
}

// exchange fills in the attempt's answer.
func (c *goClient) exchange(request *http.Request, a *history.Attempt) (*http.Response, error) {
	var conns atomic.Int32
	traced := dialing.OnConn(request.Context(), func(httptrace.GotConnInfo) { conns.Add(1) })
	response, err := c.transport.RoundTrip(request.WithContext(traced))
	var body []byte
	if err == nil {
		body, err = io.ReadAll(response.Body)
		_ = response.Body.Close()
	}
	if err != nil {
		a.Code = history.NoAnswer
		if conns.Load() == 0 && request.Context().Err() == nil {
			a.Code = history.Unsent
		}
		return nil, err
	}
	if conns.Load() > 1 { // net/http resends when a kept connection breaks, and the first try may have taken effect.
		lost := *a
		lost.Code, lost.Received = history.NoAnswer, c.Elapsed()
		c.out.Add(&lost)
	}
	seen := caller.ResponseOf(response, body)
	a.Answer = seen.Answer(a.Op)
	a.Site = c.out.Site(seen.Site)
	response.Body = io.NopCloser(bytes.NewReader(body))
	return response, nil
}
