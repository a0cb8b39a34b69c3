package backup_test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/tools/lab"
)

// A hold keeps cell 0 closed, with transfers to and from it in flight, from when its standby dies.
func TestWritesBesideAClosedCellAreRestored(t *testing.T) {
	t.Parallel()
	url, c := "file://"+filepath.Join(t.TempDir(), "archive"), newCluster(t, lab.Options{Stores: 1})
	c.openAccounts()
	c.run("backup", "start", "--to", url)
	c.run("hold", "--cell", "0", "--failover", "--reason", "a test")
	stop := c.transferAtRandom(*callers)
	time.Sleep(time.Second)
	must(0, c.Kill(must(c.Status(t.Context())).Cells[0].StandbyStore))
	await(t, "the cell to close", func() bool {
		s, err := c.Status(t.Context())
		return err == nil && s.Cells[0].Closed
	})
	c.awaitCut()
	done, _ := stop()
	c.awaitCut()
	c.destroy()

	archived := ledgers(t, exportEntries(t, url))
	for _, tr := range done {
		if !tr.in(archived) {
			t.Fatalf("%+v is not in the archive", tr)
		}
	}
	c = newCluster(t, lab.Options{Stores: 1})
	c.run("restore", "--from", url)
	c.repeatPending(url)
	// New transfers of the closed cell must not be taken for ones that the recipients have already had.
	stop = c.transferAtRandom(*callers)
	time.Sleep(2 * time.Second)
	stop()
	c.checkBooks()
	c.checkReplays(done[max(0, len(done)-200):])
}
