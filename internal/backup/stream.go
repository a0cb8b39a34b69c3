package backup

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"

	"github.com/ferrowise/cellgate/internal/sys/atomicfile"
)

// ErrFeedToFile refuses a file that somebody else has opened. A feed could neither mend a torn row there, nor see the file rotated away.
var ErrFeedToFile = errors.New("a feed does not print to a file, where a kill would tear a row and a rotation would lose some")

// Follow writes every row to Out, and then each that is written, until ctx ends. The file at path keeps
// its place. It is saved after the rows, so they come at least once, and a run that fails may end within one.
func (e *Export) Follow(ctx context.Context, path string) error {
	if file, ok := e.Out.(*os.File); ok && isRegular(file) {
		return ErrFeedToFile
	}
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

func (s stream) commit(c *cursor) error { return atomicfile.Write(s.cursorPath, c.encode(), 0o600) }

func isRegular(file *os.File) bool {
	info, err := file.Stat()
	return err == nil && info.Mode().IsRegular()
}
