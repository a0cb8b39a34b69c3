package rollout

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/sys/atomicfile"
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
			if !stranded {
				c.apply()
			} else {
				c.refuses(c.cfg.KeyDir, "without a leader")
				c.apply("--unchecked")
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

// Each of two followers is given a file with a wrong port for the other, which stands in for a firewall.
func TestMembersThatDoNotReachEachOtherAreNotSafeToRestart(t *testing.T) {
	c := newCluster(t)
	c.addSites(2, 2, 1)
	c.rollOut(config.Changes{})
	var followers []config.Node
	c.awaitStatus("a sound cluster", func(s *admin.Status) error {
		followers = slices.DeleteFunc(c.cfg.Members(), func(n config.Node) bool { return n.Name == s.Leader })[2:]
		return s.SafeToRestart()
	})
	for i, n := range followers {
		other, path := followers[1-i], filepath.Join(c.dir, n.Host(), config.FileName)
		text, err := os.ReadFile(path)
		c.must(err)
		c.must(atomicfile.Write(path, bytes.Replace(text, []byte(other.Address), []byte(other.Host()+":6999"), 1), 0o600))
		c.restart(n.Name)
	}
	c.awaitFindings([]string{"member_unreached"}, "member_down")
	time.Sleep(3 * time.Second)
	c.awaitFindings([]string{"member_unreached"}, "member_down")
}

// addSites takes the number of each site's members. Each gets a store and a gateway.
func (c *cluster) addSites(members ...int) {
	for i, count := range members {
		site := config.SiteSpec{Name: string(rune('a' + i)), Stores: []config.Host{c.newHost()}, Gateways: []config.Host{c.newHost()}}
		for range count {
			site.Controllers = append(site.Controllers, c.newHost())
		}
		c.spec.Sites = append(c.spec.Sites, site)
	}
}
