package backup_test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/tools/lab"
)

// Three members that have restarted answer, but have no leader, and so neither records nor the backup's setting.
func TestABackupIsNotStartedOnTheWordOfAMemberThatKnowsNothing(t *testing.T) {
	t.Parallel()
	url, c := "file://"+filepath.Join(t.TempDir(), "archive"), newCluster(t, lab.Options{Stores: 1})
	c.run("backup", "start", "--to", url, "--no-wait")
	members := []string{"controller-a", "controller-b", "controller-c", "controller-d", "controller-e"}
	for _, name := range members {
		must(0, c.Kill(name))
	}
	for _, name := range members[:3] {
		must(0, c.Start(name))
	}
	for _, err := c.Status(t.Context()); err != nil; _, err = c.Status(t.Context()) {
		time.Sleep(100 * time.Millisecond)
	}
	c.refuses("no leader", "backup", "start", "--to", url)
	c.refuses("cannot tell whether", "backup", "status")
	c.refuses("more may have been lost", "cell", "lost")
}
