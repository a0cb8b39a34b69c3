package rollout

import (
	"errors"
	"fmt"
	"testing"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/node/config"
)

// This follows the manual, with a region whose home is the site that leaves.
func TestASiteIsReplacedWithNoFailedRequest(t *testing.T) {
	c := newCluster(t)
	addSite := func(name string, members ...config.Host) {
		c.spec.Sites = append(c.spec.Sites, config.SiteSpec{Name: name, Controllers: members, Stores: []config.Host{c.newHost()}, Gateways: []config.Host{c.newHost()}})
	}
	addSite("a", c.newHost())
	addSite("b", c.newHost(), c.newHost())
	addSite("c", c.newHost(), c.newHost())
	c.spec.Sites[0].Routers, c.spec.Sites[1].Routers = []config.Host{c.newHost(), c.newHost()}, []config.Host{c.newHost(), c.newHost()}
	c.spec.Regions = []config.Region{{Name: "eu", Cells: 32, Home: []string{"a"}, Sites: []string{"a", "b", "c"}}}
	c.rollOut(config.Changes{})

	served, stop := c.startLoad()
	defer stop()
	addSite("d")
	c.rollOut(config.Changes{})
	c.operate(failover.OpAdd, "d")

	c.spec.Sites[0].Controllers, c.spec.Sites[3].Controllers = nil, []config.Host{c.newHost()}
	c.spec.Regions[0].Home, c.spec.Regions[0].Sites = []string{"d"}, []string{"b", "c", "d"}
	c.rollOut(config.Changes{})
	c.operate(failover.OpDrain, "a")
	c.spec.Sites = c.spec.Sites[1:]
	if _, err := admin.PlanInit(t.Context(), c.spec, c.cfg.KeyDir, config.Changes{RemoveStores: []string{"a-store-1"}}); !errors.Is(err, admin.ErrTooSoon) {
		t.Fatalf("the removal of a site with copies gave %v", err)
	}
	c.operate(failover.OpRetire, "a")
	c.rollOut(config.Changes{})
	c.awaitStatus("three sound sites", func(s *admin.Status) error {
		if len(s.Sites) != 3 || s.Regions[0].AtHome != 32 {
			return fmt.Errorf("the sites are %+v, and the regions %+v", s.Sites, s.Regions)
		}
		return s.SafeToRestart()
	})
	t.Logf("%d requests were served", served.Load())
}

func (c *cluster) operate(op failover.Op, site string) {
	c.request(failover.Request{Op: op, Site: site, ConfirmStopped: op == failover.OpRetire})
}

// request repeats a command until it is accepted.
func (c *cluster) request(req failover.Request) {
	client, err := admin.NewClient(c.cfg)
	c.must(err)
	defer client.Close()
	c.await(fmt.Sprint("leave to ", req.Op, " ", req.Site, req.Store), func() error {
		_, err := client.Change(c.Context(), admin.Change{Request: req})
		return err
	})
}
