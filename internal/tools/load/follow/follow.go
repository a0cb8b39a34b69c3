// Package follow times a fault as callers of the Go client see it: from the call to its
// result, with retries, and wherever its first attempt happened to go.
package follow

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowise/cellgate/client"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/sys/clock"
	"github.com/ferrowise/cellgate/internal/tools/load"
)

// callGap has a call begin in each few milliseconds of the fault, through each gateway in turn.
const callGap = 4 * time.Millisecond

// Callers writes to an account of its own in each cell, through all the gateways.
type Callers struct {
	client *client.Client
	stop   context.CancelFunc
	calls  sync.WaitGroup

	mu sync.Mutex
	// fault is zero until Fault is called.
	fault   time.Time
	longest time.Duration
	err     error
}

// Start opens the accounts and begins the writes. The caller must call Stop.
func Start(ctx context.Context, target load.Target) (*Callers, error) {
	config := client.Config{Token: target.Token, TLS: target.TLS}
	for _, g := range target.Gateways {
		config.Gateways = append(config.Gateways, g.URL)
	}
	wallet, err := client.New(config)
	if err != nil {
		return nil, err
	}
	var opening errgroup.Group
	accounts := target.Regions.Accounts("go-client-")
	for _, id := range accounts {
		opening.Go(func() error {
			_, err := wallet.Open(ctx, id)
			return err
		})
	}
	if err := opening.Wait(); err != nil {
		return nil, fmt.Errorf("open the Go client's accounts: %w", err)
	}
	c := &Callers{client: wallet}
	var calling context.Context
	calling, c.stop = context.WithCancel(ctx)
	c.calls.Go(func() {
		for i := 0; clock.Sleep(calling, callGap); i++ {
			c.calls.Go(func() { c.deposit(ctx, accounts[i%cell.Count]) })
		}
	})
	return c, nil
}

func (c *Callers) deposit(ctx context.Context, account string) {
	began := time.Now()
	_, err := c.client.Deposit(ctx, account, 1)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.err = cmp.Or(c.err, err)
	if !c.fault.IsZero() {
		c.longest = max(c.longest, min(time.Since(began), time.Since(c.fault)))
	}
}

// Fault says that the fault begins now.
func (c *Callers) Fault() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.fault = time.Now()
}

// Stop waits for the calls that have begun. It returns the longest that one took since
// the fault, and the first that failed.
func (c *Callers) Stop() (longest time.Duration, err error) {
	c.stop()
	c.calls.Wait()
	c.client.Close()
	return c.longest, c.err
}
