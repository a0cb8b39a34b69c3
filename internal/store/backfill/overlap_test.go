package backfill

import (
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// Each row holds up one end at the sync of a file that every snapshot has, and counts those that reach it.
func TestTinyCopiesWaitForTheDiskTogether(t *testing.T) {
	for name, c := range map[string]struct {
		node              cell.NodeID
		cells, keys, want int
	}{
		"tiny at the source":   {source, 50, 10, 16},
		"tiny at the target":   {target, 50, 10, maxSmall},
		"middling, by size":    {source, 8, 400, 2},
		"large, one at a time": {source, 4, largeKeys, 1},
	} {
		t.Run(name, func(t *testing.T) {
			withPair(t, func(p *pair) {
				var cells []cell.ID
				for id := range cell.ID(c.cells) {
					p.fill(id+1, c.keys, 5)
					cells = append(cells, id+1)
				}
				var waiting atomic.Int32
				held := make(chan struct{})
				p.sync = func(node cell.NodeID, path string) {
					if node == c.node && strings.Contains(path, "/OPTIONS-") {
						waiting.Add(1)
						<-held
					}
				}
				arrived := p.want(time.Second, cells...)
				synctest.Wait()
				if got := int(waiting.Load()); got != c.want || len(arrived) > 0 {
					p.Errorf("%d snapshots wait for the disk, want %d; %d arrived without it", got, c.want, len(arrived))
				}
				close(held)
				p.mustGet(time.Minute, cells...)
			})
		})
	}
}

func TestDeadSourceDoesNotTakeEveryTurn(t *testing.T) {
	withPair(t, func(p *pair) {
		const dead, lost = 3, 100
		p.setLink(func(m msg.Message) bool {
			q, ok := m.(*msg.SnapshotQuery)
			return !ok || q.Cell >= lost
		})
		for id := range cell.ID(lost) {
			p.stores[target].service.Want(id, dead, 5, false)
		}
		p.fill(lost, 10, 5)
		p.mustGet(2*roundTrip, lost)
	})
}
