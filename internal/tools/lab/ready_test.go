package lab

import (
	"context"
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/controller/failover/wait"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

func TestCellsAreAtRestOnlyWhenNoneIsAboutToMove(t *testing.T) {
	var (
		home   = admin.Cell{State: cell.Serving, Settled: true}
		away   = admin.Cell{State: cell.Serving}
		moving = admin.Cell{State: cell.Open, Moving: true}
		closed = admin.Cell{State: cell.Serving, Closed: true}
	)
	type look struct {
		at        time.Duration
		lastEvent uint64
		cell      admin.Cell
		atRest    bool
	}
	for name, looks := range map[string][]look{
		"a calm lab is not waited for": {{0, 1, home, true}},
		"a failback is":                {{0, 1, away, false}, {time.Second, 2, moving, false}, {2 * time.Second, 3, home, true}},
		"a pause in it is no rest":     {{0, 1, away, false}, {restFor, 6, away, false}, {restFor + time.Second, 6, away, false}},
		"nor is a long move":           {{0, 1, moving, false}, {restFor, 1, moving, false}},
		"nor an outage":                {{0, 1, away, false}, {time.Second, 1, closed, false}, {restFor, 1, away, false}},
		"a held cell may stay away":    {{0, 1, away, false}, {restFor, 1, away, true}},
	} {
		var cells rest
		for _, l := range looks {
			status := &admin.Status{Leader: "a", Member: "a", LastEvent: l.lastEvent, Cells: []admin.Cell{home, l.cell}}
			if err := cells.check(time.Unix(1, 0).Add(l.at), status); (err == nil) != l.atRest {
				t.Errorf("%s: at %v, check returned %v", name, l.at, err)
			}
		}
	}
}

// After a restart, the controller may at first say that a disputed cell serves.
func TestADisputeThatShowsDuringTheProbesEndsThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), upPatience)
		defer cancel()
		began, probed := time.Now(), false
		watch := func(ctx context.Context, test func(*admin.Status) error) error {
			return retry(ctx, statusInterval, func() error {
				c := admin.Cell{Cell: 17, State: cell.Serving}
				if time.Since(began) > time.Second {
					c.Closed, c.Wait, c.Remedy = true, wait.Disputed, "discard a copy"
				}
				return test(&admin.Status{Leader: "a", Member: "a", Cells: []admin.Cell{c}})
			})
		}
		var callers service
		serves := func(s *admin.Status) error {
			if s.CheckCells() == nil { // It has no gateways.
				return nil
			}
			return callers.check(time.Now(), s)
		}
		err := probeWhileWatching(ctx, watch, serves, func(ctx context.Context) error {
			probed = true
			return retry(ctx, probeInterval, func() error { return errors.New("cell_unavailable") })
		})
		if !probed || err == nil || !strings.Contains(err.Error(), "cell 17 is disputed") || time.Since(began) > 2*disputePatience {
			t.Errorf("probed: %t; after %v the wait ends with %v", probed, time.Since(began), err)
		}
	})
}
