package verify

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/verify/audit"
)

func TestLossesNameWhatWasLostAndNothingElse(t *testing.T) {
	force := func(epoch cell.Epoch, kept cell.Position) cell.Force {
		return cell.Force{Epoch: epoch, Kept: cell.Mark{Epoch: 5, Position: kept}}
	}
	// loss is a store's log through last, in which the entries at some positions could be read.
	loss := func(f cell.Force, last cell.Position, readable ...cell.Position) []audit.Loss {
		l := audit.Loss{Force: f, Last: cell.Mark{Epoch: 5, Position: last}, Unlisted: uint64(last-f.Kept.Position) - uint64(len(readable))}
		for _, p := range readable {
			mark, _ := json.Marshal(cell.Mark{Epoch: 5, Position: p})
			l.Listed, l.Writes = append(l.Listed, audit.Run{After: p - 1, Last: p}), append(l.Writes, audit.LostWrite{"mark": mark})
		}
		return []audit.Loss{l}
	}
	onward := func(epoch cell.Epoch) cell.Force {
		return cell.Force{Epoch: epoch, Kept: cell.Mark{Epoch: epoch - 5, Position: 8}}
	}
	first := force(9, 3)
	for name, c := range map[string]struct {
		forces []cell.Force
		a, b   []audit.Loss
		want   string
	}{
		"a short log hides no gap in a long one": {[]cell.Force{first}, loss(first, 4, 4), loss(first, 9, 8, 9), "force 9: 4 8 9, 3 unlisted;"},
		"two logs fill each other's gaps":        {[]cell.Force{first}, loss(first, 7, 6, 7), loss(first, 6, 4, 5, 6), "force 9: 4 5 6 7, 0 unlisted;"},
		"an unreadable entry is counted":         {[]cell.Force{first}, loss(first, 7, 4, 5, 7), loss(first, 4, 4), "force 9: 4 5 7, 1 unlisted;"},
		"the force was overtaken":                {[]cell.Force{}, loss(first, 5, 4, 5), nil, ""},
		"a later plan kept it all":               {[]cell.Force{force(12, 5)}, loss(first, 5, 4, 5), nil, ""},
		"a later plan kept some":                 {[]cell.Force{force(12, 4)}, loss(first, 5, 4, 5), nil, "force 12: 5, 0 unlisted;"},
		"a second force went back":               {[]cell.Force{first, force(20, 5)}, loss(first, 6, 4, 5, 6), nil, "force 9: 6, 0 unlisted;"},
		"the record does not say what was kept":  {[]cell.Force{{Epoch: 9}}, loss(cell.Force{Epoch: 9}, 3, 2, 3), nil, "force 9:, 0 unlisted;"},
		"two more forces have followed":          {[]cell.Force{onward(20), onward(30)}, loss(first, 4, 4), nil, "force 9: 4, 0 unlisted;"},
	} {
		status := &admin.Status{Cells: []admin.Cell{{Forces: c.forces}}, Stores: []admin.Store{{Name: "a"}, {Name: "b"}}}
		got := ""
		for _, f := range gather(status, [][]audit.Loss{c.a, c.b}, make([]error, 2)).Forces {
			got += fmt.Sprintf("force %d:", f.Epoch)
			for _, w := range f.Writes {
				mark, _ := w.Mark()
				got += fmt.Sprint(" ", mark.Position)
			}
			got += fmt.Sprintf(", %d unlisted;", f.Unlisted)
		}
		if got != c.want {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}
