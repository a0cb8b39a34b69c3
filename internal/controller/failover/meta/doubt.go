package meta

import (
	"slices"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// Doubt says that the state may be a backup's.
func (s *State) Doubt() {
	s.doubtRecords()
	s.roster = Roster{} // It may never have been committed. The nodes have the last one that was [seedIsDropped].
	s.settings.modes = slices.Clone(s.settings.modes)
	for i, m := range s.settings.modes {
		if m.mode == ModeRetired {
			s.settings.modes[i].mode = modeOnceRetired
		}
	}
}

func (s *State) doubtRecords() {
	for id := range s.records {
		s.unconfirmed[id] = s.records[id].Epoch != 0
	}
}

// InDoubt reports whether any cell is Unconfirmed.
func (s *State) InDoubt() bool { return slices.Contains(s.unconfirmed[:], true) }

// Unconfirmed reports whether a cell's record is from an earlier history, and has yet to be shown to be the newest.
func (s *State) Unconfirmed(id cell.ID) bool { return s.unconfirmed[id] }

// ConfirmsNone reports whether every cell in use is unconfirmed, or has no record at all.
func (s *State) ConfirmsNone(t *cell.Topology) bool {
	return !s.Started() || !slices.Contains(s.unconfirmed[:t.Cells()], false)
}

// Excused reports whether an operator has said, in this history, that a store is gone for good.
func (s *State) Excused(store cell.NodeID) bool { return s.settings.savedMode(store) == ModeRetired }
