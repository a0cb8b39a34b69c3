package backup_test

import (
	"bytes"
	"path/filepath"
	"testing"
	"time"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/backup/archive"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/tools/lab"
	"github.com/ferrowise/cellgate/kv"
)

// Some cells have a value as large as an entry, after others that nearly fill a step. The wallet has no use for their keys.
func TestLargestValuesAreRestoredAndBackedUpAgain(t *testing.T) {
	t.Parallel()
	const cells = 4
	ctx, folder := t.Context(), "file://"+filepath.Join(t.TempDir(), "archive")
	state := kv.Changes{}.Add([]byte("\xfe1"), make([]byte, 500<<10)).Add([]byte("\xfe2"), bytes.Repeat([]byte("x"), cellgate.MaxEntryBytes-2))
	a := must(archive.Create(ctx, folder+"1", "wallet"))
	m, last := &archive.Manifest{Cut: 1}, cell.Mark{Epoch: 3, Position: 3}
	for id := range cell.Count {
		s := msg.Snapshot{Name: a.NameSnapshot(cell.ID(id), 1), Applied: last}
		if id < cells {
			s.Parts = 1
			must(0, a.PutPart(ctx, &s, 0, state))
		}
		m.Heads = append(m.Heads, msg.Head{Cell: cell.ID(id), Last: last, Snapshots: []msg.Snapshot{s}})
		m.Standstills = append(m.Standstills, msg.Standstill{Cell: cell.ID(id), Last: last, Cut: m.Cut})
	}
	must(0, a.PutManifest(ctx, m))

	c := newCluster(t, lab.Options{Stores: 1})
	c.run("restore", "--from", a.URL)
	c.run("backup", "start", "--to", folder+"2")
	a = must(archive.Open(ctx, folder+"2"))
	reader := must(a.Read(must(a.Newest(ctx, time.Time{}))))
	defer reader.Close()
	for id := range cell.ID(cells) {
		var got kv.Changes
		must(0, reader.Keys(ctx, id, "", false, func(key, value []byte) error { got = got.Add(key, value); return nil }))
		if !bytes.Equal(got, state) {
			t.Errorf("cell %d has %d bytes of %d", id, len(got), len(state))
		}
	}
}
