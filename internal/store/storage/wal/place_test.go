package wal

import (
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// To a Prepare that is held up for a moment, the writer's taking of the spare looks
// like this: the same tail, and no spare. It must not make that file anew.
func TestPrepareNeverReplacesASpareThatWasTaken(t *testing.T) {
	fs := vfs.NewMem()
	l, err := Open(config(fs), nil)
	must(t, err)
	defer l.Close()
	l.Append([]byte(strings.Repeat("a", 150)))
	must(t, l.Sync())
	must(t, l.Prepare())
	taken := <-l.spares
	file, err := fs.OpenReadWrite(taken, vfs.WriteCategoryUnspecified)
	must(t, err)
	must(t, errors.Join(writeSynced(file, []byte("acknowledged"), 0), file.Close(), l.Prepare()))
	if data, err := fs.UnsafeGetFileDataBuffer(taken); err != nil || !strings.HasPrefix(string(data), "acknowledged") {
		t.Fatalf("the writer's file has been replaced: %v", err)
	}
}

// This one is for the race detector too.
func TestPrepareAndReadRunBesideTheWriter(t *testing.T) {
	fs := vfs.NewMem()
	l, err := Open(config(fs), nil)
	must(t, err)
	var stop atomic.Bool
	done := make(chan error)
	go func() {
		var err error
		for err == nil && !stop.Load() {
			err = errors.Join(l.Prepare(), l.Check())
		}
		done <- err
	}()
	var want []string
	for i := range 2000 {
		want = append(want, strings.Repeat("x", 1+i%140))
		l.Append([]byte(want[i]))
		must(t, l.Sync())
	}
	stop.Store(true)
	must(t, errors.Join(<-done, l.Close()))
	if got, err := replay(fs); err != nil || !slices.Equal(got, want) {
		t.Fatalf("got %d of %d synced records, and %v", len(got), len(want), err)
	}
}
