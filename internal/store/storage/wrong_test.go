package storage

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/internal/store/storage/state"
	"github.com/ferrowise/cellgate/internal/tools/long"
	"github.com/ferrowise/cellgate/kv"
)

// home is a store in a synctest bubble, whose copy of cell 1 is being read and takes entries with digests.
// Table a is resident, h is hot too, and k is append-only.
type home struct {
	*testing.T
	*Engine
	opts  Options
	model kv.Memory
	total uint64
}

func newHome(t *testing.T) *home {
	h := &home{T: t, model: kv.Memory{}, opts: Options{
		FS: vfs.NewMem(), Schema: kv.Schema{AppendOnly: "k"}, AccessHints: kv.AccessHints{Resident: "a"},
	}}
	h.start()
	t.Cleanup(func() { must(t, h.Close()) })
	return h
}

func (h *home) copy() *Copy { return &h.copies[1] }

func (h *home) start() {
	h.Engine = open(h, h.opts)
	h.States().Expect(1, state.ReadNow)
	synctest.Wait()
}

func (h *home) restart() {
	must(h, h.Close())
	h.start()
}

// entry makes one from keys and values in turn.
func (h *home) entry(pairs ...string) (e cell.Entry) {
	var tally integrity.Tally
	for ; len(pairs) > 0; pairs = pairs[2:] {
		change := kv.Changes{}.Add([]byte(pairs[0]), []byte(pairs[1]))
		tally.Change([]byte(pairs[0]), h.model[pairs[0]], []byte(pairs[1]))
		must(h, h.model.Apply(change))
		e.Changes = append(e.Changes, change...)
	}
	e.Digest, h.total = tally.AppendDigest(nil, h.total), tally.Total(h.total)
	return e
}

func (h *home) apply(e cell.Entry) error {
	return h.copy().Apply([]cell.Entry{e}, cell.Mark{Epoch: 2, Position: h.copy().state().Applied().Position + 1})
}

func (h *home) put(pairs ...string) { must(h, h.apply(h.entry(pairs...))) }

// settle flushes, and waits for the loader.
func (h *home) settle() {
	h.Flush()
	time.Sleep(time.Second)
	synctest.Wait()
}

func (h *home) audit() error {
	a := h.copy().Audit(integrity.FirstTable, integrity.LastTable)
	synctest.Wait()
	done, err := a.Result()
	if !done {
		h.Fatal("the audit has not ended")
	}
	return err
}

func (h *home) wantWrong(what string, err error) {
	h.Helper()
	if !errors.Is(err, integrity.ErrWrong) || h.copy().Sound() {
		h.Fatalf("%s gave %v, and the copy is sound: %t", what, err, h.copy().Sound())
	}
}

// eachWrongRow runs a test on a home with each kind of wrong row in a table, in each place.
func eachWrongRow(t *testing.T, table string, test func(h *home, row state.WrongRow)) {
	for kind, row := range map[string]state.WrongRow{
		"altered": {Key: []byte(table + "1"), Value: []byte("nEw"), Altered: true},
		"stale":   {Key: []byte(table + "1"), Value: []byte("old")},
		"missing": {Key: []byte(table + "1")},
		"surplus": {Key: []byte(table + "2"), Value: []byte("old")},
	} {
		for _, place := range []string{"buffer", "memory", "disk"} {
			t.Run(fmt.Sprint(table, " ", kind, " in ", place), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					h := newHome(t)
					h.put("a1", "old", "a2", "old", "h1", "old", "h2", "old", "k0", "old")
					h.settle()
					h.put("a1", "new", "a2", "", "h1", "new", "h2", "", "k1", "new")
					if place != "buffer" {
						h.settle()
					}
					row.OnDisk = place == "disk"
					must(t, h.copy().state().Plant(row))
					test(h, row)
				})
			})
		}
	}
}

func TestNoWrongHotRowIsRead(t *testing.T) {
	for _, table := range []string{"a", "h"} {
		eachWrongRow(t, table, func(h *home, row state.WrongRow) {
			if _, proven, err := h.copy().Prove([]byte(table + "9")); !proven {
				h.Errorf("another row's absence is not proven: %v", err)
			}
			_, err := h.copy().Get(row.Key)
			h.wantWrong("the read", err)
			_, err = h.copy().Get([]byte("k0"))
			h.wantWrong("a later read", err)
		})
	}
}

func TestAnAuditFindsEveryWrongRowAndOnlyThoseOnDiskOutlastARestart(t *testing.T) {
	eachWrongRow(t, "k", func(h *home, row state.WrongRow) {
		err := h.audit()
		if err == nil { // Only the filter is wrong.
			_, err = h.copy().Reread(row.Key)
		}
		h.wantWrong("the audit", err)
		for range 2 {
			if h.restart(); h.copy().Sound() == row.OnDisk {
				h.Fatalf("after a restart the copy is sound: %t", h.copy().Sound())
			}
		}
	})
}

func TestAKeyThatOnlyMemoryLacksIsNotTakenForAbsent(t *testing.T) {
	eachWrongRow(t, "k", func(h *home, row state.WrongRow) {
		if row.Altered || row.Value == nil && !row.OnDisk {
			_, err := h.copy().Reread(row.Key)
			h.wantWrong("reading it again", err)
		}
	})
}

func TestAWrongRowOnDiskIsFoundThoughNobodyReadsIt(t *testing.T) {
	for _, table := range []string{"a", "k"} {
		eachWrongRow(t, table, func(h *home, row state.WrongRow) {
			if !row.OnDisk {
				return
			}
			reports := make(chan error, 1)
			h.opts.Damaged = func(_ cell.ID, err error) { reports <- err }
			if h.restart(); table == "a" && len(reports) == 0 {
				h.Fatal("the hot state was loaded without an audit")
			}
			time.Sleep(time.Second)
			if len(reports) == 0 {
				h.Fatal("no audit ran in the background")
			}
			h.wantWrong("the audit", <-reports)
		})
	}
}

func TestAnEntryThatDoesNotFitStopsTheCopy(t *testing.T) {
	for name, spoil := range map[string]func(*home) cell.Entry{
		"altered":           func(h *home) cell.Entry { e := h.entry("k1", "x"); e.Changes[len(e.Changes)-1]++; return e },
		"after a lost one":  func(h *home) cell.Entry { h.entry("k1", "x"); return h.entry("k2", "x") },
		"made from another": func(h *home) cell.Entry { h.model["a1"] = []byte("other"); return h.entry("a1", "x") },
	} {
		synctest.Test(t, func(t *testing.T) {
			h := newHome(t)
			h.put("a1", "old")
			h.settle()
			h.wantWrong("an entry that is "+name, h.apply(spoil(h)))
			h.Flush()
			if h.restart(); mustDump(t, h.copy()) != "a1=old " {
				t.Errorf("an entry that is %s has reached the disk", name)
			}
		})
	}
}

func TestAnAuditIsCurrentUntilTheFilesChange(t *testing.T) {
	for name, change := range map[string]func(*home){
		"a flush":     func(h *home) { h.put("h2", "x"); h.Flush() },
		"a wrong row": func(h *home) { must(h, h.copy().state().Plant(state.WrongRow{Key: []byte("h1"), OnDisk: true})) },
	} {
		synctest.Test(t, func(t *testing.T) {
			h := newHome(t)
			h.put("h1", "x")
			h.settle()
			h.put("h3", "x") // The audit reads this in the buffer.
			a := h.copy().Audit('h', 'h')
			synctest.Wait()
			h.put("h4", "x")
			if done, err := a.Result(); !done || err != nil || !a.Current() {
				t.Fatalf("the audit is done: %t, current: %t, %v", done, a.Current(), err)
			}
			if change(h); a.Current() {
				t.Errorf("the audit outlasts %s", name)
			}
		})
	}
}

func TestAnAuditOfAHotTableFindsEachWrongRow(t *testing.T) {
	eachWrongRow(t, "h", func(h *home, row state.WrongRow) {
		if !row.OnDisk && h.copy().state().Applied() == h.copy().state().Flushed() {
			return // It is only in the image, which no audit reads.
		}
		a := h.copy().Audit('h', 'h')
		synctest.Wait()
		_, err := a.Result()
		h.wantWrong("the audit", err)
	})
}

// A failover's first writes wait for such audits, in many cells at once.
func TestAnAuditOfAHotTableNeedsNoFlush(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHome(t)
		h.put("a1", "x", "h1", "kept", "h2", "replaced", "h3", "deleted")
		h.settle()
		flushed := h.copy().state().Flushed()
		h.put("a1", "y", "h2", "new", "h3", "", "h4", "added", "h5", "passing", "k1", "x")
		h.put("h5", "")
		a := h.copy().Audit('h', 'h')
		synctest.Wait()
		if done, err := a.Result(); !done || err != nil || h.copy().state().Flushed() != flushed {
			t.Fatalf("the audit is done: %t, %v, and the state is flushed to %v", done, err, h.copy().state().Flushed())
		}
	})
}

func TestAnAuditOfAHotTablePassesBesideWritesAndFlushes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHome(t)
		h.put("h0", "x")
		h.settle()
		h.restart() // The next flush replaces the database, which is open only for reading.
		var audits []replica.Audit
		var flushes sync.WaitGroup
		for i := range 300 {
			audits = append(audits, h.copy().Audit('h', 'h'))
			h.put(fmt.Sprint("h", i%7), fmt.Sprintf("%03d", i), fmt.Sprint("h", 7+i%5), strings.Repeat("x", i%2))
			if i%20 == 0 {
				flushes.Go(h.Flush)
			}
		}
		flushes.Wait()
		synctest.Wait()
		for i, a := range audits {
			if done, err := a.Result(); !done || err != nil {
				t.Fatalf("audit %d is done: %t, %v", i, done, err)
			}
		}
	})
}

// No checksum shows a row of history that a forger has added or removed.
func TestAForgedRowOfHistoryIsReadWithoutProofUntilAnAudit(t *testing.T) {
	eachWrongRow(t, "k", func(h *home, row state.WrongRow) {
		if row.Altered || !row.OnDisk {
			return
		}
		if value, proven, err := h.copy().Prove(row.Key); string(value) != string(row.Value) || proven || err != nil {
			h.Errorf("got %q, proven: %t, %v", value, proven, err)
		}
		h.wantWrong("the audit", h.audit())
		_, err := h.copy().Get(row.Key)
		h.wantWrong("the next read", err)
	})
}

func TestAHugeHotTableLeavesTheOthersProven(t *testing.T) {
	long.Test(t)
	synctest.Test(t, func(t *testing.T) {
		h := newHome(t)
		fill := func(value string) {
			for i := range 60 {
				var pairs []string
				for j := range 1000 {
					pairs = append(pairs, fmt.Sprint("h", i, " ", j), value)
				}
				h.put(pairs...)
			}
			h.settle()
		}
		want := func(when string, huge bool) {
			for key, want := range map[string]bool{"a1": true, "i1": true, "h1": huge, "k1": false} {
				if value, proven, err := h.copy().Prove([]byte(key)); proven != want || string(value) != "x" {
					t.Errorf("%s, %s is %q and proven: %t, %v", when, key, value, proven, err)
				}
			}
		}
		h.put("a1", "x", "h1", "x", "i1", "x", "k1", "x")
		want("before the first flush", true)
		fill("x")
		want("once it has grown", false)
		h.restart()
		want("after a restart", false)
		fill("")
		time.Sleep(11 * time.Minute)
		want("once it has shrunk", true)
	})
}

func TestNoWrongStateIsInstalled(t *testing.T) { synctest.Test(t, testNoWrongStateIsInstalled) }

// No time passes, so the audit in the background does not come first.
func testNoWrongStateIsInstalled(t *testing.T) {
	stale := state.WrongRow{Key: []byte("m1"), Value: []byte("stale"), OnDisk: true}
	source, away := newHolder(t), newHolder(t)
	source.age(1)
	away.age(1)
	must(t, away.copy().state().Plant(stale))
	away.copy().Erase(false)
	source.age(1)
	if s, _, err := away.pull(source, diskBytes); !errors.Is(err, integrity.ErrWrong) || !s.IsDifference() {
		t.Fatalf("a difference on a wrong base gave %v", err)
	}
	away.catchUp(source, false)

	must(t, source.copy().state().Plant(stale))
	if _, _, err := newHolder(t).pull(source, diskBytes); !errors.Is(err, integrity.ErrWrong) {
		t.Fatalf("a snapshot of a wrong state gave %v", err)
	}
}
