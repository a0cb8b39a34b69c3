package sim

import (
	"math/rand/v2"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/consensus"
	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/controller/member"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// memberHost drives a controller member, and is its consensus.Disk.
type memberHost struct {
	*node
	core *member.Member
	disk consensus.MemoryDisk
	// writer is the process's way to disk.
	writer consensus.SlowDisk
	// backups are earlier images of the disk. badDisk says that one of them, or
	// an empty disk, has been put in and the member has not yet rejoined.
	backups []consensus.MemoryDisk
	badDisk bool
	// seen is the last event of state that was checked.
	state *failover.State
	seen  uint64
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
	m.writer = consensus.SlowDisk{Disk: &m.disk, Now: func() time.Duration { return m.w.now }, SyncTime: m.writer.SyncTime}
	core, err := member.New(m.clock(), member.Config{
		ID: m.ID, Topology: m.file, Rand: rand.New(rand.NewPCG(m.w.rand.Uint64(), 0)),
		Disk: m, Folder: &m.folder, Wall: m.wall, Send: m.sendAll,
	})
	m.check(err)
	m.core = core
	m.recall(core.SavedRecords)
	m.every(member.TickEvery, func() {
		if m.core.Topology() != m.file {
			m.core.SetTopology(m.clock(), m.file)
		}
		m.readArchive()
		m.core.Tick(m.clock())
	})
}

func (m *memberHost) die() { m.core = nil }

func (m *memberHost) receive(from msg.Addr, message msg.Message) {
	m.messages++
	if digest, ok := message.(*msg.Digest); ok {
		for store, inner := range digest.Unpack(m.file, from.Node) {
			m.core.Step(m.clock(), store, inner)
		}
	}
	m.core.Step(m.clock(), from, message)
}

func (m *memberHost) flush() {
	if m.w.histories[0].latest.Epoch == 0 { // The operator founds the cluster, and never does so again.
		m.core.Found(m.clock())
	}
	m.check(m.core.Flush(m.clock()))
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
	if state != m.state {
		m.state, m.seen = state, 0
	}
	if state.LastEvent() == m.seen || m.core.Raft().Booting {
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
		if r := state.Record(h.id); !m.core.Doubts(h.id) && r.Epoch != 0 {
			m.w.noteEpoch(m, r)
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
			if r.Epoch != 0 && m.core.Doubts(r.Cell) {
				m.w.count("routes sent in doubt")
			}
			if r.Epoch != 0 && int(r.Cell) < len(m.w.histories) && r != m.w.histories[r.Cell].records[r.Epoch].Route() {
				m.w.fail("two-records", "%s sends the route %+v, which is of no known record", m.Name, r)
			}
		}
	}
}

func (m *memberHost) Load() ([][]byte, error) { return m.writer.Load() }

func (m *memberHost) Pending() (int, error) { return m.writer.Pending() }

func (m *memberHost) Append(record []byte) error {
	if m.leading() {
		m.noteDead()
		m.w.maybeAmbush("a proposal", m.node)
	}
	m.effect()
	return m.writer.Append(record)
}

func (m *memberHost) Replace(record []byte) error {
	m.effect()
	return m.writer.Replace(record)
}

// cellStatus is what this member's `status` would say of a cell.
func (m *memberHost) cellStatus(id cell.ID) failover.CellStatus {
	return m.core.Coordinator().Cell(m.clock(), m.wall(), m.core.State(), id)
}
