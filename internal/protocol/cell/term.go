package cell

// Term is the epoch in which the record's stores were given their parts: that of their plan.
// A serving pair keeps its term through any number of epochs.
func (r *Record) Term() Epoch {
	if r.State == Isolated || r.State == CatchingUp {
		return r.Epoch
	}
	return r.Marker.Epoch
}
