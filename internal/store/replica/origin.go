package replica

import (
	"bytes"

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

// readOrigin lets a stuck cell tell its origin, in case no cell has a home to tell one. After a crash
// that may be only in the entries that are not applied, which seekOrigin goes on to read.
func (c *Copy) readOrigin() {
	from := cell.Position(1)
	if !c.unsound {
		meta, err := ReadMeta(c.disk)
		if err != nil {
			c.discard(err)
			return
		}
		c.origin, from = max(c.origin, meta.Origin.Epoch), c.applied.Position+1
	}
	c.unsought = from
	c.seekOrigin()
}

// seekOrigin reads one batch of the log, and reports whether more is left. An entry that is not
// committed counts too, as too high an origin does no harm.
func (c *Copy) seekOrigin() (more bool) {
	from := max(c.unsought, c.log.span.Beneath.Position+1)
	sought := c.unsought == 0 || from > c.log.last()
	c.unsought = 0
	if sought {
		return false
	}
	entries, err := c.log.read(from, c.log.last(), maxApplyBytes)
	if err != nil {
		return false // The store's other cells have the same origin, and whoever needs this log meets the error again.
	}
	for _, e := range entries {
		meta := MetaIn(e.Changes)
		if key, value, _ := kv.Changes(e.Changes).Cut(); bytes.Equal(key, leastOriginKey) {
			_ = meta.raiseOrigin(value) // newMarker encoded it.
		}
		c.origin = max(c.origin, meta.Origin.Epoch)
	}
	if next := from + cell.Position(len(entries)); next <= c.log.last() {
		c.unsought = next
	}
	return c.unsought != 0
}

// hearOrigin takes the highest origin among the cluster's cells.
func (g *Group) hearOrigin(origin cell.Epoch) {
	// A restore gives all cells one origin, but one by ee73f9b gave each its own. Those differ by less than a
	// leap, or by the time between two cells' leaps to the clock's microseconds, of which a 64th is most of a
	// year. What has been raised past them is left as it is.
	if origin%msg.LeapSpan != 0 {
		origin = ((origin+origin/64)/msg.LeapSpan + 2) * msg.LeapSpan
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

// unseenEpochs is what 65,536 leaps add.
const unseenEpochs = msg.LeapSpan << 16

// OriginPastUnseen takes the latest epoch in a partial cut. A lost cell may have sent messages in later ones, of which the
// archive knows nothing. The result is above those, even if a force has raised that cell's origin as hearOrigin does.
func OriginPastUnseen(latest cell.Epoch) cell.Epoch { return latest + latest/32 + unseenEpochs }
