package rollout

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

var seed = flag.Uint64("seed", 1, "draws the order of the changes, and their sites")

// changes are made in a drawn order. Each is given site a, which has routers, or site b.
var changes = []struct {
	name string
	make func(c *cluster, site *config.SiteSpec)
}{
	{"remove a gateways' host", func(c *cluster, site *config.SiteSpec) {
		site.Gateways = site.Gateways[1:]
		c.rollOut(config.Changes{})
	}},
	{"swap a gateways' host for one with two", func(c *cluster, site *config.SiteSpec) {
		site.Gateways[0] = c.newHost()
		site.Gateways[0].Count = new(2)
		c.rollOut(config.Changes{})
	}},
	{"rename a router", func(c *cluster, _ *config.SiteSpec) {
		c.spec.Sites[0].Routers[c.random.IntN(2)].Name = "renamed"
		c.rollOut(config.Changes{})
	}},
	{"replace a site's store and member", func(c *cluster, _ *config.SiteSpec) {
		site := &c.spec.Sites[c.random.IntN(len(c.spec.Sites))]
		site.Controller, site.Stores[0] = c.newHost(), c.newHost()
		site.Stores[0].Name = site.Name + "-store-1"
		c.awaitSafeToRestart()
		c.rollOut(config.Changes{})
		c.awaitSafeToRestart()
	}},
	{"change the ports", func(c *cluster, _ *config.SiteSpec) {
		c.spec.Ports = config.Ports{Controller: 7001, Admin: 7051, Store: 7200, Router: 7600}
		c.rollOut(config.Changes{})
	}},
	{"revoke a site's gateways, a store and a member", func(c *cluster, site *config.SiteSpec) {
		c.rollOut(config.Changes{Revoke: []string{site.Name + ".gateways", site.Name + "-store-1", "c-controller"}})
	}},
	{"replace the token and the CA", func(c *cluster, _ *config.SiteSpec) {
		wallet := []config.TokenKind{config.WalletToken}
		c.rollOut(config.Changes{NewCA: true, RotateTokens: wallet})
		c.rollOut(config.Changes{RenewCerts: true})
		c.rollOut(config.Changes{RetireCA: true, RetireTokens: wallet})
	}},
}

func TestDrawnChangesFailNoRequest(t *testing.T) {
	c := newCluster(t)
	for _, name := range []string{"a", "b", "c", "d", "e"} {
		c.spec.Sites = append(c.spec.Sites, config.SiteSpec{Name: name, Controller: c.newHost(), Stores: []config.Host{c.newHost()}})
	}
	a, b := &c.spec.Sites[0], &c.spec.Sites[1]
	a.Routers, a.Gateways, b.Gateways = []config.Host{c.newHost(), c.newHost()}, []config.Host{c.newHost(), c.newHost()}, []config.Host{c.newHost(), c.newHost()}
	a.Gateways[0].Count = new(2) // So it has a router of its own.
	c.rollOut(config.Changes{})

	served, stop := c.startLoad()
	defer stop()
	for _, i := range c.random.Perm(len(changes)) {
		site, before := &c.spec.Sites[c.random.IntN(2)], served.Load()
		t.Logf("%s (site %s)", changes[i].name, site.Name)
		changes[i].make(c, site)
		if served.Load() == before {
			t.Error("no request was served meanwhile")
		}
	}
	t.Logf("%d requests were served", served.Load())
}

func TestRoutersAreAddedInTheWorstOrderWithNoFailedRequest(t *testing.T) {
	c := newCluster(t)
	c.addSites(1, 2, 2)
	c.spec.Sites[1].Gateways, c.spec.Sites[2].Gateways = nil, nil
	a := &c.spec.Sites[0]
	a.Gateways = []config.Host{c.newHost(), c.newHost()}
	a.Gateways[0].Count = new(2) // So it gets a router of its own.
	c.rollOut(config.Changes{})
	served, stop := c.startLoad()
	defer stop()

	a.Routers = []config.Host{c.newHost(), c.newHost()}
	c.prepare(config.Changes{})
	for _, nodes := range [][]config.Node{c.cfg.Gateways(), c.cfg.Routers(), c.nodes()} {
		for _, n := range nodes {
			if c.configure(n.Host()); c.running[keyOf(n)] == nil {
				c.start(n)
			}
		}
		time.Sleep(2 * time.Second)
		c.awaitService(served)
	}
	c.settle()

	// The gateways have left their own way to the stores.
	stop()
	routers := slices.DeleteFunc(c.processes(), func(p *process) bool { return p.Role != cell.RoleRouter })
	for _, n := range c.cfg.Gateways() {
		c.await(n.Name+" to depend on the routers", func() error {
			c.signal(routers, syscall.SIGSTOP)
			defer time.Sleep(time.Second)
			defer c.signal(routers, syscall.SIGCONT)
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			if status, _ := c.call(ctx, c.running[keyOf(n)], http.MethodGet, "/v1/accounts/nobody"); status == http.StatusNotFound {
				return errors.New("it reaches a store without them")
			}
			return nil
		})
	}
}

func (c *cluster) startLoad() (served *atomic.Int64, stop func()) {
	var callers sync.WaitGroup
	served = new(atomic.Int64)
	ctx, cancel := context.WithCancel(c.Context())
	for range 8 {
		callers.Go(func() { c.load(ctx, served) })
	}
	return served, func() { cancel(); callers.Wait() }
}

func (c *cluster) awaitService(served *atomic.Int64) {
	before := served.Load()
	c.await("a request to be served", func() error {
		if served.Load() == before {
			return errors.New("no gateway is ready")
		}
		return nil
	})
}

// load opens accounts, each through a gateway that has just said that it is ready. It retries nothing.
func (c *cluster) load(ctx context.Context, served *atomic.Int64) {
	// A gateway drains for 2 s, so an older word would promise nothing.
	const freshFor = time.Second
	for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		gateways := slices.DeleteFunc(c.processes(), func(p *process) bool { return p.Role != cell.RoleGateway })
		p, asked := gateways[rand.N(len(gateways))], time.Now()
		if status, _ := c.call(ctx, p, http.MethodGet, "/readyz"); status != http.StatusOK || time.Since(asked) > freshFor {
			continue
		}
		switch status, body := c.call(ctx, p, http.MethodPut, fmt.Sprint("/v1/accounts/u", rand.Uint64())); {
		case status == http.StatusCreated || status == http.StatusOK:
			served.Add(1)
		case ctx.Err() == nil:
			c.Errorf("%s answered %d: %s", keyOf(p.Node), status, body)
		}
	}
}
