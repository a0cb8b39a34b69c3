package state

import (
	"fmt"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

func TestListingOfSeveralTerabytes(t *testing.T) {
	long.Test(t)
	l := listing{cell: 7}
	for i := range 500_000 {
		l.files = append(l.files, listedFile{name: fmt.Sprintf("%09d.sst", i), size: tableBytes, identity: ^uint64(i)})
	}
	c := codec.Writer(make([]byte, lengthBytes))
	l.code(&c)
	head := c.Buffer()
	byteOrder.PutUint32(head, uint32(len(head)-lengthBytes))

	f := newFolder(Config{FS: vfs.NewMem(), Dir: "/state", Log: slog.New(slog.DiscardHandler), MemoryBytes: offlineMemoryBytes})
	defer f.Close()
	for id := range f.current {
		f.current[id].Store(f.newState(7))
	}
	s := f.Receive(7)
	defer s.Discard()
	if _, err := s.Write(head); c.Done() != nil || err != nil || len(s.files) != len(l.files) {
		t.Fatalf("%d files were listed: %v, %v", len(s.files), c.Done(), err)
	}
}
