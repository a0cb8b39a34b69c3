package rollout

import (
	"fmt"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/node/config"
)

// This is the runbook's remedy. The lost site is only frozen, so its old member comes back beside its successor.
func TestAMemberOfALostSiteIsStartedElsewhere(t *testing.T) {
	for name, stranded := range map[string]bool{"while three run": false, "after one of the three has restarted": true} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			for _, name := range []string{"a", "b", "c"} {
				c.spec.Sites = append(c.spec.Sites, config.SiteSpec{
					Name: name, Controllers: []config.Host{c.newHost(), c.newHost()}, Stores: []config.Host{c.newHost()}, Gateways: []config.Host{c.newHost()},
				})
			}
			lost, single := &c.spec.Sites[0], &c.spec.Sites[2]
			single.Controllers = single.Controllers[:1]
			c.rollOut(config.Changes{})
			c.awaitSafeToRestart()

			frozen := slices.DeleteFunc(c.processes(), func(p *process) bool { return p.SiteName != lost.Name })
			c.signal(frozen, syscall.SIGSTOP)
			c.awaitFindings([]string{"no_member_to_spare", "no_third_site"}, "cells_closed")
			if stranded {
				c.restart("b-controller")
				c.awaitFindings([]string{"no_leader"})
			}

			lost.Controllers, single.Controllers = lost.Controllers[1:], single.Controllers[:2]
			var err error
			c.cfg, err = config.Init(c.spec, c.cfg.KeyDir, config.Changes{})
			c.must(err)
			for _, n := range c.nodes() {
				if n.SiteName != lost.Name {
					for _, file := range []string{c.cfg.CAFile(), c.cfg.CertFile(n), filepath.Join(c.cfg.KeyDir, config.FileName)} {
						c.put(n.Host(), file)
					}
				}
			}
			moved, _ := c.cfg.Named("a-controller")
			c.start(moved)
			mended := func() {
				c.awaitFindings([]string{"no_third_site"}, "no_leader", "no_member_to_spare", "records_unconfirmed", "cells_closed")
			}
			mended()
			c.restart("b-controller-2")
			time.Sleep(time.Second) // The others must first miss it.
			mended()

			c.signal(frozen, syscall.SIGCONT)
			c.awaitFindings([]string{"machine_refused"}, "no_leader", "site_down", "no_third_site", "cells_closed")
			c.rollOut(config.Changes{})
			c.awaitFindings(nil, "no_leader", "member_down", "cells_closed")
		})
	}
}

func (c *cluster) signal(processes []*process, signal syscall.Signal) {
	for _, p := range processes {
		c.must(p.cmd.Process.Signal(signal))
	}
}

func (c *cluster) restart(name string) {
	n, _ := c.cfg.Named(name)
	p := c.running[keyOf(n)]
	c.must(p.cmd.Process.Kill())
	<-p.exited
	c.start(n)
}

// awaitFindings waits for a status that has some findings, and none of some others.
func (c *cluster) awaitFindings(present []string, absent ...string) {
	c.awaitStatus(fmt.Sprint(present, " without ", absent), func(s *admin.Status) error {
		has := func(code string) bool {
			return slices.ContainsFunc(s.Findings, func(f admin.Finding) bool { return f.Code == code })
		}
		if slices.ContainsFunc(absent, has) || slices.ContainsFunc(present, func(code string) bool { return !has(code) }) {
			return fmt.Errorf("%s finds %v", s.Member, s.Findings)
		}
		return nil
	})
}
