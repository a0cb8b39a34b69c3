package storage

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestAFolderThatCannotBeRemovedStopsNoStart(t *testing.T) {
	const rubbish = dataDir + "/state/001-1"
	mem := vfs.NewMem()
	must(t, mem.MkdirAll(rubbish, 0o700))
	disk := errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Path == rubbish {
			return syscall.EIO
		}
		return nil
	}))
	e := open(t, Options{FS: disk})
	last := write(t, e, 1, 1)
	e.Flush()
	must(t, e.Close())
	e = open(t, Options{FS: disk})
	defer e.Close()
	if _, saved := e.Copy(1); saved.Applied != last || saved.Unsound {
		t.Errorf("the cell's new state is %+v", saved)
	}
}
