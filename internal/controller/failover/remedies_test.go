package failover_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

var careers = flag.Uint64("careers", 0, "how many sequences of changes to draw, in place of the usual few")

// career is a cluster whose operator follows the manual, and then whatever status says.
type career struct {
	*script
	*rand.Rand
	// backups has the members' state, and files their configuration, from before each change.
	backups [][]byte
	files   []*cell.Topology
}

const careerCells = 16

var careerChanges = []struct {
	name string
	make func(*career)
}{
	{"add a store", func(c *career) { c.operate(failover.OpAdd, c.listAt(c.anyStore().Site)) }},
	{"exchange a store", func(c *career) {
		old := c.anyStore()
		c.operate(failover.OpAdd, c.listAt(old.Site))
		c.drainAndRetire(old)
		if c.IntN(3) > 0 {
			c.unlist(old)
		}
	}},
	{"bring a retired store back", func(c *career) {
		i := slices.IndexFunc(c.stores, func(s *puppet) bool { return s.down && c.topology.Sites().Has(s.Site) })
		if i < 0 {
			return
		}
		s := c.stores[i]
		c.restart(s)
		c.revise(func(t *cell.Topology) {
			t.Nodes = append(t.Nodes, s.Node)
			slices.SortFunc(t.Nodes, func(a, b cell.Node) int { return int(a.ID) - int(b.ID) })
			t.Nodes = slices.Compact(t.Nodes)
		})
		c.run(time.Second)
		c.operate(failover.OpAdd, s)
	}},
	{"add or remove site f", func(c *career) {
		f := site("f")
		if !c.topology.Sites().Has(f) {
			c.operate(failover.OpAdd, c.listAt(f))
			return
		}
		if err := c.try(failover.Request{Op: failover.OpEvacuate, Site: "f"}); err != nil {
			c.t.Fatal(err)
		}
		leavers := slices.DeleteFunc(slices.Clone(c.stores), func(s *puppet) bool { return s.Site != f })
		for _, s := range leavers {
			if !s.down {
				c.drainAndRetire(s)
			}
		}
		for _, s := range leavers {
			c.unlist(s)
		}
		c.revise(func(t *cell.Topology) { t.SiteNames[f] = "" })
	}},
}

var careerLosses = []struct {
	name string
	make func(*career)
}{
	{"the members go back to a backup", func(c *career) { c.restartController(c.backups[c.IntN(len(c.backups))]) }},
	{"the members lose their disks", func(c *career) { c.newController() }},
	{"the members go back with their files", func(c *career) {
		i := c.IntN(len(c.backups))
		c.restoreMembers(c.backups[i], c.files[i])
	}},
	{"a store is lost while the leader has an old file", func(c *career) {
		c.coordinators[c.leader].SetTopology(c.now, c.files[c.IntN(len(c.files))])
		c.anyStore().down = true
	}},
	{"the stores of all sites but one are lost in turn", func(c *career) {
		last := c.anyStore().Site
		for _, s := range slices.Clone(c.stores) {
			if s.Site != last && !s.down {
				c.runUntilNo("not serving", c.inUse(notServing))
				s.down = true
				c.run(5 * time.Second)
			}
		}
	}},
}

func TestDrawnChangesAndThenALossAreMendedAsStatusSays(t *testing.T) {
	for seed := range max(*careers, long.Pick[uint64](1, 10)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := &career{Rand: rand.New(rand.NewPCG(seed, 0))}
			c.script = &script{cluster: newClusterAt(t, "abcde"[:3+c.IntN(3)], 1), t: t}
			c.revise(func(t *cell.Topology) {
				t.Idle, t.SiteNames = cell.Count-careerCells, append(t.SiteNames, "", "", "")[:site("f")+1]
			})
			c.followStatus()
			for range 4 {
				c.backups, c.files = append(c.backups, c.state.Snapshot()), append(c.files, c.topology)
				change := careerChanges[c.IntN(len(careerChanges))]
				t.Log(change.name)
				change.make(c)
				c.followStatus()
			}
			loss := careerLosses[int(seed)%len(careerLosses)]
			t.Log(loss.name)
			loss.make(c)
			c.followStatus()
		})
	}
}

func TestARetiredStoreThatIsMendedComesBackAsStatusSays(t *testing.T) {
	t.Parallel()
	c := &career{script: &script{cluster: newClusterAt(t, "abc", 1), t: t}}
	c.revise(func(t *cell.Topology) { t.Idle = cell.Count - careerCells })
	c.followStatus()
	s := c.stores[2]
	s.down = true
	c.run(10 * time.Second)
	c.operate(failover.OpRetire, s)
	c.run(10 * time.Second)
	c.restart(s)
	c.followStatus()
}

func (*career) inUse(such func(cell.Record) bool) func(cell.Record) bool {
	return func(r cell.Record) bool { return r.Cell < careerCells && such(r) }
}

func (c *career) anyStore() *puppet {
	up := slices.DeleteFunc(slices.Clone(c.stores), func(s *puppet) bool { return s.down })
	return up[c.IntN(len(up))]
}

func (c *career) listAt(site cell.Site) *puppet {
	return c.list(fmt.Sprint(siteNames[site], len(c.stores)))
}

func (c *career) drainAndRetire(s *puppet) {
	c.operate(failover.OpDrain, s)
	c.runUntilNo("on "+s.Name, s.isIn)
	s.down = true
	c.operate(failover.OpRetire, s)
}

// followStatus does what the cells' remedies say, until no cell waits for anything.
func (c *career) followStatus() {
	var last string
	for range 100 {
		c.run(5 * time.Second)
		var remedies []string
		last = ""
		for id := range cell.ID(careerCells) {
			if w := c.coordinators[c.leader].Cell(c.now, c.wall(), c.state, id).Wait; w != nil {
				last, remedies = fmt.Sprintf("cell %d: %+v", id, *w), append(remedies, w.Remedy)
			}
		}
		if last == "" {
			return
		}
		if remedy := slices.Max(remedies); remedy != "" {
			c.t.Log("  ", remedy)
			c.follow(remedy)
		}
	}
	c.t.Fatal("the remedies never ended the wait of ", last)
}

var advisedCommand = regexp.MustCompile("`cellgate (?:store )?(recover|retire|add) ?([a-z0-9]*) ?(--accept-loss|--confirm-stopped)?`")

// follow does what a remedy says. A store that is down is gone for good.
func (c *career) follow(remedy string) {
	switch command := advisedCommand.FindStringSubmatch(remedy); {
	case strings.Contains(remedy, "cell force"):
		c.t.Fatal("a force is advised, though no write is lost")
	case strings.Contains(remedy, "copy the newest cluster.yaml"):
		for _, b := range c.coordinators {
			b.SetTopology(c.now, c.topology)
		}
	case command != nil:
		c.accept(failover.Request{Op: failover.Op(command[1]), Store: command[2], AcceptLoss: command[3] == "--accept-loss", ConfirmStopped: command[3] == "--confirm-stopped"})
	case strings.Contains(remedy, "store retire NAME"):
		for _, n := range c.topology.Stores() {
			if c.store(n.ID).down {
				c.accept(failover.Request{Op: failover.OpRetire, Store: n.Name, ConfirmStopped: true})
			}
		}
	case strings.Contains(remedy, "bring up a store at another site"):
		c.listAt(c.bareSite())
	case strings.Contains(remedy, "under a lost store's name"):
		c.replaceLostStore()
	case strings.Contains(remedy, "add a store"):
		c.operate(failover.OpAdd, c.listAt(c.bareSite()))
	}
}

// replaceLostStore starts an empty store under the name of one that is down, and not retired.
func (c *career) replaceLostStore() {
	for _, n := range c.topology.Stores() {
		if s := c.store(n.ID); s.down && !c.state.Excused(n.ID) {
			s.cells, s.reserved, s.revision = [cell.Count]puppetCopy{}, msg.Reservation{}, c.topology.Revision
			c.restart(s)
			return
		}
	}
	c.t.Fatal("a lost store's name is advised, and none is lost")
}

func (c *career) accept(req failover.Request) {
	if err := c.try(req); err != nil {
		c.t.Fatalf("%s %s was advised, and is refused: %v", req.Op, req.Store, err)
	}
}

// bareSite returns one that has no store up.
func (c *career) bareSite() cell.Site {
	for site := range c.topology.Sites().All {
		if !slices.ContainsFunc(c.stores, func(s *puppet) bool { return s.Site == site && !s.down }) {
			return site
		}
	}
	c.t.Fatal("a store at another site is advised, and every site has one")
	return 0
}
