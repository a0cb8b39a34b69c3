package state

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrowise/cellgate/internal/backup/archive"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/internal/protocol/period"
	"github.com/ferrowise/cellgate/internal/store/storage/cold"
	"github.com/ferrowise/cellgate/internal/store/storage/cold/index"
	"github.com/ferrowise/cellgate/kv"
)

// The database then has the restore's entry, and the state has yet to note that.
func TestAViewInTheMidstOfARestoresFlushKnowsOfTheInheritedRows(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	fs, key := vfs.NewMem(), []byte("key")
	place, err := archive.NewPlace("file://" + t.TempDir())
	must(errors.Join(err, place.Begin(t.Context()), fs.MkdirAll("states", 0o700)))
	history, err := cold.Open(cold.Config{Dir: index.Dir{FS: fs, Path: "/"}, Places: cold.NewPlaces(nil, place)}, nil)
	must(err)
	defer history.Release()
	volume, err := history.Build(t.Context(), func(visit func(key, value []byte) error) error { return visit(key, key) })
	must(err)

	var tally integrity.Tally
	rows := period.List{Keying: new(period.Keying), Periods: []*period.Period{{Number: 1, Volume: volume.Encode()}}}.Changes()
	must(rows.Each(func(key, value []byte) { tally.Change(key, nil, value) }))
	tally.Inherit(key[0], integrity.Hash(key, key))
	f := offlineFolder(fs, "states")
	defer f.Close()
	f.Schema = kv.Schema{AppendOnly: "k"}
	must(f.reopenAll())
	s := f.Current(0)
	s.flushing.Lock() // A restore's entry starts a flusher, which must wait for the flush below.
	defer s.flushing.Unlock()
	must(s.Apply([]cell.Entry{{Epoch: 1, Changes: rows, Digest: tally.AppendDigest(nil, 0)}}, cell.Mark{Epoch: 1, Position: 1}))
	b, h, err := s.freeze()
	must(err)
	must(s.ingest(h, &b.trail, func(put func(key, stored []byte) error) error { return s.sealLocked(b, h, put) }))

	s.use()
	v, err := s.viewOf(s.database())
	must(err)
	defer v.Close()
	if value, err := v.Get(key); !errors.Is(err, cold.ErrUnavailable) {
		t.Errorf("an inherited key is %q, %v", value, err)
	}
	must(v.Audit(nil, t.Context().Err))
}
