package cell

// A force is one plan, which puts its own epoch in the record's Forced. Nothing is lost unless it is promoted. If it fails the
// record goes on showing it, as it may have changed logs. Once the cell has reopened without it, or the operator has
// stopped it, Forced and Kept go back to what Earlier has.

// Force is a plan whose log source may lack acknowledged writes.
type Force struct {
	Epoch Epoch `json:"epoch"`
	// Kept is the last entry that it kept. Later ones of earlier epochs are lost.
	Kept Mark `json:"kept"`
}

// GivesUp reports whether an entry is later than all that the force kept. An earlier one may be lost too; see Lineage.
func (f Force) GivesUp(m Mark) bool { return f.Kept.Less(m) && m.Epoch < f.Epoch }

// Forcing reports whether a force has been made and not promoted: its plan is under way, or has failed.
func (r Record) Forcing() bool { return r.Forced > r.Marker.Epoch }

// ForcedPlan reports whether the record is a plan that a force made.
func (r Record) ForcedPlan() bool { return r.State == CatchingUp && r.Forced == r.Epoch }

// LastForce returns the latest force that was promoted, or the zero Force.
func (r Record) LastForce() Force {
	if r.Forcing() {
		return r.Earlier
	}
	return Force{r.Forced, r.Kept}
}

// Forces returns the latest forces that were promoted, the earlier first. A record has room for two.
func (r Record) Forces() []Force {
	forces, last := []Force{}, r.LastForce()
	if r.Earlier.Epoch != 0 && r.Earlier != last {
		forces = append(forces, r.Earlier)
	}
	if last.Epoch != 0 {
		forces = append(forces, last)
	}
	return forces
}

// Abandoned reports whether the record shows that the forced plan of an earlier epoch was never promoted.
func (r Record) Abandoned(plan Epoch) bool {
	return plan < r.Epoch && plan > r.Earlier.Epoch && plan != r.LastForce().Epoch
}
