package check

import (
	"cmp"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/history"
)

// ranking gives the value that an answer proves was reached, or zero for none.
type ranking func(*history.Attempt) uint64

// lowerBounds finds, for each attempt, the highest-ranked answer that had certainly
// arrived before it was sent, or nil. Times from one machine are compared
// exactly; times from two must differ by more than the skew.
func (c *cellCheck) lowerBounds(bySent []*history.Attempt, rank ranking) []*history.Attempt {
	lowerBounds := make([]*history.Attempt, len(bySent))
	if len(bySent) < 2 {
		return lowerBounds
	}
	answers := slices.DeleteFunc(slices.Clone(bySent), func(a *history.Attempt) bool { return rank(a) == 0 })
	slices.SortFunc(answers, func(a, b *history.Attempt) int { return cmp.Compare(a.Received, b.Received) })
	higher := func(a, b *history.Attempt) *history.Attempt {
		if a == nil || b != nil && rank(b) > rank(a) {
			return b
		}
		return a
	}
	sweep := func(margin time.Duration, clock func(*history.Attempt) uint16) {
		best, rest := make([]*history.Attempt, c.Machines), answers
		for i, a := range bySent {
			for ; len(rest) > 0 && rest[0].Received+margin < a.Sent; rest = rest[1:] {
				best[clock(rest[0])] = higher(best[clock(rest[0])], rest[0])
			}
			lowerBounds[i] = higher(lowerBounds[i], best[clock(a)])
		}
	}
	sweep(0, func(a *history.Attempt) uint16 { return a.Machine })
	if c.Machines > 1 {
		sweep(c.skew, func(*history.Attempt) uint16 { return 0 })
	}
	return lowerBounds
}

func servedEpoch(a *history.Attempt) uint64 {
	if !a.Code.Served() {
		return 0
	}
	return uint64(a.Epoch)
}

// checkFencing checks what the answers' headers say about who served the cell.
func (c *cellCheck) checkFencing(bySent []*history.Attempt) {
	firstInEpoch := map[cell.Epoch]*history.Attempt{}
	for i, lowerBound := range c.lowerBounds(bySent, servedEpoch) {
		a := bySent[i]
		if a.Code == history.Garbled || a.Code.Served() && a.Cell != c.ID || misplacedCode(a) {
			c.violate(WellFormed, "%s is not an answer that the API allows", c.describe(a))
		}
		if !a.Code.Served() {
			continue
		}
		if first := firstInEpoch[a.Epoch]; first == nil {
			firstInEpoch[a.Epoch] = a
		} else if first.Site != a.Site {
			c.violate(OneWriter, "two sites served one epoch: %s and %s", c.describe(first), c.describe(a))
		}
		if a.Stamp != 0 && a.Stamp != a.Epoch {
			c.violate(Fenced, "%s was stamped with epoch %d", c.describe(a), a.Stamp)
		}
		// A gateway may join a repeated write to an earlier attempt, and so to its epoch.
		if lowerBound != nil && a.Epoch < lowerBound.Epoch && (a.Try == 0 || !a.Op.Writes()) {
			c.violate(Fenced, "%s was served in a stale epoch, after %s", c.describe(a), c.describe(lowerBound))
		}
	}
}

// misplacedCode reports a code that belongs to another kind of request.
func misplacedCode(a *history.Attempt) bool {
	switch a.Code {
	case history.StaleEpoch:
		return a.Stamp == 0 || a.Epoch <= a.Stamp
	case history.UnknownEpoch:
		return a.Stamp == 0
	case history.InsufficientFunds, history.BalanceLimit, history.KeyCancelled:
		return a.Op.Reads()
	case history.KeyReused:
		return !a.Op.Writes()
	case history.KeyNotFound:
		return a.Op != history.LookUp
	}
	return false
}
