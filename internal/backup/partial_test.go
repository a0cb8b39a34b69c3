package backup

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/backup/archive"
	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/protocol/version"
	"github.com/ferrowise/cellgate/internal/store/replica"
)

// wantPartial demands a recent one that restores, and that the status shows.
func (w *world) wantPartial(lost ...cell.ID) *archive.Manifest {
	w.Helper()
	return w.wantPartialWithout(nil, lost...)
}

// wantPartialWithout is wantPartial for a cut that has nothing of some cells.
func (w *world) wantPartialWithout(absent []int, lost ...cell.ID) *archive.Manifest {
	w.Helper()
	m, s := must(w.archive.NewestOfAll(w.Context())), w.status()
	if _, at := m.Times(); time.Since(at) > 3*time.Second || !slices.Equal(m.Lost, lost) || s.Partial == nil || s.Partial.Cut+1 < m.Cut {
		w.Fatalf("the partial cut is of %v, and has lost %v; the status has %+v", at, m.Lost, s.Partial)
	} else if err := w.restoreCut(m, absent...); err != nil {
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

// startWithout starts the backup in a new archive, which nobody can give anything of one cell.
func (w *world) startWithout(id cell.ID) {
	w.stop()
	w.folder = w.TempDir()
	w.archive = must(archive.Create(w.Context(), "file://"+w.folder, "app"))
	w.change(func() {
		w.setting.Archive, w.setting.URL = w.archive.ID, w.archive.URL
		w.closed[id], w.homeless[id], w.homes[id] = true, true, 0
	})
	clear(w.announced)
	w.start()
}

func (w *world) wantAbsent(m *archive.Manifest, absent ...int) {
	w.Helper()
	if !slices.Equal(m.Absent(), absent) || !slices.Equal(w.status().Partial.Absent, absent) {
		w.Fatalf("the partial cut has nothing of %v, and the status has %+v", m.Absent(), w.status().Partial)
	}
}

func TestACellThatNeverHadASnapshotHoldsBackNoOther(t *testing.T) {
	inWorld(t, time.Hour, func(w *world) {
		w.startWithout(0)
		w.run(10 * time.Second)
		m := w.wantPartialWithout([]int{0}, 0)
		if w.wantAbsent(m, 0); w.status().Cut != 0 || !m.WholeBefore().IsZero() {
			w.Errorf("the status is %+v, and the cut is whole before %v", w.status(), m.WholeBefore())
		}
		// Only the partial cuts now tell the members where this one's log is.
		w.change(func() { w.closed[1], w.homeless[1], w.homes[1] = true, true, 0 })
		w.run(10 * time.Second)
		w.stop()
		w.start()
		w.run(10 * time.Second)
		w.wantAbsent(w.wantPartialWithout([]int{0}, 0, 1), 0)

		w.change(func() {
			for id := range 2 {
				w.closed[id], w.homeless[id], w.homes[id] = false, false, cell.FirstStore
			}
		})
		w.run(5 * time.Second)
		w.healthy()
	})
}

func TestALostCellWhoseLogHasBegunAgainKeepsItsPartInTheLastCut(t *testing.T) {
	inWorld(t, time.Hour, func(w *world) {
		w.change(func() { w.closed[1], w.homeless[1], w.homes[1] = true, true, 0 })
		w.run(3 * time.Second)
		sound := must(w.archive.Newest(w.Context(), time.Time{}))
		h := sound.Heads[1]
		h.Last.Position += 10
		restarted := msg.Head{Cell: 1, Seq: h.Seq + archive.SeqsPerCut, Start: h.Last, Last: h.Last, UnixMicro: h.UnixMicro}
		for _, member := range w.members {
			member.HearRelay(&msg.BackupRelay{Store: cell.FirstStore, Report: msg.BackupReport{Archive: w.archive.ID, URL: w.archive.URL, Heads: []msg.Head{restarted}}})
		}
		w.run(10 * time.Second)
		m := w.wantPartial(1)
		if w.wantAbsent(m); m.Heads[1].Last != sound.Heads[1].Last {
			w.Errorf("its part is %+v, and was %+v", m.Heads[1], sound.Heads[1])
		}
	})
}

func TestALostCellWhoseSnapshotIsMissingHoldsBackNoOther(t *testing.T) {
	inWorld(t, time.Hour, func(w *world) {
		w.change(func() { w.closed[1], w.homeless[1], w.homes[1] = true, true, 0 })
		harm(w.objects("snapshots/001/*/*")[0], false)
		w.run(time.Minute)
		w.wantAbsent(w.wantPartialWithout([]int{1}, 1), 1)
	})
}

func TestAnObjectThatOnlyPartialCutsNeedIsAudited(t *testing.T) {
	for name, damage := range map[string]bool{"missing": false, "damaged": true} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, time.Hour, func(w *world) {
				w.change(func() { w.closed[1], w.homeless[1] = true, true })
				w.run(30 * time.Second)
				bundles := w.objects("log/*/*")
				harm(bundles[len(bundles)-5*worldStores], damage)
				if w.run(time.Minute); !w.status().Damaged() {
					w.Errorf("the status is %+v", w.status())
				}
				w.wantAbsent(w.wantPartial(1))
			})
		})
	}
}

func TestACellWithNoMarkInACutStillTellsOfAnEarlierLoss(t *testing.T) {
	inWorld(t, time.Hour, func(w *world) {
		const lostAfter = 12345
		w.change(func() {
			meta := must(replica.ReadMeta(w.cells[1].state()))
			meta.LostAfter = lostAfter
			w.cells[1].add(meta.Changes())
			w.closed[1] = true
		})
		w.startWithout(2)
		w.run(10 * time.Second)
		m := w.wantPartialWithout([]int{2}, 2)
		reader := must(w.archive.Read(m))
		defer reader.Close()
		if end := must(reader.Log(w.Context(), 1, m.Snapshot(1).Applied, func(_, _ []byte) error { return nil })); end.Meta.LostAfter != lostAfter {
			w.Errorf("the cell ends with %+v", end)
		}
	})
}

func TestARestoreLeavesTheChoiceOfALaterPartialCutToTheOperator(t *testing.T) {
	inWorld(t, time.Hour, func(w *world) {
		choose := func(at time.Time) (*archive.Manifest, error) {
			return (&Restore{Archive: w.archive, At: at}).newestSound(w.Context())
		}
		w.change(func() { w.closed[1], w.homeless[1] = true, true })
		w.run(20 * time.Second)
		sound := must(w.archive.Newest(w.Context(), time.Time{}))
		_, own := sound.Times()
		for _, at := range []time.Time{{}, time.Now()} {
			if _, err := choose(at); err == nil || !strings.Contains(err.Error(), "--partial") || !strings.Contains(err.Error(), own.Format(time.RFC3339Nano)) {
				w.Errorf("at %v it gives %v", at, err)
			}
		}
		if got := must(choose(own)); got.Cut != sound.Cut {
			w.Errorf("the time of cut %d gives %d", sound.Cut, got.Cut)
		}
		w.change(func() { w.closed[1], w.homeless[1] = false, false })
		w.run(10 * time.Second)
		if must(choose(time.Time{})).Cut <= sound.Cut || must(choose(own.Add(time.Second/2))).Cut != sound.Cut {
			w.Error("once sound cuts have resumed, it takes the wrong ones")
		}
	})
}

func TestARestartOfTheMembersTakesNoLostCellBack(t *testing.T) {
	for name, meanwhile := range map[string]func(w *world){
		"plain":                 func(*world) {},
		"last manifest damaged": func(w *world) { harm(slices.Max(w.objects("partial/*/*")), true) },
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, time.Hour, func(w *world) {
				for id := range 2 {
					w.change(func() { w.closed[id], w.homeless[id], w.homes[id] = true, true, 0 })
					w.run(15 * time.Second)
				}
				before := w.wantPartial(0, 1).Heads[1].Last
				w.stop()
				meanwhile(w)
				w.start()
				w.run(10 * time.Second)
				if after := w.wantPartial(0, 1).Heads[1].Last; after != before {
					w.Errorf("the cell that was lost last ended at %v, and now at %v", before, after)
				}
			})
		})
	}
}

func TestAKeeperThatCannotWritePartialCutsIsReplaced(t *testing.T) {
	inWorld(t, time.Hour, func(w *world) {
		w.change(func() { w.closed[1], w.homeless[1] = true, true })
		w.run(10 * time.Second)
		w.showOnlyTheLabel(w.keeper())
		w.run(2 * shutOutAfter)
		w.wantPartial(1)
	})
}
