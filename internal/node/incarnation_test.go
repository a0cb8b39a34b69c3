package node

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/ferrowise/cellgate/internal/node/config/configtest"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/incarnation"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

var someStore = owner{"ours", cell.RoleStore, "a-store-1", 10}

func TestAFolderOfFormat1IsOfTheEarliestIncarnation(t *testing.T) {
	dir := t.TempDir()
	must(t, os.WriteFile(filepath.Join(dir, StampFile), []byte(`{"format":1,"cluster":"ours","role":"store","name":"a-store-1","id":10}`), 0o600))
	if got, err := readStamp(dir, someStore); err != nil || got.Claim() != (incarnation.Claim{ID: incarnation.Unstamped}) {
		t.Errorf("got %+v, %v", got, err)
	}
}

// 7952cbfe reads formats 1 and 2.
func TestTheMarkOfLongLeasesIsALaterFormatUntilItIsTakenAway(t *testing.T) {
	_, path := configtest.New(t, 1, 1)
	first, err := Start(t.Context(), path, "b-store-1", cell.RoleStore, Options{Log: io.Discard})
	must(t, err)
	must(t, first.MarkLongLeases(true))
	must(t, first.Close())
	n := start(t, path, "b-store-1", cell.RoleStore, Options{})
	expect := func(marked bool, format string) {
		t.Helper()
		text, err := os.ReadFile(filepath.Join(n.Self.DataDir, StampFile))
		must(t, err)
		if n.LongLeasesMarked() != marked || !bytes.Contains(text, []byte(format)) || !bytes.Contains(text, []byte("123456789")) {
			t.Errorf("marked is %t with %s, want %t with %s", n.LongLeasesMarked(), text, marked, format)
		}
	}
	must(t, n.Join(123456789))
	expect(true, `"format":3`)
	must(t, n.MarkLongLeases(false))
	expect(false, `"format":2`)
}

func TestNoFlippedBitChangesAFoldersIncarnation(t *testing.T) {
	long.Test(t)
	dir, stamp := t.TempDir(), incarnation.Stamp{ID: 1_800_000_000_000_000_000, SupersededBy: []cell.NodeID{3, 11}}
	stamp.Strangers, stamp.Boots, stamp.Awaited = []cell.NodeID{4}, []cell.BootID{7, 1<<63 + 1}, []cell.NodeID{5, 12}
	must(t, writeStamp(dir, someStore, standing{Stamp: stamp}))
	path := filepath.Join(dir, StampFile)
	sound, err := os.ReadFile(path)
	must(t, err)
	for bit := range 8 * len(sound) {
		damaged := slices.Clone(sound)
		damaged[bit/8] ^= 1 << (bit % 8)
		must(t, os.WriteFile(path, damaged, 0o600))
		if got, err := readStamp(dir, someStore); err == nil && !got.Equal(stamp) {
			t.Errorf("%s is read as %+v", damaged, got)
		}
	}
}
