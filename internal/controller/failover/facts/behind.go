package facts

import (
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// Behind reports whether a store knows a later epoch than r.
// It lets epoch 1 pass: a seeded store may know it, and no write precedes it.
func (m *Moment) Behind(r cell.Record) bool { return m.News(r.Cell).Epoch > max(r.Epoch, 1) }

// CellsBehind counts the cells of which a store knows a higher epoch than the state
// does, or a rival record. A leader leaves such a cell alone. Either the state has yet to
// catch up, or the members have lost committed records, and need a recovery.
func (m *Moment) CellsBehind() int {
	n := 0
	for _, r := range m.Records {
		if m.Behind(r) || m.Rivalled(r) {
			n++
		}
	}
	return n
}

// Lacks is CellsBehind, less the cells that are behind only by what was heard after Known returned known.
func (m *Moment) Lacks(known *cell.Epochs) int {
	n := 0
	for _, r := range m.Records {
		if known[r.Cell] > max(r.Epoch, 1) || m.Rivalled(r) && !m.Behind(r) {
			n++
		}
	}
	return n
}

// A backup may hold a proposal that was never committed, and whose epochs a later leader
// gave to a rival record. Restored members commit it all the same, since on sound disks
// it could have been committed. A step is made from a committed record, so only each
// cell's latest step is in doubt. An epoch cannot settle that, so the members ask the
// stores for the records themselves.

// Unseen lists the stores that are not excused, and report a later epoch of a cell than Held has.
func (m *Moment) Unseen(id cell.ID) []cell.NodeID {
	var ids []cell.NodeID
	for _, s := range m.Stores {
		if s.reports[id].Epoch > m.News(id).Record.Epoch && !m.State.Excused(s.ID) {
			ids = append(ids, s.ID)
		}
	}
	return ids
}

// Rivalled reports whether a store holds another outcome than r of an unconfirmed cell's
// latest step. The members have then lost records, though r's epoch may be the highest.
// Epoch 1 passes, as it does in Behind.
func (m *Moment) Rivalled(r cell.Record) bool {
	held := &m.News(r.Cell).Record
	return m.State.Unconfirmed(r.Cell) && held.Epoch > max(m.State.From(r.Cell), 1) && *held != r
}
