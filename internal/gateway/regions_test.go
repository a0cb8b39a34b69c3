package gateway

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/wallet/service"
)

func TestAnImportsAccountsShareACellByTheClustersRegions(t *testing.T) {
	euAndRest := cellgate.Regions{{Name: "eu", Cells: 1}, {First: 1, Cells: 255}}
	for _, test := range []struct {
		regions cellgate.Regions
		second  string
		refused bool
	}{{euAndRest, "eu:bob", false}, {euAndRest, "bob", true}, {nil, "eu:bob", true}} {
		// A program may have asked for the App without regions before it knew the cluster's.
		for i, app := range []cellgate.App{service.App, service.App.In(nil)} {
			a := newAPI(app.In(test.regions))
			r := newRequest(a, []byte("/v1/admin/import"), fmt.Appendf(nil, `{"accounts":[{"id":"eu:ada","balance":5},{"id":%q,"balance":5}]}`, test.second))
			_, _, p := r.parse(a.find(&r.path, []byte("POST")), test.regions)
			if (p != nil) != test.refused || p != nil && !strings.Contains(p.Detail, "one cell") {
				t.Errorf("app %d with %+v gave %+v", i, test, p)
			}
		}
	}
}
