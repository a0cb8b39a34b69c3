package state

import (
	"fmt"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// ScanAside scans the state of a cell that was last set aside, and returns its last entry. Its
// faults are no news of the disk's, as it may have been set aside for them.
func (f *Folder) ScanAside(id cell.ID, from, to []byte, visit func(key, value []byte) bool) (cell.Mark, error) {
	f.asides.Lock()
	n, found := f.asides.of[id]
	f.asides.Unlock()
	if !found {
		return cell.Mark{}, fmt.Errorf("no state of cell %d has been set aside yet", id)
	}
	s := &State{folder: f, name: n, fs: f.FS}
	var applied cell.Mark
	err := s.readClosed(cell.Mark{}, func(rows flushedRows) error {
		applied = rows.header.applied
		if from, ok := clip(from, to); ok && rows.header.plain { // It is only evidence, and so is not migrated.
			return rows.scanStored(from, to, visit)
		}
		return rows.scanRows(from, to, visit)
	})
	return applied, err
}
