package backup_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/tools/lab"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

// No cell moves between the copy and the power cut, so no node could know of the loss.
func TestNoCellReopensOnOldFoldersWithoutWritesThatTheBackupHas(t *testing.T) {
	t.Parallel()
	long.Test(t)
	place, old, latest := filepath.Join(t.TempDir(), "archive"), t.TempDir(), t.TempDir()
	c := newCluster(t, lab.Options{Sites: 3, Stores: 1, DelayScale: lab.NoDelay})
	c.openAccounts()
	c.run("backup", "start", "--to", "file://"+place)
	all := c.keepersExcept()
	for _, name := range all {
		must(0, c.Pause(name))
	}
	for _, n := range must(c.Info()).Nodes {
		if n.Role.KeepsData() {
			must(0, os.CopyFS(filepath.Join(old, n.Name), os.DirFS(n.DataDir)))
		}
	}
	for _, name := range all {
		must(0, c.Resume(name))
	}
	c.depositToMany()
	c.awaitCut()

	c.swapFolders(all, latest, old)
	c.awaitEveryCellWaiting("the backup has writes that no store has")
	await(t, "a dry run that warns", func() bool {
		out, _ := command(t.Context(), t, "recover", "--dry-run", "--dir", c.Dir()).CombinedOutput()
		return strings.Contains(string(out), "the backup has writes")
	})
	c.expectNoAnswer()

	must(0, os.Rename(place, place+".unmounted"))
	c.swapFolders(all, old, latest)
	c.awaitEveryCellWaiting("has not been read: ")
	must(0, os.Rename(place+".unmounted", place))
	c.expectDeposits(1)
}

func (c *cluster) awaitEveryCellWaiting(why string) {
	c.t.Helper()
	await(c.t, why, func() bool {
		s, err := c.Status(c.t.Context())
		return err == nil && s.FromLeader() && !slices.ContainsFunc(s.Cells, func(cell admin.Cell) bool { return !strings.Contains(cell.Reason, why) })
	})
}
