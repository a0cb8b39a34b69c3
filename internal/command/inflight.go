package command

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/backup"
	"github.com/ferrowise/cellgate/internal/backup/archive"
)

// maxFlightsShown and maxFlightsKept bound the rows in a restore's text and in its JSON. An export has all.
const maxFlightsShown, maxFlightsKept = 50, 100_000

// flights is the messages that a cut had unsettled.
type flights struct {
	Table   string   `json:"table"`
	Count   int      `json:"count"`
	Columns []string `json:"columns"`
	Rows    [][]any  `json:"rows"`
}

// listFlights returns nil if the application has no table of them.
func listFlights(ctx context.Context, app cellgate.App, a *archive.Archive, m *archive.Manifest) (*flights, error) {
	i := slices.IndexFunc(app.Tables, func(t cellgate.Table) bool { return t.InFlight })
	if i < 0 {
		return nil, nil
	}
	table, whole := app.Tables[i], app.Tables[i].Row
	f := &flights{Table: table.Name, Columns: table.Columns, Rows: [][]any{}}
	var mu sync.Mutex
	table.Row = func(key, value []byte) ([]any, error) {
		row, err := whole(key, value)
		mu.Lock()
		defer mu.Unlock()
		if row != nil {
			f.Count++
		}
		if row != nil && len(f.Rows) < maxFlightsKept {
			f.Rows = append(f.Rows, row)
		}
		return nil, err
	}
	export := backup.Export{Archive: a, Table: table, Format: backup.JSONLines, Out: io.Discard, Note: func(string) {}}
	err := export.At(ctx, m)
	slices.SortFunc(f.Rows, func(a, b []any) int { return strings.Compare(fmt.Sprint(a...), fmt.Sprint(b...)) })
	return f, err
}

func (f *flights) print(w io.Writer, cut cutTaken) {
	if f.Count == 0 {
		fmt.Fprintln(w, "nothing was in flight at the cut")
		return
	}
	fmt.Fprintf(w, "%d in flight at the cut, which may now end otherwise than they did; `export %s --at %s --format jsonl` gives them all\n", f.Count, f.Table, cut.Latest.Format(timeLayout))
	fmt.Fprintln(w, strings.ToUpper(strings.Join(f.Columns, "\t")))
	for _, row := range f.Rows[:min(len(f.Rows), maxFlightsShown)] {
		for _, value := range row {
			fmt.Fprintf(w, "%#v\t", value)
		}
		fmt.Fprintln(w)
	}
	if f.Count > maxFlightsShown {
		fmt.Fprintf(w, "and %d more\n", f.Count-maxFlightsShown)
	}
}
