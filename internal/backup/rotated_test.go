package backup

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowise/cellgate/internal/tools/knownbug"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

func TestFeedLosesNoRowToAFileThatIsRotatedAway(t *testing.T) {
	long.Test(t)
	for name, rotate := range map[string]func(string) error{
		"removed": os.Remove,
		"renamed": func(path string) error { return os.Rename(path, path+".1") },
		"moved":   func(path string) error { return os.Rename(path, filepath.Join(t.TempDir(), "rows.csv")) },
		"its folder": func(path string) error {
			return errors.Join(os.Rename(filepath.Dir(path), filepath.Dir(path)+".1"), os.Mkdir(filepath.Dir(path), 0o700), os.WriteFile(path, nil, 0o600))
		},
		"a folder above": func(path string) error {
			above := filepath.Dir(filepath.Dir(path))
			return errors.Join(os.Rename(above, above+".1"), os.MkdirAll(filepath.Dir(path), 0o700))
		},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, time.Hour, func(w *world) {
				path, ended := filepath.Join(w.TempDir(), "exports", "today", "rows.csv"), make(chan error)
				must(0, os.MkdirAll(filepath.Dir(path), 0o700))
				w.putRow("row1", "a")
				go func() { ended <- w.followTable(path, tableWithDeletes(), 10*time.Second) }()
				time.Sleep(time.Second)
				compressed := must(os.ReadFile(path))
				cursor := must(os.ReadFile(path + ".cursor"))
				must(0, rotate(path))
				must(0, os.WriteFile(path+".cursor", cursor, 0o600)) // It does not go with the folder.
				w.putRow("row2", "b")
				if err := <-ended; err == nil || !strings.Contains(err.Error(), "renamed or removed") {
					w.Error("the feed ends with", err)
				}
				must(0, w.followTable(path, tableWithDeletes(), time.Second))
				must(0, os.WriteFile(path+".all", slices.Concat(compressed, must(os.ReadFile(path))), 0o600))
				w.wantRows(path+".all", "row1=a", "row2=b")
			})
		})
	}
}

func TestFeedGoesOnWhenAFolderAboveItsFileIsRenamed(t *testing.T) {
	inWorld(t, time.Hour, func(w *world) {
		folder, ended := filepath.Join(w.TempDir(), "exports"), make(chan error)
		must(0, os.Mkdir(folder, 0o700))
		path := filepath.Join(folder, "rows.csv")
		w.putRow("row1", "a")
		go func() { ended <- w.followTable(path, tableWithDeletes(), 10*time.Second) }()
		time.Sleep(time.Second)
		synctest.Wait() // The feed polls at this instant, and would rightly stop between the next two steps.
		must(0, os.Rename(folder, folder+".moved"))
		must(0, os.Symlink(folder+".moved", folder))
		w.putRow("row2", "b")
		if err := <-ended; err != nil {
			w.Error("the feed ends with", err)
		}
		w.wantRows(path, "row1=a", "row2=b")
	})
}

// A shell's loop may open the file once for all runs.
func TestFeedRefusesAFileWithoutANameOnlyIfItHadOne(t *testing.T) {
	inWorld(t, time.Hour, func(w *world) {
		path := filepath.Join(w.TempDir(), "rows.csv")
		out := must(os.Create(path))
		defer out.Close()
		follow := func(cursor string) error {
			ctx, cancel := context.WithTimeout(w.Context(), time.Second+time.Millisecond)
			defer cancel()
			return (&Export{Archive: w.archive, Table: tableWithDeletes(), Format: CSV, Out: out, Note: func(string) {}}).Follow(ctx, path+cursor)
		}
		must(0, follow(".named"))
		must(0, os.Remove(path))
		if follow(".named") == nil {
			w.Error("it goes on in a file that was removed")
		}
		must(0, follow(".nameless"))
		must(0, follow(".nameless"))
	})
}

func TestFeedLosesNoRowToAFileThatIsCopiedAndTruncated(t *testing.T) {
	inWorld(t, time.Hour, func(w *world) {
		path, ended := filepath.Join(w.TempDir(), "rows.csv"), make(chan error)
		go func() { ended <- w.followTable(path, tableWithDeletes(), 6*time.Second) }()
		w.run(time.Second)
		copied := must(os.ReadFile(path))
		w.putRow("row1", "a")
		must(0, os.Truncate(path, 0))
		w.Log("the first run ends with", <-ended)
		must(0, w.followTable(path, tableWithDeletes(), time.Second))
		must(0, os.WriteFile(path+".all", slices.Concat(copied, must(os.ReadFile(path))), 0o600))
		w.wantRows(path+".all", "row1=a")
	})
}

func TestFeedRepeatsOnlyItsRecentRowsAndDeletesAfterALoss(t *testing.T) {
	for name, lose := range map[string]func(string) error{"removed": os.Remove, "truncated": func(path string) error { return os.Truncate(path, 0) }} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 24*time.Hour, func(w *world) {
				path, ended := filepath.Join(w.TempDir(), "rows.csv"), make(chan error)
				w.change(func() { w.cells[busyCells].put("row0", "old") })
				for _, value := range []string{"x", "y", "a"} {
					w.stop()
					time.Sleep(copyTime)
					w.start()
					w.putRow("row1", value)
					must(0, w.followTable(path, tableWithDeletes(), time.Second))
				}
				go func() { ended <- w.followTable(path, tableWithDeletes(), 4*time.Second) }()
				w.putRow("row1", "")
				must(0, lose(path))
				if err := <-ended; (err == nil) != (name == "truncated") {
					w.Error("the feed ends with", err)
				}
				must(0, w.followTable(path, tableWithDeletes(), time.Second))
				if got := string(must(os.ReadFile(path))); got != `"row1","a"`+"\n"+`"row1",""`+"\n" {
					w.Errorf("the file has %q", got)
				}
			})
		})
	}
}

func TestEveryRunRefusesARenamedFileThatALoopHoldsOpen(t *testing.T) {
	inWorld(t, time.Hour, func(w *world) {
		path := filepath.Join(w.TempDir(), "rows.csv")
		held := must(os.OpenFile(path, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600))
		defer held.Close()
		must(0, w.followTable(path, tableWithDeletes(), time.Second))
		must(0, os.Rename(path, path+".1"))
		w.putRow("row1", "a")
		ctx, cancel := context.WithTimeout(w.Context(), time.Second)
		defer cancel()
		export := &Export{Archive: w.archive, Table: tableWithDeletes(), Format: CSV, Out: held, Note: func(string) {}}
		if err := export.Follow(ctx, path+".cursor"); !errors.Is(err, errMoved) {
			w.Error("in the renamed file it ends with", err)
		}
		must(0, w.followTable(path, tableWithDeletes(), time.Second))
		if got := string(must(os.ReadFile(path))); got != `"row1","a"`+"\n" {
			w.Errorf("the new file has %q", got)
		}
	})
}

// A feed that may not read its file has only the size to go by.
func TestAWriteFindsATruncationThoughTheFileGrowsPastItsOldEnd(t *testing.T) {
	path := filepath.Join(t.TempDir(), "rows.csv")
	file := must(asRowFile(must(os.OpenFile(path, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)), CSV))
	defer file.Close()
	must(file.Write([]byte("1\n")))
	must(0, os.Truncate(path, 0))
	if _, err := file.Write([]byte("22\n")); !errors.Is(err, errTruncated) {
		t.Error("the write ends with", err)
	}
}

func TestFeedLosesNoRowToAFileThatGoesAsTheFeedEnds(t *testing.T) {
	saveAs := func(text string) func(string) error {
		return func(path string) error { return os.WriteFile(path, []byte(text), 0o600) }
	}
	rewrite := saveAs(`"row0","other"` + "\n")
	for name, c := range map[string]struct {
		lose           func(string) error
		before, killed bool
	}{
		"removed before a stop":    {lose: os.Remove, before: true},
		"removed after a stop":     {lose: os.Remove},
		"rewritten before a stop":  {lose: rewrite, before: true},
		"cut to its header":        {lose: saveAs(`"key","value"` + "\n")},
		"emptied in a spreadsheet": {lose: saveAs("\ufeffkey;value\r\n")},
		"emptied by echo":          {lose: saveAs("\n")},
		"blanked before a stop":    {lose: saveAs("\n"), before: true},
		"blanked at a kill":        {lose: saveAs("\n"), killed: true},
		"rewritten at a kill":      {lose: rewrite, killed: true},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, time.Hour, func(w *world) {
				path, ended := filepath.Join(w.TempDir(), "rows.csv"), make(chan error)
				go func() { ended <- w.followTable(path, tableWithDeletes(), 3*time.Second+followEvery/2) }()
				w.putRow("row1", "a")
				time.Sleep(followEvery / 4)
				running := must(os.ReadFile(path + ".cursor"))
				if c.before {
					must(0, c.lose(path))
				}
				must(0, <-ended)
				if !c.before {
					must(0, c.lose(path))
				}
				if c.killed {
					must(0, os.WriteFile(path+".cursor", running, 0o600))
				}
				must(0, w.followTable(path, tableWithDeletes(), time.Second))
				if got := string(must(os.ReadFile(path))); !strings.Contains(got, `"row1","a"`) {
					w.Errorf("the file has %q", got)
				}
			})
		})
	}
}

func TestFeedLosesNoRowToAFileThatIsTruncatedHoursAfterItsCopy(t *testing.T) {
	if knownbug.Shows(t, `row1 is in neither file`) {
		return
	}
	inWorld(t, 24*time.Hour, func(w *world) {
		path := filepath.Join(w.TempDir(), "rows.csv")
		follow := func() []byte {
			must(0, w.followTable(path, tableWithDeletes(), time.Second))
			return must(os.ReadFile(path))
		}
		copied := follow()
		for _, row := range []string{"row1", "row2", "row3", "row4"} {
			w.stop()
			time.Sleep(copyTime)
			w.start()
			w.putRow(row, "a")
			if !strings.Contains(string(follow()), row) {
				w.Fatal("the feed has not given", row)
			}
		}
		must(0, os.Truncate(path, 0))
		both := slices.Concat(copied, follow())
		if !strings.Contains(string(both), "row1") {
			w.Errorf("row1 is in neither file: %q", both)
		}
	})
}
