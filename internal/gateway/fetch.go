package gateway

import (
	"github.com/ferrowise/cellgate/internal/gateway/route"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/sys/prefetch"
	"github.com/ferrowise/cellgate/internal/transport/shard"
)

// fetchTogether is how many replies' memory fits in the nearest cache.
const fetchTogether = 32

// fetch starts fetching the memory that some letters will need. Each pass finds its
// addresses in what the last has fetched, so within a pass the cache misses overlap.
func (d *dispatcher) fetch(letters []shard.Letter) {
	replies, jobs := make([]uint64, 0, fetchTogether), make([]*route.Job, 0, fetchTogether)
	for _, l := range letters {
		if reply, ok := l.Message.(*msg.Reply); ok {
			replies = append(replies, reply.ID)
			prefetch.Value(d.SlotOf(reply.ID))
			prefetch.Bytes(reply.Body)
			d.fetchCell(reply.Cell)
		}
	}
	for _, id := range replies {
		if j := d.JobOf(id); j != nil {
			jobs = append(jobs, j)
			prefetch.Value(j)
		}
	}
	for _, j := range jobs {
		if x, ok := j.Caller().(*exchange); ok {
			prefetch.Value(x)
		}
	}
}

func (d *dispatcher) fetchCell(id cell.ID) {
	state, known, band := d.MemoryOfCell(id)
	prefetch.Value(state)
	prefetch.Value(known)
	prefetch.Value(band)
	prefetch.Value(&d.pages.cells[id])
}
