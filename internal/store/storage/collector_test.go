package storage

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/replica"
)

// An open cell takes writes and cannot trim them. Here it appends after every
// sync, so also between the steps of a move.
func TestBusyCellThatCannotTrimDoesNotKeepTheLogLong(t *testing.T) {
	fs := vfs.NewMem()
	synced := make(chan struct{}, 1)
	e := open(t, Options{FS: fs, Synced: func(replica.Ticket) {
		select {
		case synced <- struct{}{}:
		default:
		}
	}})
	pinned, _ := e.Copy(1)
	var want []cell.Entry
	appendOne := func() {
		want = append(want, cell.Entry{Epoch: 2, Changes: []byte{byte(len(want))}})
		pinned.Append(cell.Position(len(want)), want[len(want)-1:])
	}
	other, _ := e.Copy(2)
	for range 40 {
		other.Trim(write(t, e, 2, 1000).Position)
		flush(t, e, 2)
		appendOne()
		shortened := make(chan error)
		go func() { shortened <- e.shorten() }()
		for waiting := true; waiting; {
			select {
			case <-synced:
				appendOne()
			case err := <-shortened:
				must(t, err)
				waiting = false
			}
		}
	}
	if s := e.Stats(); s.LogBytes > s.LogWrittenBytes/4 {
		t.Errorf("the log holds %d of %d bytes written", s.LogBytes, s.LogWrittenBytes)
	}
	must(t, e.Close())

	e = open(t, Options{FS: fs})
	defer e.Close()
	pinned, _ = e.Copy(1)
	got, err := pinned.Entries(1, cell.Position(len(want)), 1<<30)
	if err != nil || !slices.EqualFunc(got, want, func(a, b cell.Entry) bool { return slices.Equal(a.Changes, b.Changes) }) {
		t.Errorf("the cell has %d of its %d entries, or others: %v", len(got), len(want), err)
	}
}

func TestACellThatCannotTrimIsGivenNoTimeOnceTheLogIsFarOverItsLimit(t *testing.T) {
	e := open(t, Options{FS: vfs.NewMem()})
	defer e.Close()
	e.opts.LogAge = time.Hour
	other, _ := e.Copy(2)
	for range 40 {
		write(t, e, 1, 1)
		other.Trim(write(t, e, 2, 1000).Position)
		flush(t, e, 2)
		must(t, e.shorten())
		if held := e.Stats().LogBytes; int64(held) > 3*e.opts.LogBytes {
			t.Fatalf("the log holds %d bytes, and its limit is %d", held, e.opts.LogBytes)
		}
	}
}

func TestEntriesAreNotMovedOverAndOver(t *testing.T) {
	e := open(t, Options{FS: vfs.NewMem()})
	defer e.Close()
	for range 10 {
		write(t, e, 1, 100)
	}
	before := e.Stats().LogWrittenBytes
	for range 20 {
		write(t, e, 1, 1)
		must(t, e.shorten())
	}
	if after := e.Stats().LogWrittenBytes; after > 3*before {
		t.Errorf("%d bytes of entries cost %d bytes of writing", before, after)
	}
}
