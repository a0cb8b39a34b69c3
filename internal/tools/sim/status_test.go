package sim

import (
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/wallet"
)

// A cell may be called open so long before it takes a write, and so long after. That is
// the wait at which a cell counts as stopped, and time for the news to reach the leader.
const statusSlack = 8 * time.Second

// probe writes to one cell through every gateway, and remembers what the leader has said since the last success.
type probe struct {
	writes    [cell.MaxSites]*order
	writtenAt time.Duration
	// deniedAt is when the leader first called the cell open, though it had long taken no write.
	deniedAt time.Duration
	denial   failover.CellStatus
}

// RunStatus demands that the leader calls no cell open which takes no writes, under lasting faults, holds and planned moves.
func RunStatus(seed uint64, trace Trace) Result {
	return run(seed, trace, func(w *world) {
		a := w.startMachines(seed)
		request := pick(w,
			failover.Request{Op: failover.OpHold, Reason: "test", For: time.Hour, Failover: true},
			failover.Request{Op: failover.OpEvacuate, Site: pick(w, w.topology.SiteNames[:w.sites]...)},
			failover.Request{Op: failover.OpRebalance})
		w.ask(func(*failover.State) failover.Request { return request })
		if w.chance(0.3) {
			shutDown(w, pick(w, w.stores...).node)
		}
		w.runFor(w.upTo(time.Second))
		a.draw()

		probes := make([]probe, len(w.histories))
		for id := range probes {
			probes[id].writtenAt = w.now
		}
		for end := w.now + 40*time.Second; w.now < end; w.runFor(250 * time.Millisecond) {
			for id := range probes {
				probes[id].write(w, cell.ID(id))
				probes[id].checkLeader(w, cell.ID(id))
			}
		}
	})
}

func (p *probe) write(w *world, id cell.ID) {
	for _, g := range w.gateways {
		o := &p.writes[g.Site]
		if *o != nil && (*o).acked {
			*o, p.writtenAt, p.deniedAt = nil, w.now, 0
		}
		if *o == nil {
			*o = w.newOrder(wallet.Command{Op: wallet.OpOpen, Account: w.accountNames[id][0]})
		}
		if (*o).waiting == 0 {
			g.submitPlainly(*o, time.Minute)
		}
	}
}

func (p *probe) checkLeader(w *world, id cell.ID) {
	if p.deniedAt != 0 && w.now-p.deniedAt > statusSlack {
		w.fail("status", "cell %d has taken no write since %v, and at %v was called open: %+v, home %+v", id, p.writtenAt, p.deniedAt, p.denial, p.denial.Home)
	}
	m := w.leader()
	if m == nil || p.deniedAt != 0 || w.now-p.writtenAt < statusSlack {
		return
	}
	w.count("looks at a cell that takes no writes")
	if status := m.cellStatus(id); !status.Closed {
		p.deniedAt, p.denial = w.now, status
		p.denial.Copies = nil
	}
}
