package meta

import (
	"slices"
	"strconv"
	"strings"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// pairReached and a number end the summary of a force, unless it keeps a log of the old pair that reaches the floor.
// Members of one wire version decode records, commands and events strictly, so the summary is the only place for
// that figure. These words are therefore part of the members' disk format, and must not be changed.
const pairReached = "; its pair had reached at least position "

func WithReached(summary string, reached cell.Position) string {
	return summary + pairReached + strconv.FormatUint(uint64(reached), 10)
}

func reachedIn(summary string) (reached cell.Position, ok bool) {
	_, number, _ := strings.Cut(summary, pairReached)
	n, err := strconv.ParseUint(number, 10, 64)
	return cell.Position(n), err == nil
}

// GivenUp is a force that went on without its pair's logs, or beneath what was known to be committed.
type GivenUp struct {
	// Force has no Kept if the record no longer holds it.
	cell.Force
	// Reached is how far that pair is known to have got. It is zero once the force's events are gone.
	Reached   cell.Position `json:"pair_reached"`
	SignedOff bool          `json:"signed_off"`
}

// GivenUp returns such forces of a cell: those in its record, and earlier ones that await a sign-off.
func (s *State) GivenUp(id cell.ID) (found []GivenUp) {
	forces := s.records[id].Forces()
	if len(forces) == 0 {
		return nil
	}
	for _, f := range append(s.forcesBetween(id, s.signedOff[id], forces[0].Epoch), forces...) {
		command, _ := s.ForceEvents(id, f.Epoch)
		if reached, ok := reachedIn(command.Note); ok || command.Seq == 0 {
			found = append(found, GivenUp{f, reached, f.Epoch <= s.signedOff[id]})
		}
	}
	return found
}

// forcesBetween returns the forced plans between two epochs that the events show to have been promoted.
func (s *State) forcesBetween(id cell.ID, after, before cell.Epoch) (forces []cell.Force) {
	var plans []cell.Epoch
	for _, e := range s.events {
		switch {
		case e.Cell != id || e.Epoch <= after || e.Epoch > before:
		case e.State == cell.CatchingUp && e.Cause == CauseForced:
			plans = append(plans, e.Epoch)
		case e.State == cell.Promoted && slices.Contains(plans, e.Epoch-1):
			forces = append(forces, cell.Force{Epoch: e.Epoch - 1})
		}
	}
	return forces
}

// ForceEvents returns the command and the first plan of a cell's last force up to an epoch. They are zero once they are gone.
func (s *State) ForceEvents(id cell.ID, through cell.Epoch) (command, plan Event) {
	for i, e := range slices.Backward(s.events) {
		if i > 0 && e.Cell == id && e.Cause == CauseForced && e.By != "" && e.Epoch <= through {
			return s.events[i-1], e
		}
	}
	return Event{}, Event{}
}
