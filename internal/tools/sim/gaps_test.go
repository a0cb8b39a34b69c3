package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/long"
	"github.com/ferrowise/cellgate/internal/tools/sim/memdisk"
)

// piece is what a store holds of a cell's committed log: the state at one position, and the entries of a later stretch.
type piece struct {
	state, beneath, last cell.Position
	damaged              bool
}

// No copy is complete, and the only state of any use has a gap above it. Other stores' logs carry it on.
func TestAForceCarriesAStateAcrossItsGap(t *testing.T) {
	long.Test(t)
	for _, c := range []struct {
		name   string
		pieces []piece
		kept   cell.Position
	}{
		{"short of its own tail", []piece{{3, 9, 12, false}, {0, 2, 7, false}}, 7},
		{"into its own tail", []piece{{3, 6, 12, false}, {0, 2, 7, false}}, 12},
		{"past its own tail", []piece{{3, 6, 9, false}, {0, 3, 12, false}}, 12},
		{"by the log of a damaged state", []piece{{3, 6, 12, false}, {7, 2, 7, true}}, 12},
		{"through two logs", []piece{{3, 10, 12, false}, {0, 2, 6, false}, {0, 5, 10, false}}, 12},
		{"or not at all", []piece{{3, 9, 12, false}, {0, 4, 9, false}}, 3},
	} {
		for seed := range uint64(3) {
			t.Run(fmt.Sprint(c.name, ",seed=", seed), func(t *testing.T) {
				result := run(seed, Trace{}, func(w *world) {
					h := w.scatter(c.pieces)
					w.forceAndKeep(h, h.chosen[c.kept], "", 0)
				})
				if result.Violation != nil {
					t.Fatal(result.Violation)
				}
			})
		}
	}
}

// One state is sound, and the rest is drawn. A store may restart as the force goes on.
func TestAForceKeepsWhatAnyPiecesHoldBetweenThem(t *testing.T) {
	long.Test(t)
	for seed := range uint64(20) {
		result := run(seed, Trace{}, func(w *world) {
			pieces := make([]piece, 2+w.rand.IntN(3))
			for i := range pieces {
				p := &pieces[i]
				p.beneath = cell.Position(1 + w.rand.IntN(10))
				p.last = min(p.beneath+cell.Position(1+w.rand.IntN(6)), 12)
				p.state = cell.Position(1 + w.rand.IntN(int(p.beneath)))
				if i > 0 && w.chance(0.7) {
					p.state, p.damaged = 0, w.chance(0.3)
				}
			}
			h := w.scatter(pieces)
			up, faults := w.steadyStores(), 0
			if s := pick(w, up...); w.chance(0.5) {
				faults++
				w.after(100*time.Millisecond+w.upTo(time.Second), func() { s.stop(); s.start() })
			}
			w.forceAndKeep(h, h.heldBy(up), "", faults)
		})
		if result.Violation != nil {
			t.Errorf("seed %d: %v", seed, result.Violation)
		}
	}
}

// A standby that must give its state up counts as restarted, which ends the plan.
func TestAForceWarnsThatItsStandbyMustSetAStateAside(t *testing.T) {
	result := run(1, Trace{}, func(w *world) {
		h := w.scatter([]piece{{3, 2, 3, false}, {9, 8, 9, false}})
		var shorter string
		for _, s := range w.steadyStores() {
			switch s.disk.Copy(h.id).Span.Last().Position {
			case 0:
				s.stop()
			case 3:
				shorter = s.Name
			}
		}
		w.runFor(2 * steadyFor)
		w.forceAndKeep(h, h.chosen[3], shorter, 0)
	})
	if result.Violation != nil {
		t.Error(result.Violation)
	}
}

// forceAndKeep demands that a force soon reopens a cell on a log that ends in want. It forces again only after a warning that says to, or for a fault.
func (w *world) forceAndKeep(h *history, want *entry, store string, faults int) {
	for tries, allowed := 0, 1+faults; tries < min(allowed, 5) && h.forced == 0; tries++ {
		m := w.leader()
		m.later(0, func() {
			r := failover.Request{Op: failover.OpForce, Cell: &h.id, Store: store, Keeps: fmt.Sprint(want.Mark), ConfirmStopped: w.pairHasEnded(h.latest)}
			m.core.Change(m.clock(), r, false, func(c failover.Change, _ error) {
				if strings.Contains(fmt.Sprint(c.Warnings), "force it again") {
					allowed++
				}
			})
		})
		w.runFor(5 * time.Second)
	}
	if got := h.latest.LastForce().Kept; got != want.Mark {
		h.fail("force", "it has kept %v, and not %v:%s", got, want.Mark, w.describeCells())
	}
	w.reopen(w.gateways)
}

// scatter loses a cell's home for good, and leaves other stores with pieces of its first dozen entries.
func (w *world) scatter(pieces []piece) *history {
	w.startCalm(1, 1, 1)
	w.logsSurvive = true
	w.reopen(w.gateways)
	w.awaitSettled()
	h := w.histories[0]
	for h.tip().Position < 12 {
		o := w.deposit()
		w.await("a deposit", func() bool { return o.acked })
	}
	w.runFor(time.Second)
	w.watchStores()
	for _, s := range w.stores {
		s.stop()
	}
	// Under a record that says serving, a store that it does not name would drop its piece.
	w.await("the cell to close", func() bool { return !h.latest.State.Active() })
	for i, s := range w.stores[1:] {
		if s.ID == h.latest.Home.Store {
			s = w.stores[0]
		}
		s.disk = &memdisk.Disk{}
		if i < len(pieces) {
			h.put(s.disk, pieces[i])
		}
		s.start()
	}
	w.await("the cell to be stuck", func() bool { return h.latest.Stuck })
	w.runFor(2 * steadyFor)
	return h
}

// put writes a piece to an empty disk.
func (h *history) put(disk *memdisk.Disk, p piece) {
	var log []cell.Entry
	for _, e := range h.chosen[1:] {
		log = append(log, cell.Entry{Epoch: e.Epoch, Changes: e.changes})
	}
	c := disk.Copy(h.id)
	h.w.books.must(c.Apply(log[:p.state], h.chosen[p.state].Mark))
	c.Flush()
	c.SaveRecord(h.latest)
	c.Reset(h.chosen[p.beneath].Mark)
	c.Append(p.beneath+1, log[p.beneath:p.last])
	disk.Sync(disk.Pending())
	c.Damaged = p.damaged
}
