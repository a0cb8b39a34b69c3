package cell

// A force stands from an operator's command until a plan is promoted or the operator ends it. Each plan that
// it makes puts its own epoch in the record's Forced. Nothing is lost unless one of those is promoted: if the
// force ends in any other way, Forced and Kept go back to what Earlier has.

// Force is a plan whose log source may lack acknowledged writes.
type Force struct {
	Epoch Epoch `json:"epoch"`
	// Kept is the last entry that it kept. Later ones of earlier epochs are lost.
	Kept Mark `json:"kept"`
}

// GivesUp reports whether the force loses an entry.
func (f Force) GivesUp(m Mark) bool { return f.Kept.Less(m) && m.Epoch < f.Epoch }

// Forcing reports whether a force stands, and has yet to be promoted.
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

// LostTo returns the promoted force that gave an entry up, unless a later one went back to before it.
func (r Record) LostTo(m Mark) (Force, bool) {
	last := r.LastForce()
	for _, f := range r.Forces() {
		if f.GivesUp(m) && (f == last || last.Kept.Epoch >= f.Epoch) {
			return f, true
		}
	}
	return Force{}, false
}

// MayHaveLost reports whether an entry is so old that a force which the record has no room for may have given it up.
func (r Record) MayHaveLost(m Mark) bool {
	return m.Position > 0 && m.Epoch < min(r.Earlier.Kept.Epoch, r.LastForce().Kept.Epoch)
}
