package verify

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"testing"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/verify/audit"
	"github.com/ferrowise/cellgate/kv"
)

// forkedStore is a cluster of one store, which is a cell's home and has set an older state of it aside.
type forkedStore struct {
	Cluster
	audit.Copies
	auditor     *audit.Auditor
	live, aside fork
}

type fork struct {
	rows    kv.Memory
	applied cell.Mark
}

func (f fork) Applied() cell.Mark { return f.applied }
func (fork) PeriodIDs() []string  { return nil }

func (f fork) ScanAbove(_ int, from, to []byte, visit func(key, value []byte) bool) error {
	return f.rows.Scan(from, to, visit)
}

func (s *forkedStore) Survey(_ cell.ID, aside bool, read func(audit.Surveyable) error) error {
	if aside {
		return read(s.aside)
	}
	return read(s.live)
}

func (*forkedStore) Status(context.Context) (*admin.Status, error) {
	return &admin.Status{Cells: []admin.Cell{{HomeStore: "a"}}, Stores: []admin.Store{{Name: "a", Alive: true}}}, nil
}

func (s *forkedStore) AskStore(_ context.Context, _, _ string, order, report any) error {
	encoded, _ := json.Marshal(order)
	return json.Unmarshal(s.auditor.Take(encoded), report)
}

func TestASearchOfTwoStatesFindsExactlyTheRowsThatWereLost(t *testing.T) {
	tables := []cellgate.Table{{Columns: []string{"key"}, Prefix: "r", AppendOnly: true, Row: func(key, _ []byte) ([]any, error) { return []any{string(key)}, nil }}}
	s := &forkedStore{live: fork{rows: kv.Memory{}}, aside: fork{rows: kv.Memory{"q": {1}, "s": {1}}}}
	s.auditor = audit.NewAuditor(nil, s, audit.OpenLosses(t.TempDir(), tables, nil))
	var want []string
	for i := range 50_000 { // several stretches, which end at other keys in the two states
		key := fmt.Sprintf("r%05d", i)
		switch s.live.rows[key] = []byte{1}; {
		case i%4 == 1: // written since
		case i%100 == 0:
			s.aside.rows[key], want = []byte{2}, append(want, key)
		case i%50 == 0:
			delete(s.live.rows, key)
			s.aside.rows[key], want = []byte{1}, append(want, key)
		default:
			s.aside.rows[key] = []byte{1}
		}
	}
	force := cell.Force{Epoch: 9, Kept: cell.Mark{Epoch: 5, Position: 3}}
	before, given, after := force.Kept, cell.Mark{Epoch: 5, Position: 2000}, cell.Mark{Epoch: 11, Position: 7}
	for name, c := range map[string]struct {
		aside, live cell.Mark
		want        []string
	}{
		"the two sides of the force":      {given, after, want},
		"a later state was set aside":     {after, after, nil},
		"the home has yet to be refilled": {given, before, nil},
	} {
		s.aside.applied, s.live.applied = c.aside, c.live
		l := &Losses{Forces: []Force{{Force: force, lineage: cell.LineageOf(force.Kept)}}}
		f := &l.Forces[0]
		f.add("a", audit.Loss{Force: force, Last: given, Unlisted: uint64(given.Position - force.Kept.Position)})
		f.count()
		if err := l.SearchStates(t.Context(), s, tables); err != nil {
			t.Fatal(err)
		}
		var got []string
		for _, w := range f.Writes {
			got = append(got, string(w["key"][1:len(w["key"])-1]))
		}
		if !slices.Equal(got, c.want) || (f.Unlisted == 0) != (c.want != nil) || f.Complete() {
			t.Errorf("%s: %d rows of %d, %d unlisted, %v", name, len(got), len(c.want), f.Unlisted, f.Unsearched)
		}
	}
}
