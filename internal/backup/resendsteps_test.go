package backup_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowise/cellgate/client"
	"github.com/ferrowise/cellgate/internal/sys/clock"
)

// This file follows "Sending lost writes again" in docs/backup.md, for trades that need no correction
// and no advance. Package wallet tests those, since it can hold a message in flight.

// callersRecords is what callers know of their requests. statuses is in the order in which they were made.
type callersRecords struct {
	opened   []string
	records  []*payment
	placed   []*hold
	statuses []statusChange
}

// payment is a request and its answer. amount is negative unless it is a deposit.
type payment struct {
	account, to, key string
	amount           int64
	options          []client.Option
	hold             *hold
	refunds          *payment
	entry            client.Entry
	declined         bool
	returned         bool
	// answeredAt is zero if there was no answer.
	answeredAt time.Time
}

type hold struct {
	account, key string
	amount       int64
	lasts        time.Duration
	status       client.HoldStatus
}

type statusChange struct {
	account, key string
	status       client.AccountStatus
}

func (h *hold) send(ctx context.Context, wallet *client.Client) error {
	_, err := wallet.PlaceHold(ctx, h.account, h.amount, h.lasts, client.WithKey(h.key))
	return err
}

func (s statusChange) send(ctx context.Context, wallet *client.Client) error {
	_, err := wallet.SetStatus(ctx, s.account, s.status, client.WithKey(s.key))
	return err
}

func (p *payment) send(ctx context.Context, wallet *client.Client) (client.Entry, error) {
	options := append(slices.Clip(p.options), client.WithKey(p.key))
	if p.hold != nil {
		options = append(options, client.Capturing(p.hold.key))
	}
	if p.refunds != nil {
		version, err := p.refunds.creditVersion(ctx, wallet)
		for err == nil && version == 0 {
			clock.Sleep(ctx, 50*time.Millisecond)
			version, err = p.refunds.creditVersion(ctx, wallet)
		}
		if err != nil {
			return client.Entry{}, err
		}
		options = append(options, client.RefundOf(version))
	}
	switch {
	case p.amount > 0:
		return wallet.Deposit(ctx, p.account, p.amount, options...)
	case p.to == "":
		return wallet.Withdraw(ctx, p.account, -p.amount, options...)
	default:
		return wallet.Transfer(ctx, p.account, p.to, -p.amount, options...)
	}
}

// creditVersion is zero until the transfer has landed.
func (p *payment) creditVersion(ctx context.Context, wallet *client.Client) (uint64, error) {
	for e, err := range wallet.History(ctx, p.to) {
		if err != nil || e.Kind == client.KindTransferIn && e.Key == p.key {
			return e.Version, err
		}
	}
	return 0, nil
}

func (c *cluster) sendLostWritesAgain(ctx context.Context, r *callersRecords, before time.Time) error {
	queues := map[string]*[]*payment{}
	var unanswered []*payment
	var opening, clearing errgroup.Group
	for _, id := range r.opened {
		queues[id] = new([]*payment)
		opening.Go(func() error { _, err := c.wallet.Open(ctx, id); return err })
	}
	if err := opening.Wait(); err != nil {
		return err
	}
	for _, p := range r.records {
		switch {
		case p.answeredAt.IsZero():
			unanswered = append(unanswered, p)
		case p.answeredAt.Before(before.Add(-time.Minute)):
		case p.declined || p.returned:
			clearing.Go(func() error { _, err := c.wallet.Cancel(ctx, p.account, p.key); return err })
		default:
			*queues[p.account] = append(*queues[p.account], p)
		}
	}
	if err := errors.Join(clearing.Wait(), c.freeAccounts(ctx, r)); err != nil {
		return err
	}
	if err := c.sendPayments(ctx, queues, unanswered); err != nil {
		return err
	}
	c.settledTotal()
	return c.restrictAccounts(ctx, r)
}

// freeAccounts ends step 3.
func (c *cluster) freeAccounts(ctx context.Context, r *callersRecords) (failed error) {
	for _, h := range r.placed {
		if h.status == client.HoldReleased || h.status == client.HoldExpired {
			result, err := c.wallet.Cancel(ctx, h.account, h.key)
			if result.Status == client.Applied {
				_, err = c.wallet.Release(ctx, h.account, h.key)
			}
			failed = errors.Join(failed, err)
		}
	}
	for _, s := range r.statuses {
		if s.status == client.AccountOpen {
			failed = errors.Join(failed, s.send(ctx, c.wallet))
		}
	}
	return failed
}

// restrictAccounts ends step 7.
func (c *cluster) restrictAccounts(ctx context.Context, r *callersRecords) (failed error) {
	for _, h := range r.placed {
		if h.status == client.HoldOpen {
			failed = errors.Join(failed, h.send(ctx, c.wallet))
		}
	}
	last := map[string]statusChange{}
	for _, s := range r.statuses {
		last[s.account] = s
	}
	for _, s := range last {
		failed = errors.Join(failed, s.send(ctx, c.wallet))
	}
	return failed
}

// sendPayments is steps 5 and 6.
func (c *cluster) sendPayments(ctx context.Context, queues map[string]*[]*payment, unanswered []*payment) error {
	for _, q := range queues {
		slices.SortFunc(*q, func(a, b *payment) int { return cmp.Compare(a.entry.Version, b.entry.Version) })
	}
	for {
		if err := c.drain(ctx, queues); err != nil {
			return err
		}
		i := slices.IndexFunc(unanswered, func(p *payment) bool {
			return p.amount > 0 && len(*queues[p.account]) > 0 || p.to != "" && len(*queues[p.to]) > 0 && len(*queues[p.account]) == 0
		})
		if i < 0 {
			break
		}
		if _, err := unanswered[i].sendIfFunded(ctx, c.wallet); err != nil {
			return err
		}
		unanswered = slices.Delete(unanswered, i, i+1)
	}
	for _, q := range queues {
		if len(*q) > 0 {
			return fmt.Errorf("%+v is never funded", (*q)[0])
		}
	}
	for _, p := range unanswered {
		if _, err := p.sendIfFunded(ctx, c.wallet); err != nil {
			return err
		}
	}
	return nil
}

// drain sends each account's payments until none can go on, with nothing in flight.
func (c *cluster) drain(ctx context.Context, queues map[string]*[]*payment) error {
	const patience = 10 // An account gives up after so many looks in which no other has sent anything.
	for {
		c.settledTotal()
		var all errgroup.Group
		var sent atomic.Int64
		for _, q := range queues {
			all.Go(func() error {
				for idle := 0; len(*q) > 0 && idle < patience; idle++ {
					seen := sent.Load()
					if done, err := (*q)[0].sendIfFunded(ctx, c.wallet); err != nil {
						return fmt.Errorf("%+v: %w", (*q)[0], err)
					} else if done {
						*q = (*q)[1:]
						sent.Add(1)
					} else {
						clock.Sleep(ctx, 50*time.Millisecond)
					}
					if sent.Load() != seen {
						idle = 0
					}
				}
				return nil
			})
		}
		if err := all.Wait(); err != nil || sent.Load() == 0 {
			return err
		}
	}
}

func (p *payment) sendIfFunded(ctx context.Context, wallet *client.Client) (done bool, err error) {
	if _, err := wallet.LookUp(ctx, p.account, p.key); !errors.Is(err, client.ErrKeyNotFound) {
		return true, err
	}
	covers := func(amount int64) (bool, error) {
		a, err := wallet.Account(ctx, p.account)
		return err == nil && a.Available >= amount, err
	}
	again := *p
	if h := p.hold; h != nil {
		now, err := wallet.Hold(ctx, p.account, h.key)
		if errors.Is(err, client.ErrHoldNotFound) {
			if ok, err := covers(h.amount); !ok {
				return false, err
			}
			now, err = client.Hold{Status: client.HoldOpen, SecondsLeft: int64(h.lasts.Seconds())}, h.send(ctx, wallet)
		}
		if err == nil && (now.Status != client.HoldOpen || now.SecondsLeft < 60) {
			again.hold = nil
			_, err = wallet.Release(ctx, p.account, h.key)
		}
		if err != nil {
			return false, err
		}
	}
	if ok, err := covers(-p.amount); !ok && again.hold == nil {
		return false, err
	}
	if p.refunds != nil {
		if version, err := p.refunds.creditVersion(ctx, wallet); version == 0 {
			return false, err
		}
	}
	_, err = again.send(ctx, wallet)
	return true, err
}
