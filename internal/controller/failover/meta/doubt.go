package meta

import (
	"slices"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// Doubt says that the state may be a backup's. thin says that too many members' disks were empty for it to be relied on, even if it is not.
func (s *State) Doubt(thin bool) {
	if !s.inDoubt() || !s.thin {
		s.thin, s.seedBoots = thin, nil
		if thin {
			s.seedBoots = cell.BootsOf(s.records[:], maxSeedBoots)
		}
	}
	s.doubtRecords()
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

func (s *State) inDoubt() bool { return slices.Contains(s.unconfirmed[:], true) }

// MayHaveForgotten reports whether the state is in doubt after a thin founding, and a store's process may have started
// after the records that were lost. Its disk could then be from before them.
func (s *State) MayHaveForgotten(boot cell.BootID) bool {
	_, named := slices.BinarySearch(s.seedBoots, boot)
	return s.thin && !named && s.inDoubt()
}

// Unconfirmed reports whether a cell's record is from an earlier history, and has yet to be shown to be the newest.
func (s *State) Unconfirmed(id cell.ID) bool { return s.unconfirmed[id] }

// ConfirmsNone reports whether every cell in use is unconfirmed, or has no record at all.
func (s *State) ConfirmsNone(t *cell.Topology) bool {
	return !s.Started() || !slices.Contains(s.unconfirmed[:t.Cells()], false)
}

// Excused reports whether an operator has said, in this history, that a store is gone for good.
func (s *State) Excused(store cell.NodeID) bool { return s.settings.savedMode(store) == ModeRetired }
