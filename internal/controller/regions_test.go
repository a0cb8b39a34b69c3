package controller

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

func TestAStoreOutsideARegionIsNamedUntilItSaysThatItHasNoRow(t *testing.T) {
	var ours, others cell.Set
	ours.Put(9, true)
	others.Put(10, true)
	for name, test := range map[string]struct {
		traces                 *cell.Set
		silent, named, holdsUp bool
	}{
		"it has rows":                 {&ours, false, true, true},
		"it has none":                 {&others, false, false, false},
		"it had none, and is down":    {&others, true, false, false},
		"it never said, and is down":  {nil, true, true, true},
		"it runs, and has never said": {nil, false, true, false},
	} {
		const store = "b-store-1"
		region := admin.Region{Region: cell.Region{Name: "eu", First: 8, Cells: 2}}
		noteRemains(&region, store, test.traces, test.silent)
		status := admin.Status{Member: "a", Leader: "a", Regions: []admin.Region{region}}
		named := slices.ContainsFunc(status.Diagnose(), func(f admin.Finding) bool { return f.Code == "outside_region" && strings.Contains(f.Detail, store) })
		if holdsUp := strings.Contains(fmt.Sprint(status.SafeToRestart()), store); named != test.named || holdsUp != test.holdsUp {
			t.Errorf("%s: named is %v, and holds up restarts %v", name, named, holdsUp)
		}
	}
}
