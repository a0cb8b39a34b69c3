package consensus

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// A log is barren if it has never held a command. Members that start without their volumes found such a
// history, and it must not take the place of their true logs when those come back, one at a time.
//
//  1. A member whose log has a committed command takes no barren one. It stays booting, and goes on asking.
//  2. Once too few are left in the barren history, another is founded. Any other log is a better seed than a barren one.
//  3. A barren log counts as an empty disk where the founders' logs are counted, unless it has only fallen behind another.
//  4. Two members that a barren history has stranded do not found on one or two other logs, which may be old, until the
//     fifth member answers. It may be down to get its true folder.
//
// The first and last only put a step off, and the second passes over no command. spec/founding checks that they keep the true logs.

// hasCommandThrough reports whether a whole image may have a command up to an index.
func (im *image) hasCommandThrough(index uint64) bool {
	return im.snapshot.at != origin ||
		slices.ContainsFunc(im.entries, func(e *pb.Entry) bool { return e.GetIndex() <= index && len(e.GetData()) > 0 })
}

// shuns is rule 1.
func (n *Node) shuns(a *answer) bool {
	if !a.barren {
		return false
	}
	own := n.log.image()
	return own.hasCommandThrough(own.commit)
}

// empty covers the log of an earlier release, which does not say whether it is barren.
func (e extent) empty() bool { return e.barren || e.last == origin }

// fertility orders logs for rule 2.
func (e extent) fertility() int {
	if e.empty() {
		return 0
	}
	return 1
}

// sift is rule 3. It returns the logs that count, and how many others have run in a barren history.
func sift(all []extent) (written []extent, strangers int) {
	for _, e := range all {
		isAhead := func(o extent) bool { return !o.empty() && slices.Contains(o.lineage, e.lineage.latest()) }
		switch {
		case e.last == origin:
		case !e.barren || slices.ContainsFunc(all, isAhead):
			written = append(written, e)
		default:
			strangers++
		}
	}
	return written, strangers
}

// awaitsTrueLog is rule 4.
func awaitsTrueLog(all []extent) bool {
	written, strangers := sift(all)
	return strangers >= 2 && len(written) > 0 && len(all) < cell.Members
}
