package storage

import (
	"reflect"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

func TestReadBetweenHoldsUpNoWriteAndOutlastsATrim(t *testing.T) {
	var meanwhile atomic.Pointer[func()]
	e := open(t, Options{FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt {
			if do := meanwhile.Swap(nil); do != nil {
				(*do)()
			}
		}
		return nil
	}))})
	defer e.Close()
	marks := []cell.Mark{{}}
	for range maxBetweenChunks + 10 {
		marks = append(marks, write(t, e, 1, 1))
	}
	c, _ := e.Copy(1)
	last := marks[len(marks)-1]
	want, err := c.Entries(1, last.Position, 1<<30)
	must(t, err)

	meanwhile.Store(new(func() { write(t, e, 1, 1) }))
	got := e.ReadBetween(1, marks[2], last)
	if got = append(got, e.ReadBetween(1, marks[2+len(got)], last)...); !reflect.DeepEqual(got, want[2:]) {
		t.Errorf("it read %d entries, which are not the %d in the log", len(got), len(want)-2)
	}
	if got := e.ReadBetween(1, marks[2], cell.Mark{Epoch: last.Epoch + 1, Position: last.Position}); got != nil {
		t.Errorf("it read %d entries of another history", len(got))
	}
	collected := make(chan error)
	meanwhile.Store(new(func() {
		flush(t, e, 1)
		c.Trim(last.Position)
		go func() { collected <- e.collectOnce() }()
		await(t, func() bool { return e.log.Oldest() > 1 })
	}))
	got = e.ReadBetween(1, marks[0], last)
	must(t, <-collected)
	if !reflect.DeepEqual(got, want[:1]) || !c.Sound() {
		t.Errorf("it read %d entries while their file was dropped, and Sound is %v", len(got), c.Sound())
	}
}
