package consensus

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

const (
	a cell.NodeID = iota + 1
	b
	c
	d
	e

	ms = time.Millisecond
)

var (
	everyone = []cell.NodeID{a, b, c, d, e}
	// roundTripsMs are the lab's.
	roundTripsMs = [6][6]time.Duration{
		a: {0, 0, 30, 50, 70, 90}, b: {0, 30, 0, 40, 60, 80}, c: {0, 50, 40, 0, 30, 60},
		d: {0, 70, 60, 30, 0, 40}, e: {0, 90, 80, 60, 40, 0},
	}
)

func except(id cell.NodeID) []cell.NodeID {
	return slices.DeleteFunc(slices.Clone(everyone), func(o cell.NodeID) bool { return o == id })
}

// group runs five members on a seeded clock and network, and checks at each step
// that a term has one leader, that all apply the same entries, that a leader has
// all that is committed, and that a confirmed read is not stale.
type group struct {
	t       testing.TB
	rand    *rand.Rand
	now     time.Duration
	events  []event
	members [6]*member

	cut                  [6][6]bool
	scale, jitter        time.Duration
	loss, twice, overdue float64
	// divert, if set, sees each packet first and keeps it by returning true.
	divert func(envelope) bool
	// manual stops the members' clocks, so that only the test calls elections.
	manual bool
	// onWin, if set, is called between a member's election and its next Flush.
	onWin func(*member)

	// strandings counts the members that have left a history.
	strandings int
	history    []uint64
	committed  position
	leaders    map[uint64]cell.NodeID
}

type event struct {
	at time.Duration
	do func()
}

type envelope struct {
	from, to cell.NodeID
	*packet
	bytes *msg.Consensus
}

func (e envelope) is(t pb.MessageType) bool { return e.kind == kindRaft && e.raft.GetType() == t }

// member is a process and its disk. It is also its own Machine: a list of numbers.
type member struct {
	g    *group
	id   cell.NodeID
	node *Node // nil while down
	disk MemoryDisk
	// badDisk says that the disk was rolled back, and the boot has not ended.
	badDisk bool
	frozen  bool
	inbox   []envelope
	// slow is the way to disk.
	slow    SlowDisk
	applied int
	// doubts counts the calls of Doubt in this life.
	doubts int
	// asked holds, by ticket, the length of the history when it was taken.
	asked map[uint64]int
}

func newGroup(t testing.TB, seed uint64) *group {
	g := &group{t: t, rand: rand.New(rand.NewPCG(seed, 0)), now: time.Hour, scale: 1, jitter: 2 * ms, leaders: map[uint64]cell.NodeID{}}
	for _, id := range everyone {
		m := &member{g: g, id: id}
		g.members[id] = m
		m.start()
		g.after(g.upTo(10*ms), func() { g.every(10*ms, m.tick) })
	}
	return g
}

func (g *group) upTo(d time.Duration) time.Duration {
	return time.Duration(g.rand.Int64N(int64(d) + 1))
}
func (g *group) chance(p float64) bool { return g.rand.Float64() < p }
func (g *group) anyone() *member       { return g.members[1+g.rand.IntN(cell.Members)] }

func (g *group) after(d time.Duration, do func()) {
	i := sort.Search(len(g.events), func(i int) bool { return g.events[i].at > g.now+d })
	g.events = slices.Insert(g.events, i, event{g.now + d, do})
}

func (g *group) every(d time.Duration, do func()) {
	g.after(d, func() { do(); g.every(d, do) })
}

func (g *group) run(d time.Duration) { g.until(d, func() bool { return false }) }

// until runs for at most limit, and reports whether done came true.
func (g *group) until(limit time.Duration, done func() bool) bool {
	end := g.now + limit
	for !done() {
		ev := g.events[0]
		if ev.at > end {
			g.now = end
			return false
		}
		g.events, g.now = g.events[1:], ev.at
		ev.do()
	}
	return true
}

// join leaves only the links among ids.
func (g *group) join(ids ...cell.NodeID) {
	for _, from := range everyone {
		for _, to := range everyone {
			g.cut[from][to] = !slices.Contains(ids, from) || !slices.Contains(ids, to)
		}
	}
}

func (g *group) post(env envelope) {
	if g.cut[env.from][env.to] || g.divert != nil && g.divert(env) || g.chance(g.loss) {
		return
	}
	delay := roundTripsMs[env.from][env.to]*ms*g.scale/2 + g.upTo(g.jitter)
	if g.chance(g.overdue) {
		delay += g.upTo(3 * time.Second)
	}
	g.after(delay, func() { g.members[env.to].receive(env) })
	if g.chance(g.twice) {
		g.after(2*delay, func() { g.members[env.to].receive(env) })
	}
}

// leader returns the member that leads the highest term, or nil.
func (g *group) leader() *member {
	var best *member
	for _, m := range g.members[1:] {
		if m.leads() && (best == nil || best.node.Status().Term < m.node.Status().Term) {
			best = m
		}
	}
	return best
}

// load has every leader write and read at an interval.
func (g *group) load(every time.Duration) {
	g.every(every, func() {
		for _, m := range g.members[1:] {
			m.propose()
		}
	})
}

// mustProgress fails unless each of ids applies a new entry. It needs a load.
func (g *group) mustProgress(ids ...cell.NodeID) {
	g.t.Helper()
	goal := len(g.history) + 1
	behind := func(id cell.NodeID) bool { return g.members[id].applied < goal }
	if !g.until(20*time.Second, func() bool { return !slices.ContainsFunc(ids, behind) }) {
		g.t.Fatalf("members %v made no progress", ids)
	}
}

func (m *member) start() {
	g := m.g
	m.slow = SlowDisk{Disk: &m.disk, Now: func() time.Duration { return g.now }, SyncTime: m.slow.SyncTime}
	m.begin(New(Config{
		ID: m.id, Rand: rand.New(rand.NewPCG(g.rand.Uint64(), 0)), Disk: &m.slow, Machine: m,
		Send: func(to cell.NodeID, c *msg.Consensus) {
			p, err := decodePacket(c.Packet)
			if err != nil {
				g.t.Fatalf("member %d sent a packet that does not decode: %v", m.id, err)
			}
			g.post(envelope{m.id, to, p, c})
		},
	}))
}

func (m *member) begin(node *Node, err error) {
	if err != nil {
		m.g.t.Fatal(err)
	}
	m.node, m.applied, m.doubts, m.frozen, m.inbox, m.asked = node, 0, 0, false, nil, map[uint64]int{}
}

func (m *member) running() bool { return m.node != nil && !m.frozen }
func (m *member) leads() bool   { return m.node != nil && m.node.Leading() }

func (m *member) clock() time.Duration {
	if m.g.manual {
		return 0
	}
	return m.g.now
}

func (m *member) tick() {
	switch n := m.node; {
	case !m.running():
		return
	case !m.g.manual:
		n.Tick(m.g.now)
	case n.raft == nil:
		n.maybeSayHello(m.g.now)
		n.maybeEndBoot(m.g.now)
	case m.g.now/(10*ms)%5 == 0:
		for id := range n.others {
			n.send(id, &packet{kind: kindStatus})
		}
		if n.Leading() {
			n.raft.Tick()
		}
	}
	m.flush()
}

func (m *member) receive(env envelope) {
	if m.running() {
		led := m.leads()
		if m.node.Step(m.clock(), env.from, env.bytes); !led && m.leads() && m.g.onWin != nil {
			m.g.onWin(m)
		}
		m.flush()
	} else if m.node != nil {
		m.inbox = append(m.inbox, env)
	}
}

func (m *member) thaw() {
	inbox := m.inbox
	m.frozen, m.inbox = false, nil
	for _, env := range inbox {
		m.receive(env)
	}
}

func (m *member) propose() {
	if m.running() && m.leads() {
		m.node.Propose(binary.BigEndian.AppendUint64(nil, m.g.rand.Uint64()))
		m.asked[m.node.Confirm()] = len(m.g.history)
		m.flush()
	}
}

func (m *member) flush() {
	g, n := m.g, m.node
	if err := n.Flush(m.clock()); errors.Is(err, ErrStranded) {
		g.strandings++
		m.begin(n.Reboot())
		return
	} else if err != nil {
		g.t.Fatal(err)
	}
	s := n.Status()
	m.badDisk = m.badDisk && s.Booting
	if g.committed.index < n.applied.index {
		g.committed = n.applied
	}
	if m.applied < m.asked[n.Confirmed()] {
		g.t.Fatalf("member %d confirmed a stale read", m.id)
	}
	if s.Leader != m.id {
		return
	}
	if other, ok := g.leaders[s.Term]; ok && other != m.id {
		g.t.Fatalf("members %d and %d both led term %d", other, m.id, s.Term)
	}
	g.leaders[s.Term] = m.id
	if term, _ := n.log.Term(g.committed.index); s.Term > g.committed.term && s.Settled && term != g.committed.term {
		g.t.Fatalf("the leader of term %d lacks the committed entry %v", s.Term, g.committed)
	}
}

func (m *member) Apply(entries [][]byte) error {
	for _, entry := range entries {
		value := binary.BigEndian.Uint64(entry)
		if m.applied == len(m.g.history) {
			m.g.history = append(m.g.history, value)
		}
		if m.g.history[m.applied] != value {
			m.g.t.Fatalf("member %d applied another entry at %d", m.id, m.applied)
		}
		m.applied++
	}
	return nil
}

func (m *member) Doubt() { m.doubts++ }

func (m *member) Snapshot() []byte { return fmt.Append(nil, m.applied) }

func (m *member) Restore(snapshot []byte) error {
	_, err := fmt.Sscan(string(snapshot), &m.applied)
	return err
}

// eachSeed runs a subtest for each of n seeds.
func eachSeed(t *testing.T, n int, test func(*testing.T, *group)) {
	t.Helper()
	for seed := range uint64(n) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			test(t, newGroup(t, seed))
		})
	}
}
