package storage

import (
	"bytes"
	"flag"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/storage/state"
)

var keepData = flag.String("keep-data", "", "write a data folder and snapshots in the present formats at this new path")

const releasedData = "testdata/ee73f9b"

func saveExport(t *testing.T, e *Engine, id cell.ID, base state.Point, path string) {
	x, err := e.States().ExportSince(id, base)
	must(t, err)
	stream, err := io.ReadAll(io.NewSectionReader(x, 0, x.Size()))
	must(t, err)
	must(t, x.Close())
	must(t, os.WriteFile(path, stream, 0o600))
}

// writeKeptData leaves cell 7 with three flushed entries, their history, and a fourth in the log. Cell 8
// was erased at its first entry, and its snapshots are of a store that has three.
func writeKeptData(t *testing.T, dir string) {
	must(t, os.MkdirAll(dir, 0o700))
	e, err := Open(filepath.Join(dir, "store"), Options{})
	must(t, err)
	source, err := Open(t.TempDir(), Options{})
	must(t, err)
	e.copies[7].SaveRecord(cell.Record{Cell: 7, Epoch: 9, Base: 1})
	for range 3 {
		write(t, e, 7, 1)
		flush(t, e, 7)
		write(t, source, 8, 1)
		flush(t, source, 8)
	}
	write(t, e, 7, 1)
	write(t, e, 8, 1)
	flush(t, e, 8)
	asker := e.States().Receive(8)
	saveExport(t, source, 8, asker.Base(), filepath.Join(dir, "difference"))
	saveExport(t, source, 8, state.Point{}, filepath.Join(dir, "snapshot"))
	asker.Discard()
	e.copies[8].Erase(false)
	must(t, source.Close())
	must(t, e.Close())
}

// The kept files are never rewritten: a new format adds others.
func TestOpensReleasedData(t *testing.T) {
	if *keepData != "" {
		writeKeptData(t, *keepData)
	}
	const three = "key 1 0=value 0 key 2 0=value 0 key 3 0=value 0 "
	for _, kind := range []string{"snapshot", "difference"} {
		t.Run(kind, func(t *testing.T) {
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
			if got := mustDump(t, c); got != three+"key 4 0=value 0 " {
				t.Errorf("cell 7 has %q", got)
			}

			stream, err := os.ReadFile(filepath.Join(releasedData, kind))
			must(t, err)
			s := e.States().Receive(8)
			defer s.Discard()
			// Both cells began with the same entry, so cell 7's history must lead from there too.
			x, err := e.States().ExportSince(7, s.Base())
			must(t, err)
			defer x.Close()
			if head, _ := io.ReadAll(io.NewSectionReader(x, 0, 64)); !bytes.Contains(head, []byte("delta-")) {
				t.Errorf("the history gave no difference, but %q", head)
			}
			_, err = s.Write(stream)
			must(t, err)
			must(t, s.Finish())
			must(t, e.copies[8].Install(s))
			if got := mustDump(t, &e.copies[8]); got != three || s.IsDifference() != (kind == "difference") {
				t.Errorf("cell 8 has %q, by a difference: %t", got, s.IsDifference())
			}
		})
	}
}
