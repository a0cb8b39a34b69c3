package verify

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/verify/audit"
	"github.com/ferrowise/cellgate/wallet/service"
)

// soundRun has every cell on a, b and c, with equal copies.
func soundRun() *run {
	r := &run{rules: service.App.Audit, first: new(admin.Status), marked: new(admin.Status), last: new(admin.Status)}
	for _, name := range []string{"a", "b", "c"} {
		r.parties = append(r.parties, &party{store: name, marks: make([]cell.Mark, cell.Count)})
	}
	for id := range cell.Count {
		for _, s := range []*admin.Status{r.first, r.marked, r.last} {
			s.Cells = append(s.Cells, admin.Cell{Cell: cell.ID(id), Epoch: 5, HomeStore: "a", Copies: []admin.Copy{{Store: "a", Verified: true}}})
		}
		for _, p := range r.parties {
			p.order.Cells, p.findings = append(p.order.Cells, id), append(p.findings, audit.Finding{Digest: "same"})
		}
		r.parties[0].findings[id].Summary = fmt.Appendf(nil, `{"cell":%d}`, id)
	}
	return r
}

func TestOnlyARunThatReadEveryCopyIsSound(t *testing.T) {
	skip := func(r *run, store int) { r.parties[store].findings[7] = audit.Finding{Skipped: "not that far"} }
	for name, c := range map[string]struct {
		change       func(*run)
		want         Verdict
		exact, again bool
	}{
		"nothing":                 {func(*run) {}, Sound, true, false},
		"a spare is behind":       {func(r *run) { skip(r, 2) }, Partial, true, false},
		"a move drops the spare":  {func(r *run) { skip(r, 2); r.last.Cells[7].Epoch++ }, Partial, true, true},
		"a move fills the spare":  {func(r *run) { r.first.Cells[7].FillingSpare = true }, Partial, true, true},
		"a move drops two copies": {func(r *run) { skip(r, 1); skip(r, 2); r.last.Cells[7].Epoch++ }, Partial, true, true},
		"a move drops the count":  {func(r *run) { skip(r, 0); r.last.Cells[7].Epoch++ }, Partial, false, true},
		"a store is lost":         {func(r *run) { skip(r, 2); r.last.Cells[7].Epoch++; r.parties[2].err = errors.New("dead") }, Partial, true, false},
		"the home has restarted":  {func(r *run) { r.first.Cells[7].Copies[0].Verified = false }, Partial, false, false},
		"the cell is closed":      {func(r *run) { r.marked.Cells[7].Closed = true }, Partial, false, false},
		"messages are held up":    {func(r *run) { r.last.Nodes = []admin.Node{{Stalls: []admin.Stall{{From: 1, To: 2}}}} }, Stalled, true, false},
		"a force is not signed":   {func(r *run) { r.last.Cells[7].Force = &cell.Force{Epoch: 9} }, Forced, false, false},
		"the members forget it":   {func(r *run) { r.first.Cells[7].Force, r.last.Cells[7] = &cell.Force{Epoch: 4}, admin.Cell{Cell: 7} }, Forced, false, false},
	} {
		r := soundRun()
		c.change(r)
		if got := r.judge(time.Time{}, [cell.Count]cell.Mark{}); got.Verdict != c.want || got.Exact != c.exact || got.spoiltByMove() != c.again {
			t.Errorf("%s: %s, exact %t, run again %t", name, got.Verdict, got.Exact, got.spoiltByMove())
		}
	}
}
