package lab

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/admin"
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
