package storage

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// A tail grows at both ends, while another cell fills segments, the collector moves and drops them, and the store restarts.
func TestPrependedEntriesOutliveMovesAndRestarts(t *testing.T) {
	const length = 400
	var whole cell.Span
	var all []cell.Entry
	for i := range length {
		all = append(all, cell.Entry{Epoch: cell.Epoch(2 + i/7), Changes: bytes.Repeat([]byte{byte(i)}, 50)})
		whole.Append(all[i].Epoch)
	}
	at := func(p int) cell.Mark {
		m, _ := whole.At(cell.Position(p))
		return m
	}
	for seed := range uint64(10) {
		fs, random := vfs.NewMem(), rand.New(rand.NewPCG(seed, 0))
		e := open(t, Options{FS: fs})
		tail, _ := e.Copy(1)
		beneath, last := length/2, length/2
		tail.Reset(at(beneath))
		for range 100 {
			switch n := 1 + random.IntN(4); random.IntN(6) {
			case 0:
				tail.Append(cell.Position(last+1), all[last:last+n])
				last += n
			case 1:
				if tail.Prepend(at(beneath-n), all[beneath-n:beneath]) == 0 {
					t.Fatalf("seed %d: entries that meet the log were refused", seed)
				}
				beneath -= n
			case 2, 3, 4:
				other, _ := e.Copy(2)
				other.Trim(write(t, e, 2, 100).Position)
				flush(t, e, 2)
				if n > 1 {
					tail.pinnedSince = time.Time{} // So that it is not moved this time.
				}
				must(t, e.shorten())
			default:
				must(t, e.Close())
				e = open(t, Options{FS: fs})
				c, saved := e.Copy(1)
				if saved.Log.Beneath != at(beneath) || saved.Log.Last() != at(last) {
					t.Fatalf("seed %d: the log is %v, and was from %d to %d", seed, saved.Log, beneath, last)
				}
				tail = c
			}
		}
		must(t, e.log.Sync())
		got, err := tail.Entries(cell.Position(beneath+1), cell.Position(last), 1<<30)
		same := func(a, b cell.Entry) bool { return a.Epoch == b.Epoch && bytes.Equal(a.Changes, b.Changes) }
		if err != nil || !slices.EqualFunc(got, all[beneath:last], same) {
			t.Errorf("seed %d: the cell has %d of its %d entries, or others: %v", seed, len(got), last-beneath, err)
		}
		must(t, e.Close())
	}
}

func TestNothingIsPrependedToAnotherBranchOrDuringAMove(t *testing.T) {
	e := open(t, Options{FS: vfs.NewMem()})
	defer e.Close()
	c, _ := e.Copy(1)
	c.Reset(cell.Mark{Epoch: 3, Position: 10})
	prev := cell.Mark{Epoch: 2, Position: 9}
	if c.Prepend(prev, []cell.Entry{{Epoch: 2}}) != 0 {
		t.Error("an entry of another epoch was taken")
	}
	m := mover{Copy: c}
	m.start()
	if c.Prepend(prev, []cell.Entry{{Epoch: 3}}) != 0 {
		t.Error("an entry was taken that the move would leave behind")
	}
	m.end()
	if c.Prepend(prev, []cell.Entry{{Epoch: 3}}) == 0 {
		t.Error("the entry was refused after the move")
	}
}

// A store that has just started has a flush due for every copy, and a busy one rests after each.
func TestACopySettlesAheadOfTheFlushesThatCanWait(t *testing.T) {
	const others = 40
	e := open(t, Options{FS: vfs.NewMem(), Slowdown: func() time.Duration { return 1e6 }})
	defer e.Close()
	for id := range cell.ID(others + 1) {
		write(t, e, id, 1)
		e.States().Current(id).FlushSoon()
	}
	c, _ := e.Copy(others)
	await(t, func() bool {
		must(t, e.shorten())
		return c.Settle()
	})
	if n := e.States().Stats().Flushes; n > others/2 {
		t.Errorf("it settled only after %d flushes", n)
	}
}

func TestPrependedEntriesAreNeededUntilTheyAreFlushed(t *testing.T) {
	e := open(t, Options{FS: vfs.NewMem()})
	defer e.Close()
	c, _ := e.Copy(1)
	last, entries := cell.Mark{Epoch: 2, Position: 1}, []cell.Entry{{Epoch: 2}}
	c.Reset(last)
	c.Prepend(cell.Mark{}, entries)
	must(t, e.log.Sync())
	must(t, c.Apply(entries, last))
	if !c.NeedsPrepended() {
		t.Error("an entry that is applied only in memory is not needed")
	}
	await(t, func() bool { return !c.NeedsPrepended() })
}
