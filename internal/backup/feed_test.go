package backup

import (
	"context"
	"encoding/csv"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/backup/archive"
	"github.com/ferrowise/cellgate/internal/protocol/timer"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

func growingTable() cellgate.Table {
	table := textTable
	table.Prefix, table.AppendOnly = "row", true
	return table
}

// follow runs a feed of a table that only grows for a second, for a reader that appends to a file.
func (w *world) follow(path string) error { return w.followTable(path, growingTable(), time.Second) }

func (w *world) followTable(path string, table cellgate.Table, d time.Duration) error {
	out := must(os.OpenFile(path, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600))
	defer out.Close()
	ctx, cancel := context.WithTimeout(w.Context(), d+time.Millisecond)
	defer cancel()
	return (&Export{Archive: w.archive, Table: table, Format: CSV, Out: struct{ io.Writer }{out}, Note: func(string) {}}).Follow(ctx, path+".cursor")
}

func (w *world) putRow(key, value string) {
	w.change(func() { w.cells[busyCells].put(key, value) })
	w.run(3 * time.Second)
}

// wantRows demands a file with one header and just these rows, each at least once.
func (w *world) wantRows(path string, want ...string) {
	w.Helper()
	text := string(must(os.ReadFile(path)))
	records, err := csv.NewReader(strings.NewReader(text)).ReadAll()
	if err != nil {
		w.Fatalf("%v in %q", err, text)
	}
	var got []string
	for _, r := range records[1:] {
		got = append(got, strings.Join(r, "="))
	}
	if slices.Sort(got); records[0][0] != "key" || !slices.Equal(slices.Compact(got), want) {
		w.Errorf("the file has %q", text)
	}
}

func TestFeedWithdrawsWhatAForceLost(t *testing.T) {
	long.Test(t)
	inWorld(t, time.Hour, func(w *world) {
		path := filepath.Join(w.TempDir(), "rows.csv")
		length := func() (n int) { w.change(func() { n = len(w.cells[busyCells].entries) }); return n }
		w.putRow("row1", "kept")
		must(0, w.follow(path))
		w.failOver(busyCells, 3) // It loses only marks.
		w.run(3 * time.Second)
		kept := length()
		w.putRow("row2", "lost")
		w.putRow("row3", "lost")
		must(0, w.follow(path))

		w.failOver(busyCells, length()-kept)
		w.putRow("row2", "true")
		w.run(3 * time.Second)
		for range 2 {
			if err := w.follow(path); err == nil || !strings.Contains(err.Error(), withdrawnSuffix) {
				w.Fatal("the feed ends with", err)
			}
		}
		w.wantRows(path+".cursor"+withdrawnSuffix, "row2=lost", "row3=lost")
		w.wantRows(path, "row1=kept", "row2=lost", "row3=lost")
		must(0, os.Remove(path+".cursor"+withdrawnSuffix))
		must(0, w.follow(path))
		w.wantRows(path, "row1=kept", "row2=lost", "row2=true", "row3=lost")
	})
}

func tableWithDeletes() cellgate.Table {
	table := textTable
	table.Prefix, table.Deleted = "row", func(key []byte) ([]any, error) { return table.Row(key, nil) }
	return table
}

func TestFeedThatMetDamageGoesOnOnceTheArchiveIsMended(t *testing.T) {
	long.Test(t)
	inWorld(t, time.Hour, func(w *world) {
		path, table := filepath.Join(w.TempDir(), "rows.csv"), tableWithDeletes()
		w.putRow("row1", "a")
		must(0, w.followTable(path, table, time.Second))
		read := w.objects("log/*/*")
		w.putRow("row1", "")
		for _, bundle := range w.objects("log/*/*") {
			if !slices.Contains(read, bundle) {
				harm(bundle, true)
			}
		}
		if err := w.followTable(path, table, time.Second); !archive.Unusable(err) {
			w.Fatalf("on a damaged archive it gave %v", err)
		}
		w.run(time.Minute)
		w.putRow("row2", "b")
		w.healthy()
		if err := w.followTable(path, table, time.Second); err != nil {
			w.Fatal(err)
		}
		w.wantRows(path, "row1=", "row1=a", "row2=b")
	})
}

func TestFeedTellsOfDeletesAlsoAcrossAGap(t *testing.T) {
	inWorld(t, time.Hour, func(w *world) {
		path, table := filepath.Join(w.TempDir(), "rows.csv"), tableWithDeletes()
		w.putRow("row1", "a")
		w.putRow("row2", "b")
		must(0, w.followTable(path, table, time.Second))
		w.putRow("row1", "")
		must(0, w.followTable(path, table, time.Second))
		w.wantRows(path, "row1=", "row1=a", "row2=b")
		w.change(func() {
			h := &w.cells[busyCells]
			h.put("row2", "")
			h.trimmed = h.Applied().Position
		})
		w.run(5 * time.Second)
		must(0, w.followTable(path, table, time.Second))
		w.wantRows(path, "row1=", "row1=a", "row2=", "row2=b")
	})
}

func TestFeedEndsWhenItsArchiveIsReplaced(t *testing.T) {
	inWorld(t, time.Hour, func(w *world) {
		w.stop()
		must(0, os.RemoveAll(w.folder))
		must(archive.Create(w.Context(), w.archive.URL, "app"))
		if err := w.followTable(filepath.Join(w.TempDir(), "rows.csv"), textTable, 2*quietEvery); err == nil || !strings.Contains(err.Error(), "another archive") {
			w.Error("the feed ends with", err)
		}
	})
}

// brimming takes so many bytes, and then fails.
type brimming struct{ room int }

func (b *brimming) Write(p []byte) (int, error) {
	n := min(len(p), b.room)
	if b.room -= n; n < len(p) {
		return n, syscall.ENOSPC
	}
	return n, nil
}

func TestFeedGivesEveryRowAgainAfterAWriteThatEndedAnywhere(t *testing.T) {
	inWorld(t, time.Hour, func(w *world) {
		const rows = "row2,\"two\n\"\"lines\"\"\"\n"
		path := filepath.Join(w.TempDir(), "rows.csv")
		w.putRow("row1", "a")
		must(0, w.follow(path))
		file, cursor := must(os.ReadFile(path)), must(os.ReadFile(path+".cursor"))
		w.putRow("row2", "two\n\"lines\"")
		w.stop()
		for room := range len(rows) {
			must(0, errors.Join(os.WriteFile(path, file, 0o600), os.WriteFile(path+".cursor", cursor, 0o600)))
			ctx, cancel := context.WithTimeout(w.Context(), time.Second)
			torn := &Export{Archive: w.archive, Table: growingTable(), Format: CSV, Out: &brimming{room}, Note: func(string) {}}
			if err := torn.Follow(ctx, path+".cursor"); !errors.Is(err, syscall.ENOSPC) {
				w.Errorf("with room for %d bytes it ends with %v", room, err)
			}
			cancel()
			must(0, w.follow(path))
			w.wantRows(path, "row1=a", "row2=two\n\"lines\"")
		}
	})
}

func TestSecondFeedOnOneCursorIsRefused(t *testing.T) {
	inWorld(t, time.Hour, func(w *world) {
		path, first := filepath.Join(w.TempDir(), "rows.csv"), make(chan error)
		go func() { first <- w.follow(path) }()
		time.Sleep(time.Second / 2)
		if err := w.follow(path); err == nil || !strings.Contains(err.Error(), "another feed") {
			w.Errorf("the second feed ends with %v", err)
		}
		must(0, <-first)
		must(0, w.follow(path))
	})
}

func TestATableWithoutAPrefixIsGivenNoTimers(t *testing.T) {
	w := &rowWriter{Export: &Export{Table: textTable, Format: CSV}}
	if err := w.addChange([]byte(timer.Prefix+"due"), []byte{1}); err != nil || w.chunk != nil {
		t.Errorf("it gives %q and %v", w.chunk, err)
	}
}

func TestFeedSaysOnceThatItsArchiveGainsNoCut(t *testing.T) {
	inWorld(t, time.Hour, func(w *world) {
		w.stop()
		ctx, cancel := context.WithTimeout(w.Context(), 2*time.Minute+time.Millisecond)
		defer cancel()
		var notes []string
		e := &Export{Archive: w.archive, Table: textTable, Format: CSV, Out: io.Discard, Note: func(text string) { notes = append(notes, text) }}
		must(0, e.Follow(ctx, filepath.Join(w.TempDir(), "cursor")))
		if len(notes) != 1 || !strings.Contains(notes[0], "new URL") {
			w.Errorf("it notes %q", notes)
		}
	})
}

// cutShort takes a header and one write of rows, and then reports a failure.
type cutShort struct{ writes int }

func (c *cutShort) Write(p []byte) (int, error) {
	if c.writes++; c.writes > 1 {
		return len(p), os.ErrClosed
	}
	return len(p), nil
}

func TestFeedWhoseFirstPassFailedKeepsNoLostRowOnceItsCutHasExpired(t *testing.T) {
	inWorld(t, 10*time.Second, func(w *world) {
		path, table := filepath.Join(w.TempDir(), "rows.csv"), growingTable()
		var kept int
		w.change(func() { kept = len(w.cells[busyCells].entries) })
		w.putRow("row1", "lost")
		first := &Export{Archive: w.archive, Table: table, Format: CSV, Out: new(cutShort), Note: func(string) {}}
		if first.Follow(w.Context(), path+".cursor") == nil {
			w.Fatal("the first pass did not fail")
		}
		var lost int
		w.change(func() { lost = len(w.cells[busyCells].entries) - kept })
		w.failOver(busyCells, lost)
		w.run(30 * time.Second)
		if err := w.follow(path); !errors.Is(err, errCutGone) {
			w.Errorf("the feed does not tell of the row that may be lost: %v", err)
		}
	})
}
