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
	w.repeat(400*time.Millisecond, func() bool {
		cut++
		n := cut
		for _, s := range w.stores {
			if w.chance(0.3) {
				continue
			}
			w.after(w.upTo(pick(w, 50*time.Millisecond, 2*time.Second)), func() {
				if s.group != nil {
					s.group.Cut(n)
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
}

// advance reads on to the cell's mark of a cut, and reports whether it has one.
func (c *cutCell) advance(b *books, cut uint64) bool {
	for ; c.meta.Cut < cut && len(c.rest) > 0; c.rest = c.rest[1:] {
		b.must(c.state.Apply(c.rest[0].changes))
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
		var totals []wallet.Totals
		inFlight := false
		for id, c := range cells {
			t, err := wallet.Audit(cell.ID(id), c.state)
			w.books.must(err)
			m, err := wallet.Open(cell.ID(id), c.state)
			w.books.must(err)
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
}
