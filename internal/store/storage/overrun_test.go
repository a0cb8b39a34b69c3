package storage

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrowise/cellgate/internal/tools/long"
)

func TestLogIsOverrunUntilItIsTrimmed(t *testing.T) {
	long.Test(t)
	e := open(t, Options{FS: vfs.NewMem()})
	c, _ := e.Copy(1)
	for !e.LogOverrun() {
		c.Trim(write(t, e, 1, 50_000).Position)
		if held := e.Stats().LogBytes; e.LogOverrun() != (held > uint64(e.opts.LogBytes)+minLogSlack) {
			t.Fatalf("with %d bytes, overrun is %v", held, e.LogOverrun())
		}
	}
	flush(t, e, 1)
	must(t, e.shorten())
	if e.LogOverrun() {
		t.Error("it is still overrun, with", e.Stats().LogBytes)
	}
	must(t, e.Close())
}
