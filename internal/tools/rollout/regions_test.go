package rollout

import (
	"bytes"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/node/config"
)

func TestOutsideRegionStandsUntilTheSiteThatLeftHasNoRow(t *testing.T) {
	const account = "eu:resident"
	c := newCluster(t)
	c.addSites(2, 1, 1, 1)
	c.spec.Regions = []config.Region{{Name: "eu", Cells: 2, Home: []string{"a"}, Sites: []string{"a", "b", "c"}}}
	c.rollOut(config.Changes{})
	c.awaitSafeToRestart()
	leaver, _ := c.cfg.Named("c-store-1")
	c.await("the account to reach c", func() error {
		status, body := c.call(c.Context(), c.running[keyOf(c.cfg.Gateways()[0])], http.MethodPut, "/v1/accounts/"+account)
		if c.filesWith(leaver, account) == nil {
			return fmt.Errorf("the gateway says %d %s", status, body)
		}
		return nil
	})

	p := c.running[keyOf(leaver)]
	c.must(p.cmd.Process.Kill())
	<-p.exited
	c.spec.Regions[0].Sites[2] = "d"
	c.apply()
	c.awaitStatus("the store that is down to be named", func(s *admin.Status) error {
		if eu := s.Regions[0]; eu.Outside > 0 || !slices.Equal(eu.Remains, []string{leaver.Name}) {
			return fmt.Errorf("the region is %+v", eu)
		}
		return nil
	})
	c.start(leaver)
	c.awaitSafeToRestart()
	if left := c.filesWith(leaver, account); left != nil {
		t.Errorf("with no finding, the account is still in %q", left)
	}
}

// filesWith lists the files on a node's machine that have some text.
func (c *cluster) filesWith(n config.Node, text string) (paths []string) {
	c.must(filepath.WalkDir(filepath.Join(c.dir, n.Host()), func(path string, _ fs.DirEntry, _ error) error {
		if data, _ := os.ReadFile(path); bytes.Contains(data, []byte(text)) { // It may be a folder, or have gone.
			paths = append(paths, path)
		}
		return nil
	}))
	return paths
}
