package sim

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/internal/store/storage"
	"github.com/ferrowise/cellgate/internal/store/storage/state"
	"github.com/ferrowise/cellgate/internal/tools/sim/faultfs"
	"github.com/ferrowise/cellgate/internal/tools/sim/memdisk"
	"github.com/ferrowise/cellgate/kv"
	"github.com/ferrowise/cellgate/wallet"
)

func TestAHotRowLostOnDiskIsLeftToAnAuditOnlyInACopyThatDoubts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		must := func(err error) {
			t.Helper()
			if err != nil {
				t.Fatal(err)
			}
		}
		engine, err := storage.Open(dataDir, storage.Options{FS: faultfs.New(1).Unfaulted(), Schema: wallet.Schema})
		must(err)
		defer func() { must(engine.Close()) }()

		key, value, mark := []byte("au7"), []byte("balance"), cell.Mark{Epoch: 1, Position: 1}
		lost := state.WrongRow{Key: key, OnDisk: true}
		c := &engineCopy{copyDisk: &copyDisk{Copy: new(memdisk.Disk).Copy(1), store: &storeHost{}}, host: &engineHost{planted: []plantedRow{{WrongRow: lost}}}}
		c.real, _ = engine.Copy(1) // Like a spare's, it has no index of checksums.
		var tally integrity.Tally
		tally.Change(key, nil, value)
		must(c.real.Apply([]cell.Entry{{Changes: kv.Changes{}.Add(key, value), Digest: tally.AppendDigest(nil, 0)}}, mark))
		must(c.Copy.Install(memdisk.NewState(kv.Memory{string(key): value}, mark, false)))
		engine.Flush()
		must(engine.States().Current(1).Plant(lost))

		awaitsAudit := func(key, got []byte) bool { return c.mustShow(key, got) == byAudit }
		if awaitsAudit(key, nil) {
			t.Error("a copy with no doubt is excused")
		}
		c.Doubts.Suspect = key
		if awaitsAudit(key, []byte("other")) || awaitsAudit([]byte("au8"), nil) {
			t.Error("an answer that was never planted is excused")
		}
		if !awaitsAudit(key, nil) {
			t.Fatal("the planted row is not left to an audit")
		}
		if got, err := c.Reread(key); !errors.Is(err, integrity.ErrWrong) {
			t.Errorf("reading it again gave %q, %v", got, err)
		}
	})
}
