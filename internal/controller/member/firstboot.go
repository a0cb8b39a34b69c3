package member

import (
	"bytes"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/incarnation"
	"github.com/ferrowise/cellgate/internal/sys/invariant"
)

// The command that gives a cluster its first records also founds its incarnation. Both are in one entry of
// the log, so no member has those records without the stamp, and no two first boots share an incarnation.

// A cluster that an earlier release founded gets its incarnation from such an entry with no command.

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

// wordLife is how long an operator's word lasts. It is never saved or passed on, so no later start can inherit it.
const wordLife = time.Second

// Found gives this member an operator's word that the cluster is new. Empty folders are no proof of that: the
// true ones may only be unmounted. Change calls it for a request that it has checked.
func (m *Member) Found(now time.Duration) { m.foundUntil = now + wordLife }

// awaitsWord is false for a member that has an incarnation, which proposes no first boot in any case.
func (m *Member) awaitsWord() bool {
	return (m.foundUntil == 0 || m.now >= m.foundUntil) && m.cfg.Folder.Incarnation().ID == incarnation.None
}

var errSpent = &failover.Refusal{Code: failover.CodeUnsafe, Detail: "the cluster has run before, and not all of its folders were emptied at once: see `cellgate status`"}

// found takes a checked request to found the cluster. It is answered when a first boot has been applied.
func (m *Member) found(now time.Duration, change failover.Change, done func(failover.Change, error)) {
	m.Found(now)
	change.Command, m.due = []byte(firstBootPrefix), true
	m.pending = append(m.pending, pendingChange{change, done})
}

func (m *Member) proposeFirstBoot(command []byte) {
	invariant.Check(!m.awaitsWord(), "a first boot without an operator's word")
	m.spent = m.cfg.Folder.Incarnation().ID != incarnation.None
	if !m.spent && failover.Readable(command) {
		m.proposeEntry(firstBoot{incarnation.New(m.cfg.Wall()), command})
	}
}

// maybeProposeUpgrade waits for a leap, so that members on folders from before a restore do not pass those off as the later.
func (m *Member) maybeProposeUpgrade() {
	if m.cfg.Folder.Incarnation().ID != incarnation.Unstamped || m.upgradeTerm == m.ledTerm {
		return
	}
	hasLeapt := func(r cell.Record) bool { return r.Epoch != 0 && !m.state.Unconfirmed(r.Cell) }
	if slices.ContainsFunc(m.state.InUse(m.cfg.Topology), hasLeapt) && m.proposeEntry(firstBoot{incarnation: incarnation.Upgraded(m.cfg.Wall())}) {
		m.upgradeTerm = m.ledTerm
	}
}

func (m *Member) proposeEntry(b firstBoot) bool {
	c := codec.WireWriter([]byte(firstBootPrefix))
	b.code(&c)
	return m.raft.Propose(c.Buffer())
}

// readEntry returns an entry's command, and the incarnation that it founds, if any.
func readEntry(entry []byte) (b firstBoot, _ error) {
	rest, founds := bytes.CutPrefix(entry, []byte(firstBootPrefix))
	if !founds {
		return firstBoot{command: entry}, nil
	}
	c := codec.WireReader(rest)
	b.code(&c)
	return b, c.Done()
}

// SavedRecords returns the records in the member's log, the latest last. It passes over what it cannot read.
func (m *Member) SavedRecords() []cell.Record {
	state := failover.NewState()
	snapshot, entries := m.raft.Saved()
	_ = state.Restore(snapshot)
	records := state.Records()
	for _, entry := range entries {
		b, _ := readEntry(entry)
		changed, _ := state.Apply(b.command)
		records = append(records, changed...)
	}
	return append(records, state.Records()...)
}

// commandOf returns a committed entry's command, or nil if it has none, or that is the first boot of another incarnation.
// All members of one incarnation agree on that, and they hear no others.
func (m *Member) commandOf(entry []byte) ([]byte, error) {
	b, err := readEntry(entry)
	switch {
	case err != nil:
		return nil, codec.ErrMalformed
	case b.incarnation == incarnation.None:
		return b.command, nil
	case len(b.command) == 0:
		return nil, m.cfg.Folder.Upgrade(b.incarnation)
	}
	if err := m.cfg.Folder.Join(b.incarnation); err != nil || m.cfg.Folder.Incarnation().ID != b.incarnation {
		return nil, err
	}
	for range len(m.pending) {
		m.finishChange([]byte(firstBootPrefix), nil)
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

// Upgrade implements Folder.
func (f *MemoryFolder) Upgrade(id incarnation.ID) error {
	f.Stamp = f.Stamp.Upgrade(cell.RoleController, id)
	return nil
}
