package backup

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"

	"github.com/ferrowise/cellgate/internal/sys/atomicfile"
)

// Follow writes every row to Out, and then each that is written, until ctx ends. The file at path keeps
// its place. It is saved after the rows, so they come at least once, and a run that fails may end within one.
func (e *Export) Follow(ctx context.Context, path string) error {
	lock, err := lockCursor(path)
	if err != nil {
		return err
	}
	defer lock.Close()
	at, err := e.readCursor(path)
	if errors.Is(err, fs.ErrNotExist) {
		at, err = e.firstCursor(), nil
	}
	if err == nil && at.Cut == 0 && at.Begun == 0 {
		err = e.write(e.Format.header(e.Table.Columns))
	}
	if err != nil {
		return err
	}
	out := stream{e.Out, path}
	if err := out.commit(&at); err != nil {
		return err
	}
	return e.newFeed(out, at, path).run(ctx)
}

// stream is an outlet whose reader gets each row as it is written.
type stream struct {
	io.Writer
	cursorPath string
}

func (s stream) begin(c *cursor) error { return s.commit(c) }

func (s stream) commit(c *cursor) error {
	// Or a power loss could keep the cursor, and take the rows.
	if file, ok := s.Writer.(*os.File); ok && isRegular(file) {
		if err := file.Sync(); err != nil {
			return err
		}
	}
	return atomicfile.Write(s.cursorPath, c.encode(), 0o600)
}

func isRegular(file *os.File) bool {
	info, err := file.Stat()
	return err == nil && info.Mode().IsRegular()
}
