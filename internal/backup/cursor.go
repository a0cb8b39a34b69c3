package backup

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/sys/filelock"
)

// cursor is how far a feed has got.
type cursor struct {
	ArchiveID string `json:"archive"`
	TableName string `json:"table"`
	// Every row through the bookmark has been given, and some may have been through the cut Begun.
	bookmark
	Begun uint64 `json:"begun"`
	// BegunAt, unless zero, tells that cut from another with its number.
	BegunAt time.Time `json:"begun_at,omitzero"`
	// Files counts those that a feed into a folder has finished.
	Files uint64 `json:"files,omitempty"`
}

// bookmark is a cut, and where to read on from it.
type bookmark struct {
	Cut   uint64               `json:"cut"`
	Seq   uint64               `json:"seq"`
	Cells [cell.Count]position `json:"cells"`
}

// position is a cell's mark of a cut, and the last cut that it stands for.
type position struct {
	Mark cell.Mark `json:"mark"`
	Cut  uint64    `json:"cut"`
	// Log is the one that has the mark. It is zero in a cursor of a release that kept none.
	Log logID `json:"log"`
	// MarkedAt is as in an archive.Point. It shows another history even if the archive has gone back too.
	MarkedAt int64 `json:"marked_at"`
}

// isIn reports whether the mark is one of a head's log. Another log may have the same mark for another entry.
func (p position) isIn(h *msg.Head) bool {
	return p.Log == logID{} && h.Generation == 0 || p.Log == logOf(h)
}

func (c *cursor) encode() []byte {
	data, _ := json.Marshal(c) // No field can fail.
	return data
}

// firstCursor is that of a feed which has given nothing.
func (e *Export) firstCursor() cursor {
	return cursor{ArchiveID: e.Archive.ID, TableName: e.Table.Name}
}

// readCursor returns a cursor from which this export can go on. Its error is fs.ErrNotExist if there is none.
func (e *Export) readCursor(path string) (cursor, error) {
	if _, err := os.Stat(path + withdrawnSuffix); err == nil {
		return cursor{}, withdrawnError(path)
	}
	data, err := os.ReadFile(path)
	if err != nil {
		return cursor{}, err
	}
	var saved struct {
		cursor
		// Release b12e7723 watched the file that its rows went to, and noted here that it had yet to repeat some.
		Recent struct {
			Owed bool `json:"owed"`
		} `json:"recent"`
	}
	switch err := json.Unmarshal(data, &saved); {
	case err != nil:
		return cursor{}, fmt.Errorf("%s is not a feed's cursor: %w", path, err)
	case saved.ArchiveID != e.Archive.ID || saved.TableName != e.Table.Name:
		return cursor{}, fmt.Errorf("%s is the cursor of another archive or table; name a new file or folder to start from the beginning", path)
	case saved.Recent.Owed:
		return cursor{}, fmt.Errorf("%s says that the feed's file has lost rows, which the earlier release had yet to give again: "+
			"run that release once more, or name a new file or folder to start from the beginning", path)
	}
	return saved.cursor, nil
}

// lockCursor keeps a second feed out. The cursor is replaced as it is saved, so the lock is on a file beside it.
func lockCursor(path string) (io.Closer, error) {
	lock, err := filelock.Try(path+".lock", os.O_CREATE|os.O_RDWR)
	return lock, lockError(path, err)
}

func lockError(path string, err error) error {
	if errors.Is(err, filelock.ErrHeld) {
		err = errors.New("another feed is running with it")
	}
	if err != nil {
		return fmt.Errorf("lock %s: %w", path, err)
	}
	return nil
}
