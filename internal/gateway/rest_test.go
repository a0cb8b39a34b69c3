package gateway

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

// pageAccounts returns the bytes that the page window expects, and whether all its accounts are at zero.
func (r *rig) pageAccounts() (expected int, atRest bool) {
	r.shards.First.Step(func(d *dispatcher, _ time.Duration) {
		w := &d.pages
		expected = w.answering.out + w.waiting.out
		atRest = w.answering.out == 0 && w.waiting.out == 0 && !w.queued() && d.owing() == 0
		for _, c := range w.cells {
			atRest = atRest && c.out == 0
		}
	})
	return expected, atRest
}

// Each row ends the pages that fill the window, and those queued behind them, in its own way.
func TestPageWindowCountsNoBytesAtRest(t *testing.T) {
	long.Test(t)
	for name, c := range map[string]struct {
		timeoutMillis int
		end           func(r *rig, hangUp func())
	}{
		"served":    {60_000, func(r *rig, _ func()) { r.spoil(nil) }},
		"timed out": {2000, func(*rig, func()) {}},
		"hung up":   {60_000, func(_ *rig, hangUp func()) { hangUp() }},
		"stuck":     {60_000, func(r *rig, _ func()) { r.move(6, cell.Isolated, true) }},
		"moved": {60_000, func(r *rig, _ func()) {
			r.move(6, cell.Isolated, false)
			r.spoil(nil)
			r.move(9, cell.Serving, false)
		}},
		"panicked": {2000, func(r *rig, _ func()) {
			r.shards.First.Step(func(*dispatcher, time.Duration) { panic("a fault in routing") })
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, Options{})
			r.spoil(func(*msg.Reply) bool { return false })
			var closers []func() error
			for i := range 100 {
				head := strings.Replace(r.head(0), deposit, fmt.Sprintf("GET /v1/accounts/user-%d/entries?limit=%d", i%10, 900+i), 1)
				head = strings.Replace(head, "Ms: 60000", fmt.Sprint("Ms: ", c.timeoutMillis), 1)
				closers = append(closers, r.dial(t, head).Close)
			}
			eventually(t, "pages are asked for", func() bool { expected, _ := r.pageAccounts(); return expected > 0 })
			c.end(r, func() {
				for _, hangUp := range closers {
					_ = hangUp()
				}
			})
			eventually(t, "every account is at zero", func() bool { _, atRest := r.pageAccounts(); return atRest })
		})
	}
}
