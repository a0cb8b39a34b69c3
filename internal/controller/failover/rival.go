package failover

import "github.com/ferrowise/cellgate/internal/protocol/cell"

// A backup may hold a proposal that was never committed, and whose epochs a later leader
// gave to a rival record. Restored members commit it all the same, since on sound disks
// it could have been committed. A step is made from a committed record, so only each
// cell's latest step is in doubt. An epoch cannot settle that, so the members ask the
// stores for the records themselves.

// Held returns the latest record of a cell that a store has sent. It was certainly committed.
func (b *Coordinator) Held(id cell.ID) cell.Record {
	r := b.cells[id].record
	r.Cell = id
	return r
}

// Unseen lists the stores that are not excused, and report a later epoch of a cell than Held has.
func (b *Coordinator) Unseen(state *State, id cell.ID) []cell.NodeID {
	var ids []cell.NodeID
	for _, s := range b.stores {
		if s.reports[id].Epoch > b.cells[id].record.Epoch && !state.excused(s.ID) {
			ids = append(ids, s.ID)
		}
	}
	return ids
}

// rivalled reports whether a store holds another outcome than r of an unconfirmed cell's
// latest step. The members have then lost records, though r's epoch may be the highest.
// Epoch 1 passes, as it does in behind.
func (b *Coordinator) rivalled(state *State, r cell.Record) bool {
	held := &b.cells[r.Cell].record
	return state.unconfirmed[r.Cell] && held.Epoch > max(state.from[r.Cell], 1) && *held != r
}
