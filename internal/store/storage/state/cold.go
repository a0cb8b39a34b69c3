package state

import "github.com/ferrowise/cellgate/internal/protocol/cell"

// Cold says which states are in demand and still wait to be loaded. Once the loader
// has done what memory allows, none is.
func (f *Folder) Cold() (cold [cell.Count]bool) {
	if f.plan().state == nil {
		return cold
	}
	for id := range f.current {
		cold[id] = f.current[id].Load().resident() == nil && Demand(f.demands[id].Load()) != Unread
	}
	return cold
}
