package command

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/backup"
)

// maxFlightsShown and maxFlightsKept bound the rows in a restore's text and in its JSON. An export has all.
const maxFlightsShown, maxFlightsKept = 50, 100_000

// flights is the messages that a cut had unsettled.
type flights struct {
	Table   string   `json:"table"`
	Count   int      `json:"count"`
	Columns []string `json:"columns"`
	Rows    [][]any  `json:"rows"`
	// Unreadable counts the rows that the application could not show.
	Unreadable int `json:"unreadable,omitempty"`
}

// watchFlights has a restore list them. It returns nil if the application has no table of them.
func watchFlights(app cellgate.App, restore *backup.Restore) *flights {
	i := slices.IndexFunc(app.Tables, func(t cellgate.Table) bool { return t.InFlight })
	if i < 0 {
		return nil
	}
	table := app.Tables[i]
	f := &flights{Table: table.Name, Columns: table.Columns, Rows: [][]any{}}
	restore.Prefix, restore.Found = table.Prefix, func(key, value []byte) {
		row, err := table.Row(key, value)
		switch {
		case err != nil: // That is no reason to restore nothing.
			f.Unreadable++
		case row != nil:
			f.Count++
			if len(f.Rows) < maxFlightsKept {
				f.Rows = append(f.Rows, row)
			}
		}
	}
	return f
}

// print takes the file of the cluster's archive key, if it has one.
func (f *flights) print(w io.Writer, cut cutTaken, keyFile string) {
	if f.Unreadable > 0 {
		fmt.Fprintf(w, "%d messages in flight cannot be read; run `verify`\n", f.Unreadable)
	}
	if f.Count == 0 {
		fmt.Fprintln(w, "nothing was in flight at the cut")
		return
	}
	which := "--at " + cut.Latest.Format(timeLayout)
	if len(cut.Lost) > 0 {
		which = "--partial" // A time selects only among the sound cuts.
	}
	if keyFile != "" {
		which += " --archive-key " + keyFile
	}
	fmt.Fprintf(w, "%d in flight at the cut, which may now end otherwise than they did; `export %s --from URL %s --format jsonl` gives them all\n", f.Count, f.Table, which)
	slices.SortFunc(f.Rows, func(a, b []any) int { return strings.Compare(fmt.Sprint(a[0]), fmt.Sprint(b[0])) })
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
