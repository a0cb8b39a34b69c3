package backup

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/ferrowise/cellgate/internal/backup/archive"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/protocol/period"
	"github.com/ferrowise/cellgate/internal/protocol/version"
	"github.com/ferrowise/cellgate/kv"
)

const heirRows = 300

// countedByFirst has the row "first" count those of table l.
type countedByFirst struct{}

func (countedByFirst) Number(buf, _ []byte) ([]byte, uint64) { return append(buf, "first"...), 1 }

func (countedByFirst) Count(_, value []byte) uint64 {
	return must(strconv.ParseUint(string(value), 10, 64))
}

// newHeir returns the home of a restored cell, which has inherited a volume that it cannot read until giveVolume.
func (b *bench) newHeir() (h *sealingHome, giveVolume func()) {
	old := b.newSealingHome(100)
	b.post(heirRows)
	old.goCold()
	p := &period.Period{Number: 1, Volume: old.engine.States().History(0).Periods[0].Volume.Encode()}
	old.engine.States().History(0).Periods[0].Volume.AddTo(&p.Digests)

	heir := newBench(b.T)
	heir.history, heir.head = &history{epoch: 2, digested: true, origin: b.Applied(), cut: heir.cut}, msg.Head{}
	heir.put("first", strconv.Itoa(heirRows))
	rows := kv.Changes{}.Add(period.Keying{Secret: [16]byte{7}}.Row()).Add(p.Row())
	var tally integrity.Tally
	must(0, rows.Each(func(key, value []byte) { tally.Change(key, nil, value) }))
	tally.Inherit('l', p.Digests.Total())
	before := memoryView{heir.state(), heir.history}.Digest()
	heir.entries, heir.inherited = append(heir.entries, cell.Entry{Epoch: 2, Changes: rows, Digest: tally.AppendDigest(nil, before)}), p.Digests.Total()
	h = heir.newSealingHome(100)
	return h, func() { must(0, os.Rename(filepath.Join(old.place, "000"), filepath.Join(h.place, "000"))) }
}

func (b *bench) newestCut() *archive.Manifest {
	m, _ := archive.ManifestOf(slices.Repeat([]msg.Head{b.head}, cell.Count))
	return m
}

// export returns the number of rows of table l in a cut, and the last note.
func (b *bench) export(m *archive.Manifest, acceptLoss bool) (rows int, note string, err error) {
	reader := must(b.archive.Read(m))
	defer reader.Close()
	e := &Export{Table: textTable, Format: CSV, Out: io.Discard, AcceptLoss: acceptLoss, Note: func(text string) { note = text }}
	e.Table.Prefix, e.Schema = "l", kv.Schema{Numbered: "l", Counters: countedByFirst{}}
	w := &rowWriter{Export: e}
	_, err = w.writeWhole(b.Context(), reader, 0)
	return strings.Count(string(w.chunk), "\n"), note, err
}

func (b *bench) plan(m *archive.Manifest, acceptLoss bool) (note string, err error) {
	reader := must(b.archive.Read(m))
	defer reader.Close()
	r := &Restore{Archive: b.archive, Schema: kv.Schema{Numbered: "l", Counters: countedByFirst{}}, AcceptLoss: acceptLoss, Note: func(text string) { note = text }}
	r.inherits[0] = must(r.readInheritance(b.Context(), reader, 0))
	err = r.refuseGaps()
	return note, err
}

func withoutDigests(m *archive.Manifest) *archive.Manifest {
	for id := range m.Heads {
		h := &m.Heads[id]
		h.Snapshots = slices.Clone(h.Snapshots)
		for i := range h.Snapshots {
			h.Snapshots[i].Digested, h.Snapshots[i].SealedDigest = false, 0
		}
	}
	return m
}

func TestACopyTakesNoSnapshotUntilItHasIndexedItsVolumes(t *testing.T) {
	coldTest(t, func(b *bench) {
		h, giveVolume := b.newHeir()
		if h.rounds(5) != 0 {
			t.Fatalf("it has taken %+v", h.head.Snapshots)
		}
		giveVolume()
		h.rounds(5)
		if faults := must(h.archive.NewChecker().Check(b.Context(), h.newestCut(), nil, []cell.ID{0})); len(faults) > 0 {
			t.Error("the keeper finds", faults)
		}
		for _, m := range []*archive.Manifest{h.newestCut(), withoutDigests(h.newestCut())} {
			rows, _, errExport := h.export(m, false)
			_, errRestore := h.plan(m, false)
			if err := errors.Join(errExport, errRestore); rows != heirRows || err != nil {
				t.Errorf("the cut has %d rows: %v", rows, err)
			}
		}
	})
}

// hastyHome takes snapshots as release 068a7675 did.
type hastyHome struct{ *sealingHome }

type hastyView struct{ View }

func (hastyView) Unindexed() bool { return false }

func (h hastyHome) View(id cell.ID) (View, error) {
	return hastyView{must(h.sealingHome.View(id))}, nil
}

func TestASnapshotThatLacksHistoryIsRefused(t *testing.T) {
	coldTest(t, func(b *bench) {
		h, _ := b.newHeir()
		h.uploader.store = hastyHome{h}
		h.rounds(5)
		if faults := must(h.archive.NewChecker().Check(b.Context(), h.newestCut(), nil, []cell.ID{0})); !errors.Is(faults[0], archive.ErrDamaged) {
			t.Error("the keeper finds", faults)
		}
		for gap, m := range map[string]*archive.Manifest{"cell 0 lacks rows": h.newestCut(), "cell 0 lacks 300 of its 300": withoutDigests(h.newestCut())} {
			_, _, errExport := h.export(m, false)
			_, errRestore := h.plan(m, false)
			for _, err := range []error{errExport, errRestore} {
				if !errors.Is(err, ErrHistoryGap) || !strings.Contains(err.Error(), gap) {
					t.Errorf("in place of %q comes %v", gap, err)
				}
			}
			_, exported, errExport := h.export(m, true)
			restored, errRestore := h.plan(m, true)
			if err := errors.Join(errExport, errRestore); err != nil || !strings.Contains(exported, gap) || !strings.Contains(restored, gap) {
				t.Errorf("with the loss accepted, they say %q and %q: %v", exported, restored, err)
			}
		}
	})
}

func TestTheKeeperAddsUpASnapshotThatFollowsASoundOne(t *testing.T) {
	coldTest(t, func(b *bench) {
		h := b.newSealingHome(100)
		var sound []*archive.Manifest
		for range 3 {
			b.post(200)
			h.goCold()
			b.post(50)
			m := b.renew()
			check := func() archive.Faults { return must(b.archive.NewChecker().Check(b.Context(), m, sound, []cell.ID{0})) }
			m.Snapshot(0).SealedDigest++
			if len(check()) == 0 {
				t.Error("a wrong digest passes")
			}
			m.Snapshot(0).SealedDigest--
			if faults := check(); len(faults) > 0 {
				t.Error(faults)
			}
			sound = []*archive.Manifest{m}
		}
	})
}

func TestFinalizingReplacesASnapshotThatHasNoDigests(t *testing.T) {
	coldTest(t, func(b *bench) {
		b.rounds(2)
		old, at := withoutDigests(b.newestCut()).Heads[0], version.V2
		b.head = old
		b.newHome()
		b.uploader.Version = func() version.Version { return at }
		if b.rounds(3) != 1 {
			t.Errorf("while members may drop the digests, it has taken %+v", b.head.Snapshots)
		}
		at = version.V3
		b.rounds(5)
		if s := b.head.Snapshots; len(s) != 2 || s[0] != old.Snapshots[0] || !s[1].Digested {
			t.Errorf("it has %+v", s)
		}
	})
}
