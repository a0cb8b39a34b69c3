package meta

import (
	"slices"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// maxForces is how many of each cell's forces are remembered.
const maxForces = 64

// Force is what an operator has asked for, and accepted, in forcing a cell. The record says what its plan keeps.
type Force struct {
	Cell cell.ID
	// First is the epoch of its plan, and promoted that of the plan which took effect, if one has. Earlier releases made several.
	First, promoted cell.Epoch
	// Onto is the store that the operator named, or zero. Only a leader of an earlier release reads it.
	Onto cell.NodeID
	// GivesUp says that it goes on without a verified member's log, or beneath what is
	// known to be committed. Reached is then how far that pair is known to have got.
	GivesUp bool
	Reached cell.Position
}

// addForce makes room by forgetting a force that came to nothing, or else the oldest.
func (s *State) addForce(f Force) {
	forces := s.forces[f.Cell]
	if len(forces) == maxForces {
		i := max(slices.IndexFunc(forces, func(f Force) bool { return f.promoted == 0 }), 0)
		forces = slices.Delete(forces, i, i+1)
	}
	s.forces[f.Cell] = append(forces, f)
}

// promoteForce notes that a forced plan has taken effect.
func (s *State) promoteForce(id cell.ID, plan cell.Epoch) {
	if forces := s.forces[id]; len(forces) > 0 && forces[len(forces)-1].promoted == 0 {
		forces[len(forces)-1].promoted = plan
		return
	}
	s.addForce(Force{Cell: id, First: plan, promoted: plan, GivesUp: true})
}

// ForceOf returns the force that made the plan of an epoch. If the members have lost its
// command, all that can be said is that it may give writes up, and First is zero.
func (s *State) ForceOf(id cell.ID, plan cell.Epoch) Force {
	for _, f := range slices.Backward(s.forces[id]) {
		if f.First > plan {
			continue
		}
		if f.promoted == 0 || f.promoted == plan {
			return f
		}
		break
	}
	return Force{Cell: id, GivesUp: true}
}

// GivenUp is a force that went on without a verified member's log, or beneath what was known to be committed.
type GivenUp struct {
	// Force has no Kept if the record no longer holds it.
	cell.Force
	// Reached is how far that pair is known to have got. It is zero if the members have lost the force's command.
	Reached   cell.Position `json:"pair_reached"`
	SignedOff bool          `json:"signed_off"`
}

// GivenUp returns such forces of a cell: those in its record, and earlier ones that await a sign-off.
func (s *State) GivenUp(id cell.ID) (found []GivenUp) {
	recorded := s.records[id].Forces()
	if len(recorded) == 0 {
		return nil
	}
	for _, f := range s.forces[id] {
		if f.GivesUp && f.promoted > s.signedOff[id] && f.promoted < recorded[0].Epoch {
			found = append(found, GivenUp{Force: cell.Force{Epoch: f.promoted}, Reached: f.Reached})
		}
	}
	for _, plan := range recorded {
		if f := s.ForceOf(id, plan.Epoch); f.GivesUp {
			found = append(found, GivenUp{plan, f.Reached, plan.Epoch <= s.signedOff[id]})
		}
	}
	return found
}
