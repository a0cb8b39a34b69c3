package replica

import (
	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/kv"
)

// A force may go back to a state from before the cluster was restored, which has no Meta.Origin. Its messages
// would be named beneath those that other cells have had from it, and be taken for old ones. So the members
// keep the cells' highest origin and pass it on, and a forced marker sets that as the least for its own.

// leastOriginKey holds the least epoch of a cell's origin. It is apart from Meta, which a marker cannot read.
var leastOriginKey = []byte{1, 1}

// readOrigin lets a stuck cell tell its origin, in case no cell has a home to tell one.
func (c *Copy) readOrigin() {
	meta, err := ReadMeta(c.disk)
	if err != nil {
		c.discard(err)
		return
	}
	c.origin = meta.Origin.Epoch
}

// hearOrigin takes the highest origin among the cluster's cells.
func (g *Group) hearOrigin(origin cell.Epoch) {
	// A restore gives all cells one origin, but one by ee73f9b gave each its own. They differ by less
	// than a leap, so one more passes them all. What has been rounded so is left as it is.
	if origin%msg.LeapSpan != 0 {
		origin = (origin/msg.LeapSpan + 2) * msg.LeapSpan
	}
	for i := 0; origin != 0 && i < len(g.all); i++ {
		g.all[i].leastOrigin = max(g.all[i].leastOrigin, origin)
	}
}

// newMarker returns the entry that begins the plan's log.
func (c *Copy) newMarker() cell.Entry {
	marker := cell.Entry{Epoch: c.record.Epoch}
	if c.record.ForcedPlan() && c.leastOrigin != 0 {
		w := codec.Writer(nil)
		codec.Uint(&w, &c.leastOrigin)
		marker.Changes = kv.Changes{}.Add(leastOriginKey, w.Buffer())
	}
	return marker
}

// raiseOrigin brings the origin up to the least that a force has set.
func (m *Meta) raiseOrigin(value []byte) error {
	var least cell.Epoch
	r := codec.Reader(value)
	codec.Uint(&r, &least)
	m.Origin.Epoch = max(m.Origin.Epoch, least)
	return r.Done()
}
