package scenario

import (
	"fmt"
	"slices"
	"strings"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/check"
)

const slowestMoves = 3

// waits gives the longest write of a period, and then what planned moves cost their own cells.
// The first is often a slow host's doing, which the second tells apart.
func (r *report) waits(p period) {
	series := r.series(part{begin: int(p.begin), end: int(p.end)})
	if len(series) == 0 {
		return
	}
	longest := each(series, func(s check.Second) float64 { return s.LongestWrite.Seconds() })
	most := slices.Max(longest)
	r.line(" longest write %.2f s, answered at %d; a second's longest %s", most, slices.Index(longest, most), spread(longest, 2, func(s float64) float64 { return s }))
	if refused := slices.Max(each(series, func(s check.Second) float64 { return s.LongestUnknownEpoch.Seconds() })); refused > 0 {
		r.line(" longest refusal of an unknown epoch %.2f s", refused)
	}

	moves := where(r.events, func(e admin.Event) bool {
		return e.Cell != nil && e.State == cell.Isolated && e.Cause.Routine() && p.has(r.at(e)) && r.moveWait(e) > 0
	})
	if len(moves) == 0 {
		return
	}
	r.line(" planned moves' longest write %s: %s", spread(moves, 2, r.moveWait), strings.Join(each(top(moves, slowestMoves, r.moveWait), func(e admin.Event) string {
		around := period{r.at(e) - 1, r.at(e) + 1}
		return fmt.Sprintf("cell %d %.2f at %.1f, %s > %s", *e.Cell, r.moveWait(e), r.at(e)-p.begin,
			r.pair(*e.Cell, around.begin, around), r.pair(*e.Cell, around.end, around))
	}), "; "))
}

// moveWait is the longest wait, in seconds, of a cell's probes that may have met its move. It is zero if none did.
func (r *report) moveWait(move admin.Event) (longest float64) {
	for _, c := range where(r.traffic.Cells, func(c check.CellSummary) bool { return c.Cell == *move.Cell }) {
		for second := max(int(r.at(move)-0.25), 0); second <= min(int(r.at(move)+0.5), len(c.ProbeMillis)-1); second++ {
			longest = max(longest, float64(c.ProbeMillis[second])/1000)
		}
	}
	return longest
}
