package consensus

import "slices"

// A history is one unbroken run of the group, from its founding until it loses its quorum
// for good. It has a random id, which every packet bears, and members ignore other histories' Raft
// messages. Terms and indexes say nothing across histories, since two may grow from one backup.

// maxLineage is how many histories a log remembers, besides any that its snapshot does not cover yet.
const maxLineage = 32

// founding says that the entries above index seed were made in a history, up to the next founding.
type founding struct{ history, seed uint64 }

// lineage lists the histories that a log has been through, oldest first. Those before it count as history zero.
type lineage []founding

func (l lineage) latest() founding {
	if len(l) == 0 {
		return founding{}
	}
	return l[len(l)-1]
}

func (l lineage) history() uint64 { return l.latest().history }

// through returns the histories that made the entries up to an index.
func (l lineage) through(index uint64) lineage {
	for len(l) > 0 && l.latest().seed >= index {
		l = l[:len(l)-1]
	}
	return l
}

// begins reports whether the entry at an index is the first of its history.
func (l lineage) begins(index uint64) bool {
	return slices.ContainsFunc(l, func(f founding) bool { return f.seed+1 == index })
}

// extended returns the lineage of a new history that a whole image seeds.
func (im *image) extended(history uint64) lineage {
	last := im.last().index
	l := im.lineage.through(last)
	for len(l) >= maxLineage && l[0].seed < im.snapshot.at.index {
		l = l[1:]
	}
	return append(slices.Clone(l), founding{history, last})
}

// continues reports whether a whole image holds all that another knows to be committed.
func (im *image) continues(o *image) bool {
	return o.commit <= im.last().index && im.lineage.through(o.commit).history() == o.lineage.through(o.commit).history()
}

// chooseSeed returns the log that continues the most others, and of those the most advanced.
//
// If no disk is spoilt, Raft's own order picks a log that continues all, so nothing committed is lost.
// The count is for a disk from an abandoned history, whose terms may be the highest. A wrong
// choice loses operators' settings, and no write.
func chooseSeed(logs []*image) (best *image) {
	most := 0
	for _, im := range logs {
		support := 0
		for _, o := range logs {
			if im.continues(o) {
				support++
			}
		}
		if support > most || support == most && best.last().less(im.last()) {
			best, most = im, support
		}
	}
	return best
}
