package wal

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestAHungScrubHoldsUpNoDrop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mem, _, _ := written(t)
		hangs, resume := false, make(chan struct{})
		l, err := Open(config(errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && hangs {
				<-resume
			}
			return nil
		}))), func(Addr, []byte) error { return nil })
		must(t, err)
		hangs = true
		scrubbed, dropped := make(chan error, 1), make(chan error, 1)
		go func() { scrubbed <- l.Scrub(func() error { return nil }) }()
		synctest.Wait()
		go func() { dropped <- l.Drop(2) }()
		synctest.Wait()
		if len(dropped) == 0 {
			t.Error("the drop waits for the read")
		}
		names, err := mem.List("/")
		must(t, err)
		if slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, "0000000001") }) {
			t.Errorf("the file that hangs is kept for new records: %v", names)
		}
		close(resume)
		must(t, <-dropped)
		must(t, <-scrubbed)
		must(t, l.Close())
	})
}
