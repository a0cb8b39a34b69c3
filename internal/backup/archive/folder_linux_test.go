package archive

import (
	"crypto/rand"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/ferrowise/cellgate/internal/store/storage/files"
)

// fetchedBy returns how many bytes the process had to get from a disk during a read.
func fetchedBy(read func()) int64 {
	var before, after unix.Rusage
	must(0, unix.Getrusage(unix.RUSAGE_SELF, &before))
	read()
	must(0, unix.Getrusage(unix.RUSAGE_SELF, &after))
	return 512 * (after.Inblock - before.Inblock)
}

func TestAFolderIsReadFromItsDiskAndNotFromTheKernelsCache(t *testing.T) {
	dir, body := t.TempDir(), make([]byte, 1<<20)
	must(rand.Read(body))
	a := must(Create(t.Context(), "file://"+dir, "app"))
	must(0, a.put(t.Context(), "object", body))
	file := must(vfs.Default.Open(filepath.Join(dir, "object")))
	defer file.Close()
	must(0, files.DropCache(file))
	if fetchedBy(func() { must(file.ReadAt(body, 0)) }) < 1<<20 {
		t.Skip("the temporary folder is on no disk")
	}
	if n := fetchedBy(func() { must(0, a.readPart(t.Context(), "object")) }); n < 1<<19 {
		t.Errorf("a check read %d bytes from the disk", n)
	}
}
