package outbox

import (
	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/kv"
	"github.com/ferrowise/cellgate/kv/record"
)

// Cut finds the messages that have left their senders and taken no effect, at one cut of a backup. An unsettled
// message need not be one: its receiver may have accepted it. Its methods are for those of a [cellgate.Tally].
type Cut struct {
	config *Config
	cells  [cellgate.Cells]cutCell
}

type cutCell struct {
	unsettled []message
	// received has its rows as a receiver, and earlier its cursors at its snapshot.
	received, earlier kv.Memory
	// olderFrom has the senders whose unsettled messages it had handled by then. It is nil until NeedsHistory is called.
	olderFrom *cellSet
}

// NewCut returns one that has no rows.
func NewCut(config *Config) *Cut {
	c := &Cut{config: config}
	for i := range c.cells {
		c.cells[i] = cutCell{received: kv.Memory{}, earlier: kv.Memory{}}
	}
	return c
}

// AtCut lists the tables that a Cut reads.
func (t Tables) AtCut() string { return string([]byte{t.Messages, t.Cursors, t.Earlier, t.Rejections}) }

// Add takes a row of those.
func (c *Cut) Add(id cellgate.Cell, key, before, value []byte) error {
	cell, t := &c.cells[id], c.config.Tables
	var state record.State
	switch {
	case key[0] == t.Messages && len(value) > 0:
		cell.unsettled = append(cell.unsettled, rows{c.config, &state}.storedMessage(key, value))
	case key[0] == t.Messages:
	case key[0] == t.Cursors:
		cell.received.Put(key, value)
		cell.earlier.Put(key, before)
	case len(key) > 1 && (cell.olderFrom == nil || cell.olderFrom.has(cellgate.Cell(key[1]))):
		cell.received.Put(key, value)
	}
	return state.Err()
}

// NeedsHistory reports whether a cell may have rejected an unsettled message before its snapshot.
func (c *Cut) NeedsHistory(id cellgate.Cell) bool {
	var state record.State
	state.Reading(c.cells[id].earlier)
	r, older := rows{c.config, &state}, new(cellSet)
	for from := range c.cells {
		for i := range c.cells[from].unsettled {
			if m := &c.cells[from].unsettled[i]; m.To == id && !r.id(r.cursorKey(cellgate.Cell(from), m.id.Lane())).Less(m.id) {
				older.put(cellgate.Cell(from), true)
			}
		}
	}
	c.cells[id].olderFrom = older
	return *older != cellSet{}
}

// InTransit visits each message that its receiver has not handled, or has rejected.
func (c *Cut) InTransit(visit func(payload []byte)) error {
	var state record.State
	o := &Outbox{rows: rows{c.config, &state}}
	for from := range c.cells {
		for _, m := range c.cells[from].unsettled {
			state.Reading(c.cells[m.To].received)
			if o.Fate(cellgate.Cell(from), m.id, m.id) != Accepted {
				visit(m.payload)
			}
			if err := state.Err(); err != nil {
				return err
			}
		}
	}
	return nil
}
