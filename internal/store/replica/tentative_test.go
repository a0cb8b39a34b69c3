package replica_test

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/kv"
)

// undoingSorter also remembers what it has added to the row "k". Last of all it reads a row that may miss.
type undoingSorter struct {
	sorter
	embedded       bool
	memory, before string
	opens, runs    int
}

func (u *undoingSorter) OpenMachine(_ cell.ID, state kv.Reader) (replica.Machine, error) {
	value, err := state.Get([]byte("k"))
	u.memory, u.opens = string(value), u.opens+1
	return u, err
}

func (u *undoingSorter) Undoes(cellgate.Machine) bool { return !u.embedded }
func (u *undoingSorter) BeginWrite()                  { u.before = u.memory }

func (u *undoingSorter) EndWrite(undo bool) {
	if undo {
		u.memory = u.before
	}
}

func (u *undoingSorter) Receive(tx kv.Tx, _ replica.Stamp, _ cell.ID, body []byte) ([]byte, error) {
	u.memory, u.runs = u.memory+string(body), u.runs+1
	tx.Put([]byte("k"), []byte(u.memory))
	for i := range byte(40) { // The list of pending changes grows meanwhile.
		tx.Put([]byte{'r', i}, body)
	}
	_, err := tx.Get(append([]byte("p"), body...))
	if err != nil && string(body) == "!" {
		panic("a bug")
	}
	return nil, err
}

func (u *undoingSorter) PreloadBatch(tx kv.Tx, _ replica.Stamp, _ cell.ID, body []byte) {
	_, _ = tx.Get(append([]byte("p"), body...))
}

func TestACallThatMissesIsTakenBackFromTheEntryThatItShares(t *testing.T) {
	for name, tc := range map[string]struct {
		bodies      string
		embedded    bool
		want        string
		runs, opens int
	}{
		"none misses":               {"ab", false, "ab", 2, 0},
		"the first does":            {"Xab", false, "abX", 4, 0},
		"two in the middle do":      {"aXbYc", false, "abcXY", 7, 0},
		"all do":                    {"XY", false, "XY", 4, 0},
		"one panics at its miss":    {"a!b", false, "ab!", 4, 1},
		"an embedder has a dry run": {"aXb", true, "abX", 3, 0},
	} {
		t.Run(name, func(t *testing.T) {
			s := &script{rig: newRig(), record: cell.Record{Cell: theCell}}
			a := &undoingSorter{sorter: sorter{store: s.stores[0]}, embedded: tc.embedded}
			stored := a.disk.Stored(theCell)
			stored.Disk = &coldDisk{Disk: stored.Disk, warm: map[string]bool{"pa": true, "pb": true, "pc": true}}
			a.group = replica.NewGroup(s.now, a.self, a, []replica.Stored{stored})
			s.do(t, openEmpty)
			a.opens = 0
			for from, body := range []byte(tc.bodies) {
				a.group.Step(s.now, msg.To(a.self.Store), &msg.OutboxBatch{Cell: theCell, Epoch: s.record.Epoch, From: cell.ID(from), Body: []byte{body}})
			}
			s.run(100 * time.Millisecond)
			if slices.ContainsFunc(a.reads, func(r replica.DiskRead) bool { return r.Fetch() != nil }) {
				t.Fatal("a read has failed")
			}
			a.endReads(nil)
			s.run(200 * time.Millisecond)

			standby := s.named("b").copy().State().Memory
			if got := string(standby["k"]); got != tc.want || a.memory != tc.want || string(standby["r\x00"]) != tc.want[len(tc.want)-1:] {
				t.Errorf("the standby has %q and %q, and the machine %q, want %q", got, standby["r\x00"], a.memory, tc.want)
			}
			if a.runs != tc.runs || a.opens != tc.opens || len(a.answered) != len(tc.bodies) {
				t.Errorf("%d runs, %d openings and %d answers, want %d and %d", a.runs, a.opens, len(a.answered), tc.runs, tc.opens)
			}
			if left := a.group.Leftovers(); left != "" {
				t.Error(left)
			}
		})
	}
}
