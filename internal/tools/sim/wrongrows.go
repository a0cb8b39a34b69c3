package sim

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/kv"
	"github.com/ferrowise/cellgate/wallet"
)

// The seeds from WrongRows on, for the length of a range, have rows that go wrong with no error to show for it, among the usual
// faults. In half of them a standby is being filled. The books and the clients fail a run in which one is written on, or read.
const WrongRows = 31 * LargeSites

func (w *world) maybeSpoilRows(s *scenario, seed uint64) {
	if seed/LargeSites != WrongRows/LargeSites && (!isCold(seed) || seed%4 != 1) {
		return
	}
	kind := faultKind{"wrong row", func(w *world, n *node) (string, func()) {
		return w.spoilRow(w.storeNear(n), pick(w, w.histories...)), nil
	}}
	s.mode, s.storesPerSite, s.kinds = modeSafe, pick(w, 1, 1, 2), []faultKind{kind, kind, kind, pick(w, faultKinds...), pick(w, faultKinds...), pick(w, faultKinds...)}
	s.loadTime, s.auditPolls = pick(w, 0, time.Second, time.Hour), pick(w, 0, 3, 20)
	if w.chance(0.5) {
		s.copyTime, s.faultTime = 6*time.Second, s.faultTime+5*time.Second
		s.firstFault = faultKind{"wrong rows in a fill", func(w *world, _ *node) (string, func()) { return w.reopenOnEmpty(w.faultTime, w.spoilHome) }}
	}
}

// spoilHome aims wrong rows at a cell's home until the faults end.
func (w *world) spoilHome(h *history) {
	w.repeat(time.Second, func() bool {
		w.inject(faultKind{"wrong row", func(*world, *node) (string, func()) { return w.spoilRow(w.store(h.latest.Home.Store), h), nil }}, nil)
		return w.faults.on
	})
}

// anyRow returns a key that has been changed, most often lately, and a value that it has had, or none.
func (h *history) anyRow() (key, value []byte) {
	var keys [][]byte
	for _, e := range h.chosen[max(0, len(h.chosen)-pick(h.w, 3, 10, len(h.chosen))):] {
		h.w.books.must(kv.Changes(e.changes).Each(func(key, _ []byte) { keys = append(keys, key) }))
	}
	if len(keys) == 0 {
		return nil, nil
	}
	key = pick(h.w, keys...)
	var values [][]byte
	for _, e := range h.chosen {
		h.w.books.must(kv.Changes(e.changes).Each(func(changed, value []byte) {
			if bytes.Equal(changed, key) && len(value) > 0 {
				values = append(values, value)
			}
		}))
	}
	if len(values) == 0 || h.w.chance(0.5) {
		return key, nil
	}
	return key, pick(h.w, values...)
}

// drawWrongRow returns a row that would be altered, stale, missing or surplus in a copy, or no kind.
func (c *copyDisk) drawWrongRow() (kind string, key, value []byte) {
	w := c.store.w
	key, value = c.history.anyRow()
	if key == nil || c.State().Mark.Position == 0 {
		return "", nil, nil
	}
	kind, present := "stale", c.State().Memory[string(key)]
	switch {
	case value == nil && present == nil:
		kind = ""
	case value == nil:
		kind = "missing"
	case present == nil:
		kind = "surplus"
	case bytes.Equal(value, present):
		kind, value = "altered", bytes.Clone(value)
		value[w.rand.IntN(len(value))] ^= 1 << w.rand.IntN(8)
	}
	return kind, key, value
}

// failsChecksum also holds for an append-only row with another value: it takes a forger to give one of those its checksum.
func failsChecksum(kind string, key []byte) bool {
	return kind == "altered" || kind != "missing" && wallet.Schema.IsAppendOnly(key[0])
}

// spoilRow makes one row of a copy go wrong.
func (w *world) spoilRow(s *storeHost, h *history) string {
	if s.copies == nil || !w.mayLose(s, h) {
		return ""
	}
	c := s.copies[h.id]
	kind, key, value := c.drawWrongRow()
	switch {
	case kind == "":
		return ""
	case failsChecksum(kind, key):
		c.Alter(key, value)
	case w.chance(0.5):
		c.Misread(key, value)
		kind += " in memory"
	default:
		c.Miscompact(key, value)
		c.noteUnseen(key)
		kind += " on disk"
	}
	s.falsified = true
	w.expose(s, h)
	w.count("wrong rows: " + kind)
	c.auditLater()
	return fmt.Sprintf("%q of cell %d on %s is %s", key, h.id, s.Name, kind)
}

// auditLater is the storage engine's audit in the background.
func (c *copyDisk) auditLater() {
	s := c.store
	if !s.falsified || !c.Spoilt() {
		return
	}
	s.later(s.w.upTo(15*time.Second), func() {
		if err := c.Scrub(); err != nil {
			s.w.count("wrong rows found in the background")
			s.group.Discard(s.clock(), c.history.id, err)
		}
	})
}

// loadLater keeps the hot state out of memory for a while after a start.
func (c *copyDisk) loadLater() {
	w := c.store.w
	c.Unloaded, c.AuditPolls = w.loadTime > 0, w.auditPolls
	if c.Unloaded {
		c.store.later(w.upTo(w.loadTime), func() { c.Unloaded = false })
	}
}

// A home whose standby cannot check has no way to see that a row of history has left its disk, unless a block's checksum
// fails (docs/guarantees.md). It takes a forger to mend that, so in just that case the simulator has it fail.

// unseenRow names such a row at a store.
type unseenRow struct {
	cell cell.ID
	key  string
}

func (c *copyDisk) noteUnseen(key []byte) {
	if wallet.Schema.IsAppendOnly(key[0]) {
		c.store.unseen = append(c.store.unseen, unseenRow{c.history.id, string(key)})
	}
}

func (c *copyDisk) Reread(key []byte) ([]byte, error) {
	unseen := slices.Contains(c.store.unseen, unseenRow{c.history.id, string(key)})
	if unseen && len(c.Doubts.Suspect) == 0 {
		if err := c.Scrub(); err != nil {
			c.store.w.count("wrong rows that only a block's checksum shows")
			return nil, err
		}
	}
	return c.Copy.Reread(key)
}

// mended reports whether no copy that a cell's record names has a wrong row.
func (w *world) mended() bool {
	return !slices.ContainsFunc(w.stores, func(s *storeHost) bool {
		return s.falsified && slices.ContainsFunc(s.copies, func(c *copyDisk) bool { return c.history.latest.Names(s.ID) && c.Spoilt() })
	})
}
