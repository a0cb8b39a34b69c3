package storage

import (
	"flag"
	"os"
	"path/filepath"
	"testing"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/internal/store/storage/state"
	"github.com/ferrowise/cellgate/kv"
)

var keepData = flag.String("keep-data", "", "write data folders in the present formats at this new path")

const killedFolder = "testdata/37f6551/killed"

// writeKeptData leaves cell 7 with three flushed entries, their history, and a fourth in the log. Cell 8
// was erased at its first entry.
func writeKeptData(t *testing.T, dir string) {
	must(t, os.MkdirAll(dir, 0o700))
	e, err := Open(filepath.Join(dir, "store"), Options{})
	must(t, err)
	e.copies[7].SaveRecord(cell.Record{Cell: 7, Epoch: 9, Base: 1})
	for range 3 {
		write(t, e, 7, 1)
		flush(t, e, 7)
	}
	write(t, e, 7, 1)
	write(t, e, 8, 1)
	flush(t, e, 8)
	e.copies[8].Erase(false)
	must(t, e.Close())
}

// rewrites has entries that put, replace and delete rows. The first two are flushed in a killed store's folder.
var rewrites = []cell.Entry{
	{Epoch: 2, Changes: kv.Changes{}.Add([]byte("a1"), []byte("one")).Add([]byte("k1"), []byte("paid"))},
	{Epoch: 2, Changes: kv.Changes{}.Add([]byte("a2"), []byte("two")).Add([]byte("\xff\xff"), []byte("last"))},
	{Epoch: 2, Changes: kv.Changes{}.Add([]byte("a1"), []byte("three")).Add([]byte("k1"), []byte("returned"))},
	{Epoch: 2},
	{Epoch: 2, Changes: kv.Changes{}.Add([]byte("a2"), nil).Add([]byte("a1"), []byte("five"))},
}

// writeKilledFolder copies the folder of a running store. Cell 1 has rewrites in its log, and doubts. Cell 2 has
// only their log, and cell 3 only the end of that. Cell 4's state has been set aside.
func writeKilledFolder(t *testing.T, dir string) {
	running := t.TempDir()
	e, err := Open(running, Options{LogBytes: 1 << 20})
	must(t, err)
	defer e.Close()
	second := cell.Mark{Epoch: 2, Position: 2}
	for _, id := range []cell.ID{1, 4} {
		e.copies[id].Append(1, rewrites)
		must(t, e.copies[id].Apply(rewrites[:2], second))
		flush(t, e, id)
	}
	e.copies[1].SaveDoubts(replica.Doubts{Suspect: []byte("a1")})
	e.copies[2].Append(1, rewrites)
	e.copies[3].Reset(second)
	e.copies[3].Append(3, rewrites[2:])
	e.copies[4].Erase(true)
	must(t, e.log.Sync())
	e.stop()
	e.collector.Wait()
	must(t, os.CopyFS(dir, os.DirFS(running)))
}

func TestOpensAKilledStoresFolder(t *testing.T) {
	if *keepData != "" {
		writeKilledFolder(t, filepath.Join(*keepData, "killed"))
	}
	dir := t.TempDir()
	must(t, os.CopyFS(dir, os.DirFS(killedFolder)))
	e, err := Open(dir, Options{})
	must(t, err)
	defer e.Close()
	checkKilledFolder(t, e)
}

// checkKilledFolder applies the entries that the kill left in the log.
func checkKilledFolder(t *testing.T, e *Engine) {
	t.Helper()
	for id, applied := range map[cell.ID]cell.Position{1: 2, 2: 0} {
		c, saved := e.Copy(id)
		if e.DamagedAtStart() > 0 || saved.Applied.Position != applied || saved.Log.Last().Position != 5 {
			t.Fatalf("cell %d has %+v, and %d copies are damaged", id, saved, e.DamagedAtStart())
		}
		entries, err := c.Entries(applied+1, 5, 1<<10)
		must(t, err)
		must(t, c.Apply(entries, saved.Log.Last()))
		if got, err := dump(c, "", "\xff\xff\xff"); got != "a1=five k1=returned \xff\xff=last " {
			t.Fatalf("cell %d has %q, %v", id, got, err)
		}
	}
	if _, saved := e.Copy(1); string(saved.Doubts.Suspect) != "a1" {
		t.Errorf("cell 1 has the doubts %+v", saved.Doubts)
	}
	if _, saved := e.Copy(3); saved.Applied.Position != 0 || saved.Log.Beneath.Position != 2 || saved.Log.Last().Position != 5 {
		t.Errorf("the tail is %+v", saved)
	}
	rows := 0
	err := e.States().ReadAside(4, func(a *state.Aside) error {
		return a.ScanAbove(0, nil, []byte("z"), func(_, value []byte) bool { rows += len(value); return true })
	})
	if rows != len("onetwopaid") {
		t.Errorf("the values that were set aside have %d bytes: %v", rows, err)
	}
}

// The kept files are never rewritten: a new format adds others.
func TestOpensReleasedData(t *testing.T) {
	if *keepData != "" {
		writeKeptData(t, *keepData)
	}
	for _, release := range []string{"ee73f9b", "37f6551"} {
		t.Run(release, func(t *testing.T) { testReleasedData(t, filepath.Join("testdata", release)) })
	}
}

func testReleasedData(t *testing.T, releasedData string) {
	dir := t.TempDir()
	must(t, os.CopyFS(dir, os.DirFS(filepath.Join(releasedData, "store"))))
	e, err := Open(dir, Options{})
	must(t, err)
	defer e.Close()
	c, saved := e.Copy(7)
	if e.DamagedAtStart() > 0 || saved.Record != (cell.Record{Cell: 7, Epoch: 9, Base: 1}) || saved.Applied.Position != 3 {
		t.Fatalf("found %+v, and %d damaged copies", saved, e.DamagedAtStart())
	}
	entries, err := c.Entries(4, 4, 1)
	must(t, err)
	must(t, c.Apply(entries, saved.Log.Last()))
	must(t, c.Install(snapshotOf(t, e, 7))) // That audits it.
	if got := mustDump(t, c); got != "key 1 0=value 0 key 2 0=value 0 key 3 0=value 0 key 4 0=value 0 " || !c.Digests().Provisional {
		t.Errorf("cell 7 has %q, and its digests are provisional: %t", got, c.Digests().Provisional)
	}
	if _, saved := e.Copy(8); saved.Applied.Position != 0 {
		t.Errorf("the cell that was erased is at %v", saved.Applied)
	}
}
