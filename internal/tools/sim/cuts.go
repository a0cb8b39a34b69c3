package sim

import (
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/kv"
	"github.com/ferrowise/cellgate/wallet"
)

// The seeds from WithCuts on, for the length of a range, take backup cuts.
const WithCuts = 11 * LargeSites

// startCuts stands in for the controller's announcements. They come far more often than
// real ones, and each store hears of them late or not at all, so that cells mark a cut
// at very different times with transfers between them.
func (w *world) startCuts() {
	var cut uint64
	var still standstills
	w.repeat(400*time.Millisecond, func() bool {
		cut++
		n := cut
		still.check(w)
		for _, s := range w.stores {
			if w.chance(0.3) {
				continue
			}
			w.after(w.upTo(pick(w, 50*time.Millisecond, 2*time.Second)), func() {
				if s.group != nil {
					s.group.Cut(n)
					still.note(w, s.group)
				}
			})
		}
		return true
	})
}

// cutCell is a cell's committed log, read up to its mark of some cut.
type cutCell struct {
	state kv.Memory
	rest  []*entry
	meta  replica.Meta
	at    cell.Mark
}

// advance reads on to the cell's mark of a cut, and reports whether it has one.
func (c *cutCell) advance(b *books, cut uint64) bool {
	for ; c.meta.Cut < cut && len(c.rest) > 0; c.rest = c.rest[1:] {
		b.must(c.state.Apply(c.rest[0].changes))
		c.at = c.rest[0].Mark
		if meta := replica.MetaIn(c.rest[0].changes); meta.Cut > 0 {
			c.meta = meta
		}
	}
	return c.meta.Cut >= cut
}

// checkCuts demands that in every cut each credit has its debit, and that each debit
// is paid out, returned or still in its outbox. A force breaks that in the cluster too.
func (w *world) checkCuts() {
	if w.books.lossy {
		return
	}
	var cells []*cutCell
	for _, h := range w.histories {
		cells = append(cells, &cutCell{state: kv.Memory{}, rest: h.chosen})
	}
	for cut := uint64(1); !slices.ContainsFunc(cells, func(c *cutCell) bool { return !c.advance(&w.books, cut) }); cut++ {
		w.checkCut(cut, cells)
		if cut%partialEvery == 0 {
			w.checkPartial(cut, cells)
		}
	}
}

func (w *world) checkCut(cut uint64, cells []*cutCell) {
	var totals []wallet.Totals
	inFlight := false
	for id, c := range cells {
		t, err := wallet.AuditIn(w.regions, cell.ID(id), c.state)
		w.books.must(err)
		m, err := wallet.Open(cell.ID(id), c.state)
		w.books.must(err)
		t.At = c.at
		totals, inFlight = append(totals, t), inFlight || m.Pending() > 0
	}
	if sum := wallet.Reconcile(totals); len(sum.Problems) > 0 || sum.Skewed > 0 {
		w.fail("torn-cut", "cut %d does not add up: %+v", cut, sum)
	}
	w.count("cuts checked")
	if inFlight {
		w.count("cuts with transfers in flight")
	}
}

// standstills does the leader's part in cuts that take a home's word for its mark. It does so for
// any home, closed or not, since one that goes on sending is the harder case.
type standstills []standstill

type standstill struct {
	cell cell.ID
	last cell.Mark
	cut  uint64
}

// note keeps a store's word on a cell, unless one is waiting already.
func (all *standstills) note(w *world, g *replica.Group) {
	for _, h := range w.histories {
		last, cut := g.Standstill(h.id)
		if cut != 0 && !slices.ContainsFunc(*all, func(s standstill) bool { return s.cell == h.id }) {
			*all = append(*all, standstill{h.id, last, cut})
		}
	}
}

// check takes each standstill whose cut the other cells have marked by now, if its home has not been replaced.
func (all *standstills) check(w *world) {
	*all = slices.DeleteFunc(*all, func(s standstill) bool {
		if w.books.lossy || w.histories[s.cell].latest.Marker.Epoch > s.last.Epoch {
			return true
		}
		if slices.ContainsFunc(w.histories, func(h *history) bool { return h.id != s.cell && h.lastCut() < s.cut }) {
			return false
		}
		var cells []*cutCell
		for _, h := range w.histories {
			c := &cutCell{state: kv.Memory{}, rest: h.chosen}
			if h.id == s.cell {
				c.rest = c.rest[:s.last.Position+1]
			}
			if !c.advance(&w.books, s.cut) {
				w.count("cuts with a standstill")
			}
			cells = append(cells, c)
		}
		w.checkCut(s.cut, cells)
		return true
	})
}

// lastCut is the latest that is marked in the committed log.
func (h *history) lastCut() uint64 {
	for _, e := range slices.Backward(h.chosen) {
		if meta := replica.MetaIn(e.changes); meta.Cut > 0 {
			return meta.Cut
		}
	}
	return 0
}
