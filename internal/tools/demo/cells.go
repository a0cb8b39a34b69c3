package demo

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// moveOrder is the order in which a move passes through the states.
var moveOrder = []cell.State{cell.Isolated, cell.CatchingUp, cell.Promoted, cell.Open, cell.Serving}

// pairedIn counts the cells whose home, and those whose standby, is in a site.
func pairedIn(status *admin.Status, site string) (homed, backed int) {
	for _, c := range status.Cells {
		switch site {
		case c.Home:
			homed++
		case c.Standby:
			backed++
		}
	}
	return homed, backed
}

// homes says how many cells each site is home to.
func homes(status *admin.Status) string {
	var counts []string
	for _, site := range siteNames {
		homed, _ := pairedIn(status, site)
		counts = append(counts, fmt.Sprint(site, " ", homed))
	}
	return strings.Join(counts, ", ")
}

// away counts the cells whose pair is not what it was.
func away(before, now *admin.Status) (n int) {
	for i, c := range now.Cells {
		if was := before.Cells[i]; c.Home != was.Home || c.Standby != was.Standby {
			n++
		}
	}
	return n
}

// movesSince returns the controller's own log of the moves made since a status.
// No polling could show them all: some states last less than a millisecond.
func (s *show) movesSince(ctx context.Context, before *admin.Status) ([]admin.Event, error) {
	events, err := s.Admin.Events(ctx, 0)
	if err != nil {
		return nil, fmt.Errorf("read the log of moves: %w", err)
	}
	return slices.DeleteFunc(events, func(e admin.Event) bool {
		return e.Cell == nil || e.Epoch <= before.Cells[*e.Cell].Epoch
	}), nil
}

// passage is when the cells entered one state.
type passage struct {
	cells       int
	first, last time.Time
}

// passageOf takes the first time that each cell entered a state. The events
// must be in order.
func passageOf(state cell.State, events []admin.Event) (p passage) {
	var moving, counted [cell.Count]bool
	for _, e := range events {
		// A serving cell that only gets a new spare has not moved.
		moving[*e.Cell] = moving[*e.Cell] || e.State == cell.Isolated
		if e.State != state || !moving[*e.Cell] || counted[*e.Cell] {
			continue
		}
		counted[*e.Cell] = true
		p.cells++
		if p.cells == 1 {
			p.first = e.Time
		}
		p.last = e.Time
	}
	return p
}
