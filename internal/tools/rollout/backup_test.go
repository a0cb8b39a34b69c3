package rollout

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/node/config"
)

func TestALeaderThatAloneLosesTheArchiveHandsItsLeadOn(t *testing.T) {
	c := newCluster(t)
	c.addSites(1, 2, 2)
	c.rollOut(config.Changes{})
	// Each host has a way of its own to the archive: a link in the folder where its nodes run.
	shared, mount := t.TempDir(), func(host string) string { return filepath.Join(c.dir, host, "mount") }
	for _, n := range c.nodes() {
		c.must(os.Symlink(shared, mount(n.Host())))
	}
	start := exec.CommandContext(t.Context(), c.binary, "backup", "start", "--dir", c.cfg.KeyDir, "--to", "file:///proc/self/cwd/mount/archive")
	start.Dir = filepath.Dir(mount(c.cfg.Gateways()[0].Host()))
	if out, err := start.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}

	var before *admin.Status
	c.awaitStatus("a status", func(s *admin.Status) error { before = s; return nil })
	leader, _ := c.cfg.Named(before.Leader)
	c.must(os.Remove(mount(leader.Host())))
	c.awaitStatus("more cuts", func(s *admin.Status) error {
		if s.Backup.Stale() {
			t.Fatalf("the backup is stale: %+v", s.Backup)
		}
		if s.Backup.Cut < before.Backup.Cut+5 {
			return fmt.Errorf("%s leads, at cut %d", s.Leader, s.Backup.Cut)
		}
		return nil
	})
}
