package cell

import (
	"slices"
	"sort"
)

// Lineage is what is known of the log that a force kept. The order of two marks does not say whether one lies beneath
// the other, since a failed plan's marker is later than entries that its log never had. So a Lineage names the entries: one
// writer makes all of an epoch's, and each is in it or not [by-lineage]. spec/lost is the model.
type Lineage struct {
	// log ends at the last entry that was kept.
	log Span
	// committed says that log.Beneath had been committed before the force.
	committed bool
}

// LineageOf returns the most that some copies' logs show of the one that ends at kept.
func LineageOf(kept Mark, logs ...Span) Lineage {
	l := Lineage{log: Span{Beneath: kept}}
	for _, log := range logs {
		if log.Contains(kept) && log.Beneath.Position <= l.log.Beneath.Position {
			l = Lineage{log.Clone(), true} // A copy trims only committed entries.
			l.log.Truncate(kept.Position)
		}
	}
	return l
}

// Has reports whether an entry is known to have been kept.
func (l Lineage) Has(m Mark) bool {
	reaches := func(end Mark) bool { return end.Epoch == m.Epoch && end.Position >= m.Position }
	return m.Position == 0 || reaches(l.log.Beneath) || slices.ContainsFunc(l.log.Ends, reaches)
}

// Lacks reports whether an entry is known not to have been. Of one from before the part that is known, neither can be said.
func (l Lineage) Lacks(m Mark) bool {
	return !l.Has(m) && (m.Epoch >= l.log.Beneath.Epoch || m.Position >= l.log.Beneath.Position)
}

// Vouches reports whether the lineage holds every write from before its known part that was acknowledged, and that no
// earlier force had lost. It does if that part begins with a committed entry [committed-anchor], which is no older
// than the force before, of the epoch since [anchor-since].
func (l Lineage) Vouches(since Epoch) bool { return l.committed && l.log.Beneath.Epoch >= since }

// Parting returns the position above which the lineage lacks all of a log, and whether it is known to have the rest.
// If it lacks even what the log has trimmed, that may begin further down.
func (l Lineage) Parting(log Span) (above Position, hasRest bool) {
	at := func(i int) Mark {
		m, _ := log.At(log.Beneath.Position + Position(i))
		return m
	}
	n := sort.Search(int(log.Last().Position-log.Beneath.Position)+1, func(i int) bool { return l.Lacks(at(i)) })
	if n == 0 {
		return min(log.Beneath.Position-1, l.log.Last().Position), true
	}
	return at(n - 1).Position, l.Has(at(n - 1))
}
