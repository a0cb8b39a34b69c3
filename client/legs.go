package client

import (
	"context"
	"fmt"
	"net/http"
)

// Mode says how the legs of a Payment depend on each other.
type Mode string

// The modes.
const (
	// All credits every leg or none.
	All Mode = "all"
	// Each debits all legs together, and then credits or returns each as a transfer.
	Each Mode = "each"
)

// Failed is the status of a Payment in mode All that has paid nobody, and of each of its legs.
const Failed Status = "failed"

// Leg is one payee's part of a Payment.
type Leg struct {
	To string `json:"to"`
	// Pocket, if set, is the payee's that is paid.
	Pocket string `json:"pocket,omitempty"`
	Amount int64  `json:"amount"`
	// Reference, if set, stands in the leg's entries in place of the payment's.
	Reference string `json:"reference,omitempty"`
}

// LegStatus is a Leg, and how far it has got.
type LegStatus struct {
	Leg
	Status Status `json:"status"`
	// Reason says why it was Returned, or why it made the payment fail.
	Reason Code `json:"reason,omitempty"`
}

// Payment pays up to 1,000 accounts under one key.
type Payment struct {
	Key string `json:"key"`
	// Status is Pending until no leg is, and then Completed, or Failed for a Reason. In mode Each, a Completed payment may have Returned legs.
	Status Status `json:"status"`
	Reason Code   `json:"reason,omitempty"`
	Mode   Mode   `json:"mode"`
	// Amount is the sum of the legs, and Version the payer's as the request left it.
	Amount    int64       `json:"amount"`
	Version   uint64      `json:"version"`
	Reference string      `json:"reference,omitempty"`
	Legs      []LegStatus `json:"legs"`
}

// Pay returns the payment as it was accepted, which is Pending. It takes WithKey, IfVersion, WithReference, Capturing and LeavingRest.
func (c *Client) Pay(ctx context.Context, from string, mode Mode, legs []Leg, options ...Option) (Payment, error) {
	return do[Payment](ctx, c, legsCall(from, mode, legs, options))
}

// PayAndWait is Pay, and then waits as TransferAndWait does. A payment that has Failed is no error.
func (c *Client) PayAndWait(ctx context.Context, from string, mode Mode, legs []Leg, options ...Option) (Payment, error) {
	return settle(ctx, c, legsCall(from, mode, legs, options), func(p *Payment) Status { return p.Status })
}

// Payment reads a payment as it is now. ErrPaymentNotFound means only "not so far".
func (c *Client) Payment(ctx context.Context, from, key string) (Payment, error) {
	return do[Payment](ctx, c, keyCall(http.MethodGet, from, "/payments/", key, ""))
}

func legsCall(from string, mode Mode, legs []Leg, options []Option) call {
	w := keyedCall(from, "/payments", terms{Mode: mode, Legs: legs}, options)
	for i := 0; i < len(legs) && w.invalid == ""; i++ {
		names := []string{"to", legs[i].To}
		if legs[i].Reference != "" {
			names = append(names, "reference", legs[i].Reference)
		}
		if legs[i].Pocket != "" {
			names = append(names, "pocket", legs[i].Pocket)
		}
		if wrong := checkNames(names...); wrong != "" {
			w.invalid = fmt.Sprintf("legs/%d/%s", i, wrong)
		}
	}
	return w
}
