package backup

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/tools/long"
)

// edit saves a file without some text and without its last line end, in place or as a new file.
func edit(path, without string, inPlace bool) {
	text := strings.Replace(string(must(os.ReadFile(path))), without, "", 1)
	if !inPlace {
		must(0, os.Rename(path, path+".old"))
	}
	must(0, os.WriteFile(path, []byte(strings.TrimSuffix(text, "\n")), 0o600))
}

// interrupt leaves a cursor as a kill does while rows are written.
func interrupt(path string) {
	cursor := bytes.Replace(must(os.ReadFile(path+".cursor")), []byte(`"at_rest":true`), []byte(`"at_rest":false`), 1)
	must(0, os.WriteFile(path+".cursor", cursor, 0o600))
}

func TestFeedKeepsTheLastRowOfAFileThatWasSavedWithoutALineEnd(t *testing.T) {
	long.Test(t)
	for name, inPlace := range map[string]bool{"in place": true, "as a new file": false} {
		t.Run(name, func(t *testing.T) { inWorld(t, time.Hour, func(w *world) { w.followAcrossEdits(inPlace) }) })
	}
}

func (w *world) followAcrossEdits(inPlace bool) {
	path := filepath.Join(w.TempDir(), "rows.csv")
	w.putRow("row1", "kept")
	must(0, w.follow(path))
	edit(path, "", inPlace)
	var kept int
	w.change(func() { kept = len(w.cells[busyCells].entries) })
	w.putRow("row2", "lost")
	must(0, w.follow(path))
	w.wantRows(path, "row1=kept", "row2=lost")

	var last int
	w.change(func() { last = len(w.cells[busyCells].entries) })
	w.failOver(busyCells, last-kept)
	w.putRow("row3", "new")
	if err := w.follow(path); err == nil {
		w.Fatal("no row was withdrawn")
	}
	edit(path, `"row2","lost"`+"\n", inPlace)
	must(0, os.Remove(path+".cursor"+withdrawnSuffix))
	must(0, w.follow(path))
	w.wantRows(path, "row1=kept", "row3=new")
}

func TestFeedThatWasWritingStopsAtALastLineThatMayBeTornOrWhole(t *testing.T) {
	inWorld(t, time.Hour, func(w *world) {
		path := filepath.Join(w.TempDir(), "rows.csv")
		w.putRow("row1", "a")
		must(0, w.follow(path))
		interrupt(path)
		edit(path, "", true)
		before := must(os.ReadFile(path))
		if err := w.follow(path); !errors.Is(err, errLastLine) || !bytes.Equal(before, must(os.ReadFile(path))) {
			w.Errorf("it ends with %v, and leaves %q", err, must(os.ReadFile(path)))
		}
		must(0, os.WriteFile(path, append(before, '\n'), 0o600))
		must(0, w.follow(path))
		w.wantRows(path, "row1=a")
	})
}

func TestFeedCutsNoRowOffAnEditedFileForAZeroByteInItsText(t *testing.T) {
	inWorld(t, time.Hour, func(w *world) {
		path := filepath.Join(w.TempDir(), "rows.csv")
		remove := func(row string) {
			must(0, os.WriteFile(path, bytes.Replace(must(os.ReadFile(path)), []byte(row+"\n"), nil, 1), 0o600))
		}
		for _, row := range [][2]string{{"row1", "a"}, {"row2", "b"}, {"row3", "c\x00d"}, {"row4", "e"}} {
			w.putRow(row[0], row[1])
		}
		must(0, w.follow(path))
		remove(`"row1","a"`)
		must(0, w.follow(path))
		w.wantRows(path, "row2=b", "row3=c\x00d", "row4=e")

		remove(`"row2","b"`)
		interrupt(path)
		if err := w.follow(path); !errors.Is(err, errZeroByte) {
			w.Errorf("with a byte that a power loss may have left, it ends with %v", err)
		}
		w.wantRows(path, "row3=c\x00d", "row4=e")
	})
}

func TestFeedKeepsAnUnendedLastRowOfSeveralLines(t *testing.T) {
	inWorld(t, time.Hour, func(w *world) {
		path := filepath.Join(w.TempDir(), "rows.csv")
		w.putRow("row1\nand more", "a")
		must(0, w.follow(path))
		edit(path, "", true)
		must(0, w.follow(path))
		w.wantRows(path, "row1\nand more=a")
	})
}

func TestFeedCutsNoRowOffAFileThatAnotherProgramSaved(t *testing.T) {
	inWorld(t, time.Hour, func(w *world) {
		w.putRow("row1", "a")
		w.stop()
		for _, c := range []struct {
			text        string
			interrupted bool
			want        error
		}{
			{"key,value\r\nrow1,a", false, nil},
			{"key;value\rrow1;a", false, nil},
			{`"row1","a","checked"`, false, nil},
			{`"row1"`, false, nil},
			{"key,value\nrow1,5\" disk\n", false, errLastLine},
			{"key,value\r\nrow1,a", true, errLastLine},
			{`"row1";"a"`, true, errLastLine},
			{`"row1","a","checked"`, true, errLastLine},
		} {
			path := filepath.Join(w.TempDir(), "rows.csv")
			must(0, w.follow(path))
			must(0, os.WriteFile(path, []byte(c.text), 0o600))
			if c.interrupted {
				interrupt(path)
			}
			err, want := w.follow(path), c.text
			if c.want == nil {
				want += "\n"
			}
			if got := string(must(os.ReadFile(path))); !errors.Is(err, c.want) || got != want {
				w.Errorf("%+v ends with %v, and leaves %q", c, err, got)
			}
		}
	})
}

func TestOnlyALineWithEveryColumnLooksLikeARow(t *testing.T) {
	columns := []string{"a", "b", "c"}
	for _, format := range []Format{CSV, JSONLines} {
		row := bytes.TrimSpace(must(format.appendRow(nil, columns, []any{`x,"y`, int64(-12), time.Unix(1, 0)})))
		for end := range len(row) + 1 {
			if format.looksTorn(row[:end], len(columns)) == (end == len(row)) {
				t.Errorf("%s is misjudged", row[:end])
			}
		}
	}
}

func TestFeedGivesARowAgainThatItTookForATornOne(t *testing.T) {
	inWorld(t, time.Hour, func(w *world) {
		path := filepath.Join(w.TempDir(), "rows.csv")
		w.putRow("row1", "a")
		must(0, w.follow(path))
		interrupt(path)
		edit(path, `,"a"`, false)
		must(0, w.follow(path))
		w.wantRows(path, "row1=a")
	})
}
