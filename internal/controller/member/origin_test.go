package member

import (
	"testing"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

func TestAStuckCellsRecordComesWithTheOtherCellsOrigin(t *testing.T) {
	c := newCluster(t)
	m := c.members[0]
	reports := []msg.Report{{Cell: 1, Boot: 1, Origin: 70}, {Cell: 2, Boot: 1, Origin: 40}}
	m.Step(c.now, msg.To(storeAt(1)), &msg.Beat{Boot: 1, Seq: uint64(c.now) + 1, Whole: true, Reports: reports})
	for _, r := range []cell.Record{{Stuck: true}, {Forced: 9}} {
		if got := m.recordsMessage([]cell.Record{r}).(*msg.Records).Origin; got != 70 {
			t.Errorf("%+v comes with origin %d", r, got)
		}
	}
}
