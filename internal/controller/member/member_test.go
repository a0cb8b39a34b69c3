package member

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/consensus"
	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/controller/fanout"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/cell/celltest"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

// cluster is five members, and in each site a store that does at once whatever
// its records ask. Every message takes one tick.
type cluster struct {
	t        *testing.T
	now      time.Duration
	topology *cell.Topology
	// files has the configuration of each member whose own is not topology.
	files     [celltest.Sites]*cell.Topology
	members   [celltest.Sites]*Member
	disks     [celltest.Sites]consensus.MemoryDisk
	folders   [celltest.Sites]MemoryFolder
	origins   [celltest.Sites]cell.Epoch
	stores    [celltest.Sites][cell.Count]cell.Record
	reserved  [celltest.Sites]msg.SavedReservation
	halted    [celltest.Sites][cell.Count]bool
	cut       [celltest.Sites]bool
	storeDown [celltest.Sites]bool
	reboots   [celltest.Sites]cell.BootID
	// vouched has the last process of each store that was vouched for.
	vouched [celltest.Sites]cell.BootID
	// archive is the backup's newest cut, which the members in shutOut cannot read.
	archive   [cell.Count]cell.Mark
	shutOut   [celltest.Sites]bool
	inTransit []envelope
	// toGateways has what gateways were sent, and published every record sent to a store.
	toGateways []envelope
	published  map[[2]uint64]cell.Record
	// wallAtZero is the time of day when now is zero.
	wallAtZero time.Time
}

type envelope struct {
	from, to cell.NodeID
	message  msg.Message
}

func newCluster(t *testing.T) *cluster {
	c := &cluster{t: t, now: time.Hour, wallAtZero: time.Unix(0, 0), topology: &cell.Topology{Revision: 2, NoBackup: true}, published: map[[2]uint64]cell.Record{}}
	for site := range cell.Site(celltest.Sites) {
		name := string(rune('a' + site))
		c.topology.SiteNames = append(c.topology.SiteNames, name)
		c.topology.Nodes = slices.Insert(c.topology.Nodes, int(site), cell.Node{ID: cell.Member(site), Name: name + "-controller", Site: site})
		c.topology.Nodes = append(c.topology.Nodes, cell.Node{ID: storeAt(site), Name: name + "-store", Site: site})
	}
	c.startMembers()
	c.found()
	c.await("every cell serves", c.serving)
	return c
}

func (m *Member) site() cell.Site { return cell.Site(m.cfg.ID - 1) }

func storeAt(site cell.Site) cell.NodeID { return cell.FirstStore + cell.NodeID(site) }

// startMembers starts all five on empty disks.
func (c *cluster) startMembers() {
	c.disks = [celltest.Sites]consensus.MemoryDisk{}
	c.restart(0, 1, 2, 3, 4)
}

func (c *cluster) restart(sites ...cell.Site) {
	for _, site := range sites {
		if len(c.disks[site]) == 0 {
			c.folders[site] = MemoryFolder{}
		}
		m, err := New(c.now, Config{
			ID: cell.Member(site), Topology: cmp.Or(c.files[site], c.topology), Rand: rand.New(rand.NewPCG(uint64(site), uint64(c.now))), Disk: &c.disks[site], Folder: &c.folders[site],
			Origin: c.origins[site], SaveOrigin: func(origin cell.Epoch) error { c.origins[site] = origin; return nil },
			Wall: func() time.Time { return c.wallAtZero.Add(c.now) },
			Send: func(to []msg.Addr, m msg.Message) {
				for _, addr := range to {
					c.inTransit = append(c.inTransit, envelope{cell.Member(site), addr.Node, m})
				}
			},
		})
		if err != nil {
			c.t.Fatal(err)
		}
		c.members[site] = m
	}
}

func (c *cluster) tick() {
	c.now += TickEvery
	inTransit := c.inTransit
	c.inTransit = nil
	for _, l := range inTransit {
		c.deliver(l)
	}
	for site := range cell.Site(celltest.Sites) {
		c.readArchive(site)
		c.members[site].Tick(c.now)
		if err := c.members[site].Flush(c.now); err != nil {
			c.t.Fatal(err)
		}
		if c.now/TickEvery%3 == 0 && !c.storeDown[site] {
			c.beat(site)
		}
	}
}

func (c *cluster) deliver(l envelope) {
	from, _ := c.topology.Node(l.from)
	switch to, lasting := c.topology.Node(l.to); {
	case !lasting:
		c.toGateways = append(c.toGateways, l)
	case from.Site != to.Site && (c.cut[from.Site] || c.cut[to.Site]):
	case l.to.Role() == cell.RoleController:
		c.members[to.Site].Step(c.now, msg.To(l.from), l.message)
	case c.storeDown[to.Site]:
	default:
		if m, ok := l.message.(*msg.Reserve); ok {
			c.reserve(to.Site, m)
			return
		}
		switch l.message.(type) {
		case *msg.BeatRequest, *msg.Quarantine:
			return
		}
		records := l.message.(*msg.Records).Records
		if own := c.stores[to.Site]; len(records) == cell.Count && slices.ContainsFunc(records, func(r cell.Record) bool { return r.Epoch < own[r.Cell].Epoch }) {
			c.inTransit = append(c.inTransit, envelope{l.to, l.from, &msg.Records{Records: own[:]}})
		}
		for _, r := range records {
			key := [2]uint64{uint64(r.Cell), uint64(r.Epoch)}
			if earlier, ok := c.published[key]; ok && earlier != r {
				c.t.Fatalf("two records were published with one epoch: %+v and %+v", earlier, r)
			}
			c.published[key] = r
			c.learn(to.Site, r)
		}
	}
}

func (c *cluster) learn(site cell.Site, r cell.Record) {
	own, halted := &c.stores[site][r.Cell], &c.halted[site][r.Cell]
	if r.Epoch > own.Epoch && (!*halted || r.Epoch >= own.Epoch+msg.LeapSpan) {
		*own, *halted = r, false
	}
}

func (c *cluster) reserve(site cell.Site, m *msg.Reserve) {
	c.reserved[site] = c.reserved[site].After(m, 1+c.reboots[site])
	c.vouched[site] = cmp.Or(m.Vouch, c.vouched[site])
	for _, h := range m.Halts {
		c.halted[site][h.Cell] = c.halted[site][h.Cell] || c.stores[site][h.Cell].Epoch == h.Epoch
	}
}

func (c *cluster) beat(site cell.Site) {
	id, beat, sum := storeAt(site), &msg.Beat{Boot: 1 + c.reboots[site], Seq: uint64(c.now), Whole: true, Reserved: c.reserved[site].Reservation, Blank: !c.reserved[site].Vouched, Revision: c.topology.Revision}, uint64(0)
	beat.Vouched = c.vouched[site] == beat.Boot
	for _, r := range c.stores[site] {
		if sum += uint64(r.Epoch); !r.Names(id) {
			continue
		}
		report := msg.Report{Cell: r.Cell, Epoch: r.Epoch, Boot: beat.Boot, Last: r.Marker, Applied: r.Marker, Complete: true, LeaseOver: !r.State.Active(), Halted: c.halted[site][r.Cell]}
		if id == r.Plan.Home.Store || id == r.Plan.Standby.Store {
			report.Marked, report.Last = true, cell.Mark{Epoch: r.Epoch, Position: r.Marker.Position + 1}
		}
		if r.State.Active() && id == r.Home.Store {
			report.Home = &msg.HomeReport{Base: r.Marker.Position, Ready: true, Standby: msg.Follower{Current: true}, Spare: msg.Follower{Current: true}}
		}
		beat.Reports = append(beat.Reports, report)
	}
	for _, m := range c.topology.Members() {
		c.inTransit = append(c.inTransit, envelope{id, m.ID, beat}, envelope{id, m.ID, &msg.Subscribe{Sum: sum}})
	}
}

func (c *cluster) run(d time.Duration) {
	for range d / TickEvery {
		c.tick()
	}
}

func (c *cluster) await(what string, done func() bool) {
	c.t.Helper()
	for end := c.now + 30*time.Second; !done(); c.tick() {
		if c.now > end {
			c.t.Fatal("it never came true that ", what)
		}
	}
}

// leader returns a leader that is not cut off, or nil.
func (c *cluster) leader() *Member {
	for site, m := range c.members {
		if m.ledTerm != 0 && !c.cut[site] {
			return m
		}
	}
	return nil
}

// serving reports whether every cell serves, on stores that are not cut off.
func (c *cluster) serving() bool {
	m := c.leader()
	return m != nil && m.state.Started() && !slices.ContainsFunc(m.state.Records(), func(r cell.Record) bool {
		return r.State != cell.Serving || c.cut[r.Home.Store-cell.FirstStore] || c.cut[r.Standby.Store-cell.FirstStore]
	})
}

// change asks a member for a change, and runs until it answers.
func (c *cluster) change(m *Member, req failover.Request, dryRun bool) (err error) {
	answers := 0
	m.Change(c.now, req, dryRun, func(_ failover.Change, e error) { answers, err = answers+1, e })
	c.await("the change is answered once", func() bool { return answers == 1 })
	return err
}

var hold = failover.Request{Op: failover.OpHold, Reason: "test", For: time.Hour}

func TestCellsReopenWhenTheLeadersSiteIsCutOff(t *testing.T) {
	c := newCluster(t)
	old := c.leader()
	site, before := old.site(), old.state.Records()
	c.cut[site] = true
	c.await("every cell serves elsewhere", c.serving)
	if !slices.Equal(c.stores[site][:], before) {
		t.Error("the leader that was cut off published records that it could not commit")
	}
	c.cut[site] = false
	c.await("the old leader's store catches up", func() bool { return slices.Equal(c.stores[site][:], c.leader().state.Records()) })
}

func TestChangeOutcomes(t *testing.T) {
	c := newCluster(t)
	leader := c.leader()
	follower := c.members[(leader.site()+1)%celltest.Sites]
	holds := func() int { return len(follower.state.Holds(follower.cfg.Wall())) }
	if err := c.change(follower, hold, false); !errors.Is(err, ErrNotLeader) {
		t.Errorf("a follower answered %v", err)
	}
	err := c.change(leader, hold, true)
	if c.run(time.Second); err != nil || holds() != 0 {
		t.Errorf("a dry run gave %v, and left %d holds", err, holds())
	}
	leader.Change(c.now, hold, false, func(_ failover.Change, e error) { err = e })
	if rival := c.change(leader, failover.Request{Op: failover.OpRelease}, false); !errors.Is(rival, failover.ErrOvertaken) {
		t.Errorf("the second of two changes made from one state gave %v", rival)
	}
	if c.run(time.Second); err != nil || holds() != 1 {
		t.Errorf("the first gave %v, and left %d holds", err, holds())
	}
	c.cut[leader.site()] = true
	if err := c.change(leader, hold, false); !errors.Is(err, ErrUnknown) {
		t.Errorf("a leader that was cut off answered %v", err)
	}
}

func TestLostRecordsStopTheLeaderUntilARecovery(t *testing.T) {
	c := newCluster(t)
	c.run(time.Second)
	if c.leader().Lost() != 0 {
		t.Fatal("a sound leader says that it has lost records")
	}
	c.inTransit = nil
	c.startMembers()
	c.await("the leader alerts", func() bool { return c.leader() != nil && c.leader().Lost() == cell.Count })
	c.run(4 * time.Second)
	if c.leader().state.Started() {
		t.Fatal("the leader began again from epoch 1")
	}
	if err := c.change(c.leader(), failover.Request{Op: failover.OpRecover}, false); err != nil {
		t.Fatal(err)
	}
	c.await("every cell serves again", func() bool { return c.serving() && c.leader().Lost() == 0 })
}

func TestEpochsLeapOnlyAfterMostMembersHaveRestarted(t *testing.T) {
	long.Test(t)
	c := newCluster(t)
	c.run(time.Second)
	before, history := c.leader().state.Records(), c.leader().Raft().History
	for _, sites := range [][]cell.Site{{0, 1}, {3, 4}, {0}, {1}, {2}, {3}, {4}} {
		c.restart(sites...)
		c.run(time.Second)
		if m := c.leader(); m.Raft().History != history || !slices.Equal(m.state.Records(), before) || m.state.Unconfirmed(0) {
			t.Fatalf("a restart of only %v cast doubt on the records", sites)
		}
	}
	// Those that lived on must first find that they are too few.
	for _, test := range []struct {
		sites  []cell.Site
		within time.Duration
	}{{[]cell.Site{0, 1, 2, 3, 4}, 2 * time.Second}, {[]cell.Site{1, 2, 3, 4}, 2 * time.Second}, {[]cell.Site{0, 2, 4}, 3 * time.Second}} {
		was := c.leader().state.Record(0).Epoch
		c.run(40 * time.Millisecond) // What the last processes sent arrives after the restart.
		c.restart(test.sites...)
		c.run(test.within)
		if r := c.leader().state.Record(0); !c.serving() || r.Epoch < was+1<<20 {
			t.Fatalf("%v after a restart of %v, cell 0 has %+v", test.within, test.sites, r)
		}
	}
}

func TestFourBackupsTakeTheLogOfASlowSurvivor(t *testing.T) {
	c := newCluster(t)
	backups := c.images()
	if err := c.change(c.leader(), hold, false); err != nil {
		t.Fatal(err)
	}
	c.run(time.Second)
	copy(c.disks[:4], backups[:])
	c.cut[4] = true
	c.restart(0, 1, 2, 3)
	c.run(150 * time.Millisecond)
	c.cut[4] = false
	c.run(2 * time.Second)
	if m := c.leader(); len(m.state.Holds(m.cfg.Wall())) != 1 || m.Lost() != 0 || !c.leapt() {
		t.Errorf("the leader has the holds %v, and %+v", m.state.Holds(m.cfg.Wall()), m.state.Record(0))
	}
}

func TestGatewaysAreAnsweredPushedCountedAndForgotten(t *testing.T) {
	long.Test(t)
	const gateways = 2000
	c := newCluster(t)
	c.run(time.Second)
	leader := c.leader()
	m := c.members[(leader.site()+1)%celltest.Sites]
	subscribe := func(sum uint64) {
		for i := range cell.NodeID(gateways) {
			m.Step(c.now, msg.To(cell.FirstGuest+i), &msg.Subscribe{Sum: sum, Gateways: msg.RouteCoverage{Count: 1}})
		}
	}
	var writtenAt time.Duration
	// expect runs for a second, and checks that each gateway got one list of n routes.
	expect := func(n, mostInATick int) {
		t.Helper()
		got := map[string]bool{}
		for range time.Second / TickEvery {
			c.toGateways = nil
			if c.tick(); len(c.toGateways) > mostInATick {
				t.Fatalf("%d gateways were written to in one tick", len(c.toGateways))
			}
			for _, l := range c.toGateways {
				key := fmt.Sprint(l.to, l.message.(*msg.Routes).Routes[:min(n, 1)])
				if routes := l.message.(*msg.Routes).Routes; len(routes) != n || got[key] {
					t.Fatalf("gateway %d got %d routes, want %d; repeated: %v", l.to, len(routes), n, got[key])
				}
				got[key], writtenAt = true, c.now-TickEvery // A message takes a tick.
			}
		}
		if len(got) == 0 || len(got)%gateways != 0 {
			t.Fatalf("%d messages went to %d gateways", len(got), gateways)
		}
	}
	counted := func(count, current int) {
		t.Helper()
		if got := leader.Gateways(c.now); got.Count != count || got.Current != current {
			t.Fatalf("the leader counts %+v, want %d of %d current", got, current, count)
		}
	}
	subscribe(0)
	subscribe(0)
	expect(cell.Count, fanout.AnswersPerTick)
	subscribe(m.gateways.Sum())
	expect(0, fanout.AnswersPerTick)
	counted(gateways, gateways)

	standby, _ := c.topology.Node(m.state.Record(0).Standby.Store)
	if err := c.change(leader, failover.Request{Op: failover.OpMove, Cell: new(cell.ID), Home: standby.Name}, false); err != nil {
		t.Fatal(err)
	}
	expect(1, gateways)
	counted(gateways, 0)
	c.run(time.Second)
	subscribe(m.gateways.Sum())
	want := c.now - writtenAt
	c.run(time.Second)
	if counted(gateways, gateways); leader.Gateways(c.now).Spread != want {
		t.Errorf("the spread is %v, want %v", leader.Gateways(c.now).Spread, want)
	}
	c.run(fanout.Life)
	counted(0, 0)
}
