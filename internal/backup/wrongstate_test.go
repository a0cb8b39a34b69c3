package backup_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/integrity"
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

// withWrongHome starts a cluster in which the home of oneLedger's cell has that entry wrong.
func withWrongHome(t *testing.T) (c *cluster, id cell.ID, homeLog string) {
	dir, options := labtest.Dir(t), lab.Options{Stores: 1, Gateways: 1, Binary: labtest.Binary(t), Tethered: true}
	must(0, lab.Seed(t.Context(), dir, options, oneLedger, nil))
	cfg, id := must(must(lab.Open(dir)).Config()), cell.Of(wallet.SeedAccount(0))
	home, _ := cfg.Node(failover.Place(cfg.Topology())[id].Home)
	falsifyFirstEntry(home.DataDir, id)
	return &cluster{Lab: must(lab.Up(t.Context(), dir, options)), t: t}, id, filepath.Join(dir, "logs", home.Name+".log")
}

func wantRightFirstEntry(t *testing.T, url, status string) {
	t.Helper()
	if first := ledgers(t, exportEntries(t, url))[wallet.SeedAccount(0)][0]; first.Amount != first.Balance {
		t.Fatalf("the archive has the wrong amount in %+v, and its status was:\n%s", first, status)
	}
}

func TestAWrongStateThatIsNotYetSweptIsNotArchived(t *testing.T) {
	url := "file://" + filepath.Join(t.TempDir(), "archive")
	c, _, homeLog := withWrongHome(t)
	c.run("backup", "start", "--to", url)
	c.awaitCut()
	status := c.run("backup", "status")
	c.destroy()
	wantRightFirstEntry(t, url, status)
	switch log := must(os.ReadFile(homeLog)); {
	case !bytes.Contains(log, []byte(integrity.ErrWrong.Error())):
		t.Fatal("the wrong copy was not outvoted")
	case !bytes.Contains(log, []byte("in the rows from")):
		t.Skip("the sweep found the wrong row before the backup did")
	}
}

func TestTheBackupWaitsForAClosedCellsStateToBeChecked(t *testing.T) {
	url := "file://" + filepath.Join(t.TempDir(), "archive")
	c, id, _ := withWrongHome(t)
	c.run("hold", "--cell", fmt.Sprint(id), "--failover", "--reason", "a test")
	standby := must(c.Status(t.Context())).Cells[id].StandbyStore
	must(0, c.Kill(standby))
	c.run("backup", "start", "--to", url, "--no-wait")
	var waitingSince time.Time
	await(t, "the backup to say for a while why it waits", func() bool {
		s, err := c.Status(t.Context())
		switch {
		case err != nil || s.Backup == nil:
		case s.Backup.Cut != 0:
			wantRightFirstEntry(t, url, c.run("backup", "status"))
			t.Fatal("a cut rests on a state that no standby has checked")
		case waitingSince.IsZero() && s.Backup.WithoutSnapshot == 1 && strings.Contains(s.BackupDelay(), fmt.Sprintf("cell %d awaits a snapshot", id)):
			waitingSince = time.Now()
		}
		return !waitingSince.IsZero() && time.Since(waitingSince) > 8*time.Second
	})
	c.refuses("takes no writes", "backup", "status")

	must(0, c.Start(standby))
	c.run("release", "--cell", fmt.Sprint(id))
	c.awaitCut()
	status := c.run("backup", "status")
	c.destroy()
	wantRightFirstEntry(t, url, status)
}
