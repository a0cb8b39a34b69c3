package rollout

import (
	"strings"
	"testing"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

func TestAnUnindexedCopyDoesNotStandInForAWave(t *testing.T) {
	copies := []admin.Copy{{Store: "a", Complete: true}, {Store: "b", Complete: true}, {Store: "c", Complete: true}}
	s := &admin.Status{Leader: "m", Member: "m", Cells: []admin.Cell{{Copies: copies}}}
	r, w := new(rollout), wave{config.Node{Name: "a", Role: cell.RoleStore}}
	if why := r.needed(s, w); why != "" {
		t.Error("with three ready copies:", why)
	}
	copies[2].Unindexed = true
	if why := r.needed(s, w); !strings.Contains(why, "ready copies") {
		t.Errorf("with one that is unindexed: %q", why)
	}
}
