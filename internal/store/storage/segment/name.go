package segment

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

const namePrefix = "segment-"

// Name says what a segment holds, in any copy of its cell: the append-only rows of the entries above
// From and through To. A force or a restore may use positions again, but not with the same Digest.
type Name struct {
	From, To cell.Position
	// Digest is what those rows add to the total of the log's digests.
	Digest uint64
}

// String returns the name of the segment's file.
func (n Name) String() string {
	return fmt.Sprintf("%s%d-%d-%016x.sst", namePrefix, n.From, n.To, n.Digest)
}

// ParseName takes the name of any file.
func ParseName(file string) (n Name, ok bool) {
	rest, ok := strings.CutPrefix(file, namePrefix)
	if !ok {
		return n, false
	}
	_, err := fmt.Sscanf(rest, "%d-%d-%x", &n.From, &n.To, &n.Digest)
	return n, err == nil && n.From < n.To && n.String() == file
}

// CodeName gives the layout of a Name.
func CodeName(c *codec.Coder, n *Name) {
	codec.Uint(c, &n.From)
	codec.Uint(c, &n.To)
	codec.Uint(c, &n.Digest)
}

// Total adds up the digests of segments.
func Total(names []Name) (total uint64) {
	for _, n := range names {
		total += n.Digest
	}
	return total
}

// compare puts the older first, and a merged segment ahead of those that it was made from.
func (n Name) compare(o Name) int {
	return cmp.Or(cmp.Compare(n.From, o.From), cmp.Compare(o.To, n.To), cmp.Compare(n.Digest, o.Digest))
}

func (n Name) sameRange(o Name) bool { return n.From == o.From && n.To == o.To }

// Overlaps reports whether two segments of one history may have rows in common.
func (n Name) Overlaps(o Name) bool {
	return n == o || !n.sameRange(o) && n.From < o.To && o.From < n.To
}

// Live picks from a folder's files the segments of a state at some position, oldest first. A crash may have left
// others: those of a flush that did not end, and the inputs of a merge that did. Segments of one range
// are parts of it, with different keys.
func Live(files []string, applied cell.Position) []Name {
	var all []Name
	for _, file := range files {
		if n, ok := ParseName(file); ok && n.To <= applied {
			all = append(all, n)
		}
	}
	return Outermost(all)
}

// Outermost sorts some segments, and returns those that lie within no other.
func Outermost(all []Name) (live []Name) {
	slices.SortFunc(all, Name.compare)
	var last Name
	for _, n := range all {
		if n.To > last.To || n.sameRange(last) {
			live, last = append(live, n), n
		}
	}
	return live
}

// Equivalent is two lists of segments that hold the same rows.
type Equivalent struct{ Wanted, Held []Name }

// Match finds the wanted segments for which held ones can stand in. Copies flush and merge at different
// times, so it compares what lies between the positions at which both lists have a boundary.
func Match(wanted, held []Name) (found []Equivalent) {
	const inWanted, inHeld = 1, 2
	where := make(map[Name]int)
	for _, n := range wanted {
		where[n] |= inWanted
	}
	for _, n := range held {
		where[n] |= inHeld
	}
	var group Equivalent
	var end cell.Position
	finish := func() {
		if len(group.Wanted) > 0 && len(group.Held) > 0 && Total(group.Wanted) == Total(group.Held) {
			found = append(found, group)
		}
		group = Equivalent{}
	}
	all := slices.Concat(wanted, held)
	slices.SortFunc(all, Name.compare)
	for _, n := range slices.Compact(all) {
		if n.From >= end {
			finish()
		}
		end = max(end, n.To)
		switch where[n] {
		case inWanted:
			group.Wanted = append(group.Wanted, n)
		case inHeld:
			group.Held = append(group.Held, n)
		default:
			found = append(found, Equivalent{[]Name{n}, []Name{n}})
		}
	}
	finish()
	return found
}
