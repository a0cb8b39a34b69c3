package backup_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/internal/store/storage"
	"github.com/ferrowise/cellgate/internal/store/storage/state"
	"github.com/ferrowise/cellgate/internal/tools/lab"
	"github.com/ferrowise/cellgate/internal/tools/lab/labtest"
	"github.com/ferrowise/cellgate/wallet"
)

// oneLedger has so many rows that a backup reaches the last, which is its first entry, long before the audit in the background.
var oneLedger = wallet.SeedSpec{Users: 1, Entries: 400_000}

// falsifyFirstEntry changes one bit in the amount of that entry, under a good checksum.
func falsifyFirstEntry(dir string, id cell.ID) {
	row := state.WrongRow{OnDisk: true}
	must(0, must(wallet.NewSeeder(oneLedger)).Seed(id, func(key, value []byte) error {
		if key[0] == 'l' {
			row.Key, row.Value = append(row.Key[:0], key...), append(row.Value[:0], value...)
		}
		return nil
	}))
	row.Value[1] ^= 2
	engine := must(storage.Open(dir, storage.Options{}))
	must(0, errors.Join(engine.States().Current(id).Plant(row), engine.Close()))
}

// withWrongHome starts a cluster in which the home of oneLedger's cell has that entry wrong.
func withWrongHome(t *testing.T) (c *cluster, id cell.ID, foundWrong func() bool) {
	dir, options := labtest.Dir(t), lab.Options{Stores: 1, Gateways: 1, Binary: labtest.Binary(t), Tethered: true}
	must(0, lab.Seed(t.Context(), dir, options, oneLedger, nil))
	cfg, id := must(must(lab.Open(dir)).Config()), cell.Of(wallet.SeedAccount(0))
	home, _ := cfg.Node(failover.Place(cfg.Topology())[id].Home)
	falsifyFirstEntry(home.DataDir, id)
	return &cluster{Lab: must(lab.Up(t.Context(), dir, options)), t: t}, id, func() bool {
		return bytes.Contains(must(os.ReadFile(filepath.Join(dir, "logs", home.Name+".log"))), []byte(integrity.ErrWrong.Error()))
	}
}

func (c *cluster) wantRightFirstEntry(url string) {
	c.t.Helper()
	c.awaitCut()
	status := c.run("backup", "status")
	c.destroy()
	if first := ledgers(c.t, exportEntries(c.t, url))[wallet.SeedAccount(0)][0]; first.Amount != first.Balance {
		c.t.Fatalf("the archive has the wrong amount in %+v, and its status was:\n%s", first, status)
	}
}

// closeCell kills a cell's standby under a hold, and returns its name.
func (c *cluster) closeCell(id cell.ID) string {
	c.run("hold", "--cell", fmt.Sprint(id), "--failover", "--reason", "a test")
	standby := must(c.Status(c.t.Context())).Cells[id].StandbyStore
	must(0, c.Kill(standby))
	await(c.t, "the cell to close", func() bool {
		s, err := c.Status(c.t.Context())
		return err == nil && s.Cells[id].Closed
	})
	return standby
}

func TestAWrongStateIsNotArchived(t *testing.T) {
	url := "file://" + filepath.Join(t.TempDir(), "archive")
	c, _, foundWrong := withWrongHome(t)
	c.run("backup", "start", "--to", url)
	if c.wantRightFirstEntry(url); !foundWrong() {
		t.Fatal("the wrong copy did not stand down")
	}
}

func TestAClosedCellsWrongStateIsNotArchived(t *testing.T) {
	url := "file://" + filepath.Join(t.TempDir(), "archive")
	c, id, foundWrong := withWrongHome(t)
	standby := c.closeCell(id)
	c.run("backup", "start", "--to", url, "--no-wait")
	var waitingSince time.Time
	await(t, "the backup to say for a while why it waits", func() bool {
		s, err := c.Status(t.Context())
		switch {
		case err != nil || s.Backup == nil:
		case s.Backup.Cut != 0:
			t.Fatal("a cut rests on a wrong state")
		case waitingSince.IsZero() && slices.Contains(s.Backup.AwaitingSnapshot, int(id)) && foundWrong() && strings.Contains(s.BackupDelay(), fmt.Sprintf("cell %d takes no writes", id)):
			waitingSince = time.Now()
		}
		return !waitingSince.IsZero() && time.Since(waitingSince) > 8*time.Second
	})
	c.refuses("takes no writes", "backup", "status")

	must(0, c.Start(standby))
	c.run("release", "--cell", fmt.Sprint(id))
	c.wantRightFirstEntry(url)
}

func TestAClosedCellGetsItsFirstSnapshot(t *testing.T) {
	t.Parallel()
	c := newCluster(t, lab.Options{Stores: 1})
	c.openAccounts()
	c.run("backup", "start", "--to", "file://"+filepath.Join(t.TempDir(), "earlier"))
	c.run("backup", "stop")
	c.closeCell(0)
	url := "file://" + filepath.Join(t.TempDir(), "archive")
	c.run("backup", "start", "--to", url, "--no-wait")
	c.awaitCut()
	c.destroy()
	if n := len(ledgers(t, exportEntries(t, url))); n != accounts {
		t.Errorf("the archive has %d of %d accounts", n, accounts)
	}
}
