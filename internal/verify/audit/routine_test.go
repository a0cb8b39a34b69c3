package audit

import (
	"fmt"
	"os"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/storage"
	"github.com/ferrowise/cellgate/internal/store/storage/state"
	"github.com/ferrowise/cellgate/internal/tools/long"
	"github.com/ferrowise/cellgate/kv"
)

// counter is a store whose application's audit counts the rows of an append-only table.
type counter struct {
	*testing.T
	*Auditor
	engine *storage.Engine
	// scanned counts the rows that the application has read.
	scanned int
}

func newCounter(t *testing.T) *counter {
	engine, err := storage.Open("/data", storage.Options{FS: vfs.NewMem(), Schema: kv.Schema{AppendOnly: "l"}, FanIn: 4})
	c := &counter{T: t, engine: engine}
	c.must(err)
	t.Cleanup(func() { c.must(engine.Close()) })
	count := func(_ cell.ID, earlier []byte, state kv.Reader) ([]byte, error) {
		rows, _ := strconv.Atoi(string(earlier))
		err := state.Scan([]byte("l"), []byte("m"), func(_, _ []byte) bool { rows++; c.scanned++; return true })
		return fmt.Append(nil, rows), err
	}
	c.Auditor = &Auditor{MemoDir: t.TempDir(), rules: &cellgate.Audit{
		Summarize:  func(id cell.ID, state kv.Reader) ([]byte, error) { return count(id, nil, state) },
		Checkpoint: count, SummarizeSince: count,
	}}
	return c
}

func (c *counter) must(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

// grow applies entries through a position, each with so many rows.
func (c *counter) grow(through, flushEach cell.Position, rows int) {
	disk, _ := c.engine.Copy(1)
	for at, _ := c.engine.States().Describe(1); at.Position < through; {
		at = cell.Mark{Epoch: 2, Position: at.Position + 1}
		changes := kv.Changes{}.Add([]byte("a"), fmt.Append(nil, at))
		for i := range rows {
			changes = changes.Add(fmt.Append(nil, "l", at.Position, i), []byte("x"))
		}
		c.must(disk.Apply([]cell.Entry{{Epoch: 2, Changes: changes}}, at))
		if at.Position%flushEach == 0 {
			c.engine.Flush()
			synctest.Wait()
		}
	}
}

func (c *counter) verify(all bool, changes map[string]string) Finding {
	view, err := c.engine.States().View(1)
	c.must(err)
	defer view.Close()
	run := &audit{Auditor: c.Auditor, first: Order{All: all}}
	return run.read(&subject{id: 1, rolled: rolled{view, changes}}, &pacer{ctx: c.Context(), share: 1, since: time.Now()}, true)
}

func TestARoutineRunReadsLittleMoreThanWhatIsNew(t *testing.T) {
	long.Test(t)
	synctest.Test(t, func(t *testing.T) {
		a, b := newCounter(t), newCounter(t)
		var keys int64
		for at := cell.Position(20_000); at <= 25_000; at += 500 {
			a.grow(at, 170, 1)
			b.grow(at-1, 290, 1)
			found := a.verify(false, nil)
			other := b.verify(false, map[string]string{"a": fmt.Sprint(cell.Mark{Epoch: 2, Position: at}), fmt.Sprint("l", at, 0): "x"})
			if found.Digest != other.Digest || string(found.Summary) != fmt.Sprint(at) || string(other.Summary) != fmt.Sprint(at) {
				t.Fatalf("at %d the copies give %+v and %+v", at, found, other)
			}
			keys += found.Keys
			if at == 20_000 {
				keys, a.scanned = 0, 0
			}
		}
		if keys < 5000 || keys > 3*5000 || a.scanned > 3*5000 {
			t.Errorf("for 5,000 new rows, ten runs checked %d and summarized %d", keys, a.scanned)
		}
		if a.verify(false, nil).Digest == a.verify(false, map[string]string{"l surplus": "x"}).Digest {
			t.Error("a surplus row leaves the digest as it was")
		}
	})
}

func TestAMemoOfAnotherHistoryOrADamagedOneIsNotUsed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCounter(t)
		c.grow(1000, 100, 1)
		c.verify(false, nil)
		disk, _ := c.engine.Copy(1)
		disk.Erase(true)
		c.grow(1000, 100, 2)
		for range 2 {
			if found := c.verify(false, nil); found.Keys != 2001 || string(found.Summary) != "2000" {
				t.Errorf("it finds %+v", found)
			}
			c.must(os.Truncate(memoPath(c.MemoDir, 1), 100))
		}
	})
}

func TestAWrongRowIsFoundWhileItIsNewAndThenByAWholeRun(t *testing.T) {
	for _, old := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			c := newCounter(t)
			c.grow(1000, 500, 1)
			if old {
				c.verify(false, nil)
			}
			c.must(c.engine.States().Current(1).Plant(state.WrongRow{Key: []byte("l7 0"), OnDisk: true}))
			if found := c.verify(old, nil); found.Unreadable == "" {
				t.Errorf("it finds %+v", found)
			}
		})
	}
}

func TestARunSaysHowMuchItLeftUnread(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCounter(t)
		c.grow(1000, 500, 1)
		if first, second, whole := c.verify(false, nil), c.verify(false, nil), c.verify(true, nil); first.Unread != 0 || second.Unread < 1000 || whole.Unread != 0 {
			t.Errorf("a first run leaves %d bytes, a second %d and a whole one %d", first.Unread, second.Unread, whole.Unread)
		}
	})
}

func TestEqualCopiesAgreeWhicheverTablesTheySeal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sealed, hot := newCounter(t), newCounter(t)
		engine, err := storage.Open("/data", storage.Options{FS: vfs.NewMem()})
		hot.must(err)
		defer engine.Close()
		hot.engine = engine
		sealed.grow(100, 50, 1)
		hot.grow(100, 50, 1)
		for _, all := range []bool{true, false} {
			if !sealed.verify(all, nil).Agrees(hot.verify(all, nil)) {
				t.Fatal("the copies differ; whole run:", all)
			}
			for _, key := range []string{"a", "l7 0", "l surplus"} {
				change := map[string]string{key: "y"}
				if found := sealed.verify(all, change); found.Agrees(hot.verify(all, nil)) || !found.Agrees(hot.verify(all, change)) {
					t.Errorf("a change of %q is misjudged; whole run: %t", key, all)
				}
			}
		}
	})
}

// A restore that is begun again on another cut puts append-only rows twice.
func TestARoutineRunCountsARowThatWasPutTwiceOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCounter(t)
		c.grow(1000, 500, 1)
		c.verify(false, nil)
		if found := c.verify(false, map[string]string{"l7 0": ""}); string(found.Summary) != "999" {
			t.Errorf("with a delete that is in no segment yet, it counts %s rows", found.Summary)
		}
		disk, _ := c.engine.Copy(1)
		c.must(disk.Apply([]cell.Entry{{Epoch: 2, Changes: kv.Changes{}.Add([]byte("l7 0"), []byte("y"))}}, cell.Mark{Epoch: 2, Position: 1001}))
		if routine, whole := c.verify(false, nil).Summary, c.verify(true, nil).Summary; string(routine) != string(whole) {
			t.Errorf("a routine run counts %s rows, and a whole one %s", routine, whole)
		}
	})
}
