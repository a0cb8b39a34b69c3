package state

import "github.com/ferrowise/cellgate/internal/protocol/cell"

// Cold says which states wait for the loader to read them from disk. Planned moves wait for those, so a state
// is not cold if waiting would gain nothing: all of it is still in its buffer, or memory has no room for more of it.
func (f *Folder) Cold() [cell.Count]bool {
	_, cold := f.plan()
	return cold
}
