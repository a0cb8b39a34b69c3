package backup_test

import (
	"bytes"
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/client"
	"github.com/ferrowise/cellgate/internal/sys/clock"
)

// This file gives `cellgate resend` the records of trades that need no correction and no
// advance. Package wallet tests those, since it can hold a message in flight.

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
	entry, credit    client.Entry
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
		for p.credit.Version == 0 && clock.Sleep(ctx, 50*time.Millisecond) {
			for e, err := range wallet.History(ctx, p.account) {
				if err == nil && e.Kind == client.KindTransferIn && e.Key == p.refunds.key {
					p.credit = e
				}
			}
		}
		options = append(options, client.RefundOf(p.credit.Version))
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

type object = map[string]any

// sendLostWritesAgain leaves out the payments that were answered over a minute before a time.
func (c *cluster) sendLostWritesAgain(r *callersRecords, before time.Time) {
	var file bytes.Buffer
	add := func(method, path string, line object) {
		line["token"], line["method"], line["path"] = "wallet", method, "/v1/accounts/"+path
		must(0, json.NewEncoder(&file).Encode(line))
	}
	for _, id := range r.opened {
		add("PUT", id, object{"status": 201})
	}
	for _, h := range r.placed {
		add("POST", h.account+"/holds", object{"key": h.key, "body": object{"amount": h.amount, "seconds": h.lasts.Seconds()}, "status": 200, "ended": h.status})
	}
	for _, s := range r.statuses {
		add("POST", s.account+"/status", object{"key": s.key, "body": object{"status": s.status}, "status": 200})
	}
	for _, p := range r.records {
		if p.answeredAt.IsZero() || p.answeredAt.After(before.Add(-time.Minute)) {
			path, line := p.line()
			add("POST", path, line)
		}
	}
	name := filepath.Join(c.t.TempDir(), "requests.jsonl")
	must(0, os.WriteFile(name, file.Bytes(), 0o600))
	c.run("resend", name)
}

func (p *payment) line() (path string, line object) {
	body := object{"amount": max(p.amount, -p.amount)}
	path, line = "/withdrawals", object{"key": p.key, "body": body, "status": 200, "answer": p.entry}
	if p.amount > 0 {
		path = "/deposits"
	} else if p.to != "" {
		path, body["to"] = "/transfers", p.to
	}
	if p.hold != nil {
		body["hold"] = p.hold.key
	}
	if p.refunds != nil {
		body["refund_of"], line["credit"] = p.credit.Version, p.credit
	}
	if p.entry.Fee != (client.Fee{}) {
		body["fee"] = p.entry.Fee
	}
	if p.entry.Override {
		body["override"] = true
	}
	switch {
	case p.answeredAt.IsZero():
		line["status"], line["answer"] = 0, nil
	case p.declined:
		line["status"], line["answer"] = 422, object{"code": client.ErrInsufficientFunds}
	case p.returned:
		line["ended"] = client.Returned
	}
	return p.account + path, line
}
