package replica

import (
	"bytes"
	"slices"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// A long scan has each of its rows looked up at both of the pair, until the sweep arrives. So a home remembers
// the ranges that have passed that check. A row that a scan finds in one counts as swept, so it costs one check however often it is paged.

// A scan is remembered if at least minRememberedRows were checked for it. At maxRememberedRanges all are forgotten.
const minRememberedRows, maxRememberedRanges = 32, 4096

// keyRange has the keys from first through last.
type keyRange struct{ first, last []byte }

// checkedRanges is what the standby has agreed on in one term, ahead of the sweep.
type checkedRanges struct {
	// agreed is in order, and none overlap.
	agreed []keyRange
	// asked has those whose entries are under way, in log order.
	asked []askedRanges
}

type askedRanges struct {
	ranges   []keyRange
	position cell.Position
}

// find returns the place of the first range that does not end beneath a key.
func (c *checkedRanges) find(key []byte) int {
	i, _ := slices.BinarySearchFunc(c.agreed, key, func(r keyRange, key []byte) int { return bytes.Compare(r.last, key) })
	return i
}

func (c *checkedRanges) has(key []byte) bool {
	i := c.find(key)
	return i < len(c.agreed) && bytes.Compare(c.agreed[i].first, key) <= 0
}

// settle takes the ranges whose entries have been applied.
func (c *checkedRanges) settle(applied cell.Position) {
	for ; len(c.asked) > 0 && c.asked[0].position <= applied; c.asked = c.asked[1:] {
		for _, r := range c.asked[0].ranges {
			c.add(r)
		}
	}
}

func (c *checkedRanges) add(r keyRange) {
	if len(c.agreed) == maxRememberedRanges {
		c.agreed = nil
	}
	from := c.find(r.first)
	to := from
	for ; to < len(c.agreed) && bytes.Compare(c.agreed[to].first, r.last) <= 0; to++ {
		r.first = slices.MinFunc([][]byte{r.first, c.agreed[to].first}, bytes.Compare)
		r.last = slices.MaxFunc([][]byte{r.last, c.agreed[to].last}, bytes.Compare)
	}
	c.agreed = slices.Replace(c.agreed, from, to, r)
}

// remember notes the ranges that the last entries check. A standby that is replaying takes entries
// unchecked, so this one must have agreed on a stretch, and be keeping up.
func (h *home) remember(ranges []keyRange) {
	if s := &h.sweep; len(ranges) > 0 && s.next != nil && h.standby.view(h.now, h.commit).Current {
		s.ahead.asked = append(s.ahead.asked, askedRanges{ranges, h.log.last()})
	}
}
