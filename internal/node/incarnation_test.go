package node

import (
	"bytes"
	"encoding/json"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ferrowise/cellgate/internal/node/config/configtest"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/incarnation"
	"github.com/ferrowise/cellgate/internal/protocol/version"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

var someStore = owner{"ours", cell.RoleStore, "a-store-1", 10}

func TestAFolderOfFormat1IsOfTheEarliestIncarnation(t *testing.T) {
	dir := t.TempDir()
	must(t, os.WriteFile(filepath.Join(dir, StampFile), []byte(`{"format":1,"cluster":"ours","role":"store","name":"a-store-1","id":10}`), 0o600))
	if got, err := readStamp(dir, someStore); err != nil || got.Incarnation.Claim() != (incarnation.Claim{ID: incarnation.Unstamped}) {
		t.Errorf("got %+v, %v", got, err)
	}
}

// b12e7723 reads formats 1 to 4, and the release before it 1 and 2.
func TestAFoldersFormatFollowsTheClustersVersion(t *testing.T) {
	cfg, path := configtest.New(t, 1, 1)
	self, _ := cfg.Named("b-store-1")
	expect := func(n *Node, v version.Version, format string) {
		t.Helper()
		text, err := os.ReadFile(filepath.Join(self.DataDir, StampFile))
		must(t, err)
		if n.ClusterVersion() != v || n.Incarnation().ID != 123456789 || !bytes.Contains(text, []byte(format)) {
			t.Errorf("version %d with %s, want %d with %s", n.ClusterVersion(), text, v, format)
		}
	}
	must(t, os.MkdirAll(self.DataDir, 0o700))
	released := incarnation.Stamp{ID: 123456789}
	text, err := json.Marshal(folderStamp{2, ownerOf(cfg.ID, self), released, crc32.ChecksumIEEE([]byte("123456789 []"))})
	must(t, err)
	must(t, os.WriteFile(filepath.Join(self.DataDir, StampFile), text, 0o600))

	first, err := Start(t.Context(), path, self.Name, cell.RoleStore, Options{Log: io.Discard})
	must(t, err)
	expect(first, version.V1, `"format":4`)
	must(t, first.Advance(version.Newest+1))
	expect(first, version.V1, `"format":4`)
	must(t, first.Advance(version.V2))
	must(t, first.Close())
	n := start(t, path, self.Name, cell.RoleStore, Options{})
	must(t, n.Advance(version.V1))
	expect(n, version.V2, `"format":5`)
}

func TestAFolderOfALaterVersionIsRefused(t *testing.T) {
	dir := t.TempDir()
	must(t, writeStamp(dir, someStore, incarnation.Stamp{ID: 123456789, Version: version.Newest + 1}))
	if _, err := readStamp(dir, someStore); err == nil || !strings.Contains(err.Error(), "has been finalized") {
		t.Errorf("got %v", err)
	}
}

func TestNoFlippedBitChangesAFoldersIncarnation(t *testing.T) {
	long.Test(t)
	dir, stamp := t.TempDir(), incarnation.Stamp{ID: 1_800_000_000_000_000_000, Version: version.V2, SupersededBy: []cell.NodeID{3, 11}}
	stamp.Strangers, stamp.Boots, stamp.Awaited = []cell.NodeID{4}, []cell.BootID{7, 1<<63 + 1}, []cell.NodeID{5, 12}
	must(t, writeStamp(dir, someStore, stamp))
	path := filepath.Join(dir, StampFile)
	sound, err := os.ReadFile(path)
	must(t, err)
	for bit := range 8 * len(sound) {
		damaged := slices.Clone(sound)
		damaged[bit/8] ^= 1 << (bit % 8)
		must(t, os.WriteFile(path, damaged, 0o600))
		if got, err := readStamp(dir, someStore); err == nil && !got.Incarnation.Equal(stamp) {
			t.Errorf("%s is read as %+v", damaged, got)
		}
	}
}
