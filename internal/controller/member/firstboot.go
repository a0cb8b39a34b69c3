package member

import (
	"bytes"

	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/incarnation"
)

// The command that gives a cluster its first records also founds its incarnation. Both are in one entry of
// the log, so no member has those records without the stamp, and no two first boots share an incarnation.

// firstBootPrefix begins such an entry, and no command.
const firstBootPrefix = "\xff"

type firstBoot struct {
	incarnation incarnation.ID
	command     []byte
}

func (b *firstBoot) code(c *codec.Coder) {
	codec.Uint(c, &b.incarnation)
	codec.Bytes(c, &b.command)
}

func (m *Member) proposeFirstBoot(command []byte) {
	m.spent = m.cfg.Folder.Incarnation().ID != incarnation.None
	if !m.spent && failover.Readable(command) {
		c := codec.WireWriter([]byte(firstBootPrefix))
		(&firstBoot{incarnation.New(m.cfg.Wall()), command}).code(&c)
		m.raft.Propose(c.Buffer())
	}
}

// commandOf returns a committed entry's command, or nil if that is the first boot of another incarnation.
// All members of one incarnation agree on that, and they hear no others.
func (m *Member) commandOf(entry []byte) ([]byte, error) {
	rest, isFirstBoot := bytes.CutPrefix(entry, []byte(firstBootPrefix))
	if !isFirstBoot {
		return entry, nil
	}
	var b firstBoot
	c := codec.WireReader(rest)
	b.code(&c)
	if c.Done() != nil || len(b.command) == 0 {
		return nil, codec.ErrMalformed
	}
	if err := m.cfg.Folder.Join(b.incarnation); err != nil || m.cfg.Folder.Incarnation().ID != b.incarnation {
		return nil, err
	}
	return b.command, nil
}

// Spent reports whether this leader would begin a new cluster, but that it is of an incarnation which has had its first boot.
func (m *Member) Spent() bool {
	return m.spent && m.ledTerm != 0 && !m.state.Started() && m.Lost() == 0
}

// MemoryFolder is a Folder for tests and simulations.
type MemoryFolder struct{ incarnation.Stamp }

// Incarnation implements Folder.
func (f *MemoryFolder) Incarnation() incarnation.Claim { return f.Claim() }

// Join implements Folder.
func (f *MemoryFolder) Join(id incarnation.ID) error {
	f.Stamp = f.Stamp.Join(id)
	return nil
}
