package backup_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/internal/store/storage"
	"github.com/ferrowise/cellgate/internal/tools/lab"
	"github.com/ferrowise/cellgate/internal/tools/lab/labtest"
	"github.com/ferrowise/cellgate/wallet"
)

// oneLedger has so many keys that the sweep takes at least 40 s to reach the last, which is its first entry.
var oneLedger = wallet.SeedSpec{Users: 1, Entries: 400_000}

// falsifyFirstEntry seeds a copy of oneLedger's cell again, with one bit changed in the amount of that entry.
func falsifyFirstEntry(dir string, id cell.ID) {
	for _, path := range must(filepath.Glob(filepath.Join(dir, "state", fmt.Sprintf("%03d-*", id)))) {
		must(0, os.RemoveAll(path))
	}
	must(0, storage.Seed(dir, id, func(put func(key, value []byte) error) error {
		lines := 0
		return must(wallet.NewSeeder(oneLedger)).Seed(id, func(key, value []byte) error {
			if key[0] == 'l' {
				lines++
			}
			if lines == oneLedger.Entries {
				value = bytes.Clone(value)
				value[1] ^= 2
			}
			return put(key, value)
		})
	}))
}

func TestAWrongStateThatIsNotYetSweptIsNotArchived(t *testing.T) {
	dir, options := labtest.Dir(t), lab.Options{Stores: 1, Gateways: 1, Binary: labtest.Binary(t), Tethered: true}
	must(0, lab.Seed(t.Context(), dir, options, oneLedger, nil))
	cfg, id := must(must(lab.Open(dir)).Config()), cell.Of(wallet.SeedAccount(0))
	home, _ := cfg.Node(failover.Place(cfg.Topology())[id].Home)
	falsifyFirstEntry(home.DataDir, id)

	url, c := "file://"+filepath.Join(t.TempDir(), "archive"), &cluster{Lab: must(lab.Up(t.Context(), dir, options)), t: t}
	c.run("backup", "start", "--to", url)
	c.awaitCut()
	status := c.run("backup", "status")
	c.destroy()
	if first := ledgers(t, exportEntries(t, url))[wallet.SeedAccount(0)][0]; first.Amount != first.Balance {
		t.Fatalf("the archive has the wrong amount in %+v, and its status was:\n%s", first, status)
	}
	switch log := must(os.ReadFile(filepath.Join(dir, "logs", home.Name+".log"))); {
	case !bytes.Contains(log, []byte(replica.ErrOutvoted.Error())):
		t.Fatal("the wrong copy was not outvoted")
	case !bytes.Contains(log, []byte("in the rows from")):
		t.Skip("the sweep found the wrong row before the backup did")
	}
}
