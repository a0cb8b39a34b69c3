//go:build unix

package backup_test

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/tools/lab"
)

// A pipe in place of one object stands for a reading that takes hours, as it does in a large archive.
func TestAMissingSegmentIsUploadedAgainWhileTheArchiveIsBeingRead(t *testing.T) {
	t.Parallel()
	c, folder := newCluster(t, lab.Options{Stores: 1}), filepath.Join(t.TempDir(), "archive")
	c.openAccounts()
	c.run("backup", "start", "--to", "file://"+folder)
	parts := must(filepath.Glob(folder + "/*/segments/*/*/*/0*"))
	slow, lost := parts[0], parts[len(parts)-1]
	must(0, syscall.Mkfifo(folder+".pipe", 0o600))
	defer must(os.OpenFile(folder+".pipe", os.O_RDWR, 0)).Close()
	must(0, os.Rename(folder+".pipe", slow))
	reading := command(t.Context(), t, "backup", "start", "--to", "file://"+folder, "--dir", c.Dir())
	must(0, reading.Start())
	t.Cleanup(func() { _ = reading.Wait() }) // The test's end kills it.
	time.Sleep(5 * time.Second)
	must(0, os.Remove(lost))
	name := strings.Split(filepath.Base(filepath.Dir(lost)), "-")
	again := filepath.Join(filepath.Dir(filepath.Dir(lost)), "*-"+strings.Join(name[1:4], "-")+"-*", "0*")
	for end := time.Now().Add(time.Minute); must(filepath.Glob(again)) == nil; time.Sleep(time.Second) {
		if time.Now().After(end) {
			t.Fatalf("after a minute, nothing has replaced %s", lost)
		}
	}
}
