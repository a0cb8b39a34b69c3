package failover_test

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

const (
	tick = failover.TickEvery
	// commitTime stands in for a round of consensus, leaseTime for a standby's
	// promise, and copyTime for the copying of a whole cell.
	commitTime = 50 * time.Millisecond
	leaseTime  = 100 * time.Millisecond
	copyTime   = time.Second
)

var usualLoad = msg.Load{Wait: 2 * time.Millisecond, Work: 1000, CPU: 200 * time.Millisecond}

var siteNames = strings.Split("abcdefghi", "")

// cluster runs five real Coordinators and one real State against puppet stores, which
// go through the motions of a move without keeping a log.
type cluster struct {
	tb           testing.TB
	now          time.Duration
	topology     *cell.Topology
	state        *failover.State
	coordinators [cell.Members]*failover.Coordinator
	// leader is an index into coordinators.
	leader  int
	stores  []*puppet
	boots   cell.BootID
	history uint64
	// cut[a][b] drops what site a sends to b, and apart what two stores exchange.
	cut   [cell.MaxSites][cell.MaxSites]bool
	apart map[[2]cell.NodeID]bool
	// unheard has, for each member, a store whose own beats do not reach it.
	unheard   [cell.Members]cell.NodeID
	proposals []proposal
	// copies counts the whole cells that have been copied.
	copies int
	// cellBytes is the size of a copy, and rates has each cell's requests a second, of which a third are writes.
	cellBytes uint64
	rates     [cell.Count]float64
	// overfull counts the copies that were begun on a disk with no room for them.
	overfull int
	// deciding is the real time that the leader's decisions have taken.
	deciding, longestDecision time.Duration
}

type proposal struct {
	due     time.Duration
	command []byte
}

type puppet struct {
	cell.Node
	boot                         cell.BootID
	seq                          uint64
	down, full, leaving, crowded bool
	// starved says that its snapshots never arrive, and deaf that its records never do.
	starved, deaf bool
	// crawls says that a starved store's snapshots are getting somewhere all the same.
	crawls bool
	// exhausted says that its disk is so full that its pairs refuse writes.
	exhausted bool
	// inReserve says that it has no room either, but takes writes.
	inReserve bool
	// blind says that its disk reads nothing back.
	blind bool
	// seeking says that its copies have not read their logs for an origin yet.
	seeking   bool
	stalledAt *time.Duration
	// load is what it says of its work, in beats that arrive late by so much.
	load msg.Load
	late time.Duration
	// clockLoses is the share by which its clock runs slow.
	clockLoses float64
	// lag is the age of the oldest write in each of its pairs, whose probes are answered.
	lag time.Duration
	// trip is added to its round trips, and syncing is the age of its oldest record that is not on disk.
	trip, syncing time.Duration
	// cold has it report that none of its copies is loaded.
	cold bool
	// trails is how far behind it is as cell 0's spare.
	trails time.Duration
	cells  [cell.Count]puppetCopy
	// diskBytes, unless zero, is the size of its disk, and speed of its processor if cells have rates.
	diskBytes uint64
	speed     float64
	// busyPercent is how busy it says that its machine is.
	busyPercent uint32
	// fixedCost, unless zero, is the CPU time that it takes in a second with no cells.
	fixedCost time.Duration
	reserved  msg.Reservation
	// blank says that nobody has vouched for its disk, and logDamaged that damage is why.
	blank, logDamaged bool
	// former has the states that it has erased or set aside.
	former []msg.FormerState
	// wholeDue says that the next beat is whole, out of turn.
	wholeDue bool
	// revision and localities are those of its configuration.
	revision   uint64
	revisionID string
	localities []cell.Locality
}

type puppetCopy struct {
	record  cell.Record
	learned time.Duration
	boot    cell.BootID
	// beneath is set while the copy has only a tail.
	last, beneath                             cell.Mark
	unreached, unsound, disputed, unconfirmed bool
	stoodDown                                 cell.Epoch
	halted                                    bool
	// copying is how long it has been copying the cell, and heard is when it
	// last reached its home.
	copying, heard time.Duration
}

func (p *puppetCopy) complete() bool { return p.beneath == cell.Mark{} && !p.unsound }

func newCluster(tb testing.TB, storesPerSite int) *cluster {
	return newClusterAt(tb, "abcde", storesPerSite)
}

// newClusterAt takes a letter for each site, and deals the members to them in turn. A letter that is skipped is a site that has left.
func newClusterAt(tb testing.TB, letters string, storesPerSite int) *cluster {
	c := &cluster{tb: tb, topology: &cell.Topology{NoBackup: true, SiteNames: make([]string, site(letters[len(letters)-1:])+1)}, apart: map[[2]cell.NodeID]bool{}, leader: 2}
	names := strings.Split(letters, "")
	for _, name := range names {
		c.topology.SiteNames[site(name)] = name
	}
	for i := range cell.Members {
		c.topology.Nodes = append(c.topology.Nodes, cell.Node{ID: cell.Member(i), Name: fmt.Sprint("member", i), Site: site(names[i%len(names)])})
	}
	c.newController()
	for _, name := range slices.Repeat(names, storesPerSite) {
		c.addStore(site(name))
	}
	return c
}

func (c *cluster) siteOf(member int) cell.Site { return c.topology.Members()[member].Site }

func (c *cluster) newController() {
	c.state, c.proposals = failover.NewState(), nil
	c.history++
	for i := range c.coordinators {
		c.coordinators[i] = failover.NewCoordinator(cell.Member(i), c.topology, c.now)
		c.coordinators[i].SetHistory(c.history)
	}
}

func (c *cluster) addStore(site cell.Site) {
	n := 1
	for _, s := range c.stores {
		if s.Site == site {
			n++
		}
	}
	s := &puppet{Node: cell.Node{ID: cell.FirstStore + cell.NodeID(len(c.stores)), Name: fmt.Sprint(siteNames[site], n), Site: site}, load: usualLoad, speed: 1}
	c.restart(s)
	c.stores = append(c.stores, s)
	c.topology = &cell.Topology{NoBackup: true, SiteNames: c.topology.SiteNames, Nodes: append(c.topology.Nodes, s.Node)}
	for _, b := range c.coordinators {
		b.SetTopology(c.now, c.topology)
	}
}

func (c *cluster) restart(s *puppet) {
	c.boots++
	s.boot, s.seq, s.down, s.leaving = c.boots, 0, false, false
	for id := range s.cells {
		s.cells[id].boot, s.cells[id].learned = s.boot, c.now
	}
}

func (c *cluster) store(id cell.NodeID) *puppet { return c.stores[id-cell.FirstStore] }

func (c *cluster) wall() time.Time { return time.Unix(0, 0).Add(c.now).UTC() }

func (c *cluster) elect(site cell.Site) {
	c.coordinators[c.leader].SetLeading(false)
	c.leader, c.proposals = int(c.topology.MembersAt(site)[0])-1, nil
	c.coordinators[c.leader].SetLeading(true)
}

func (c *cluster) run(d time.Duration) {
	for end := c.now + d; c.now < end; {
		c.now += tick
		for _, s := range c.stores {
			if !s.down {
				c.runStore(s)
			}
		}
		c.runMembers()
	}
}

func (c *cluster) runMembers() {
	for from, b := range c.coordinators {
		if m, stores := b.Reserve(c.now); m != nil {
			for _, id := range stores {
				if s := c.store(id); !s.down && s.stalledAt == nil && !c.cut[c.siteOf(from)][s.Site] {
					s.reserve(m)
				}
			}
		}
		g := b.Tick(c.now)
		for to, other := range c.coordinators {
			if g != nil && to != from && !c.cut[c.siteOf(from)][c.siteOf(to)] {
				other.HearGossip(c.now, cell.Member(from), g)
			}
		}
	}
	for len(c.proposals) > 0 && c.proposals[0].due <= c.now {
		if err := c.apply(c.proposals[0].command); err != nil {
			c.tb.Fatal(err)
		}
		c.proposals = c.proposals[1:]
	}
	for i, b := range c.coordinators {
		if i != c.leader {
			b.Watch(c.now, c.wall(), c.state)
		}
	}
	began := time.Now()
	if command := c.coordinators[c.leader].Decide(c.now, c.wall(), c.state); command != nil {
		c.proposals = append(c.proposals, proposal{c.now + commitTime, command})
	}
	took := time.Since(began)
	c.deciding, c.longestDecision = c.deciding+took, max(c.longestDecision, took)
}

func (s *puppet) reserve(m *msg.Reserve) {
	if m.Epoch > s.reserved.Epoch {
		s.reserved, s.wholeDue = m.Reservation, true
	}
	for _, h := range m.Halts {
		s.cells[h.Cell].halted = s.cells[h.Cell].record.Epoch == h.Epoch
	}
}

func (c *cluster) apply(command []byte) error {
	changed, err := c.state.Apply(command)
	for _, r := range changed {
		home, standby := c.store(r.Home.Store), c.store(r.Standby.Store)
		if home.Site == standby.Site || r.Spare != 0 && (c.store(r.Spare).Site == home.Site || c.store(r.Spare).Site == standby.Site) {
			c.tb.Fatalf("two copies at one site: %+v", r)
		}
		if (r.Base == 0) != (r.State == cell.Serving) && r.Marker.Epoch > 3 && r.Forced == 0 {
			c.tb.Fatalf("wrong base: %+v", r)
		}
	}
	return err
}

// reach reports whether two stores are working and reach each other both ways.
func (c *cluster) reach(a, b *puppet) bool {
	return !a.down && !b.down && a.stalledAt == nil && b.stalledAt == nil &&
		!c.cut[a.Site][b.Site] && !c.cut[b.Site][a.Site] && !c.apart[[2]cell.NodeID{a.ID, b.ID}] && !c.apart[[2]cell.NodeID{b.ID, a.ID}]
}

func (c *cluster) runStore(s *puppet) {
	informed := false
	for i := range c.coordinators {
		site := c.siteOf(i)
		informed = informed || !c.cut[site][s.Site] && !c.cut[c.siteOf(c.leader)][site]
	}
	s.seq++
	beat := &msg.Beat{Boot: s.boot, Seq: s.seq, Full: s.full || s.exhausted || s.inReserve, Exhausted: s.exhausted, Leaving: s.leaving, Crowded: s.crowded, Whole: s.seq%20 == 1 || s.wholeDue}
	s.wholeDue = false
	beat.Load, beat.Reserved, beat.Blank, beat.LogDamaged, beat.Former = s.load, s.reserved, s.blank, s.logDamaged, s.former
	beat.Unreadable, beat.Revision, beat.RevisionID, beat.Localities = s.blind, s.revision, s.revisionID, s.localities
	beat.Load.At = c.now + time.Duration(s.ID)*time.Hour - s.late - time.Duration(s.clockLoses*float64(c.now))
	if s.seq%100 == 1 {
		beat.Usage = c.usage(s)
	}
	beat.Stall, beat.SyncStall = s.syncing, s.syncing
	if s.stalledAt != nil {
		beat.Stall, informed = c.now-*s.stalledAt, false
	}
	var ahead msg.Records
	for id := range s.cells {
		p := &s.cells[id]
		if r := c.state.Record(cell.ID(id)); informed && !s.deaf && r.Epoch > p.record.Epoch {
			if was := p.record; was.ForcedPlan() && p.last.Epoch == was.Epoch && r.Abandoned(was.Epoch) {
				p.last = was.Kept
			}
			p.record, p.learned, p.unreached, p.halted = r, c.now, false, false
		} else if r.Epoch < p.record.Epoch || c.state.Unconfirmed(r.Cell) {
			ahead.Records = append(ahead.Records, p.record)
		}
		beat.Paired = beat.Paired || s.ID == p.record.Home.Store || s.ID == p.record.Standby.Store
		if p.record.Names(s.ID) {
			c.act(s, p)
		} else if p.record.State == cell.Serving {
			p.last, p.beneath, p.copying = cell.Mark{}, cell.Mark{}, 0
		}
		if (p.record.Names(s.ID) || p.last.Position > 0) && (beat.Whole || !p.record.State.Active()) {
			beat.Reports = append(beat.Reports, c.report(s, cell.ID(id)))
		}
	}
	for i, b := range c.coordinators {
		if !c.cut[s.Site][c.siteOf(i)] && c.unheard[i] != s.ID {
			b.HearBeat(c.now, s.ID, beat)
			b.HearRecords(c.now, s.ID, &ahead)
		}
	}
}

// usage also sets the store's load, by costs that differ from those which the controller assumes.
func (c *cluster) usage(s *puppet) *msg.Usage {
	const requestCost, entryCost = 100 * time.Microsecond, 90 * time.Microsecond
	u, cpu := &msg.Usage{Cores: 8, BusyPercent: s.busyPercent, FreeBytes: cmp.Or(s.diskBytes, 1<<40)}, float64(cmp.Or(s.fixedCost, 50*time.Millisecond))
	for id := range s.cells {
		p, rate := &s.cells[id], c.rates[id]
		if p.last.Position == 0 || !p.complete() {
			continue
		}
		if u.FreeBytes < c.cellBytes {
			c.overfull++
		}
		u.FreeBytes -= min(c.cellBytes, u.FreeBytes)
		used := msg.CopyUsage{Cell: cell.ID(id), Bytes: max(c.cellBytes, 1), Cold: s.cold}
		if cpu += rate / 3 * float64(entryCost); p.record.Home.Store == s.ID {
			used.Answers, used.Entries = uint64(rate), uint64(rate/3)
			cpu += rate * float64(requestCost)
		}
		u.Copies = append(u.Copies, used)
	}
	if s.exhausted || s.inReserve {
		u.FreeBytes = 0
	}
	if c.rates != [cell.Count]float64{} {
		s.load.CPU = time.Duration(cpu / s.speed)
	}
	return u
}

// peer returns a copy that s reaches, in the given life and in the epoch of r.
func (c *cluster) peer(s *puppet, r *cell.Record, proc cell.Proc) *puppetCopy {
	other := c.store(proc.Store)
	if p := &other.cells[r.Cell]; c.reach(s, other) && p.boot == proc.Boot && p.record.Epoch == r.Epoch {
		return p
	}
	return nil
}

func (c *cluster) act(s *puppet, p *puppetCopy) {
	r, self := &p.record, cell.Proc{Store: s.ID, Boot: p.boot}
	switch {
	case r.State.Active() && s.ID != r.Home.Store:
		c.followHome(s, p, c.peer(s, r, r.Home))
	case r.State != cell.CatchingUp || p.last.Epoch == r.Epoch:
	case self == r.Plan.Home:
		source := c.peer(s, r, r.Plan.Source)
		if r.ForcedPlan() && self == r.Plan.Source && p.beneath != (cell.Mark{}) {
			p.last, p.beneath = cell.Mark{}, cell.Mark{}
		}
		if source != nil {
			if p.unreached = !p.complete() || p.last.Less(source.beneath); !p.unreached {
				p.last = cell.Mark{Epoch: r.Epoch, Position: source.last.Position + 1}
			}
		}
	case self == r.Plan.Standby:
		if home := c.peer(s, r, r.Plan.Home); home != nil && home.last.Epoch == r.Epoch {
			if p.last.Position == 0 && r.Base > 0 {
				p.beneath = cell.Mark{Epoch: r.Marker.Epoch, Position: r.Base}
			}
			p.last = home.last
		}
	}
}

func (c *cluster) followHome(s *puppet, p, home *puppetCopy) {
	if home == nil {
		return
	}
	p.heard = c.now
	if p.record.Base > 0 && s.ID == p.record.Spare && (p.last.Position == 0 || p.beneath != cell.Mark{}) {
		return
	}
	if p.last.Position == 0 || !p.complete() {
		if p.copying += tick; p.copying < copyTime || s.starved || s.blind {
			return
		}
		c.copies++
	}
	p.last, p.beneath, p.copying, p.unsound = home.last, cell.Mark{}, 0, false
}

func (c *cluster) report(s *puppet, id cell.ID) msg.Report {
	p := &s.cells[id]
	r := &p.record
	report := msg.Report{
		Cell: id, Epoch: r.Epoch, Boot: p.boot, Beneath: p.beneath, Last: p.last, Complete: p.complete(), Unreached: p.unreached, Unsound: p.unsound, Halted: p.halted,
		Marked:    r.State == cell.CatchingUp && p.last.Epoch == r.Epoch,
		LeaseOver: !r.State.Active() && (s.ID != r.Standby.Store || c.now-p.learned >= leaseTime),
	}
	report.StoodDown, report.Seeking, report.Unconfirmed = p.stoodDown, s.seeking, p.unconfirmed
	if s.crawls {
		report.Fetched = uint64(p.copying)
	}
	if p.beneath == (cell.Mark{}) {
		report.Applied = p.last
	}
	if !r.State.Active() || r.Home != (cell.Proc{Store: s.ID, Boot: p.boot}) {
		return report
	}
	follower := func(store cell.NodeID) msg.Follower {
		if store == 0 {
			return msg.Follower{}
		}
		f := &c.store(store).cells[id]
		quiet := c.now - max(f.heard, p.learned)
		return msg.Follower{RoundTrip: s.trip + c.store(store).trip, Quiet: quiet, Current: f.complete() && f.last == p.last && f.heard >= p.learned && quiet <= tick}
	}
	report.Home = &msg.HomeReport{Base: p.last.Position, Standby: follower(r.Standby.Store), Spare: follower(r.Spare)}
	report.Home.Uncommitted.Age = max(s.lag, c.store(r.Standby.Store).lag)
	if id == 0 && r.Spare != 0 && c.store(r.Spare).trails > 0 {
		report.Home.Spare.Current, report.Home.Spare.LagTime = false, c.store(r.Spare).trails
	}
	report.Home.DiskFull = s.exhausted || c.store(r.Standby.Store).exhausted
	if r.Spare != 0 && c.store(r.Spare).exhausted { // It drops all that its homes send.
		report.Home.Spare = msg.Follower{Quiet: 3 * time.Second}
	}
	report.Home.Disputed = p.disputed
	report.Home.Ready = report.Home.Standby.Current
	return report
}
