package replica

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/protocol/period"
	"github.com/ferrowise/cellgate/kv"
)

// A restore fills a cell through its log, so it is replicated, survives a failover and
// resumes as any writes do. Meanwhile the cell is closed to callers and to other cells.

// maxWipedKeys and maxWipedBytes keep an entry short.
const maxWipedKeys, maxWipedBytes = 4096, 512 << 10

// Restored is the Body of the Reply to a Restore.
type Restored struct {
	Meta
	// Empty says that the cell is open, and that its application has stored nothing.
	Empty bool
	// Bound says that it is closed, and has inherited periods. Those cannot be wiped.
	Bound bool
}

func (r *Restored) code(c *codec.Coder) {
	codec.Struct(c, &r.Meta, func(c *codec.Coder, m *Meta) { m.code(c) })
	codec.Bool(c, &r.Empty)
	codec.Bool(c, &r.Bound)
}

// Decode reads a Reply's Body.
func (r *Restored) Decode(body []byte) error {
	c := codec.WireReader(body)
	r.code(&c)
	return c.Done()
}

// closedMachine stands in while the state is in part restored. The fence lets nothing reach it.
type closedMachine struct{ Machine }

func (closedMachine) Destinations(cell.Position, func(cell.ID)) {}
func (closedMachine) Pending() int                              { return 0 }

// closedTo reports whether a restore under way keeps a message from the home.
func (h *home) closedTo(m msg.Message) bool {
	_, restores := m.(*msg.Restore)
	return h.meta.Closed && !restores
}

func (h *home) restore(from msg.Addr, r *msg.Restore) {
	if !h.takesWrite(from, r.ID) {
		return
	}
	next, changes, err := h.restoreStep(r)
	if err != nil {
		h.fail(from, r.ID, msg.Unavailable)
		h.discard(err)
		return
	}
	at := h.begin()
	if value := next.encode(); !bytes.Equal(value, h.meta.encode()) {
		h.tx.Put(metaKey, value)
		if key, _, _ := changes.Cut(); period.IsKey(key) {
			h.inherit(changes)
		} else {
			h.restoreRows(changes, r.Step == msg.RestoreLoad && r.Loaded == 0)
		}
		h.noteRestoredForce(r.ForcedBranch, at)
	}
	h.appendEntry()
	if h.deposed() {
		h.fail(from, r.ID, msg.Unavailable)
		return
	}
	h.deferrable = 0
	answer := codec.WireWriter(nil)
	next.code(&answer)
	h.hold(from, &msg.Reply{ID: r.ID, Cell: h.id, Body: answer.Buffer()})
	if next.Closed == h.meta.Closed {
		h.meta = next.Meta
		return
	}
	h.turnAwayReads() // They passed the fence while the cell was open.
	if err := h.startMachine(); err != nil {
		h.discard(err)
	}
}

// restoreRows makes a step's changes, which may replace the rows of any table. first says that the cell is empty.
// Each table of a snapshot comes in order, so most rows need no lookup to tell that they replace none.
func (h *home) restoreRows(changes kv.Changes, first bool) {
	if first {
		h.highestRestored = new([256][]byte)
	}
	h.tx.pending.reserveFor(changes)
	h.tx.changes = slices.Grow(h.tx.changes, len(changes)+typicalChangesBytes)
	_ = changes.Each(func(key, value []byte) { // restoreStep has read them.
		if highest := h.highestRestored; highest != nil && bytes.Compare(key, highest[key[0]]) > 0 {
			highest[key[0]] = append(highest[key[0]][:0], key...)
			h.tx.change(key, nil, value)
		} else {
			h.tx.change(key, h.tx.replaced(key), value)
		}
	})
}

// restoreStep works out what a step does.
func (h *home) restoreStep(r *msg.Restore) (next Restored, changes kv.Changes, err error) {
	next.Meta = h.meta
	if !next.Closed {
		next.Empty = true
		err = ScanApp(&h.tx, func(_, _ []byte) bool { next.Empty = false; return false })
		if historyMissIn(err) != nil {
			next.Empty, err = false, nil
		}
	}
	var last *period.Period
	if next.Closed {
		last, err = period.ReadLast(&h.tx)
		next.Bound = last != nil
	}
	ours := next.Closed && next.Source == r.Source
	switch {
	case err != nil || r.Source == "":
	case r.Step == msg.RestoreClose && next.Empty:
		next.Closed, next.Source, next.Loaded, next.Empty = true, r.Source, 0, false
	case r.Step == msg.RestoreClose && next.Closed && !ours && !next.Bound:
		changes, err = h.wipe(&next.Meta, r.Source)
	case !ours || r.Loaded != next.Loaded:
	case r.Step == msg.RestoreLoad && next.MayInherit() && countInherited(r.Changes, last) > 0:
		changes = r.Changes
		next.Loaded += countInherited(changes, last)
	case r.Step == msg.RestoreLoad && !next.Bound:
		changes = r.Changes
		next.Loaded += countAppChanges(changes)
	case r.Step == msg.RestoreOpen:
		next.Closed, next.Origin, next.LostAfter = false, r.Origin, r.LostAfter
	}
	return next, changes, err
}

// MayInherit is false once the cell has deleted rows. Inherited ones lie beneath all others, so those deletes would hide them.
func (m *Meta) MayInherit() bool { return len(m.Wiped) == 0 }

// wipe deletes the next keys of an abandoned restore. With the last, the cell passes to source.
func (h *home) wipe(m *Meta, source string) (deletes kv.Changes, err error) {
	from, n := m.Wiped, 0
	if len(from) == 0 {
		from = firstAppKey
	}
	if m.Loaded > 0 || len(m.Wiped) > 0 {
		m.Wiped = firstAppKey
	}
	m.Source, m.Loaded = source, 0
	err = h.tx.Scan(from, endOfKeys, func(key, _ []byte) bool {
		n++
		if n > maxWipedKeys || len(deletes) > maxWipedBytes {
			m.Source, m.Wiped = "", bytes.Clone(key)
			return false
		}
		deletes = deletes.Add(key, nil)
		return true
	})
	return deletes, err
}

// countAppChanges returns zero unless all can be read, and are an application's.
func countAppChanges(changes kv.Changes) (n uint64) {
	for ; len(changes) > 0; n++ {
		var key []byte
		key, _, changes = changes.Cut()
		if !IsAppKey(key) {
			return 0
		}
	}
	return n
}

// countInherited returns zero unless the changes are inherited periods that follow the last one. The keying comes with the first.
func countInherited(changes kv.Changes, last *period.Period) (n uint64) {
	number := uint32(1)
	if last != nil {
		number = last.Number + 1
	} else {
		key, value, rest := changes.Cut()
		if _, err := (period.List{}).With(key, value); err != nil || len(rest) == 0 {
			return 0
		}
		changes, n = rest, 1
	}
	for ; len(changes) > 0; n, number = n+1, number+1 {
		var key, value []byte
		key, value, changes = changes.Cut()
		if p, err := period.Decode(key, value); err != nil || p.Number != number || !p.Named() || p.End != (cell.Mark{}) {
			return 0
		}
	}
	return n
}

// inherit puts rows that countInherited has passed. The entry adds the rows of their volumes to the digests.
func (h *home) inherit(rows kv.Changes) {
	before, err := period.ReadLast(&h.tx)
	h.tx.err = cmp.Or(h.tx.err, err)
	var after *period.Period
	_ = rows.Each(func(key, value []byte) {
		h.tx.change(key, h.tx.replaced(key), value)
		after, _ = period.Decode(key, value) // Only the keying is none, and that is not the last.
	})
	before = cmp.Or(before, new(period.Period))
	for table := kv.FirstKeyByte; table <= integrity.LastTable; table++ {
		if sum := after.Digests.Table(byte(table)) - before.Digests.Table(byte(table)); sum != 0 {
			h.tx.tally.Inherit(byte(table), sum)
		}
	}
	h.periods = periods{}
}
