package consensus

import (
	"cmp"
	"slices"
)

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

// extent says how far a log goes.
type extent struct {
	term         uint64
	commit, last position
	lineage      lineage
	// barren says that the log has never held a command; see barren.go.
	barren bool
}

// extent describes a whole image.
func (im *image) extent() extent {
	commit := im.snapshot.at
	if im.commit > commit.index {
		commit = position{im.entries[im.commit-commit.index-1].GetTerm(), im.commit}
	}
	return extent{im.term, commit, im.last(), im.lineage, !im.hasCommandThrough(im.last().index)}
}

// maker returns the history that made the entry at an index.
func (e extent) maker(index uint64) uint64 { return e.lineage.through(index).history() }

// covers reports whether this log holds all that another knows to be committed.
func (e extent) covers(o extent) bool {
	at := o.commit
	return !e.last.less(at) && at.index <= e.last.index && e.maker(at.index) == o.maker(at.index)
}

// support counts the logs that this one covers.
func (e extent) support(all []extent) (n int) {
	for _, o := range all {
		if e.covers(o) {
			n++
		}
	}
	return n
}

// compareSeeds puts a barren log last, and orders others by their support, and then as Raft does.
//
// If no disk is spoilt that is just Raft's order, so nothing committed is lost. The support
// is for a disk from an abandoned history, whose terms may be the highest. A wrong
// choice loses operators' settings, and no write.
func compareSeeds(a, b extent, all []extent) int {
	return cmp.Or(a.fertility()-b.fertility(), a.support(all)-b.support(all), cmp.Compare(a.last.term, b.last.term), cmp.Compare(a.last.index, b.last.index))
}
