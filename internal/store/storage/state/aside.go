package state

import (
	"cmp"
	"fmt"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// ReadAside lends the state of a cell that was last set aside. Its
// faults are no news of the disk's, as it may have been set aside for them.
func (f *Folder) ReadAside(id cell.ID, read func(*Aside) error) error {
	f.asides.Lock()
	n, found := f.asides.of[id]
	f.asides.Unlock()
	if !found {
		return fmt.Errorf("no state of cell %d has been set aside yet", id)
	}
	s := &State{folder: f, name: n, fs: f.FS}
	return s.readClosed(cell.Mark{}, func(rows flushedRows) error {
		rows.header.periods = cmp.Or(rows.header.periods, noPeriods)
		a := &Aside{View{state: s, flushedRows: rows}}
		defer a.view.releaseHistory()
		return read(a)
	})
}

// Aside is such a state.
type Aside struct{ view View }

// Applied is as for a View.
func (a *Aside) Applied() cell.Mark { return a.view.Applied() }

// PeriodIDs is as for a View.
func (a *Aside) PeriodIDs() []string { return a.view.PeriodIDs() }

// ScanAbove is as for a View.
func (a *Aside) ScanAbove(periods int, from, to []byte, visit func(key, value []byte) bool) error {
	v := &a.view
	if !v.header.plain {
		return v.scanAbove(periods, from, to, visit)
	} else if from, ok := clip(from, to); ok { // It is only evidence, and so is not migrated.
		return v.scanStored(from, to, visit)
	}
	return nil
}
