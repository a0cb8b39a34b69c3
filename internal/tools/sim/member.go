package sim

import (
	"errors"
	"math/rand/v2"

	"github.com/ferrowise/cellgate/internal/controller/consensus"
	"github.com/ferrowise/cellgate/internal/controller/member"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// memberHost drives a controller member, and is its consensus.Disk.
type memberHost struct {
	*node
	core *member.Member
	disk consensus.MemoryDisk
	// backups are earlier images of the disk. badDisk says that one of them, or
	// an empty disk, has been put in and the member has not yet rejoined.
	backups []consensus.MemoryDisk
	badDisk bool
	// sparedTerm is the term that it was in when the others went back to their backups without it.
	sparedTerm uint64
	// seen is the last of the state's events that was checked.
	seen uint64
	// messages counts those sent and received.
	messages int
}

func (w *world) addMember(id cell.Node) {
	m := &memberHost{}
	m.node, w.members = w.addNode(id, m), append(w.members, m)
}

// leader returns a member that believes it leads, in the highest term, or nil.
func (w *world) leader() (leader *memberHost) {
	for _, m := range w.members {
		if m.leading() && (leader == nil || m.core.Raft().Term > leader.core.Raft().Term) {
			leader = m
		}
	}
	return leader
}

func (m *memberHost) leading() bool { return m.core != nil && m.core.Raft().Leader == m.ID }

func (m *memberHost) boot() {
	core, err := member.New(m.clock(), member.Config{
		Site: m.Site, Topology: m.w.topology, Rand: rand.New(rand.NewPCG(m.w.rand.Uint64(), 0)),
		Disk: m, Wall: m.wall, Send: m.sendAll,
	})
	m.check(err)
	m.core, m.seen, m.sparedTerm = core, 0, 0
	m.every(member.TickEvery, func() { m.core.Tick(m.clock()) })
}

func (m *memberHost) die() { m.core = nil }

func (m *memberHost) receive(from msg.Addr, message msg.Message) {
	m.messages++
	if digest, ok := message.(*msg.Digest); ok {
		for store, inner := range digest.Unpack(m.w.topology, from.Node) {
			m.core.Step(m.clock(), store, inner)
		}
	}
	m.core.Step(m.clock(), from, message)
}

func (m *memberHost) flush() {
	err := m.core.Flush(m.clock())
	if errors.Is(err, consensus.ErrForked) && m.w.sparesMember {
		m.w.logf("%s stops: %v", m.Name, err)
		m.w.count("members stopped by a fork")
		m.stop()
		m.w.after(m.w.upTo(maxRestart), m.start)
		return
	}
	m.check(err)
	m.observe()
	m.badDisk = m.badDisk && m.core.Raft().Booting
}

func (m *memberHost) check(err error) {
	if err != nil {
		m.w.fail("panic", "%s stops: %v", m.Name, err)
	}
}

func (m *memberHost) sendAll(to []msg.Addr, message msg.Message) {
	m.observe()
	m.checkSent(message)
	m.messages += len(to)
	for _, addr := range to {
		m.send(addr, message)
	}
}

// observe shows the watchers what the member has applied, before any node can hear of it.
func (m *memberHost) observe() {
	state := m.core.State()
	if state.LastEvent() == m.seen {
		return
	}
	for _, e := range state.Events(m.seen) {
		m.w.noteEvent(e, m)
	}
	m.seen = state.LastEvent()
	for _, h := range m.w.histories {
		// A backup's proposal may be applied beside its rival, so long as no node hears of it.
		if r := state.Record(h.id); m.w.mode != modeRestore || r == m.core.Published(h.id) {
			h.noteRecord(r)
		}
	}
}

// checkSent demands that no node is told of two records with one epoch.
func (m *memberHost) checkSent(message msg.Message) {
	switch v := message.(type) {
	case *msg.Records:
		for _, r := range v.Records {
			if r.Epoch != 0 && int(r.Cell) < len(m.w.histories) {
				m.w.histories[r.Cell].noteRecord(r)
			}
		}
	case *msg.Routes:
		for _, r := range v.Routes {
			if r.Epoch != 0 && int(r.Cell) < len(m.w.histories) && r != m.w.histories[r.Cell].records[r.Epoch].Route() {
				m.w.fail("two-records", "%s sends the route %+v, which is of no known record", m.Name, r)
			}
		}
	}
}

func (m *memberHost) Load() ([][]byte, error) { return m.disk.Load() }

func (m *memberHost) Append(record []byte) error {
	if m.leading() {
		m.w.maybeAmbush("a proposal", m.node)
	}
	m.effect()
	return m.disk.Append(record)
}

func (m *memberHost) Replace(record []byte) error {
	m.effect()
	return m.disk.Replace(record)
}
