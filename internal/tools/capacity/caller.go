package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrowise/cellgate/internal/node"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/sys/clock"
	"github.com/ferrowise/cellgate/internal/transport/wire"
	"github.com/ferrowise/cellgate/wallet"
)

// requestTimeout is how long a store may keep a request in its queue.
const requestTimeout = 5 * time.Second

// caller stands in for a gateway. It sends each request once.
type caller struct {
	*traffic
	node *node.Node
	net  *wire.Net
	// greeted is the store that last answered a greeting.
	greeted atomic.Uint32

	mu      sync.Mutex
	batch   *wire.Batch
	random  *rand.Rand
	lastID  uint64
	pending map[uint64]call
	tally   tally
	// These are reused from request to request.
	body   []byte
	result wallet.Result
}

func (t *traffic) addCaller(ctx context.Context, configPath, name string) error {
	n, err := node.Start(ctx, configPath, name, cell.RoleGateway, node.Options{Log: io.Discard})
	if err != nil {
		return err
	}
	c := &caller{traffic: t, node: n, net: wire.New(n), random: rand.New(rand.NewPCG(1, uint64(len(t.callers)))), pending: map[uint64]call{}}
	c.batch = c.net.NewBatch()
	if err := c.net.Serve(c.receive); err != nil {
		return errors.Join(err, n.Close())
	}
	t.callers = append(t.callers, c)
	return nil
}

// greet returns once each of some stores has answered a question.
func (c *caller) greet(ctx context.Context, stores []cell.NodeID) {
	for _, store := range stores {
		for c.greeted.Load() != uint32(store) && clock.Sleep(ctx, 10*turnTime) {
			c.net.Send(msg.To(store), &msg.EpochQuery{Store: store})
		}
	}
}

// run keeps up to window requests in flight. Unless rate is zero, it sends only so many a second.
func (c *caller) run(ctx context.Context, window int, rate float64) {
	began, offered := time.Now(), 0
	for range clock.Every(ctx, turnTime) {
		c.mu.Lock()
		now, n := time.Now(), window-len(c.pending)
		if rate > 0 {
			due := int(rate*now.Sub(began).Seconds()) - offered
			n, offered = min(n, due), offered+due
			c.tally.unsent += due - n
		}
		for range n {
			c.sendLocked(now, draw(c.random, c.accounts, c.transfers))
		}
		c.batch.Flush()
		c.mu.Unlock()
	}
}

func (c *caller) readBalances(accounts []*account) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, a := range accounts {
		a.lastRead.Store(-1)
		c.sendLocked(time.Now(), call{op: wallet.OpAccount, account: a})
	}
	c.batch.Flush()
}

func (c *caller) sendLocked(now time.Time, k call) {
	c.lastID++
	k.sent = now
	c.pending[c.lastID] = k
	command := k.command()
	if k.op.Writes() { // As long as a UUID, and as scattered.
		command.Key = strconv.FormatUint(c.random.Uint64(), 16) + strconv.FormatUint(c.random.Uint64(), 10)
	}
	c.body = command.Encode(c.body[:0])
	id := k.account.cell
	c.batch.Send(msg.To(c.homes[id]), &msg.Request{
		ID: c.lastID, Cell: id, Epoch: cell.Epoch(c.epochs[id].Load()), Store: c.homes[id],
		Write: k.op.Writes(), Timeout: requestTimeout, Cost: command.Cost(), Body: c.body,
	})
}

func (c *caller) waiting() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.pending) > 0
}

func (c *caller) receive(from msg.Addr, batch []msg.Message) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	for _, m := range batch {
		if r, ok := m.(*msg.Reply); ok && r.ID == 0 {
			c.greeted.Store(uint32(from.Node))
		} else if ok && r.Status != msg.Queued {
			if err := c.takeLocked(now, r); err != nil {
				c.wrong.CompareAndSwap(nil, new(fmt.Errorf("cell %d: %w", r.Cell, err)))
			}
		}
	}
}

func (c *caller) takeLocked(now time.Time, r *msg.Reply) error {
	k, ok := c.pending[r.ID]
	delete(c.pending, r.ID)
	if r.Route != nil {
		c.epochs[r.Cell].Store(uint64(r.Route.Epoch))
	}
	switch {
	case !ok:
		return errors.New("a request was answered twice")
	case r.Status == msg.Unknown:
		return errors.New("a write's outcome is unknown")
	case r.Status != msg.Done:
		c.tally.refused[k.kind()]++
		return nil
	}
	c.tally.latencies[k.kind()] = append(c.tally.latencies[k.kind()], now.Sub(k.sent))
	if err := c.result.Decode(r.Body); err != nil {
		return err
	}
	if !k.accept(&c.result) {
		return fmt.Errorf("%+v, sent at version %d, was answered with %+v", k.command(), k.version, c.result)
	}
	return nil
}
