package node

import (
	"testing"

	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// Their successors are not ready until stores have the file.
func TestTheLastGatewaysDoNotDrainOnOneMembersWord(t *testing.T) {
	x := newTheft(t)
	n := start(t, fileIn(x.old), "a-gateway-1", cell.RoleGateway, Options{})
	for i := range x.spec.Sites {
		x.spec.Sites[i].Gateways = []config.Host{{Host: "127.0.0.2"}}
	}
	next, err := config.Init(x.spec, x.folder, config.Changes{})
	if err != nil {
		return // To refuse the change is as good.
	}
	must(t, n.LearnRoster(x.roster(next)))
	if n.Config().Drains(n.Credentials().Certificate.Leaf) {
		t.Error("no gateway is left")
	}
}
