package storage

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// killedFS leaves manifests as a process does that is killed before it syncs one.
type killedFS struct {
	vfs.FS
	killed *bool
}

type killedFile struct {
	vfs.File
	killed *bool
}

func (fs killedFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(path, category)
	if err == nil && strings.HasPrefix(fs.PathBase(path), "MANIFEST") {
		file = killedFile{file, fs.killed}
	}
	return file, err
}

func (f killedFile) Sync() error {
	if *f.killed {
		return nil
	}
	return f.File.Sync()
}

func TestLogOutlastsAFlushThatAKilledProcessDidNotSync(t *testing.T) {
	fs, killed := vfs.NewCrashableMem(), false
	e := open(t, Options{FS: killedFS{fs, &killed}})
	write(t, e, 1, 1)
	flush(t, e, 1)
	last := write(t, e, 1, 1)
	killed = true
	flush(t, e, 1)
	must(t, e.Close())

	e = open(t, Options{FS: fs})
	for range 20 {
		e.copies[2].Trim(write(t, e, 2, 100).Position)
	}
	flush(t, e, 2)
	e.copies[1].Trim(last.Position)
	must(t, e.shorten())
	if beneath := e.copies[1].Trim(last.Position); beneath != last.Position {
		t.Fatalf("the log was trimmed through %d, want %d", beneath, last.Position)
	}
	afterPowerLoss := fs.CrashClone(vfs.CrashCloneCfg{})
	must(t, e.Close())

	e = open(t, Options{FS: afterPowerLoss})
	defer e.Close()
	if _, saved := e.Copy(1); !saved.Log.Contains(saved.Applied) || saved.Log.Last() != last {
		t.Errorf("the state is at %v and the log is %v, want them to meet and reach %v", saved.Applied, saved.Log, last)
	}
}
