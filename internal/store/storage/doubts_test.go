package storage

import (
	"reflect"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrowise/cellgate/internal/store/replica"
)

func TestDoubtsOutlastAPowerLoss(t *testing.T) {
	fs := vfs.NewCrashableMem()
	e := open(t, Options{FS: fs})
	defer e.Close()
	want := replica.Doubts{Suspect: []byte("alice")}
	c, _ := e.Copy(3)
	c.SaveDoubts(replica.Doubts{Suspect: []byte("bob")})
	c.SaveDoubts(want)
	found := func(fs vfs.FS) replica.Doubts {
		next := open(t, Options{FS: fs})
		defer next.Close()
		_, saved := next.Copy(3)
		return saved.Doubts
	}
	if got := found(fs.CrashClone(vfs.CrashCloneCfg{})); !reflect.DeepEqual(got, want) {
		t.Errorf("found %+v, want %+v", got, want)
	}

	damaged := fs.CrashClone(vfs.CrashCloneCfg{})
	file, err := damaged.OpenReadWrite(c.doubtsPath(), vfs.WriteCategoryUnspecified)
	must(t, err)
	_, err = file.WriteAt([]byte("A"), 6)
	must(t, err)
	must(t, file.Close())
	if got := found(damaged); !reflect.DeepEqual(got, replica.Doubts{}) {
		t.Errorf("found %+v in a damaged file", got)
	}
}
