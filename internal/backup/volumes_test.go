package backup

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowise/cellgate/internal/backup/archive"
	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/protocol/period"
	"github.com/ferrowise/cellgate/internal/store/storage/cold"
	"github.com/ferrowise/cellgate/internal/sys/keyring"
	"github.com/ferrowise/cellgate/kv"
)

// coldTest runs a bench whose cell has a keying. Package cold must make its shared channels outside the bubble.
func coldTest(t *testing.T, test func(b *bench)) {
	must(cold.BuildFor(t.Context(), func(int, []byte) error { return nil }, 0, cold.Keying{}, nil, func(visit func(_, _ []byte) error) error {
		return visit([]byte("l"), []byte("1"))
	}))
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t)
		b.add(kv.Changes{}.Add(period.Keying{Secret: [16]byte{7}}.Row()))
		test(b)
	})
}

// goCold puts all the rows so far in the home's place, and has it drop them.
func (h *sealingHome) goCold() {
	h.Helper()
	p := &period.Period{Number: uint32(len(h.engine.States().History(0).Periods) + 1), End: cell.Mark{Epoch: h.epoch, Position: h.Applied().Position + 1}}
	for key, value := range h.state() {
		p.Digests.Add(key[0], integrity.Hash([]byte(key), value))
	}
	h.add(kv.Changes{}.Add(p.Row()))
	must(0, must(h.View(0)).Close())
	p.Volume = must(h.engine.States().BuildVolume(h.Context(), 0, int(p.Number)-1, p.End)).Encode()
	h.add(kv.Changes{}.Add(p.Row()))
	must(0, must(h.View(0)).Close())
	time.Sleep(time.Second)
	view := must(h.View(0))
	defer view.Close()
	if len(view.Segments()) > 0 {
		h.Fatal("the rows have not gone cold")
	}
}

func TestABackupOfColdHistoryNeedsNoPlaceAndKeepsWhatItsCutsName(t *testing.T) {
	coldTest(t, func(b *bench) {
		h := b.newSealingHome(100)
		ctx, expirer, retention := b.Context(), b.archive.NewExpirer(), archive.Retention{Period: 10 * time.Second, Since: time.Now()}
		must(0, b.archive.PutRetention(ctx, retention))
		removed := 0
		for round := range 8 {
			b.post(250)
			if round%2 == 1 {
				b.put("l0", strings.Repeat("replaced", round%3))
				h.goCold()
			}
			m := b.renew()
			must(0, b.archive.PutManifest(ctx, m))
			removed += len(b.segmentObjects())
			must(0, expirer.Expire(ctx, retention, m, func() error { return nil }))
			removed -= len(b.segmentObjects())
			if faults := must(b.archive.NewChecker().Audit(ctx, m, []cell.ID{0})); len(faults) > 0 {
				t.Fatalf("cut %d: %v", m.Cut, faults)
			}
		}
		must(0, os.RemoveAll(h.place))
		b.post(10)
		b.renew()
		if removed == 0 {
			t.Error("nothing has expired")
		}
	})
}

func TestNoSnapshotListsAVolumeThatTheArchiveLacks(t *testing.T) {
	coldTest(t, func(b *bench) {
		h := b.newSealingHome(100)
		b.post(300)
		last := b.renew().Snapshot(0).Name
		h.goCold()
		must(0, os.Rename(h.place, h.place+".away"))
		b.makeDue()
		b.rounds(5)
		if s := b.head.Snapshots; s[len(s)-1].Name != last || !strings.Contains(b.told.Delay, "unavailable") {
			t.Fatalf("with the place away it has %+v, and says %q", s, b.told.Delay)
		}
		must(0, os.Rename(h.place+".away", h.place))
		m := b.renew()
		// The archive's copy is mended from the place.
		copies := must(filepath.Glob(filepath.Join(b.folder, "*/segments/*/*/*-0-0-*/000001")))
		must(0, os.Truncate(copies[0], 100))
		if len(must(b.archive.NewChecker().Audit(b.Context(), m, []cell.ID{0}))) == 0 {
			t.Fatal("the audit passes")
		}
		reader := must(b.archive.Read(m))
		defer reader.Close()
		if err := reader.Keys(b.Context(), 0, "l", false, func(_, _ []byte) error { return nil }); !errors.Is(err, archive.ErrDamaged) {
			t.Error("an export gives", err)
		}
		b.renew()
	})
}

func keysOf(digits string) archive.Keys {
	var text string
	for _, digit := range digits {
		text += strings.Repeat(string(digit), 64) + "\n"
	}
	return func() (*keyring.Ring, error) { return keyring.Parse(text) }
}

func TestKeysEncryptTheBackupAndCanBeAdded(t *testing.T) {
	const secret = "Zq8#xV2!mK9@wL4$"
	coldTest(t, func(b *bench) {
		h, keys := b.newSealingHome(100), keysOf("a")
		b.uploader.Keys = func() (*keyring.Ring, error) { return keys() }
		b.archive.Keys = b.uploader.Keys
		b.put("l-cold", secret)
		h.goCold() // Its volume has no key of its own.
		b.put("first", secret)
		b.put("l-local", secret)
		b.renew()
		keys = keysOf("ab")
		b.post(100)
		m := b.renew()
		if !contains(h.place, secret) || contains(b.folder, secret) {
			t.Error("the place should show the text, and the archive should not")
		}
		for name, wrong := range map[string]archive.Keys{"none": nil, "another": keysOf("c"), "only the newest": keysOf("b"), "only the oldest": keysOf("a")} {
			b.archive.Keys = wrong
			if err := readAll(b.Context(), b.archive, m); !errors.Is(err, archive.ErrLocked) || archive.Unusable(err) {
				t.Errorf("with %s: %v", name, err)
			}
		}
		keys = func() (*keyring.Ring, error) { return keyring.Load(filepath.Join(b.folder, "no-keys")) }
		b.put("first", secret+"again")
		b.rounds(2)
		if contains(b.folder, secret) || !strings.Contains(b.told.Failure, "no-keys") {
			t.Errorf("without its file it writes plainly, or says %q", b.told.Failure)
		}
	})
}

func readAll(ctx context.Context, a *archive.Archive, m *archive.Manifest) error {
	reader := must(a.Read(m))
	defer reader.Close()
	return reader.Changes(ctx, 0, 0, func(_, _ []byte) error { return nil })
}

func contains(folder, text string) (found bool) {
	must(0, filepath.WalkDir(folder, func(path string, d fs.DirEntry, err error) error {
		found = found || !d.IsDir() && bytes.Contains(must(os.ReadFile(path)), []byte(text))
		return err
	}))
	return found
}

// losePlace returns what puts its volumes back.
func (h *sealingHome) losePlace() (undo func()) {
	volumes := filepath.Join(h.place, "000")
	must(0, os.Rename(volumes, h.place+".lost"))
	return func() { must(0, os.Rename(h.place+".lost", volumes)) }
}

func TestAVolumeThatEveryPlaceHasLostStopsNoNewBackup(t *testing.T) {
	coldTest(t, func(b *bench) {
		h := b.newSealingHome(100)
		b.post(300)
		h.goCold()
		putBack := h.losePlace()
		b.post(10)
		b.rounds(20)
		if len(b.head.Snapshots) == 0 {
			t.Fatal("the cell has no snapshot, which holds back every cut:", b.told.Delay)
		}
		for range 2 {
			b.makeDue()
			b.rounds(3)
			m, _ := archive.ManifestOf(slices.Repeat([]msg.Head{b.head}, cell.Count))
			must(0, b.archive.PutManifest(b.Context(), m))
			if err := readAll(b.Context(), b.archive, m); !errors.Is(err, archive.ErrDamaged) || b.told.Delay != "" {
				t.Fatalf("reading every row gives %v, and the store says %q", err, b.told.Delay)
			}
		}
		putBack()
		b.renew()
	})
}

func TestNoSnapshotGivesUpRowsThatOnlyTheBackupHas(t *testing.T) {
	coldTest(t, func(b *bench) {
		h := b.newSealingHome(100)
		b.post(300)
		m := b.renew()
		must(0, b.archive.PutManifest(b.Context(), m))
		h.goCold()
		h.losePlace()
		b.makeDue()
		b.rounds(5)
		if s := b.head.Snapshots; s[len(s)-1].Name != m.Snapshot(0).Name || !strings.Contains(b.told.Delay, "damaged") {
			t.Errorf("it has %+v, and says %q", s, b.told.Delay)
		}
	})
}

func TestAVolumeThatIsPutBackReachesTheBackupWithinSeconds(t *testing.T) {
	coldTest(t, func(b *bench) {
		h := b.newSealingHome(100)
		b.post(300)
		h.goCold()
		putBack := h.losePlace()
		b.rounds(5)
		stubbed, objects := b.newestCut().Snapshot(0), b.segmentObjects()
		b.rounds(30)
		if s := b.newestCut().Snapshot(0); s.Stubs != 1 || s.Name != stubbed.Name || !slices.Equal(objects, b.segmentObjects()) {
			t.Fatalf("while the volume is lost, %+v is followed by %+v, or objects are written", stubbed, s)
		}
		putBack()
		b.rounds(8)
		if m := b.newestCut(); m.Snapshot(0).Stubs != 0 || readAll(b.Context(), b.archive, m) != nil {
			t.Errorf("it has %+v", m.Snapshot(0))
		}
	})
}

// garbledPlace alters so many of the next reads.
type garbledPlace struct {
	cold.Place
	garble atomic.Int64
}

func (p *garbledPlace) Get(ctx context.Context, name string, offset, length int) ([]byte, error) {
	data, err := p.Place.Get(ctx, name, offset, length)
	if len(data) > 0 && p.garble.Add(-1) >= 0 {
		data[0]++
	}
	return data, err
}

func TestOneGarbledReadLeavesNoStub(t *testing.T) {
	coldTest(t, func(b *bench) {
		h := b.newSealingHome(100)
		b.post(300)
		h.goCold()
		h.reads.garble.Store(1)
		b.rounds(3)
		if s := b.head.Snapshots; len(s) != 1 || s[0].Stubs != 0 || h.reads.garble.Load() >= 0 {
			t.Errorf("it has %+v", s)
		}
	})
}

func TestTheStatusTellsOfStubsUntilACutHasNone(t *testing.T) {
	setting := failover.Backup{On: true, Archive: "id", URL: "file:///archive"}
	c := NewCoordinator(nil, time.Now, nil)
	c.progress = newProgress(setting.Archive, setting.URL, nil)
	c.progress.cells[7].head.Snapshots = []msg.Snapshot{{Cut: 1, Digested: true, Stubs: 1}, {Cut: 10, Digested: true}}
	c.progress.cells[8].head.Snapshots = []msg.Snapshot{{Cut: 1}, {Cut: 10, Digested: true}}
	for cut, want := range map[uint64][]int{10: {7}, 11: nil} {
		c.progress.news.Cut = cut
		if s := c.Status(setting, nil); !slices.Equal(s.Stubbed, want) || s.Undigested != len(want) {
			t.Errorf("at cut %d the cells %v have stubs, and %d no digests", cut, s.Stubbed, s.Undigested)
		}
	}
}
