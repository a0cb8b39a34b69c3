package files

import (
	"bufio"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// writeBufferBytes takes well under workTime to fill, so a writer still rests as often.
const writeBufferBytes = 64 << 10

// Buffered gathers the writes to a file that is only appended to, until it is synced or closed.
// Pebble makes a system call for each block of a table, which costs more than copying its 4 KiB.
func Buffered(file vfs.File) vfs.File {
	return &bufferedFile{file, bufio.NewWriterSize(file, writeBufferBytes)}
}

type bufferedFile struct {
	vfs.File
	buf *bufio.Writer
}

func (f *bufferedFile) Write(p []byte) (int, error) { return f.buf.Write(p) }
func (f *bufferedFile) Sync() error                 { return f.afterFlush(f.File.Sync) }
func (f *bufferedFile) SyncData() error             { return f.afterFlush(f.File.SyncData) }
func (f *bufferedFile) Close() error                { return errors.Join(f.buf.Flush(), f.File.Close()) }

func (f *bufferedFile) SyncTo(length int64) (fullSync bool, err error) {
	if err := f.buf.Flush(); err != nil {
		return false, err
	}
	return f.File.SyncTo(length)
}

func (f *bufferedFile) afterFlush(sync func() error) error {
	if err := f.buf.Flush(); err != nil {
		return err
	}
	return sync()
}
