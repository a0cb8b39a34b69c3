package backup

import (
	"bytes"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate"
)

// inbox is the reader of a feed's folder.
type inbox struct {
	*world
	dir   string
	table cellgate.Table
	// files counts those that it has taken.
	files uint64
}

func (w *world) newInbox() *inbox {
	return &inbox{world: w, dir: filepath.Join(w.TempDir(), "rows"), table: growingTable()}
}

// feed runs for a second.
func (b *inbox) feed(start string) error {
	ctx, cancel := context.WithTimeout(b.Context(), time.Second+time.Millisecond)
	defer cancel()
	return (&Export{Archive: b.archive, Table: b.table, Format: CSV, Note: func(string) {}}).FollowInto(ctx, b.dir, start)
}

func (b *inbox) own(name string) string { return filepath.Join(b.dir, ownFolder, name) }

// take deletes every file, and demands that they are numbered on and have just these rows, each once.
func (b *inbox) take(want ...string) {
	b.Helper()
	var got []string
	for _, entry := range must(os.ReadDir(b.dir)) {
		if entry.Name() == ownFolder {
			continue
		}
		b.files++
		path := filepath.Join(b.dir, entry.Name())
		records := must(csv.NewReader(bytes.NewReader(must(os.ReadFile(path)))).ReadAll())
		if entry.Name() != fileName(b.files, CSV) || !slices.Equal(records[0], b.table.Columns) || len(records) < 2 {
			b.Fatalf("file %d is %s, with %q", b.files, entry.Name(), records)
		}
		for _, r := range records[1:] {
			got = append(got, strings.Join(r, "="))
		}
		must(0, os.Remove(path))
	}
	if !slices.Equal(got, want) {
		b.Errorf("the reader gets %q, not %q", got, want)
	}
}

func (b *inbox) wantRefusal(start, why string) {
	b.Helper()
	if err := b.feed(start); err == nil || !strings.Contains(err.Error(), why) {
		b.Errorf("the feed ends with %v, not %q", err, why)
	}
}

// duringRow has something happen when the feed is next given a row. An error fails that row.
func (b *inbox) duringRow(key string, happen func() error) {
	b.table.Row = func(k, value []byte) ([]any, error) {
		if string(k) == key && happen != nil {
			once := happen
			happen = nil
			if err := once(); err != nil {
				return nil, err
			}
		}
		return textTable.Row(k, value)
	}
}

// putChunk puts a row that reaches the draft before the next is looked at, and returns it.
func (b *inbox) putChunk(key string) string {
	value := strings.Repeat("x", chunkBytes)
	b.putRow(key, value)
	return key + "=" + value
}

func TestAFolderGivesEachRowOnceToAReaderThatDeletesEveryFile(t *testing.T) {
	inWorld(t, time.Hour, func(w *world) {
		b := w.newInbox()
		must(0, b.feed(""))
		b.take()
		for i := range 3 {
			w.putRow(fmt.Sprint("row", i), "two\n\"lines\"")
			for _, want := range [][]string{{fmt.Sprint("row", i, "=two\n\"lines\"")}, nil} {
				must(0, b.feed(""))
				b.take(want...)
			}
		}
	})
}

func TestAFolderLosesAndDoublesNoRowWhereverItsFeedIsKilled(t *testing.T) {
	inWorld(t, time.Hour, func(w *world) {
		b := w.newInbox()
		w.putRow("row1", "a")
		must(0, b.feed(""))
		b.take("row1=a")
		before := must(os.ReadFile(b.own(cursorName)))
		w.putRow("row2", "b")
		w.stop()
		must(0, b.feed(""))
		after, rows := must(os.ReadFile(b.own(cursorName))), must(os.ReadFile(filepath.Join(b.dir, fileName(2, CSV))))
		b.take("row2=b")

		cursor, draft := ownFolder+"/"+cursorName, draftName(2, CSV)
		for step, left := range map[string]map[string][]byte{
			"before the draft":     {cursor: before},
			"with an empty draft":  {cursor: before, draft: nil},
			"within a row":         {cursor: before, draft: rows[:len(rows)-2]},
			"in another format":    {cursor: before, draftName(2, JSONLines): []byte("{")},
			"with the whole draft": {cursor: before, draft: rows},
			"within the cursor":    {cursor: before, draft: rows, cursor + ".tmp": after[:9]},
			"before its rename":    {cursor: before, draft: rows, cursor + ".tmp": after},
			"after the cursor":     {cursor: after, draft: rows},
			"after the rename":     {cursor: after, fileName(2, CSV): rows},
		} {
			w.Log("killed", step)
			b = w.newInbox()
			b.files = 1
			must(0, os.MkdirAll(b.own(""), 0o700))
			for name, data := range left {
				must(0, os.WriteFile(filepath.Join(b.dir, name), data, 0o600))
			}
			must(0, b.feed(""))
			b.take("row2=b")
			if drafts := must(filepath.Glob(b.own("0*"))); drafts != nil {
				w.Errorf("%q are left", drafts)
			}
		}

		b = w.newInbox()
		must(0, os.MkdirAll(b.own("")+".tmp", 0o700))
		must(0, os.WriteFile(b.own("")+".tmp/cursor.tmp", before[:9], 0o600))
		must(0, b.feed(""))
		b.take("row1=a", "row2=b")
	})
}

func TestAFolderLosesAndDoublesNoRowWhereverAStepFails(t *testing.T) {
	inWorld(t, time.Hour, func(w *world) {
		b := w.newInbox()
		for i, obstruct := range []func() error{
			func() error { return errors.New("the disk is full") },
			func() error { return os.Mkdir(b.own(cursorName+".tmp"), 0o700) },
			func() error { return os.Mkdir(filepath.Join(b.dir, fileName(b.files+1, CSV)), 0o700) },
			func() error { return os.Remove(filepath.Join(b.dir, draftName(b.files+1, CSV))) },
		} {
			first, last := b.putChunk(fmt.Sprint("row", i, "a")), fmt.Sprint("row", i, "b")
			w.putRow(last, "b")
			b.duringRow(last, obstruct)
			if b.feed("") == nil {
				w.Fatal("the feed outlives obstacle", i)
			}
			if drafts := must(filepath.Glob(b.own("0*"))); i == 0 && drafts != nil {
				w.Errorf("%q keep the disk full", drafts)
			}
			_ = os.Remove(b.own(cursorName + ".tmp"))
			if next := filepath.Join(b.dir, fileName(b.files+1, CSV)); i == 2 {
				must(0, os.Remove(next))
			}
			b.take()
			must(0, b.feed(""))
			b.take(first, last+"=b")
		}
	})
}

func TestAFolderThatCannotUncountARemovedDraftSaysThatRowsAreLost(t *testing.T) {
	out := must(lockFolder(t.TempDir())) // It has no subfolder in which to save.
	defer out.close()
	out.format = CSV
	if err := out.uncount(cursor{Files: 6}); err == nil || !strings.Contains(err.Error(), "000000000007.csv may be lost") {
		t.Errorf("got %v", err)
	}
}

func TestASecondFeedOnOneFolderIsRefused(t *testing.T) {
	inWorld(t, time.Hour, func(w *world) {
		b, first := w.newInbox(), make(chan error)
		w.putRow("row1", "a")
		go func() { first <- b.feed("") }()
		time.Sleep(time.Second / 2)
		b.wantRefusal("", "another feed")
		must(0, <-first)
		b.take("row1=a")
		b.table.Name = "other"
		b.wantRefusal("", "another archive or table")
	})
}

func TestAFeedKeepsToItsFolderWhenAnotherTakesItsName(t *testing.T) {
	inWorld(t, time.Hour, func(w *world) {
		b := w.newInbox()
		w.putRow("row1", "a")
		b.duringRow("row1", func() error { return errors.Join(os.Rename(b.dir, b.dir+".old"), os.MkdirAll(b.own(""), 0o700)) })
		must(0, b.feed(""))
		b.take()
		b.dir += ".old"
		must(0, b.feed(""))
		b.take("row1=a")
	})
}

func TestAFolderWhoseCursorIsGoneOrOldIsRefused(t *testing.T) {
	inWorld(t, time.Hour, func(w *world) {
		b := w.newInbox()
		must(0, b.feed(""))
		old := must(os.ReadFile(b.own(cursorName)))
		w.putRow("row1", "a")
		must(0, b.feed(""))
		must(0, os.WriteFile(b.own(cursorName), old, 0o600))
		b.wantRefusal("", "missing or old")
		must(0, os.Remove(b.own(cursorName)))
		b.wantRefusal("", "has been removed")
		must(0, os.Remove(b.own("")))
		b.wantRefusal("", "missing or old")
		b.take("row1=a")
	})
}

func TestAFolderWithdrawsWhatAForceLost(t *testing.T) {
	inWorld(t, time.Hour, func(w *world) {
		b := w.newInbox()
		length := func() (n int) { w.change(func() { n = len(w.cells[busyCells].entries) }); return n }
		kept := length()
		w.putRow("row1", "lost")
		must(0, b.feed(""))
		b.take("row1=lost")
		w.failOver(busyCells, length()-kept)
		w.putRow("row1", "true")
		w.run(3 * time.Second)
		for range 2 {
			b.wantRefusal("", withdrawnSuffix)
		}
		b.take()
		w.wantRows(b.own(cursorName+withdrawnSuffix), "row1=lost")
		must(0, os.Remove(b.own(cursorName+withdrawnSuffix)))
		must(0, b.feed(""))
		b.take("row1=true")
	})
}

func TestAFolderTellsOfADeleteInAGap(t *testing.T) {
	inWorld(t, time.Hour, func(w *world) {
		b := w.newInbox()
		b.table = tableWithDeletes()
		w.putRow("row1", "a")
		w.putRow("row2", "b")
		must(0, b.feed(""))
		b.take("row1=a", "row2=b")
		w.deleteInGap(busyCells, "row1")
		must(0, b.feed(""))
		b.take("row1=", "row2=b")
	})
}

func TestANewFolderGoesOnFromACursorOfB12e7723(t *testing.T) {
	inWorld(t, time.Hour, func(w *world) {
		b, path := w.newInbox(), filepath.Join(w.TempDir(), "rows.csv")
		start := path + ".cursor"
		if err := b.feed(start); !errors.Is(err, fs.ErrNotExist) {
			w.Errorf("with no cursor to start from, it ends with %v", err)
		}
		w.putRow("row1", "a")
		must(0, w.follow(path))
		w.putRow("row2", "b")
		place := bytes.TrimSuffix(bytes.TrimSpace(must(os.ReadFile(start))), []byte("}"))
		const released = `%s,"output":{"inode":7,"size":20,"tail":9,"named":true,"birth":1,"path":"/rows.csv"},"at_rest":true,` +
			`"recent":{"from":{"cut":1},"all":true,"next":{"cut":1},"next_at":"2027-01-09T00:00:00Z","owed":%t},"watching":true}`
		must(0, os.WriteFile(start, fmt.Appendf(nil, released, place, true), 0o600))
		b.wantRefusal(start, "has lost rows")
		must(0, os.WriteFile(start, fmt.Appendf(nil, released, place, false), 0o600))
		for _, want := range [][]string{{"row2=b"}, nil} {
			must(0, b.feed(start))
			b.take(want...)
		}
		must(0, w.follow(path))
		w.wantRows(path, "row1=a", "row2=b")
	})
}
