package storage

import (
	"errors"
	"flag"
	"os"
	"testing"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

var writeFixture = flag.String("write-fixture", "", "write a data folder in the present format at this new path")

// Every later version must open the folders in testdata. They are never rewritten:
// a new format adds one.
func TestOpensFormatVersion1(t *testing.T) {
	if *writeFixture != "" {
		e, err := Open(*writeFixture, Options{})
		must(t, err)
		e.copies[7].SaveRecord(cell.Record{Cell: 7, Epoch: 9, Base: 1})
		write(t, e, 7, 2)
		flush(t, e, 7)
		write(t, e, 7, 1)
		must(t, e.Close())
	}
	dir := t.TempDir()
	must(t, os.CopyFS(dir, os.DirFS("testdata/v1")))
	e, err := Open(dir, Options{})
	must(t, err)
	defer e.Close()
	c, saved := e.Copy(7)
	if saved.Record != (cell.Record{Cell: 7, Epoch: 9, Base: 1}) || saved.Applied != (cell.Mark{Epoch: 2, Position: 1}) {
		t.Fatalf("found %+v", saved)
	}
	entries, err := c.Entries(2, 2, 1)
	must(t, errors.Join(err, c.Apply(entries, saved.Log.Last())))
	if got, want := mustDump(t, c), "key 1 0=value 0 key 1 1=value 1 key 2 0=value 0 "; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}
