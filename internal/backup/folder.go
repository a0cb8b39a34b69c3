package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/ferrowise/cellgate/internal/sys/filelock"
)

// A feed into a folder gives each cut's rows as one file, in three steps. Each is durable before the next begins.
//
//  1. It writes the rows to a draft in its own subfolder.
//  2. It replaces its cursor with one that is past those rows, and counts that file.
//  3. It renames the draft into the folder, where it is the reader's.
//
// Step 2 decides. The next run deletes a draft that the cursor does not count, and takes step 3 for one that it
// does. If that one is gone, it has been given. So the feed never asks what has become of a finished file.

const (
	// ownFolder has the cursor and the draft. It appears with a cursor in it, so one without has been robbed of it.
	ownFolder  = ".feed"
	cursorName = "cursor"
)

var finishedName = regexp.MustCompile(`^(\d{12})\.(csv|jsonl)$`)

func fileName(number uint64, format Format) string { return fmt.Sprintf("%012d.%s", number, format) }

func draftName(number uint64, format Format) string {
	return path.Join(ownFolder, fileName(number, format)+".tmp")
}

// FollowInto gives every row, and then each that is written, as numbered files in a folder, until ctx ends. No failure of
// the feed loses a row or gives one twice. If start is not empty, a new folder goes on from that cursor of Follow's.
func (e *Export) FollowInto(ctx context.Context, dir, start string) error {
	out, err := lockFolder(dir)
	if err != nil {
		return err
	}
	defer out.close()
	out.format, out.header = e.Format, e.Format.header(e.Table.Columns)
	if _, err := out.root.Lstat(ownFolder); errors.Is(err, fs.ErrNotExist) {
		if err := e.adopt(out, start); err != nil {
			return err
		}
	}
	cursorPath := filepath.Join(dir, ownFolder, cursorName)
	at, err := e.readCursor(cursorPath)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s has been removed, so the feed cannot know which rows it has given: put it back, or name a new folder to start from the beginning", cursorPath)
	} else if err != nil {
		return err
	}
	if err := out.resume(at); err != nil {
		return err
	}
	return e.newFeed(out, at, cursorPath).run(ctx)
}

// adopt makes a folder this feed's.
func (e *Export) adopt(out *folder, start string) error {
	at := e.firstCursor()
	if start != "" {
		lock, err := lockCursor(start)
		if err != nil {
			return err
		}
		defer lock.Close()
		at, err = e.readCursor(start)
		if err != nil {
			return err
		}
	}
	return out.create(at)
}

// folder is an outlet whose reader gets rows only as they are committed.
type folder struct {
	// root is the folder that is locked, even if another has taken its name since.
	root   *os.Root
	lock   *os.File
	format Format
	header []byte
	// saved is the cursor on the disk.
	saved cursor
	// draft has the rows since the last commit, or is nil.
	draft *os.File
}

func lockFolder(dir string) (*folder, error) {
	if err := os.MkdirAll(dir, 0o750); err != nil {
		return nil, err
	}
	root, err := os.OpenRoot(dir)
	if err != nil {
		return nil, err
	}
	lock, err := root.Open(".")
	if err != nil {
		return nil, errors.Join(err, root.Close())
	}
	if err := filelock.Flock(lock, unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return nil, errors.Join(lockError(dir, err), lock.Close(), root.Close())
	}
	return &folder{root: root, lock: lock}, nil
}

// close gives back the room of an unfinished draft. If it cannot, the next run does.
func (f *folder) close() {
	if f.draft != nil {
		_ = f.draft.Close()
		_ = f.root.Remove(draftName(f.saved.Files+1, f.format))
	}
	_ = errors.Join(filelock.Flock(f.lock, unix.LOCK_UN), f.lock.Close(), f.root.Close())
}

func (f *folder) create(at cursor) error {
	const unfinished = ownFolder + ".tmp"
	if err := f.checkNoneAbove(at.Files); err != nil {
		return err
	}
	if err := f.root.MkdirAll(unfinished, 0o700); err != nil {
		return err
	}
	if err := f.save(unfinished, at); err != nil {
		return err
	}
	if err := f.root.Rename(unfinished, ownFolder); err != nil {
		return err
	}
	return f.sync(".")
}

// resume settles the draft that the last run may have left, in any format.
func (f *folder) resume(at cursor) error {
	if err := f.checkNoneAbove(at.Files); err != nil {
		return err
	}
	f.saved = at
	// The last run may have ended before its cursor was durable.
	if err := f.sync(ownFolder); err != nil {
		return err
	}
	for _, format := range []Format{CSV, JSONLines} {
		for _, err := range []error{f.root.Remove(draftName(at.Files+1, format)), f.publish(at.Files, format)} {
			if err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
	}
	return nil
}

// checkNoneAbove fails if the folder has a file that the feed would come to replace.
func (f *folder) checkNoneAbove(files uint64) error {
	entries, err := fs.ReadDir(f.root.FS(), ".")
	for _, entry := range entries {
		if m := finishedName.FindStringSubmatch(entry.Name()); m != nil {
			if number, _ := strconv.ParseUint(m[1], 10, 64); number > files {
				return fmt.Errorf("%s has %s, but its feed has finished only %d files, so %s is missing or old: put the true one back, or name a new folder",
					f.root.Name(), entry.Name(), files, ownFolder)
			}
		}
	}
	return err
}

func (f *folder) Write(rows []byte) (int, error) {
	if f.draft == nil {
		draft, err := f.root.OpenFile(draftName(f.saved.Files+1, f.format), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o640)
		if err != nil {
			return 0, err
		}
		f.draft = draft
		if _, err := draft.Write(f.header); err != nil {
			return 0, err
		}
	}
	return f.draft.Write(rows)
}

// begin has nothing to record, since a cut that fails gives no row.
func (f *folder) begin(*cursor) error { return nil }

func (f *folder) commit(c *cursor) error {
	if f.draft == nil {
		return f.save(ownFolder, *c)
	}
	if err := errors.Join(f.draft.Sync(), f.draft.Close(), f.sync(ownFolder)); err != nil {
		return err
	}
	// A save that fails may still have taken effect, so from here on only the next run may delete the draft.
	before := f.saved
	f.draft, c.Files = nil, before.Files+1
	if err := f.save(ownFolder, *c); err != nil {
		return err
	}
	err := f.publish(c.Files, f.format)
	if errors.Is(err, fs.ErrNotExist) {
		return errors.Join(fmt.Errorf("only the feed may change %s: %w", ownFolder, err), f.uncount(before))
	}
	return err
}

// uncount goes back to the cursor before a draft that someone has removed, or the next run would take that as given.
func (f *folder) uncount(before cursor) error {
	if err := f.save(ownFolder, before); err != nil {
		return fmt.Errorf("the rows of %s may be lost, so empty what the feed has filled, and start with a new folder: %w", fileName(before.Files+1, f.format), err)
	}
	return nil
}

// save durably replaces the cursor in a subfolder.
func (f *folder) save(sub string, c cursor) error {
	name := path.Join(sub, cursorName)
	file, err := f.root.OpenFile(name+".tmp", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(c.encode())
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := f.root.Rename(name+".tmp", name); err != nil {
		return err
	}
	f.saved = c
	return f.sync(sub)
}

// publish fails with fs.ErrNotExist only if there is no such draft.
func (f *folder) publish(number uint64, format Format) error {
	if err := f.root.Rename(draftName(number, format), fileName(number, format)); err != nil {
		return err
	}
	return f.lock.Sync()
}

// sync makes the names in a subfolder durable.
func (f *folder) sync(sub string) error {
	dir, err := f.root.Open(sub)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
