package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"sync"
	"time"
)

// Event is a row of the export's table "activity-full": an entry of a ledger, or a new status of a hold, a payment or an account.
// Those have a Kind such as "hold_open" or "account_frozen", and no Version, Amount or Balance.
type Event struct {
	Account      string    `json:"account"`
	Version      uint64    `json:"version"`
	Kind         Kind      `json:"kind"`
	Amount       int64     `json:"amount"`
	Balance      int64     `json:"balance"`
	Key          string    `json:"key"`
	Counterparty string    `json:"counterparty"`
	Time         time.Time `json:"time"`
	// Currency is empty for the default one.
	Currency  string `json:"currency"`
	Reference string `json:"reference"`
	Reason    Code   `json:"reason"`
	Hold      string `json:"hold"`
	// Override is 0 or 1.
	Override     int    `json:"override"`
	FeeTo        string `json:"fee_to"`
	FeeAmount    int64  `json:"fee_amount"`
	FeeOf        uint64 `json:"fee_of"`
	RefundOf     uint64 `json:"refund_of"`
	HoldAmount   int64  `json:"hold_amount"`
	HoldSeconds  int64  `json:"hold_seconds"`
	StatusChange uint64 `json:"status_change"`
	Tenant       string `json:"tenant"`
	Caller       string `json:"caller"`
	Leg          int    `json:"leg"`
	// Pocket is set if the event is of one. Each pocket counts its own versions.
	Pocket             string `json:"pocket"`
	CounterpartyPocket string `json:"counterparty_pocket"`
	// Force and Partial are 0 or 1.
	Force    int   `json:"force"`
	Partial  int   `json:"partial"`
	ToAmount int64 `json:"to_amount"`
	// These are the whole policy after a "policy_set". A DailyLimit of -1 is none.
	CreditLimit int64 `json:"credit_limit"`
	DailyLimit  int64 `json:"daily_limit"`
}

// Cursor is a place in the events. It never expires, and is good at any gateway.
type Cursor string

// Start is before the first event, and Now after the last that has been committed.
const Start, Now Cursor = "start", "now"

// EventQuery selects events.
type EventQuery struct {
	After Cursor
	// Cells lists numbers and ranges, such as "0-31". Empty means all.
	Cells string
	// Limit is at most 10,000. Zero means 1,000.
	Limit int
	// Wait is how long to wait for an event, in whole seconds, and is cut short to fit Config.AttemptTimeout.
	Wait time.Duration
}

// EventPage has events in the order in which each account's were committed.
type EventPage[E any] struct {
	Events []E    `json:"events"`
	Cursor Cursor `json:"cursor"`
	// Behind lists the cells that could not be read. Their events will come later, and the client tries other sites for them.
	Behind []int `json:"behind"`
}

// Withdrawal says that a force or a restore has lost events which a cursor covers.
type Withdrawal struct {
	Cells []int `json:"cells"`
	// Cursor goes back in those cells to before the first that was lost, and stays where it was in the others.
	Cursor Cursor `json:"cursor"`
}

// WithdrawalOf returns what an ErrCursorWithdrawn says, and false for any other error.
func WithdrawalOf(err error) (Withdrawal, bool) {
	if e, ok := errors.AsType[*Error](err); ok && e.withdrawal != nil {
		return *e.withdrawal, true
	}
	return Withdrawal{}, false
}

// Events reads one page of the wallet's events. It needs the scope events.
func (c *Client) Events(ctx context.Context, q EventQuery) (EventPage[Event], error) {
	return ReadEvents[Event](ctx, c, q)
}

// ReadEvents is like Client.Events, and decodes each event's JSON into an E. So it serves any application.
func ReadEvents[E any](ctx context.Context, c *Client, q EventQuery) (EventPage[E], error) {
	return do[EventPage[E]](ctx, c, c.eventsCall(q))
}

func (c *Client) eventsCall(q EventQuery) call {
	query := url.Values{"after": {string(q.After)}}
	if q.Cells != "" {
		query.Set("cells", q.Cells)
	}
	if q.Limit != 0 {
		query.Set("limit", strconv.Itoa(q.Limit))
	}
	wait := min(q.Wait, c.config.AttemptTimeout*3/4).Truncate(time.Second)
	if wait != 0 {
		query.Set("wait", strconv.Itoa(int(wait/time.Second)))
	}
	return call{method: http.MethodGet, path: "/v1/events?" + query.Encode(), heldFor: wait, stays: true}
}

const (
	// followWait is short, since a gateway that falls silent is given up only after it.
	followWait = time.Second
	// pollPause follows an empty page that no gateway has held, since the wait was under a second.
	pollPause = followWait / 4
	// pagesAhead are decoded side by side, since that takes longer than to fetch them.
	pagesAhead = 2
)

// Consume gives handle each page after q.After, until that fails or ctx ends. It goes on through any outage,
// and returns any other error, such as ErrCursorWithdrawn. A page comes about every second even if it is empty.
//
// To take each event exactly once, store the page's Cursor in the same transaction as its effects, and begin from that.
// The next few pages are fetched while handle runs.
func (c *Client) Consume(ctx context.Context, q EventQuery, handle func(EventPage[Event]) error) error {
	return ConsumeEvents(ctx, c, q, handle)
}

// ConsumeEvents is like Client.Consume, and decodes each event's JSON into an E.
func ConsumeEvents[E any](ctx context.Context, c *Client, q EventQuery, handle func(EventPage[E]) error) error {
	ctx, cancel := context.WithCancel(ctx)
	pages := make(chan func() (EventPage[E], error), pagesAhead)
	var failure error
	go func() {
		defer close(pages)
		failure = c.fetchEvents(ctx, q, func(raw rawEventPage) {
			decode := sync.OnceValues(func() (EventPage[E], error) {
				page := EventPage[E]{Cursor: raw.Cursor, Behind: raw.Behind}
				err := json.Unmarshal(raw.Events, &page.Events)
				return page, err
			})
			go func() { _, _ = decode() }() // The result is taken below.
			pages <- decode
		})
	}()
	defer func() {
		cancel()
		for decode := range pages {
			_, _ = decode() // It only waits for the goroutines.
		}
	}()
	for decode := range pages {
		page, err := decode()
		if err != nil {
			return fmt.Errorf("cellgate: decode an event: %w", err)
		} else if ctx.Err() != nil {
			return ctx.Err()
		} else if err := handle(page); err != nil {
			return err
		}
	}
	return failure
}

type rawEventPage struct {
	Events json.RawMessage
	Cursor Cursor
	Behind []int
}

func (c *Client) fetchEvents(ctx context.Context, q EventQuery, take func(rawEventPage)) error {
	wait := cmp.Or(q.Wait, followWait)
	for ctx.Err() == nil {
		q.Wait = wait
		if q.After == Now { // A repeat would mean a later instant, so that is fixed at once.
			q.Wait = 0
		}
		ask, pause := c.eventsCall(q), time.Duration(0)
		page, err := do[rawEventPage](ctx, c, ask)
		switch e, _ := errors.AsType[*Error](err); {
		case err == nil:
			if ask.heldFor == 0 && q.After != Now && !bytes.ContainsRune(page.Events, '{') {
				pause = pollPause
			}
			q.After = page.Cursor
			take(page)
		case !e.passing:
			if ctx.Err() == nil {
				return err
			}
		default:
			pause = maxBackoff
		}
		select {
		case <-time.After(pause):
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}
