package sim

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/kv"
	"github.com/ferrowise/cellgate/wallet"
)

// One cut in partialEvery is also restored as a partial one.
const partialEvery = 8

// restoredCell is a wallet that runs with no log or network beneath it.
type restoredCell struct {
	*wallet.Machine
	state kv.Memory
	at    cellgate.Stamp
}

func (c *restoredCell) next() cellgate.Stamp {
	c.at.Mark.Position++
	return c.at
}

// checkPartial restores a cut in which one cell has only an earlier part of its log. Every outbox must then drain,
// and a new transfer between that cell and each other must arrive once, in both directions. It draws nothing.
func (w *world) checkPartial(cut uint64, cells []*cutCell) {
	lost := int(cut / partialEvery % uint64(len(cells)))
	restored := w.restorePartial(cells, lost, int(cut%3))
	w.drain(restored)
	w.count("partial cuts restored")
	for other := range restored {
		for way, ends := range [][2]int{{lost, other}, {other, lost}} {
			from, to := w.accountNames[ends[0]][0], w.accountNames[ends[1]][1]
			run := func(c wallet.Command, step string) wallet.Result {
				c.Key = fmt.Sprint("restored-", other, "-", way, step)
				return w.executeRestored(restored[c.CellIn(w.regions)], c)
			}
			run(wallet.Command{Op: wallet.OpOpen, Account: from}, "open")
			run(wallet.Command{Op: wallet.OpOpen, Account: to}, "open")
			run(wallet.Command{Op: wallet.OpDeposit, Account: from, Amount: 1}, "fund")
			balance := func() int64 {
				return w.books.query(restored[ends[1]].state, wallet.Command{Op: wallet.OpAccount, Account: to}).Balance
			}
			before := balance()
			r := run(wallet.Command{Op: wallet.OpTransfer, Account: from, To: to, Amount: 1}, "pay")
			w.drain(restored)
			if balance() != before+1 {
				w.fail("torn-cut", "after a restore of cut %d without the end of cell %d, a transfer of 1 from %s (%v) brings %s %d", cut, lost, from, r.Code, to, balance()-before)
			}
		}
	}
}

// restorePartial gives the lost cell so many thirds of its log.
func (w *world) restorePartial(cells []*cutCell, lost, thirds int) (restored []*restoredCell) {
	var latest cell.Epoch
	for id, c := range cells {
		log := w.histories[id].chosen
		log = log[:len(log)-len(c.rest)]
		r := &restoredCell{state: maps.Clone(c.state)}
		if id == lost {
			log, r.state = log[:1+(len(log)-1)*thirds/3], kv.Memory{}
			for _, e := range log {
				w.books.must(r.state.Apply(e.changes))
			}
		}
		end := log[len(log)-1].Mark
		r.at = cellgate.Stamp{Mark: end, Rewound: true, Restored: end.Position, Version: cellgate.V2}
		m, err := wallet.OpenIn(w.regions, cell.ID(id), r.state)
		w.books.must(err)
		r.Machine, latest, restored = m, max(latest, end.Epoch), append(restored, r)
	}
	for _, r := range restored {
		r.at.RewoundIn = replica.OriginPastUnseen(latest)
		r.at.Mark.Epoch = r.at.RewoundIn + 1
	}
	return restored
}

func (w *world) executeRestored(c *restoredCell, command wallet.Command) (r wallet.Result) {
	result, err := c.Execute(c.state, c.next(), command.Encode(nil))
	w.books.must(err)
	w.books.must(r.Decode(result))
	return r
}

// drain carries batches and their acknowledgements until no cell has a message left.
func (w *world) drain(cells []*restoredCell) {
	const maxRounds = 1000
	for round := 0; slices.ContainsFunc(cells, func(c *restoredCell) bool { return c.Pending() > 0 }); round++ {
		if round == maxRounds {
			w.fail("torn-cut", "the outboxes of a partial cut do not drain")
			return
		}
		for from, c := range cells {
			for to, receiver := range cells {
				for lane := range cellgate.Lane(cellgate.Lanes) {
					w.carry(cell.ID(from), c, cell.ID(to), receiver, lane)
				}
			}
		}
	}
}

func (w *world) carry(from cell.ID, sender *restoredCell, to cell.ID, receiver *restoredCell, lane cellgate.Lane) {
	batch, _, err := sender.LaneBatch(sender.state, to, lane, sender.at.Mark.Position, math.MaxInt32)
	w.books.must(err)
	if len(batch) == 0 {
		return
	}
	ack, err := receiver.Receive(receiver.state, receiver.next(), from, slices.Clone(batch))
	w.books.must(err)
	w.books.must(sender.Settle(sender.state, sender.next(), to, slices.Clone(ack)))
}
