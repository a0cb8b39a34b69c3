package controller

import (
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
		traces *cell.Set
		silent bool
		want   string
	}{
		"it has rows":                 {&ours, false, "risk outside_region"},
		"it has none":                 {&others, false, ""},
		"it had none, and is down":    {&others, true, ""},
		"it never said, and is down":  {nil, true, "risk outside_region"},
		"it runs, and has never said": {nil, false, "notice region_unchecked"},
	} {
		region := admin.Region{Region: cell.Region{Name: "eu", First: 8, Cells: 2}}
		noteRemains(&region, "b-store-1", test.traces, test.silent)
		status, got := admin.Status{Member: "a", Leader: "a", Regions: []admin.Region{region}}, ""
		for _, f := range status.Diagnose() {
			if strings.Contains(f.Detail, "b-store-1") {
				got += string(f.Severity) + " " + f.Code
			}
		}
		if got != test.want {
			t.Errorf("%s: the finding is %q, want %q", name, got, test.want)
		}
	}
}
