package salvage

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

func FuzzADamagedTableGivesOnlyTrueRowsAndKnowsItsHoles(f *testing.F) {
	const rows = 2000
	keyOf := func(i int) []byte { return fmt.Appendf(nil, "key %04d", i) }
	var whole objstorage.MemObj
	w := sstable.NewWriter(&whole, sstable.WriterOptions{TableFormat: sstable.TableFormatPebblev6, BlockSize: 512, IndexBlockSize: 256, Compression: sstable.NoCompression})
	for i := range rows {
		must(f, w.Raw().Add(pebble.MakeInternalKey(keyOf(i), 2, pebble.InternalKeyKindSet), keyOf(i), false))
		if i%3 == 0 { // A compaction keeps an older version for an open view, with its value in a block of another kind.
			must(f, w.Raw().Add(pebble.MakeInternalKey(keyOf(i), 1, pebble.InternalKeyKindSet), []byte("an older value"), false))
		}
	}
	must(f, w.Close())
	for at := 0; at < len(whole.Data()); at += 199 {
		f.Add(uint16(at), []byte("damage"))
	}
	f.Fuzz(func(t *testing.T, at uint16, damage []byte) {
		data := bytes.Clone(whole.Data())
		copy(data[int(at)%len(data):], damage)
		damaged := &table{fs: vfs.NewMem(), path: "table"}
		file, err := damaged.fs.Create(damaged.path, vfs.WriteCategoryUnspecified)
		must(t, err)
		_, err = file.Write(data)
		must(t, err)
		found := map[string]string{}
		damaged.survey(func(key, stored []byte) cell.Position {
			found[string(key)] = string(stored)
			return 0
		})
		remains := Remains{base: 1, holes: damaged.holes}
		for i := range rows {
			if value, ok := found[string(keyOf(i))]; ok && value != string(keyOf(i)) || !ok && remains.absence(keyOf(i)).asOf != 0 {
				t.Fatalf("row %d is %q, and in no hole", i, value)
			}
		}
		if len(damage) < 10 && len(found) < rows*9/10 {
			t.Errorf("a few bytes cost %d rows", rows-len(found))
		}
	})
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
