package replica

import (
	"bytes"
	"slices"

	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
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
}

func (r *Restored) code(c *codec.Coder) {
	codec.Struct(c, &r.Meta, func(c *codec.Coder, m *Meta) { m.code(c) })
	codec.Bool(c, &r.Empty)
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
	h.begin()
	if value := next.encode(); !bytes.Equal(value, h.meta.encode()) {
		h.tx.Put(metaKey, value)
		h.restoreRows(changes, r.Step == msg.RestoreLoad && r.Loaded == 0)
	}
	h.appendEntry()
	if h.home != h {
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
	ours := next.Closed && next.Source == r.Source
	switch {
	case err != nil || r.Source == "":
	case r.Step == msg.RestoreClose && next.Empty:
		next.Closed, next.Source, next.Loaded, next.Empty = true, r.Source, 0, false
	case r.Step == msg.RestoreClose && next.Closed && !ours:
		changes, err = h.wipe(&next.Meta, r.Source)
	case !ours || r.Loaded != next.Loaded:
	case r.Step == msg.RestoreLoad:
		changes = r.Changes
		next.Loaded += countAppChanges(changes)
	case r.Step == msg.RestoreOpen:
		next.Closed, next.Origin = false, r.Origin
	}
	return next, changes, err
}

// wipe deletes the next keys of an abandoned restore. With the last, the cell passes to source.
func (h *home) wipe(m *Meta, source string) (deletes kv.Changes, err error) {
	from, n := m.Wiped, 0
	if len(from) == 0 {
		from = firstAppKey
	}
	m.Source, m.Loaded, m.Wiped = source, 0, nil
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
