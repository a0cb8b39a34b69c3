package replica

import (
	"bytes"
	"fmt"

	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/protocol/timer"
	"github.com/ferrowise/cellgate/kv"
)

// A cut is a set of states, one for each cell, in which no message has arrived that
// has not been sent. The controller numbers cuts. Batches and acknowledgements carry their
// sender's number, and a home that hears a higher one than its own logs a cut mark
// before it does anything else. A cell's part in cut n is its state at the first
// mark of n or above.
//
// A home also sends the highest number that it has only heard. So while it stays the
// home, any state that it has after hearing n, short of that mark, would do as well.

// metaKey holds a cell's Meta. An application's keys start at firstAppKey, with those of its timers.
var metaKey, firstAppKey = []byte{1}, []byte(timer.Prefix)

// endOfKeys is above every key.
var endOfKeys = kv.TableEnd(0xff)

// Meta is what the layer keeps in a cell's state. A cell that was never backed up
// or restored has none. An entry that changes it does so first.
type Meta struct {
	// Cut is the latest cut marked, and At is that entry as the Machine would see it.
	Cut uint64
	At  Stamp
	// Origin is added to every mark that the Machine sees. Messages are named by
	// marks, so those of a restored cell must go on from where the archive ends.
	Origin cell.Mark

	// Closed says that a restore is under way, and Source names the latest.
	Closed bool
	Source string
	// Loaded counts the changes that it has applied.
	Loaded uint64
	// Wiped is where the removal of an abandoned restore goes on. It is empty only if the cell has never begun one.
	Wiped []byte
	// LostAfter, unless zero, says that it was restored from a partial cut that lacked its entries after then, in Unix microseconds. That is a force.
	// Later restores keep it, and of several it is the earliest.
	LostAfter int64
}

func (m *Meta) code(c *codec.Coder) {
	codec.Uint(c, &m.Cut)
	cell.CodeMark(c, &m.At.Mark)
	codec.Int(c, &m.At.UnixMicro)
	cell.CodeMark(c, &m.Origin)
	codec.Bool(c, &m.Closed)
	codec.String(c, &m.Source)
	codec.Uint(c, &m.Loaded)
	codec.Bytes(c, &m.Wiped)
	if c.More(m.LostAfter != 0) {
		codec.Int(c, &m.LostAfter)
	}
}

func (m *Meta) encode() []byte {
	c := codec.Writer(nil)
	m.code(&c)
	return c.Buffer()
}

// Changes returns those of an entry that sets m, and nothing else.
func (m Meta) Changes() kv.Changes { return kv.Changes{}.Add(metaKey, m.encode()) }

func decodeMeta(value []byte) (m Meta, err error) {
	c := codec.Reader(bytes.Clone(value))
	m.code(&c)
	return m, c.Done()
}

// ReadMeta returns a state's Meta.
func ReadMeta(state timer.Getter) (m Meta, err error) {
	value, err := state.Get(metaKey)
	if err != nil {
		return m, err
	}
	var malformed error
	if value != nil {
		m, malformed = decodeMeta(value)
	}
	value, err = state.Get(leastOriginKey)
	if err != nil {
		return m, err
	}
	if malformed == nil && value != nil {
		malformed = m.raiseOrigin(value)
	}
	if malformed != nil {
		return m, fmt.Errorf("%w: the cell's own record: %w", ErrMachine, malformed)
	}
	return m, nil
}

// MetaIn returns the Meta that an entry sets, or the zero one.
func MetaIn(changes kv.Changes) (m Meta) {
	if key, value, _ := changes.Cut(); bytes.Equal(key, metaKey) {
		m, _ = decodeMeta(value) // The home that made the entry encoded it.
	}
	return m
}

// IsAppKey reports whether a key belongs to the application, and not to the layer or the disk.
func IsAppKey(key []byte) bool { return bytes.Compare(key, firstAppKey) >= 0 }

// ScanApp scans all of the application's keys.
func ScanApp(state kv.Reader, visit func(key, value []byte) bool) error {
	return state.Scan(firstAppKey, endOfKeys, visit)
}

// Cut has the group's homes mark a cut at their next pulse.
func (g *Group) Cut(n uint64) {
	for _, c := range g.all {
		c.hearCut(n)
	}
}

func (c *Copy) hearCut(n uint64) {
	if n <= c.announced {
		return
	}
	c.announced = n
	if c.home == nil {
		return
	}
	for _, w := range c.home.waiters {
		if ack, ok := w.answer.(*msg.OutboxAck); ok {
			ack.Cut = c.home.cutToSend()
		}
	}
}

// cutToSend is the number that a message to another cell carries.
func (h *home) cutToSend() uint64 { return max(h.meta.Cut, h.announced) }

// Standstill returns the last entry that a copy has applied, and the latest cut in which that state can stand for the
// cell, unless another pair is promoted first. The cut is zero unless this process is, or was last, the pair's home:
// any other copy may lack an entry whose messages have been sent.
func (g *Group) Standstill(id cell.ID) (applied cell.Mark, cut uint64) {
	c := g.copies[id]
	if c.record.Home != c.self || c.applied.Less(c.record.Marker) {
		return c.applied, 0
	}
	if c.backed > c.record.Marker.Epoch { // Another has been home since, without a promotion.
		return c.applied, 0
	}
	return c.applied, c.announced
}

// markCut logs a mark if the cut is new to this cell. Like an entry for messages between cells, it goes to the
// standby with the next write or pulse.
func (h *home) markCut(n uint64) {
	if n <= h.meta.Cut {
		return
	}
	h.meta.Cut, h.meta.At = n, h.begin()
	h.tx.Put(metaKey, h.meta.encode())
	h.appendEntry()
	h.deferrable++
}

// markAnnounced marks the controller's latest cut, if the cell is taking writes.
func (h *home) markAnnounced() {
	if h.announced > h.meta.Cut && h.takesOwnEntry() {
		h.markCut(h.announced)
	}
}

// takesOwnEntry reports whether the home may append an entry that nobody has asked for.
func (h *home) takesOwnEntry() bool {
	return h.open && !h.meta.Closed && !h.disputed() && h.record.State.Active() && h.admit() == msg.Done
}

// machineMark is a mark of this cell's log as its Machine sees it.
func (h *home) machineMark(m cell.Mark) cell.Mark { return m.Plus(h.meta.Origin) }
