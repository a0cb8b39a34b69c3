package backup

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowise/cellgate/internal/backup/archive"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/kv"
)

// standby is how a history's checks go. The zero one agrees at once.
type standby struct {
	// atStart is the error with which none can begin, and atEnd that with which one ends.
	atStart, atEnd error
	// silent says that none is ever agreed.
	silent bool
	// lastCut is the latest that is marked before a check ends.
	lastCut uint64
}

func (s *standby) CheckState(_ context.Context, _ cell.ID, check replica.StateCheck, _ []byte) (replica.StateCheck, error) {
	if !check.Asked {
		return replica.StateCheck{Asked: true, Cut: s.lastCut}, s.atStart
	}
	check.Agreed = !s.silent && s.atEnd == nil
	return check, s.atEnd
}

// rounds runs so many, a second apart, and returns the number of snapshots in the head.
func (b *bench) rounds(n int) int {
	for range n {
		b.round()
		time.Sleep(time.Second)
	}
	return len(b.head.Snapshots)
}

// withoutSnapshot has a cell whose log was trimmed before it was uploaded.
func withoutSnapshot(t *testing.T, s standby) *bench {
	b := newBench(t)
	b.put("second", "2")
	b.standby, b.trimmed = s, b.Applied().Position
	return b
}

func TestASnapshotCountsOnlyOnceTheStandbyAgrees(t *testing.T) {
	for name, s := range map[string]standby{
		"disputed":  {atStart: replica.ErrDisputed},
		"filling":   {atStart: replica.ErrCannotCheck},
		"refused":   {atEnd: replica.ErrDisputed},
		"replaced":  {atEnd: replica.ErrTermOver},
		"no answer": {silent: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			b := withoutSnapshot(t, s)
			if b.rounds(20) != 0 {
				t.Errorf("%s: the head has %+v", name, b.head.Snapshots)
			}
			b.standby = standby{}
			if b.rounds(2) != 1 {
				t.Errorf("after %s: the head has %+v", name, b.head.Snapshots)
			}
		})
	}
}

func TestASnapshotServesNoCutFromBeforeItsCheck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if b := withoutSnapshot(t, standby{lastCut: 40}); b.rounds(2) != 1 || b.head.Snapshots[0].Cut != 40 {
			t.Errorf("the head has %+v", b.head.Snapshots)
		}
	})
}

// The standby that it then gets finds the difference, and the next home has the right value.
func TestAWrongStateIsNotArchivedWhileItsStandbyFills(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := withoutSnapshot(t, standby{atStart: replica.ErrCannotCheck})
		right := b.entries[0].Changes
		b.entries[0].Changes = kv.Changes{}.Add([]byte("first"), []byte("wrong"))
		b.rounds(20)
		b.standby = standby{atEnd: replica.ErrDisputed}
		if b.rounds(5) != 0 {
			t.Errorf("a state that no standby has agreed on is in %+v", b.head.Snapshots)
		}
		b.newHome()
		b.entries[0].Changes, b.standby = right, standby{}
		if b.rounds(3) == 0 {
			t.Fatal("the cell is not backed up")
		}
		m, _ := archive.ManifestOf([]msg.Head{b.head})
		reader := must(b.archive.Read(m))
		defer reader.Close()
		must(0, reader.Keys(t.Context(), 0, false, func(key, value []byte) error {
			if string(value) == "wrong" {
				t.Errorf("the archive has the wrong value of %q", key)
			}
			return nil
		}))
	})
}
