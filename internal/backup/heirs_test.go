package backup

import (
	"reflect"
	"testing"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/period"
)

func TestARestoreWaitsForEachStandbyOfACellThatInherits(t *testing.T) {
	status := &admin.Status{Cells: []admin.Cell{
		{HomeStore: "a1", StandbyStore: "b1", SpareStore: "e1"},
		{HomeStore: "b1", StandbyStore: "c1", StandbyStores: []string{"c1", "d1"}},
		{HomeStore: "e1", StandbyStore: "a1"},
	}}
	var r Restore
	for id := range 2 {
		r.inherits[id].Periods = []*period.Period{{}}
	}
	want := map[string][]cell.ID{"a1": {0}, "b1": {0, 1}, "c1": {1}, "d1": {1}}
	if got := r.heirs(status); !reflect.DeepEqual(got, want) {
		t.Errorf("it asks %v, and not %v", got, want)
	}
}
