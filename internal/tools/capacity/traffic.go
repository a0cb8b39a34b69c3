package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/sys/clock"
	"github.com/ferrowise/cellgate/wallet"
)

const (
	// turnTime is how often a caller sends, as a busy gateway does.
	turnTime = 2 * time.Millisecond
	// patience is for the cells to open, and at the end for the transfers to arrive.
	patience = time.Minute
)

// traffic is the callers, one for each site, and what they know together.
type traffic struct {
	options
	callers []*caller
	// accounts has those of the loaded cells, the most used first.
	accounts []*account
	homes    [cell.Count]cell.NodeID
	epochs   [cell.Count]atomic.Uint64
	wrong    atomic.Pointer[error]
}

// connect returns once every loaded cell has answered. The traffic must be closed even if it fails.
func connect(ctx context.Context, c *cluster, o options) (*traffic, error) {
	t := &traffic{options: o}
	for id, p := range failover.Place(c.config.Topology()) {
		t.homes[id] = p.Home
	}
	var onePerCell []*account
	var seen [cell.Count]bool
	for i := range o.history.Users {
		name := wallet.SeedAccount(i)
		if id := cellgate.CellOf(name); slices.Contains(c.measured, t.homes[id]) {
			a := &account{name: name, cell: id}
			a.balance.Store(o.history.Balance(i))
			a.version.Store(o.history.Version(i))
			t.accounts = append(t.accounts, a)
			if !seen[id] {
				seen[id], onePerCell = true, append(onePerCell, a)
			}
		}
	}
	for _, n := range c.config.Nodes {
		if n.Role == cell.RoleGateway {
			if err := t.addCaller(ctx, c.lab.ConfigPath(), n.Name); err != nil {
				return t, err
			}
		}
	}
	// What is sent before a caller has joined the cluster's incarnation is dropped.
	founding, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for _, caller := range t.callers {
		caller.greet(founding, c.measured)
	}
	return t, t.awaitBalances(ctx, onePerCell)
}

// start sends the reference mix until stop is called.
func (t *traffic) start(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var wg sync.WaitGroup
	for _, c := range t.callers {
		wg.Go(func() { c.run(ctx, t.window*t.cores/len(t.callers), float64(t.rate)/float64(len(t.callers))) })
		time.Sleep(turnTime / time.Duration(len(t.callers)))
	}
	return func() { cancel(); wg.Wait() }
}

// takeTally returns what has been answered since the last call.
func (t *traffic) takeTally() (sum tally) {
	for _, c := range t.callers {
		c.mu.Lock()
		sum.add(&c.tally)
		c.tally = tally{}
		c.mu.Unlock()
	}
	return sum
}

// checkBalances fails unless every answer was right, and every account that was written has the balance that the answers add up to.
func (t *traffic) checkBalances(ctx context.Context) error {
	return t.awaitBalances(ctx, slices.DeleteFunc(slices.Clone(t.accounts), func(a *account) bool { return !a.written.Load() }))
}

// awaitBalances waits for all answers, and then reads some accounts until each has the expected balance.
func (t *traffic) awaitBalances(ctx context.Context, accounts []*account) error {
	const atOnce = 2000
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var asked []*account
	for range clock.Every(ctx, turnTime) {
		if wrong := t.wrong.Load(); wrong != nil {
			return *wrong
		}
		if slices.ContainsFunc(t.callers, (*caller).waiting) {
			continue
		}
		accounts = append(accounts, slices.DeleteFunc(asked, (*account).settled)...)
		if len(accounts) == 0 {
			return nil
		}
		n := min(len(accounts), atOnce)
		asked, accounts = slices.Clone(accounts[:n]), accounts[n:]
		t.callers[0].readBalances(asked)
	}
	return fmt.Errorf("a request is unanswered, or up to %d balances are not as the answers add up to: %w", len(accounts)+len(asked), ctx.Err())
}

func (t *traffic) close() (err error) {
	for _, c := range t.callers {
		err = errors.Join(err, c.net.Close(), c.node.Close())
	}
	return err
}
