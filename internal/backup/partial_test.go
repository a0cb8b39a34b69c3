package backup

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/backup/archive"
	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/version"
)

// wantPartial demands a recent one that restores, and that the status shows.
func (w *world) wantPartial(lost ...cell.ID) *archive.Manifest {
	w.Helper()
	m, s := must(w.archive.NewestOfAll(w.Context())), w.status()
	if _, at := m.Times(); time.Since(at) > 3*time.Second || !slices.Equal(m.Lost, lost) || s.Partial == nil || s.Partial.Cut+1 < m.Cut {
		w.Fatalf("the partial cut is of %v, and has lost %v; the status has %+v", at, m.Lost, s.Partial)
	} else if err := w.restoreCut(m); err != nil {
		w.Fatal(err)
	}
	return m
}

func TestPartialCutsOutlastAKeeperAndGiveWayToASoundOne(t *testing.T) {
	inWorld(t, failover.MinRetain, func(w *world) {
		w.change(func() { w.closed[1], w.homeless[1], w.closed[2] = true, true, true })
		w.run(10 * time.Second)
		sound := w.status()
		if earliest, _ := w.wantPartial(1).Times(); time.Since(earliest) < 10*time.Second {
			w.Error("it claims every write before", earliest)
		}
		w.change(func() { w.cutOff = cell.Member(1) })
		w.failOver(0, 0)
		w.run(3 * failover.MinRetain)
		if w.wantPartial(1); w.status().Cut != sound.Cut || !w.status().Stale() || w.restore(sound.Cut) != nil {
			w.Errorf("the last sound cut was %d, and the status is %+v", sound.Cut, w.status())
		}
		w.change(func() { w.closed[1], w.homeless[1] = false, false })
		w.run(3 * time.Second)
		w.healthy()
		if _, err := w.archive.NewestOfAll(w.Context()); !errors.Is(err, archive.ErrNoCut) || w.status().Partial != nil {
			w.Error("a partial cut is still offered:", err)
		}
		if w.run(3 * failover.MinRetain); len(w.objects("partial/*/*")) > 0 {
			w.Error("partial cuts do not expire")
		}
	})
}

func TestAStandstillThatCannotBeConfirmedCountsAsLost(t *testing.T) {
	inWorld(t, time.Hour, func(w *world) {
		w.change(func() { w.closed[0], w.asConfirmed = true, func(c *Cluster) { c.Terms[0] = 0 } })
		w.run(10 * time.Second)
		w.wantPartial(0)
	})
}

func TestNoPartialCutNamesAMissingObject(t *testing.T) {
	inWorld(t, time.Hour, func(w *world) {
		w.change(func() { w.closed[1], w.homeless[1] = true, true })
		w.run(3 * time.Second)
		bundles := w.objects("log/*/*")
		harm(bundles[len(bundles)-1], false)
		w.run(20 * time.Second)
		if m, err := w.archive.NewestOfAll(w.Context()); err == nil && w.restoreCut(m) != nil || !w.status().Damaged() {
			w.Errorf("the status is %+v", w.status())
		}
	})
}

func TestNoPartialCutIsWrittenBeforeVersion2(t *testing.T) {
	inWorld(t, time.Hour, func(w *world) {
		w.change(func() { w.version, w.closed[1], w.homeless[1] = version.V1, true, true })
		if w.run(10 * time.Second); len(w.objects("partial/*/*")) > 0 {
			w.Error("there is one")
		}
	})
}
