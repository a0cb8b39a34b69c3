package cell

import "hash/crc32"

// Ancestry has a random id for each of a configuration's latest revisions, and ends with its own.
// Two copies of an operator's folder can each make a revision of one number, and only the ids tell those apart.
type Ancestry []string

// Back returns the id of the revision so many steps before the last, or "" if that had none.
func (a Ancestry) Back(steps uint64) string {
	if steps < uint64(len(a)) {
		return a[len(a)-1-int(steps)]
	}
	return ""
}

// Forks reports whether a revision that is no later than the topology's is known not to have led to it.
func (t *Topology) Forks(revision uint64, id string) bool {
	return revision <= t.Revision && id != "" && id != t.Ancestry.Back(t.Revision-revision)
}

// RosterTag names a revision in about three bytes: by its number, and by enough of its id to tell it from a fork's.
// The zero tag names none.
type RosterTag uint64

const rosterTagIDBits = 14

// TagRoster returns the tag of the revision with a number and an id.
func TagRoster(revision uint64, id string) RosterTag {
	return RosterTag(revision<<rosterTagIDBits) | RosterTag(crc32.ChecksumIEEE([]byte(id))%(1<<rosterTagIDBits))
}

// Revision returns the revision's number.
func (t RosterTag) Revision() uint64 { return uint64(t >> rosterTagIDBits) }
