package examples_test

import (
	"encoding/json"
	"os"
	"strings"
	"testing"

	"github.com/ferrowise/cellgate/internal/tools/knownbug"
)

// Without a leader, a query that is joined with cellgate_controller_leading has no value, and its panel keeps its base colour.
func TestTheDashboardShowsAnOutageWithoutALeader(t *testing.T) {
	if knownbug.Shows(t, `has no value without a leader`) {
		return
	}
	var dashboard struct {
		Panels []struct {
			Title   string
			Targets []struct{ Expr string }
		}
	}
	if err := json.Unmarshal(must(os.ReadFile("grafana/dashboard.json")), &dashboard); err != nil {
		t.Fatal(err)
	}
	for _, panel := range dashboard.Panels {
		if panel.Title != "Outages" {
			continue
		}
		if query := panel.Targets[0].Expr; strings.Contains(query, "cellgate_controller_leading") && !strings.Contains(query, "absent(") {
			t.Errorf("%s has no value without a leader", query)
		}
		return
	}
	t.Error("no panel counts outages")
}
