package backup

import (
	"context"
	"errors"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"time"

	"github.com/ferrowise/cellgate/internal/backup/archive"
)

// A file that is copied and then truncated or removed loses the rows that came in between, and nothing tells where
// the copy ended. So the feed then gives its latest rows again. To give all that the file had would keep it from ever shrinking.

// copyTime is the longest that may pass between the end of such a copy and the loss of the file.
const copyTime = time.Hour

// recent says which rows are to come again if the file loses any.
type recent struct {
	// From is zero until the first pass has ended. Unless All is set, the rows before it are older than copyTime.
	From bookmark `json:"from"`
	All  bool     `json:"all"`
	// Next was reached at NextAt, and becomes From once it is old enough.
	Next   bookmark  `json:"next"`
	NextAt time.Time `json:"next_at"`
	// Owed says that the file has lost some.
	Owed bool `json:"owed"`
}

// reach notes that the rows through a bookmark are in the file.
func (r *recent) reach(b bookmark) {
	switch {
	case r.From.Cut == 0:
		*r = recent{From: b, All: true, Next: b, NextAt: time.Now()}
	case !r.Owed && time.Since(r.NextAt) > copyTime:
		*r = recent{From: r.Next, Next: b, NextAt: time.Now()}
	}
}

// noteEnd takes a run's error. It saves the cursor as it last was, but with what has become of the file.
func (f *feed) noteEnd(found error) error {
	if !errors.Is(found, errTruncated) && !errors.Is(found, errMoved) {
		if !f.watching || f.file.torn {
			return nil
		}
		found = f.file.check(f.saved.Output)
	}
	f.cursor = f.saved
	switch {
	case errors.Is(found, errTruncated) || errors.Is(found, errRemoved):
		// Each write was whole, and no row is known to end at any size.
		f.Recent.Owed, f.AtRest, f.Output.Size = true, true, math.MaxInt64
	case errors.Is(found, errMoved):
		f.Renamed = true
	case found != nil:
		return found
	}
	f.Watching = false
	return f.saveCursor()
}

// mayHaveLost reports whether the last run's file may have been truncated or removed since.
// If that run had come to its end, a file with other rows is taken to be an edited one.
func (f *feed) mayHaveLost() (bool, error) {
	end, err := f.file.sync()
	if err != nil || !end.sameFile(f.Output) && (!f.Output.Named || f.Renamed || f.Output.isInItsFolder()) {
		return false, err
	}
	known, err := f.file.has(f.Output)
	return !known && (end.Size == 0 || f.Watching || !f.AtRest || f.hasNoRow()), err
}

// hasNoRow reports whether the file is blank or has only its header, however that was saved. In doubt, it has none.
func (f *feed) hasNoRow() bool {
	text, _ := f.file.tailFrom(0)
	words := regexp.MustCompile(`\w+`).FindAllString(string(text), len(f.Table.Columns)+1)
	return len(words) == 0 || slices.Equal(words, f.Table.Columns)
}

// isInItsFolder reports whether the file is still there, under any name and no shorter.
func (e fileEnd) isInItsFolder() bool {
	dir := filepath.Dir(e.Path)
	files, _ := os.ReadDir(dir) // In doubt, it is not.
	return slices.ContainsFunc(files, func(file os.DirEntry) bool {
		info, err := file.Info()
		if err != nil || !info.Mode().IsRegular() || info.Sys().(*syscall.Stat_t).Ino != e.Inode {
			return false
		}
		old, err := os.Open(filepath.Join(dir, file.Name()))
		if err != nil {
			return false
		}
		defer old.Close()
		known, _ := (&rowFile{File: old}).has(e)
		return known
	})
}

// repeatGiven gives any rows that are owed. If the cut that was given last cannot be read, it leaves that to the next.
func (f *feed) repeatGiven(ctx context.Context) error {
	if !f.Recent.Owed || f.Cut == 0 || f.given == nil {
		return nil
	}
	reader, err := f.Archive.Read(f.given)
	if err != nil {
		return err
	}
	defer reader.Close()
	if err := f.repeat(ctx, reader); !archive.Unusable(err) {
		return err
	}
	return nil
}

var errLogGone = errors.New("the output may have lost rows, and the archive no longer has the log that they came from")

// repeat gives the recent rows through a cut. The feed's own place stays, as that is what shows rows to have vanished.
func (f *feed) repeat(ctx context.Context, r *archive.Reader) error {
	var passes []bookmark
	r.Prefetch(ctx, f.Recent.From.Seq, func() {})
	if f.Table.Deleted != nil {
		if gaps, err := f.rehearse(ctx, r, f.Recent.From); err != nil {
			return err
		} else if slices.Contains(gaps[:], true) {
			return f.untoldError(errLogGone)
		}
	}
	if !f.Recent.All || f.Table.Deleted != nil { // Only the log has the deletes.
		passes = append(passes, f.Recent.From)
	}
	if f.Recent.All {
		passes = append(passes, bookmark{})
		r.Prefetch(ctx, r.OldestSeq(), func() {})
	}
	f.Note("the output has been truncated, changed or removed, so rows that it may have lost follow again")
	f.AtRest = false
	if err := f.commit(); err != nil {
		return err
	}
	for i := range passes {
		if err := f.advance(ctx, r, &passes[i]); err != nil {
			return f.takeBack(err)
		}
	}
	// The next truncation may take these too, so they are as recent as any.
	f.AtRest, f.Recent.Owed, f.Recent.Next, f.Recent.NextAt = true, false, f.bookmark, time.Now()
	return f.commit()
}
