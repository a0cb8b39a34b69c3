package failover

import (
	"fmt"
	"time"

	"github.com/ferrowise/cellgate/internal/cell"
)

// quietBroken is the silence of a standby after which callers have begun to notice.
const quietBroken = 2 * time.Second

// pairBroken reports whether an active cell's pair can commit nothing. That lasts
// while a hold keeps the cell from failing over, or no better pair can be found.
func (d *round) pairBroken(r cell.Record) bool {
	if !r.State.Active() {
		return false
	}
	h := d.homeReport(r)
	return d.firstFault(r.Cell, r.Home, r.Standby).cause != "" || h != nil && h.Standby.Quiet >= quietBroken
}

// obstacle says what else keeps a store that is up from getting a cell, as the end
// of a sentence. It returns "" if the cell only has to wait for its turn.
func (d *round) obstacle(r cell.Record) string {
	home := d.store(r.Home.Store)
	for _, id := range d.target(r.Cell).Stores() {
		switch s := d.store(id); {
		case s == d.nobody || home == d.nobody:
		case s.beat.Leaving:
			return "; " + s.Name + " is shutting down"
		case !s.calm():
			return fmt.Sprintf("; the work of %s has waited for %v", s.Name, s.beat.Stall.Round(time.Second))
		case d.setBack(id, id) || d.setBack(home.ID, id):
			return "; " + s.Name + " has lately failed to exchange a cell's log with other stores"
		case s.Site != home.Site && !d.trusted(home, s):
			return fmt.Sprintf("; the link between the sites of %s and %s is cut, or only just back", home.Name, s.Name)
		}
	}
	return ""
}
