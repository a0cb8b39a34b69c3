// Package member is one member of the controller, as a pure core. It joins the
// agreed log (package consensus) to the logic that fills it (package failover),
// and tells stores and gateways of each record once it is committed.
//
// A driver calls Step for each message, Tick every TickEvery, and Flush after
// any run of those or of Change.
package member

import (
	"errors"
	"math/rand/v2"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/consensus"
	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/incarnation"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/protocol/version"
)

// TickEvery is the longest that a driver should leave between calls of Tick, unless LookEvery is longer.
const TickEvery = failover.TickEvery

// Config joins a Member to its surroundings.
type Config struct {
	ID       cell.NodeID
	Topology *cell.Topology
	// Rand must be seeded anew for each process.
	Rand   *rand.Rand
	Disk   consensus.Disk
	Folder Folder
	// SaveOrigin makes a restored cluster's origin durable, and Origin is the last that it was given.
	SaveOrigin func(cell.Epoch) error
	Origin     cell.Epoch
	// Wall gives the time of day, for events and the expiry of holds.
	Wall func() time.Time
	// Send sends one message to nodes of one role. It must not block, and it may
	// keep to, which can list thousands of gateways.
	Send func(to []msg.Addr, m msg.Message)
	// Connected, if set, reports whether a gateway's connection is still open.
	Connected func(gateway cell.NodeID) bool
}

// Folder is the stamp on a member's data folder. The transport may give it an incarnation at any time.
type Folder interface {
	Incarnation() incarnation.Claim
	// Join durably gives it an incarnation, unless it has one.
	Join(incarnation.ID) error
	// Upgrade does so if an earlier release wrote it.
	Upgrade(incarnation.ID) error
	ClusterVersion() version.Version
	// Advance durably gives it a version, unless it has a later one.
	Advance(version.Version) error
}

// Member is one member of the controller. It is not safe for concurrent use.
type Member struct {
	cfg         Config
	raft        *consensus.Node
	state       *failover.State
	coordinator *failover.Coordinator
	peers       []msg.Addr

	// now is the time of the Step, Tick or Flush under way.
	now time.Duration
	// due says that something has happened which may call for a move.
	due bool
	// ticked says that time has passed since the last verdicts. scannedAt is when that last had every cell looked at.
	ticked    bool
	scannedAt time.Duration
	// moving says that some cell is between pairs, and calm that nothing waits for the next beat.
	moving, calm bool
	// ledTerm is the term that this member leads, or zero.
	ledTerm uint64
	// hampered is as SetHampered last said.
	hampered bool
	// spent says that a first boot has been withheld; see Spent.
	spent bool
	// foundUntil is when the operator's word runs out; see Found.
	foundUntil time.Duration
	// upgradeTerm is the last term in which this member proposed an incarnation for an upgraded cluster.
	upgradeTerm uint64
	// versionTerm is the last in which it proposed a version that the log had lost.
	versionTerm uint64
	// adopted is the last roster that it proposed unasked.
	adopted  adoption
	doubt    doubt
	vouchers vouchers
	pending  []pendingChange
	listed   listing

	stores, gateways audience
	census           census
	// heardRecords says that a store has sent records since the last publish, and
	// publishedPastSeed is the Raft status then. Either can end a doubt.
	heardRecords, publishedPastSeed bool
	// askAt is when askForRecords next looks.
	askAt time.Duration
	// doubtedAt is the last tick at which the state confirmed no record.
	doubtedAt time.Duration
}

// doubt follows a leader that hears of epochs above its own. That is normal for
// one that is new, has been replaced, or learns of commits after its followers. A
// ReadIndex rules those out, but only for the epochs that were heard of before it began.
// If the state still lacks one of those, committed records are lost.
type doubt struct {
	ticket   uint64
	askAgain time.Duration
	// asked is what the stores knew when ticket was drawn, and proven the same for the last that was confirmed.
	asked, proven *cell.Epochs
	lost          int
}

// confirmAgain is the time between ReadIndexes while a doubt lasts.
const confirmAgain = time.Second

// New loads the member's disk. It takes part once it has joined three others, or founded a history with them.
func New(now time.Duration, cfg Config) (*Member, error) {
	m := &Member{cfg: cfg}
	for id := range cell.AllMembers {
		if id != cfg.ID {
			m.peers = append(m.peers, msg.To(id))
		}
	}
	if err := m.boot(now); err != nil {
		return nil, err
	}
	return m, nil
}

// boot begins afresh from the disk, as a new process would. Only the subscribers are kept, and what cells are known to have committed.
func (m *Member) boot(now time.Duration) (err error) {
	cfg := &m.cfg
	var raft *consensus.Node
	if m.raft != nil {
		raft, err = m.raft.Reboot()
	} else {
		raft, err = consensus.New(consensus.Config{
			ID: cfg.ID, Rand: cfg.Rand, Disk: cfg.Disk, Machine: machine{m},
			Send: func(to cell.NodeID, packet *msg.Consensus) { cfg.Send([]msg.Addr{msg.To(to)}, packet) },
		})
	}
	if err != nil {
		return err
	}
	coordinator := failover.NewCoordinator(cfg.ID, cfg.Topology, now)
	if m.coordinator != nil {
		coordinator.KeepCommits(m.coordinator)
	}
	m.raft, m.state, m.coordinator = raft, failover.NewState(), coordinator
	m.coordinator.HearOrigin(cfg.Origin)
	return nil
}

// SetTopology takes a new list of nodes.
func (m *Member) SetTopology(now time.Duration, t *cell.Topology) {
	m.cfg.Topology = t
	m.coordinator.SetTopology(now, t)
}

// Step takes a message, and ignores one that is not for a member. The driver unpacks a Digest.
func (m *Member) Step(now time.Duration, from msg.Addr, message msg.Message) {
	m.now = now
	switch v := message.(type) {
	case *msg.Consensus:
		m.raft.Step(now, from.Node, v)
	case *msg.Beat:
		m.stores.Include(now, from) // Its subscription may have run out in a partition.
		m.due = m.coordinator.HearBeat(now, from.Node, v) || m.due
	case *msg.Gossip:
		m.due = m.hearGossip(now, from.Node, v) || m.due
	case *msg.Records:
		m.coordinator.HearRecords(now, from.Node, v)
		m.heardRecords = true
	case *msg.Runaways:
		m.recordVerdicts(v.Verdicts)
	case *msg.Subscribe:
		if from.Node.Role() == cell.RoleStore {
			if v.Sum != m.stores.Sum() { // It may have just started, and needs the list before it is given a cell.
				m.sendList(from)
			}
			m.stores.Subscribe(now, from, v)
		} else {
			m.gateways.Subscribe(now, from, v)
		}
	}
}

// Tick lets time pass.
func (m *Member) Tick(now time.Duration) {
	m.now, m.ticked = now, true
	if !m.calm || now-m.scannedAt >= calmScan {
		m.due, m.scannedAt = true, now
		m.raft.SetSight(uint8(m.coordinator.Sight(now)))
		m.raft.SetOutdated(m.coordinator.Outdated(m.state))
		m.raft.SetHampered(m.hampered || m.coordinator.AwaitsArchive(m.state))
		m.requestBeats(now)
	}
	if m.state.ConfirmsNone(m.cfg.Topology) {
		m.doubtedAt = now
	}
	m.raft.Tick(now)
	m.countSubscribers(now)
	m.reserve(now)
	m.maybeVouch(now)
	m.maybeSendList(now)
	// A booting member has no table. Its silence sends gateways to another.
	if !m.raft.Status().Booting {
		if m.heardRecords || m.publishedPastSeed != m.raft.PastSeed() {
			m.publish()
		}
		m.askForRecords(now)
		m.answer(&m.stores, m.Published, m.recordsMessage)
		m.answer(&m.gateways, m.routed, m.routesMessage)
	}
}

func (m *Member) requestBeats(now time.Duration) {
	for _, store := range m.coordinator.RequestBeats(now, m.state) {
		m.cfg.Send([]msg.Addr{msg.To(store)}, &msg.BeatRequest{})
	}
}

func (m *Member) reserve(now time.Duration) {
	request, stores := m.coordinator.Reserve(now)
	for _, store := range stores {
		m.cfg.Send([]msg.Addr{msg.To(store)}, request)
	}
}

// Flush makes every decision that is due, and does what is owed to the disk and
// to other nodes. After an error the process must end.
func (m *Member) Flush(now time.Duration) error {
	m.now = now
	if origin := m.coordinator.Origin(); origin > m.cfg.Origin {
		if err := m.cfg.SaveOrigin(origin); err != nil {
			return err
		}
		m.cfg.Origin = origin
	}
	for {
		// Deciding comes first, so that a new leader's moves go with its first message.
		if due := m.followRole() || m.due; due || m.ticked {
			m.due, m.ticked = false, false
			m.judge(now)
			m.noteCalm()
			if due || !m.calm {
				m.decide(now)
			}
		}
		if m.gateways.withheld {
			m.publishRoutes()
		}
		err := m.raft.Flush(now)
		if errors.Is(err, consensus.ErrStranded) {
			err, m.due = m.boot(now), true
		}
		if err != nil || !m.due {
			return err
		}
	}
}

// followRole reports whether the member has gained or lost the lead.
func (m *Member) followRole() bool {
	var term uint64
	if m.raft.Leading() {
		term = m.raft.Status().Term
	}
	if term == m.ledTerm {
		return false
	}
	m.ledTerm, m.doubt, m.vouchers = term, doubt{}, vouchers{}
	m.coordinator.SetLeading(term != 0)
	m.abandonChanges()
	return true
}

// judge updates the verdicts. A site's comes from many streams, and so sooner
// than Raft would dare to give up a leader there. For the leader's site this
// member's own suspicion is enough: deposing takes three members, as a verdict
// does, so waiting for the verdict first would count the same three twice.
// A member that this one hears is never given up, since it may be of the quorum.
func (m *Member) judge(now time.Duration) {
	if gossip := m.coordinator.Tick(now); gossip != nil {
		m.sendGossip(gossip)
	}
	leader, led := m.cfg.Topology.Node(m.raft.Status().Leader)
	// The leader goes last, after any other member at its site. Survivors that still counted on that one could name
	// different heirs, and split the vote.
	for _, peer := range m.cfg.Topology.Members() {
		if peer.ID != leader.ID && m.coordinator.Suspects(peer.Site) && (m.coordinator.SiteDead(peer.Site) || led && peer.Site == leader.Site) {
			m.raft.Suspect(now, peer.ID)
		}
	}
	if led && m.coordinator.Suspects(leader.Site) {
		m.raft.Suspect(now, leader.ID)
	}
}

func (m *Member) decide(now time.Duration) {
	m.coordinator.SetMayTrail(m.doubt.lost == 0)
	if !m.raft.PastSeed() {
		return // The state may be a backup's, and is not yet marked so.
	}
	m.coordinator.SetHistory(m.raft.Status().History)
	if m.ledTerm == 0 {
		m.coordinator.Watch(now, m.cfg.Wall(), m.state)
		return
	}
	m.maybeProposeUpgrade()
	m.maybeRecommitVersion()
	m.coordinator.SetAwaitsWord(m.awaitsWord())
	// If a command is dropped, the coordinator makes it again.
	if command := m.coordinator.Decide(now, m.cfg.Wall(), m.state); command != nil && m.state.Started() {
		m.propose(command)
	} else if command != nil {
		m.proposeFirstBoot(command)
	}
	m.countLost(now)
}

// countLost decides whether to alert. The coordinator already leaves alone the cells in which it is behind.
func (m *Member) countLost(now time.Duration) {
	d := &m.doubt
	if m.coordinator.Behind(m.state) == 0 {
		*d = doubt{}
		return
	}
	if d.ticket != 0 && m.raft.Confirmed() >= d.ticket {
		d.proven = d.asked
	}
	if now >= d.askAgain {
		d.ticket, d.asked, d.askAgain = m.raft.Confirm(), m.coordinator.Known(), now+confirmAgain
	}
	if d.proven != nil {
		d.lost = m.coordinator.Lacks(m.state, d.proven)
	}
}

// propose keeps out of the log any command that would stop every member.
func (m *Member) propose(command []byte) bool {
	return failover.Readable(command) && m.raft.Propose(command)
}

// Leader returns the leader that this member knows, or zero. It names itself only once it has applied all that was
// committed before its term, as callers take a leader's word for the present state.
func (m *Member) Leader() cell.NodeID {
	if m.raft.Leading() && !m.leadsSettled() {
		return 0
	}
	return m.raft.Status().Leader
}

func (m *Member) leadsSettled() bool {
	s := m.raft.Status()
	return m.raft.Leading() && s.Term == m.ledTerm && s.Settled && m.raft.PastSeed()
}

// Raft reports the member's place in the group.
func (m *Member) Raft() consensus.Status { return m.raft.Status() }

// Hears reports whether a member takes part, as far as this one can tell.
func (m *Member) Hears(id cell.NodeID) bool { return m.raft.Hears(id) }

// Lost counts the cells whose latest records the controller is proven to have
// lost. Only a leader can know of any.
func (m *Member) Lost() int { return m.doubt.lost }

// State returns the committed state, for reading.
func (m *Member) State() *failover.State { return m.state }

// Coordinator returns what the member has heard, for reading.
func (m *Member) Coordinator() *failover.Coordinator { return m.coordinator }

// Topology returns the list of nodes that the member works with.
func (m *Member) Topology() *cell.Topology { return m.cfg.Topology }
