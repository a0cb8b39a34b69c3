package backup

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"syscall"

	"github.com/ferrowise/cellgate"
)

// maxRowBytes is how far back the start of a torn row is looked for, in a file whose last good end is not known.
// Escaping can make a value six times as long.
const maxRowBytes = 7 * cellgate.MaxEntryBytes

// maxStumpBytes is the most that is taken off a truncated file on the word of a scan from its start.
const maxStumpBytes = 1 << 20

// tailBytes is how much of a file is compared, to tell that it still has a row's end where it had one.
const tailBytes = 4 << 10

// fileEnd is the end of a whole row in a file.
type fileEnd struct {
	Inode uint64 `json:"inode"`
	Size  int64  `json:"size"`
	// Tail is a checksum of the bytes before Size. A file that is rotated by truncation keeps its inode, and grows again.
	Tail uint32 `json:"tail"`
	// Named tells a file that has since been removed from one that never had a name.
	Named bool `json:"named"`
	// Birth tells the file from a later one with its inode, and Path is where it was. Either may be unknown.
	Birth int64  `json:"birth,omitempty"`
	Path  string `json:"path,omitempty"`
}

func (e fileEnd) sameFile(o fileEnd) bool {
	return e.Inode == o.Inode && (e.Birth == o.Birth || e.Birth == 0 || o.Birth == 0)
}

// rowFile is a regular file to which a feed appends. A full disk, a kill or a power loss can
// leave part of a row there. The next row would be joined to it, and so be lost in a false one.
type rowFile struct {
	*os.File
	format Format
	// path is where it was when the feed began.
	path string
	// intact says that no power loss can have taken a block of it.
	intact bool
	// end is where the last write has left its end, and torn says that a write has failed.
	end  int64
	torn bool
}

// Write fails once the file has been truncated, so that it does not grow back to a size that would hide that.
func (f *rowFile) Write(rows []byte) (int, error) {
	n, err := f.File.Write(rows)
	f.end += int64(n)
	if err != nil {
		f.torn = true
		return n, err
	}
	return n, f.checkSize()
}

var errTruncated = errors.New("the output has been truncated or changed")

func (f *rowFile) checkSize() error {
	info, err := f.Stat()
	if err == nil && info.Size() < f.end {
		return errTruncated
	}
	return err
}

// checkWhole fails unless the file still has what it had at saved, and all that was written since.
func (f *rowFile) checkWhole(saved fileEnd) error {
	if known, err := f.has(saved); !known {
		return cmp.Or(err, errTruncated)
	}
	return f.checkSize()
}

// check fails if the file has been rotated in any way.
func (f *rowFile) check(saved fileEnd) error {
	return cmp.Or(f.checkInPlace(saved), f.checkWhole(saved))
}

// asRowFile returns nil unless out is a regular file.
func asRowFile(out io.Writer, format Format) (*rowFile, error) {
	file, ok := out.(*os.File)
	if !ok {
		return nil, nil
	}
	info, err := file.Stat()
	if err != nil || !info.Mode().IsRegular() {
		return nil, err
	}
	f := &rowFile{File: file, format: format}
	f.path = f.presentPath()
	return f, nil
}

func (f *rowFile) link() string { return fmt.Sprint("/dev/fd/", f.Fd()) }

// presentPath is empty on a system that does not tell it.
func (f *rowFile) presentPath() string {
	path, _ := os.Readlink(f.link())
	return path
}

// moved reports whether the file, or any folder above it, has been renamed, with no link left by which an old path leads to it.
func (f *rowFile) moved(own os.FileInfo, from string) bool {
	if string([]rune(f.presentPath())) == string([]rune(from)) { // A cursor keeps only valid UTF-8.
		return false
	}
	there, err := os.Stat(from)
	return err != nil || !os.SameFile(own, there)
}

var errMoved = errors.New("the output or its folder has been renamed or removed, so rows written to it could be lost: run the feed again, into the file that is to have them")

var errRemoved = fmt.Errorf("%w; its latest rows will come again", errMoved)

// checkSince fails if the file has been rotated away since an earlier run. A shell's loop may hold it open for all runs.
func (f *rowFile) checkSince(saved fileEnd) error {
	info, err := f.Stat()
	if err := cmp.Or(err, f.checkInPlace(saved)); err != nil {
		return err
	}
	known, err := f.has(saved)
	if (known || saved.Birth != 0 && f.endAt(info).sameFile(saved)) && saved.Path != "" && f.moved(info, saved.Path) {
		return fmt.Errorf("%w; that must be a new file, unless this one is found at %s again", errMoved, saved.Path)
	}
	return err
}

// checkInPlace fails if the file has been rotated away. To wait for its removal would be too late: it is compressed before that.
func (f *rowFile) checkInPlace(saved fileEnd) error {
	info, err := f.Stat()
	if err != nil {
		return err
	}
	moved := f.moved(info, f.path)
	info, err = f.Stat() // Again, so that a removal just before that look does not pass for a rename.
	if err != nil {
		return err
	}
	if now := f.endAt(info); saved.Named && !now.Named && now.sameFile(saved) {
		return errRemoved
	} else if moved {
		return errMoved
	}
	return nil
}

// sync makes the file durable, and returns its end.
func (f *rowFile) sync() (fileEnd, error) {
	if err := f.Sync(); err != nil {
		return fileEnd{}, err
	}
	info, err := f.Stat()
	if err != nil {
		return fileEnd{}, err
	}
	end := f.endAt(info)
	end.Tail, err = f.sumBefore(end.Size)
	return end, err
}

// endAt returns the file's end, without its Tail.
func (f *rowFile) endAt(info os.FileInfo) fileEnd {
	stat := info.Sys().(*syscall.Stat_t)
	return fileEnd{Inode: stat.Ino, Size: info.Size(), Named: stat.Nlink > 0, Birth: birthOf(f.File), Path: f.path}
}

// sumBefore returns the checksum of what the file has just before an offset, or zero if it may not be read.
func (f *rowFile) sumBefore(offset int64) (uint32, error) {
	file, err := f.reopen()
	if errors.Is(err, os.ErrPermission) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	defer file.Close()
	n, sum := min(offset, tailBytes), crc32.NewIEEE()
	_, err = io.Copy(sum, io.NewSectionReader(file, offset-n, n))
	return sum.Sum32(), err
}

// has reports whether a row still ends at saved.
func (f *rowFile) has(saved fileEnd) (bool, error) {
	info, err := f.Stat()
	if err != nil || !f.endAt(info).sameFile(saved) || info.Size() < saved.Size {
		return false, err
	}
	tail, err := f.sumBefore(saved.Size)
	return err == nil && tail == saved.Tail, err
}

// commit makes the rows since saved durable, and moves saved. If it cannot, it removes them: they
// could still be read from memory, and the next run would take them for whole.
func (f *rowFile) commit(saved *fileEnd) error {
	end, err := f.sync()
	if err == nil {
		err = f.check(*saved) // Only now, so that end is of a file that had lost nothing.
		*saved = end
	} else if known, _ := f.has(*saved); known { // The first error is the one to report.
		err = errors.Join(err, f.Truncate(saved.Size))
	}
	return err
}

// resume makes the file end with a whole row, and reports whether it has any beyond saved. It removes no whole
// row, which a reader may have had. If saved is of another file, or this one has been truncated, it is moved
// to the end of this one, from which only a feed that has run before takes anything off.
func (f *rowFile) resume(saved *fileEnd, ranBefore bool) (grown bool, err error) {
	end, err := f.sync()
	if err != nil {
		return false, err
	}
	known, err := f.has(*saved)
	if err != nil {
		return false, err
	}
	truncated, keep := !known && end.sameFile(*saved), end.Size
	switch {
	case known && end.Size > saved.Size:
		keep, err = f.endOfRows(saved.Size, true)
		if errors.Is(err, os.ErrPermission) {
			keep, err = saved.Size, nil
		}
	case truncated:
		keep, err = f.endOfEditedRows() // Rows are written whole, so it starts with one.
		if errors.Is(err, os.ErrPermission) || err == nil && end.Size-keep >= maxStumpBytes {
			keep, err = f.endOfLines(end.Size, ranBefore)
		}
	case !known && end.Size > 0:
		keep, err = f.endOfLines(end.Size, ranBefore)
	}
	if err == nil && keep < end.Size {
		err = f.Truncate(keep)
	}
	if err == nil {
		f.end, err = f.Seek(keep, io.SeekStart)
	}
	if err != nil {
		return false, fmt.Errorf("make the output end with a whole row: %w", err)
	}
	if !known {
		*saved, err = f.sync()
	}
	return known && keep > saved.Size || truncated && keep > 0, err
}

// reopen is needed since a shell opens the file for writing only.
func (f *rowFile) reopen() (*os.File, error) { return os.Open(f.link()) }

// endOfRows returns the end of the last whole row, reading on from the end of an earlier one. Where all that it
// reads will be written again, it should stop at a zero byte, which may be a block that a power loss took.
func (f *rowFile) endOfRows(from int64, stopAtZero bool) (end int64, err error) {
	file, err := f.reopen()
	if err != nil {
		return 0, err
	}
	defer file.Close()
	text, quoted := bufio.NewReader(io.NewSectionReader(file, from, 1<<62)), false
	end = from
	for at := from + 1; ; at++ {
		b, err := text.ReadByte()
		switch {
		case err != nil && err != io.EOF:
			return 0, err
		case err == io.EOF || b == 0 && stopAtZero:
			return end, nil
		case b == '"' && f.format == CSV:
			quoted = !quoted
		case b == '\n' && !quoted:
			end = at
		}
	}
}

// endOfLines returns where the last line ends. Unless it may cut, it ends an unfinished one.
func (f *rowFile) endOfLines(size int64, mayCut bool) (int64, error) {
	stump, err := f.lastLine()
	if errors.Is(err, os.ErrPermission) {
		return size, nil
	} else if err != nil {
		return 0, err
	}
	if len(stump) == 0 || mayCut && len(stump) < maxRowBytes {
		return size - int64(len(stump)), nil
	}
	return size + 1, f.endLine()
}

// lastLine returns what follows the last line end, up to maxRowBytes of it.
func (f *rowFile) lastLine() ([]byte, error) {
	tail, err := f.tailFrom(0)
	return tail[bytes.LastIndexByte(tail, '\n')+1:], err
}

// tailFrom returns what follows an offset, or the last maxRowBytes of it.
func (f *rowFile) tailFrom(offset int64) ([]byte, error) {
	file, err := f.reopen()
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	tail := make([]byte, min(max(info.Size()-offset, 0), maxRowBytes))
	_, err = file.ReadAt(tail, info.Size()-int64(len(tail)))
	return tail, err
}

func (f *rowFile) endLine() error {
	_, err := f.Seek(0, io.SeekEnd)
	if err == nil {
		_, err = f.WriteString("\n")
	}
	return err
}
