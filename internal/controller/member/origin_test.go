package member

import (
	"testing"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/cell/celltest"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

func TestTheOriginOutlastsItsStoreAndAllButOneMembersFolder(t *testing.T) {
	c := newCluster(t)
	allTell := func() bool {
		for site, m := range c.members {
			if m.recordsMessage(nil).(*msg.Records).Origin != 70 || c.origins[site] != 70 {
				return false
			}
		}
		return true
	}
	// One member hears it, once. The store's next beat has none.
	reports := []msg.Report{{Cell: 1, Boot: 1, Origin: 70}, {Cell: 2, Boot: 1, Origin: 40}}
	c.members[0].Step(c.now, msg.To(storeAt(1)), &msg.Beat{Boot: 1, Reports: reports})
	c.await("every member tells and has saved the origin", allTell)

	c.origins = [celltest.Sites]cell.Epoch{1: 40, 3: 70}
	c.restart(0, 1, 2, 3, 4)
	c.await("every member has it again", allTell)
}
