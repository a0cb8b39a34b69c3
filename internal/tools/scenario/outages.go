package scenario

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/check"
)

// cellOutage is one fault's effect on a cell, at the surviving site where it was worst.
type cellOutage struct {
	check.CellOutage
	id        cell.ID
	wait, gap float64
	from      float64
	// first is the time until every site had written once.
	first float64
	// site has the longest gap, and waitSite the longest wait.
	site, waitSite string
}

func (r *report) outage(step Step, fault int) {
	var cells []cellOutage
	for _, c := range r.traffic.Cells {
		o := cellOutage{CellOutage: c.Faults[fault], id: c.Cell}
		for site, w := range o.Sites {
			o.first = max(o.first, cmp.Or(w.First, w.Length).Seconds())
			if w.Length.Seconds() >= o.wait {
				o.wait, o.waitSite = w.Length.Seconds(), site
			}
			if w.Gap.Seconds() >= o.gap {
				o.gap, o.from, o.site = w.Gap.Seconds(), w.GapFrom.Seconds(), site
			}
		}
		if len(o.Sites) > 0 {
			cells = append(cells, o)
		}
	}
	gap := func(o cellOutage) float64 { return o.gap }
	r.ranks("gap", each(cells, gap))
	describe := func(o cellOutage, p period) string {
		return fmt.Sprintf("%s; %s; late %.2f", strings.Join(distinct([]string{r.pair(o.id, p.begin, p), r.pair(o.id, p.end, p)}), " > "),
			cmp.Or(counted(o.Codes), "none failed"), o.Late.Seconds())
	}
	for _, o := range top(cells, slowestCells, gap) {
		r.line("  cell %d: %.2f from %.1f via %s; %s", o.id, o.gap, o.from-float64(step.At), o.site, describe(o, period{o.from, o.from + o.gap}))
	}
	if step.Do == "outside" { // A wait counts from the fault's instant, which is then unknown.
		return
	}
	moved := where(cells, func(o cellOutage) bool {
		return slices.ContainsFunc(r.events, func(e admin.Event) bool {
			return e.Cell != nil && *e.Cell == o.id && e.State == cell.Isolated && period{float64(step.At), float64(step.At) + o.first}.has(r.at(e))
		})
	})
	r.line(" first write of the %d cells that waited for a move: %s", len(moved), progress(moved, func(o cellOutage) float64 { return o.first }))
	wait := func(o cellOutage) float64 { return o.wait }
	r.ranks("wait", each(cells, wait))
	for _, o := range top(cells, slowestCells, wait) {
		at := float64(step.At)
		stages := r.stages(o.id, period{at, at + o.first})
		if o.wait > o.first {
			stages += fmt.Sprintf(" + %.2f until none failed", o.wait-o.first)
		}
		r.line("  cell %d: %.2f via %s = %s; %s", o.id, o.wait, o.waitSite, stages, describe(o, period{at, at + o.wait}))
	}
}

func (r *report) ranks(what string, values []float64) {
	slices.Sort(values)
	if len(values) == 0 {
		return
	}
	ranks := fmt.Sprintf("slowest %.2f", values[len(values)-1])
	for _, rank := range []struct {
		name string
		nth  int
	}{{"10th", 10}, {"51st", 51}, {"100th", 100}, {"fastest", len(values)}} {
		if rank.nth <= len(values) {
			ranks += fmt.Sprintf(", %s %.2f", rank.name, values[len(values)-rank.nth])
		}
	}
	r.line(" cells' longest %s: %s", what, ranks)
}

// pair names a cell's home and standby at a time, each with how busy its host was in a period.
func (r *report) pair(id cell.ID, at float64, p period) string {
	stores := []string{"?"}
	if int(id) < len(r.before.Cells) {
		stores = []string{r.before.Cells[id].HomeStore, r.before.Cells[id].StandbyStore}
	}
	for _, e := range r.events {
		if e.Cell != nil && *e.Cell == id && r.at(e) <= at && (e.State == cell.Open || e.State == cell.Serving) {
			stores = []string{e.Home, e.Standby}
		}
	}
	return strings.Join(each(stores, func(name string) string {
		for _, n := range where(r.nodes, func(n Node) bool { return n.Name == name }) {
			if host := r.usage[n.Host].host(p); host != nil {
				return fmt.Sprintf("%s(%.0f)", short(name), host["busy"])
			}
		}
		return short(name)
	}), "+")
}

// stages divides a cell's wait by the controller's last decisions within it.
func (r *report) stages(id cell.ID, wait period) string {
	var stages []string
	since := wait.begin
	for _, state := range []cell.State{cell.Isolated, cell.Open} {
		decided := where(r.events, func(e admin.Event) bool {
			return e.Cell != nil && *e.Cell == id && e.State == state && period{since, wait.end}.has(r.at(e))
		})
		if len(decided) > 0 {
			at := r.at(decided[len(decided)-1])
			stages, since = append(stages, fmt.Sprintf("%.2f to %s", at-since, state)), at
		}
	}
	return strings.Join(append(stages, fmt.Sprintf("%.2f to a write", wait.end-since)), " + ")
}
