package backup

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/backup/archive"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

func TestEveryCutRestoresWhileCellsCloseAndOpen(t *testing.T) {
	long.Test(t)
	for seed := range *faultSeeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			inWorld(t, 20*time.Second, func(w *world) {
				rng := rand.New(rand.NewPCG(seed, 1))
				var undo []func()
				for range 12 {
					id := rng.IntN(busyCells)
					w.change(func() { w.closed[id] = !w.closed[id] })
					if back := drawFault(w, rng); back != nil {
						undo = append(undo, back)
					}
					w.run(time.Duration(rng.IntN(20)) * 200 * time.Millisecond)
				}
				mendAndRestore(w, undo)
			})
		})
	}
}

func TestStandstillOfAHomeThatMayHaveBeenReplacedMakesNoCut(t *testing.T) {
	for name, term := range map[string]cell.Epoch{"replaced": 2, "record in doubt": 0} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, time.Hour, func(w *world) {
				last := w.status().Cut
				w.change(func() {
					w.closed[0], w.asConfirmed = true, func(c *Cluster) { c.Terms[0] = term }
				})
				w.run(10 * time.Second)
				if now := w.status().Cut; now > last+2 {
					w.Errorf("the cuts have gone on from %d to %d", last, now)
				}
			})
		})
	}
}

func TestCutsBesideAClosedCellGoByTheClustersTime(t *testing.T) {
	for _, ahead := range []time.Duration{30 * 24 * time.Hour, -30 * 24 * time.Hour} { // of the machines' clocks
		t.Run(ahead.String(), func(t *testing.T) {
			inWorld(t, time.Hour, func(w *world) {
				w.change(func() {
					for id := range w.cells {
						w.cells[id].ahead = ahead
					}
				})
				w.run(3 * time.Second)
				w.change(func() { w.closed[0] = true })
				w.run(15 * time.Second)
				earliest, latest := must(w.archive.Newest(w.Context(), time.Time{})).Times()
				if now := time.Now().Add(ahead); now.Sub(earliest) > 5*time.Second || latest.After(now) {
					w.Errorf("at %v the newest cut is of %v to %v", now, earliest, latest)
				}
			})
		})
	}
}

// A write that the home logged as its cell closed is dated then, and may commit when the cell opens.
func TestCutBesideAClosedCellVouchesForNoWriteDatedAfterItClosed(t *testing.T) {
	inWorld(t, time.Hour, func(w *world) {
		closedAt := time.Now()
		w.change(func() { w.closed[0] = true })
		w.run(15 * time.Second)
		w.healthy()
		if whole := must(w.archive.Newest(w.Context(), time.Time{})).WholeBefore(); whole.After(closedAt) || closedAt.Sub(whole) > cutEvery {
			w.Errorf("the cell closed at %v, and the cut is whole before %v", closedAt, whole)
		}
	})
}

func TestCutBesideACellThatNeverMarkedOneIsNotDated1970(t *testing.T) {
	at := time.Date(2027, 1, 31, 9, 30, 0, 0, time.UTC)
	m := archive.Manifest{Heads: []msg.Head{{}, {UnixMicro: at.UnixMicro()}}, Standstills: []msg.Standstill{{UnixMicro: at.UnixMicro()}}, Earliest: at.UnixMicro()}
	if acknowledged, _ := m.Times(); !m.WholeBefore().IsZero() || !acknowledged.Equal(at) {
		t.Errorf("it is whole before %v, and has what was acknowledged before %v", m.WholeBefore(), acknowledged)
	}
}

// Nothing that is left can tell an idle cell from one that had just acknowledged a write.
func TestNoCutIsCalledFreshWhileAClosedCellHasNoHome(t *testing.T) {
	inWorld(t, time.Hour, func(w *world) {
		closedAt := time.Now()
		w.change(func() { w.closed[busyCells], w.homeless[busyCells] = true, true })
		w.run(10 * time.Second)
		s := w.status()
		if err := w.restore(s.Cut); err != nil || s.AgeSeconds < time.Since(closedAt).Seconds() || len(s.Behind) != 1 || s.Behind[0] != busyCells {
			w.Errorf("the status is %+v, and its cut gives %v", s, err)
		}
		if w.run(21 * time.Second); !w.status().Stale() {
			w.Errorf("after 31 s the status is %+v", w.status())
		}
		w.change(func() { w.homeless[busyCells] = false })
		w.run(3 * time.Second)
		w.healthy()
	})
}

// It asks for no fresh cut, only that the other cells' writes can be had from the archive meanwhile.
func TestAClosedCellWithNoHomeHoldsBackNoOtherCellsWrites(t *testing.T) {
	inWorld(t, time.Hour, func(w *world) {
		w.change(func() { w.closed[busyCells], w.homeless[busyCells] = true, true })
		w.run(5 * time.Second)
		var written cell.Mark
		w.change(func() { written = w.cells[0].Applied() })
		w.run(5 * time.Second)
		m := must(w.archive.NewestOfAll(w.Context()))
		if err := w.restoreCut(m); err != nil || m.Heads[0].Last.Less(written) || !slices.Equal(m.Lost, []cell.ID{busyCells}) {
			w.Errorf("the newest cut, %d, lacks the other cells' writes of 5 s ago, or has lost %v: %v", m.Cut, m.Lost, err)
		}
	})
}

// The cell's home runs and its state is right, but nothing can check a snapshot of it.
func TestCutsGoOnWhileAClosedCellNeedsASnapshot(t *testing.T) {
	long.Test(t)
	inWorld(t, time.Hour, func(w *world) {
		w.change(func() { w.closed[0] = true })
		w.failOver(0, 8)
		w.run(10 * time.Second)
		w.healthy()
		w.change(func() { w.closed[0] = false })
		w.run(5 * time.Second)
		w.healthy()
		w.change(func() { w.closed[0] = true })
		w.run(10 * time.Second)
		w.healthy()
		w.restoreAll()
	})
}

func TestCellThatARestoreHasClosedHoldsBackEveryCut(t *testing.T) {
	inWorld(t, time.Hour, func(w *world) {
		last := w.status().Cut
		w.change(func() {
			w.closed[0] = true
			w.cells[0].add(replica.Meta{Closed: true}.Changes())
		})
		w.run(10 * time.Second)
		if now := w.status().Cut; now > last+2 {
			w.Errorf("the cuts have gone on from %d to %d", last, now)
		}
	})
}

func TestFeedGivesEachRowOnceThroughAStandstill(t *testing.T) {
	inWorld(t, time.Hour, func(w *world) {
		path := filepath.Join(w.TempDir(), "rows.csv")
		must(0, w.follow(path))
		w.change(func() { w.closed[busyCells] = true })
		w.putRow("row1", "a")
		for range 3 {
			w.run(2 * time.Second)
			must(0, w.follow(path))
			w.wantRows(path, "row1=a")
		}
		w.change(func() { w.closed[busyCells] = false })
		w.putRow("row2", "b")
		must(0, w.follow(path))
		w.wantRows(path, "row1=a", "row2=b")
		if text := string(must(os.ReadFile(path))); strings.Count(text, "row1") != 1 {
			w.Errorf("the file has %q", text)
		}
	})
}
