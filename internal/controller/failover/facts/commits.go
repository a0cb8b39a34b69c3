package facts

import (
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// A member may be the last to know of a commit, as when a pair returns on old disks and the leader
// has restarted too. So members tell each other of the commits that no store reports any more.
//
// If all other nodes have gone back to old folders, a member may know a commit of a later epoch than the
// cell's. That must not hide the commits which the cell goes on to make, so the latest is not all that is kept.
// Names in brackets are those of spec/founding/commits.go.

const (
	// unreportedAfter is over two intervals between whole beats.
	unreportedAfter = 500 * time.Millisecond
	// maxBranches bounds the commits kept for one cell. It takes a force or a lost history to need a second.
	maxBranches = 4
)

// Commit is an entry that a cell is known to have committed.
type Commit struct {
	Cell cell.ID
	Mark cell.Mark
}

// Commits has the entries that one cell is known to have committed, less those that another outdoes [keepsEach].
type Commits struct {
	// known is in order of rising epochs, and so of falling positions.
	known []knownCommit
	// givenUp is as GiveUp last said.
	givenUp cell.Mark
}

// knownCommit was last reported by a store at reportedAt.
type knownCommit struct {
	cell.Mark
	reportedAt time.Duration
}

// outdoes reports whether a floor that counts a has no need of b.
func outdoes(a, b cell.Mark) bool { return a.Epoch >= b.Epoch && a.Position >= b.Position }

func (c *Commits) add(m cell.Mark, reportedAt time.Duration) {
	if m.Position == 0 {
		return
	}
	if i := slices.IndexFunc(c.known, func(k knownCommit) bool { return outdoes(k.Mark, m) }); i >= 0 {
		if k := &c.known[i]; k.Mark == m {
			k.reportedAt = max(k.reportedAt, reportedAt)
		}
		return
	}
	c.known = slices.DeleteFunc(c.known, func(k knownCommit) bool { return outdoes(m, k.Mark) })
	at := 0
	for at < len(c.known) && c.known[at].Epoch < m.Epoch {
		at++
	}
	c.known = slices.Insert(c.known, at, knownCommit{m, reportedAt})
	if len(c.known) > maxBranches {
		c.known = slices.Delete(c.known, 0, 1)
	}
}

func (c *Commits) isGivenUp(m cell.Mark) bool {
	return m.Epoch > c.givenUp.Epoch && m.Position <= c.givenUp.Position
}

// Latest returns the commit of the highest epoch, or the zero Mark.
func (c *Commits) Latest() cell.Mark {
	if len(c.known) == 0 {
		return cell.Mark{}
	}
	return c.known[len(c.known)-1].Mark
}

// FurthestSince returns the highest position that was committed in an epoch or a later one, or zero.
func (c *Commits) FurthestSince(e cell.Epoch) cell.Position {
	for _, k := range c.known {
		if k.Epoch >= e {
			return k.Position
		}
	}
	return 0
}

// GiveUp forgets a cell's commits through a position that are of later epochs than both after and any that a store
// has reported. Until the next call it takes no member's word of them.
func (h *Heard) GiveUp(id cell.ID, after cell.Epoch, through cell.Position) {
	n := &h.cells[id]
	c := &n.Commits
	c.givenUp = cell.Mark{Epoch: max(after, n.Epoch), Position: through}
	c.known = slices.DeleteFunc(c.known, func(k knownCommit) bool { return c.isGivenUp(k.Mark) })
}

// HearCommit takes another member's word of a commit.
func (h *Heard) HearCommit(c Commit) {
	if commits := &h.cells[c.Cell].Commits; !commits.isGivenUp(c.Mark) {
		commits.add(c.Mark, 0)
	}
}

// KeepCommits takes all that another memory knows to be committed.
func (h *Heard) KeepCommits(earlier *Heard) {
	for id := range earlier.cells {
		for _, k := range earlier.cells[id].Commits.known {
			h.HearCommit(Commit{cell.ID(id), k.Mark})
		}
	}
}

// NextUnreported returns the commits that no store has lately reported, of as many cells as it takes to have enough. Cells take turns.
func (h *Heard) NextUnreported(now time.Duration, enough int) (commits []Commit) {
	for i := 0; i < cell.Count && len(commits) < enough; i++ {
		h.turn = (h.turn + 1) % cell.Count
		for _, k := range h.cells[h.turn].Commits.known {
			if now-k.reportedAt > unreportedAfter {
				commits = append(commits, Commit{cell.ID(h.turn), k.Mark})
			}
		}
	}
	return commits
}
