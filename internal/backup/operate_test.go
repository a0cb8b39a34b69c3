package backup_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowise/cellgate/internal/backup/archive"
	"github.com/ferrowise/cellgate/internal/backup/archive/s3test"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/lab"
)

// TestOperatorsMistakes ends with a restore into the same nodes, emptied, behind gateways and routers that run on.
func TestOperatorsMistakes(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "")
	t.Setenv("AWS_ACCESS_KEY", "")
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", filepath.Join(t.TempDir(), "none"))
	folder := filepath.Join(t.TempDir(), "archive")
	url, c := "file://"+folder, newCluster(t, lab.Options{Stores: 1, Routers: 1})
	c.openAccounts()
	c.run("backup", "start", "--to", url)

	// The command has keys for the new place, and the nodes have none.
	c.refuses("is back", "backup", "start", "--to", s3test.NewMock(t).URL("prefix"))
	c.awaitCut()
	if s := must(c.Status(t.Context())); s.Backup.URL != url || !s.Backup.On {
		t.Errorf("after a start that failed, the backup is %+v", s.Backup)
	}
	must(0, os.Rename(folder, folder+".unmounted"))
	c.refuses("mount it", "backup", "start", "--to", url)
	must(0, os.Rename(folder+".unmounted", folder))

	must(0, c.Kill("store-a1")) // Its cells go on in higher epochs than a new cluster's.
	c.depositToMany()
	c.run("backup", "stop")
	if rows := exportEntries(t, url); len(rows) != accounts+many {
		t.Errorf("the archive lacks %d entries from before the stop", accounts+many-len(rows))
	}
	emptied := slices.DeleteFunc(must(c.Info()).Nodes, func(n lab.Node) bool { return n.Role != cell.RoleStore && n.Role != cell.RoleController })
	for _, n := range emptied {
		must(0, c.Kill(n.Name))
		must(0, os.RemoveAll(n.DataDir))
	}
	for _, n := range emptied {
		must(0, c.Start(n.Name))
	}
	c.run("found")
	await(t, "the new cluster", func() bool { _, err := c.try("status", "--check"); return err == nil })
	c.run("restore", "--from", url)
	c.depositToMany()
}

func TestBackupGoesBackToTheArchiveThatAMistypedStartEnded(t *testing.T) {
	t.Parallel()
	url, c := "file://"+t.TempDir(), newCluster(t, lab.Options{Stores: 1})
	mistyped, others := "file://"+t.TempDir(), must(archive.Create(t.Context(), "file://"+t.TempDir(), "wallet")).URL
	c.openAccounts()
	c.run("backup", "start", "--to", url)
	first := must(c.Status(t.Context())).Backup
	c.run("backup", "start", "--to", mistyped)
	c.depositToMany()
	c.refuses("not this cluster's last", "backup", "start", "--to", others)
	c.refuses("give --retain", "backup", "start", "--to", url)
	c.run("backup", "start", "--to", url, "--retain", "72h")
	if rows := exportEntries(t, url); len(rows) != accounts+many {
		t.Errorf("the archive lacks %d entries", accounts+many-len(rows))
	}
	if rows := exportEntries(t, url, "--at", first.Time.Add(time.Second).Format(time.RFC3339Nano)); len(rows) < accounts {
		t.Errorf("its first cuts have %d entries", len(rows))
	}
}

func TestGoingBackFromACopyTakesNoShorterRetentionUnasked(t *testing.T) {
	t.Parallel()
	folder, copied, c := t.TempDir(), t.TempDir(), newCluster(t, lab.Options{Stores: 1})
	c.run("backup", "start", "--to", "file://"+folder, "--retain", "168h")
	c.run("backup", "stop")
	must(0, os.CopyFS(copied, os.DirFS(folder)))
	c.run("backup", "start", "--to", "file://"+copied)
	c.run("backup", "start", "--to", "file://"+copied, "--retain", "10s")
	c.refuses("give --retain", "backup", "start", "--to", "file://"+folder)
	c.run("backup", "start", "--to", "file://"+folder, "--retain", "168h")

	// A member that has restarted knows of no backup until it has a leader.
	members := slices.DeleteFunc(must(c.Info()).Nodes, func(n lab.Node) bool { return n.Role != cell.RoleController })
	for _, n := range members {
		must(0, c.Kill(n.Name))
	}
	must(0, c.Start(members[0].Name))
	await(t, "the member", func() bool { _, err := c.Status(t.Context()); return err == nil })
	c.refuses("cannot tell whether", "restore", "--from", "file://"+copied)
}

const many = 100

func (c *cluster) depositToMany() {
	c.t.Helper()
	var all errgroup.Group
	for i := range many {
		all.Go(func() error { _, err := c.wallet.Deposit(c.t.Context(), account(i), 1); return err })
	}
	if err := all.Wait(); err != nil {
		c.t.Fatal(err)
	}
}

func TestArchiveOfEe73f9bRestores(t *testing.T) {
	t.Parallel()
	url := unpack(t, "ee73f9b")
	wantExport(t, "ee73f9b-entries.csv", "entries", "--from", url)
	c := newCluster(t, lab.Options{Stores: 1})
	c.run("restore", "--from", url)
	for id, ledger := range ledgers(t, exportEntries(t, url)) {
		if a, last := must(c.wallet.Account(t.Context(), id)), ledger[len(ledger)-1]; a.Balance != last.Balance || a.Version != last.Version {
			t.Errorf("%+v is restored from %s", a, must(json.Marshal(last)))
		}
	}
}
