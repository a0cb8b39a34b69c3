package facts

import (
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// A member may be the last to know of a commit, as when a pair returns on old disks and the leader
// has restarted too. So members tell each other of the commits that no store reports any more.

// unreportedAfter is over two intervals between whole beats.
const unreportedAfter = 500 * time.Millisecond

// Commit is an entry that a cell is known to have committed.
type Commit struct {
	Cell cell.ID
	Mark cell.Mark
}

// HearCommit takes another member's word of a commit.
func (h *Heard) HearCommit(c Commit) {
	if n := &h.cells[c.Cell]; n.Applied.Less(c.Mark) {
		n.Applied = c.Mark
	}
}

// NextUnreported returns the latest commits of at most so many cells, among those that no store has lately reported. Cells take turns.
func (h *Heard) NextUnreported(now time.Duration, most int) (commits []Commit) {
	for i := 0; i < cell.Count && len(commits) < most; i++ {
		h.turn = (h.turn + 1) % cell.Count
		if n := &h.cells[h.turn]; n.Applied.Position > 0 && now-n.appliedAt > unreportedAfter {
			commits = append(commits, Commit{cell.ID(h.turn), n.Applied})
		}
	}
	return commits
}
