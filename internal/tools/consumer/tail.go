package consumer

import (
	"context"
	"fmt"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/ferrowise/cellgate/client"
	"github.com/ferrowise/cellgate/internal/tools/check"
)

// Tailed is what Tail saw. It travels between hosts as JSON.
type Tailed struct {
	// Delays are from each write's time, which is before its commit, until its event came.
	Delays check.Histogram `json:"delays"`
	// Faults counts the entries that did not follow their account's last one, and Fault tells of the first.
	Faults int    `json:"faults"`
	Fault  string `json:"fault,omitempty"`
}

// Tail follows some cells from now until ctx ends, for a run that is too large for a Consumer.
// It finds a gap, a repeat or disorder between an account's entries, but compares nothing with the ledgers.
func Tail(ctx context.Context, via *client.Client, cells string) (t Tailed, _ error) {
	versions := map[uint64]uint64{} // It has no pointers, so that it does not pause the load beside it.
	err := via.Consume(ctx, client.EventQuery{After: client.Now, Cells: cells, Limit: pageEvents}, func(page client.EventPage[client.Event]) error {
		t.take(page.Events, versions, time.Now())
		return nil
	})
	if ctx.Err() != nil {
		return t, nil
	}
	return t, fmt.Errorf("a consumer of events: %w", err)
}

func (t *Tailed) take(events []client.Event, versions map[uint64]uint64, now time.Time) {
	for _, e := range events {
		t.Delays.Record(now.Sub(e.Time))
		if e.Version == 0 {
			continue // It is no entry.
		}
		account := xxhash.Sum64String(e.Account)
		if last, seen := versions[account]; seen && e.Version != last+1 {
			t.Add(Tailed{Faults: 1, Fault: fmt.Sprintf("version %d of %s came after %d", e.Version, e.Account, last)})
		}
		versions[account] = e.Version
	}
}

// Add joins what another saw.
func (t *Tailed) Add(other Tailed) {
	t.Delays.Add(other.Delays)
	if t.Faults == 0 {
		t.Fault = other.Fault
	}
	t.Faults += other.Faults
}

// Err reports any faults.
func (t Tailed) Err() error {
	if t.Faults == 0 {
		return nil
	}
	return fmt.Errorf("%d events were out of place: %s", t.Faults, t.Fault)
}

func (t Tailed) String() string {
	ms := func(q float64) int64 { return t.Delays.Quantile(q).Milliseconds() }
	return fmt.Sprintf("events: %d, of which %d out of place; delay p50 %d ms, p99 %d ms, longest %d ms", t.Delays.Total(), t.Faults, ms(0.5), ms(0.99), ms(1))
}
