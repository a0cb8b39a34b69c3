package storage

import (
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

func contentsOf(t *testing.T, dir string) map[string]string {
	contents := map[string]string{}
	for _, path := range find(t, vfs.Default, dir, "") {
		data, err := os.ReadFile(path)
		must(t, err)
		contents[path] = string(data)
	}
	return contents
}

// The folder is of an earlier release, and has leftovers, so a start would change nearly all of it.
func TestADryRunChangesNoByteAndADiscardOnlyItsCopy(t *testing.T) {
	dir := t.TempDir()
	must(t, os.CopyFS(dir, os.DirFS(killedFolder)))
	for _, leftover := range []string{"state/009-1", "log/0000000009.log.spare"} {
		must(t, os.WriteFile(filepath.Join(dir, leftover), []byte("left"), 0o600))
	}
	before := contentsOf(t, dir)
	_, refusal := Accept(dir, 1, keySchema, true)
	last, err := Discard(dir, 1, true)
	if err != nil || refusal == nil || int(last.Position) != len(rewrites) || !maps.Equal(before, contentsOf(t, dir)) {
		t.Fatalf("the dry runs changed the folder, or gave %v, %v and %v", last, err, refusal)
	}

	_, err = Discard(dir, 1, false)
	must(t, err)
	after := contentsOf(t, dir)
	for path, data := range before {
		if now, kept := after[path]; strings.Contains(path, "/state/") && !strings.HasSuffix(path, ".live") && (!kept || now != data) {
			t.Errorf("the discard has changed %s", path)
		}
	}
	e, err := Open(dir, Options{})
	must(t, err)
	defer e.Close()
	_, emptied := e.Copy(1)
	if _, other := e.Copy(2); emptied.Applied != (cell.Mark{}) || emptied.Log.Last() != (cell.Mark{}) || other.Log.Last() != last {
		t.Errorf("the copy has %+v, and another %+v", emptied, other)
	}
}
