package sim

import (
	"bytes"
	"cmp"
	"fmt"

	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/internal/store/storage/state"
	"github.com/ferrowise/cellgate/wallet"
)

type plantedRow struct {
	state.WrongRow
	// buffered says that a write buffer had the row, or its deletion, just afterwards.
	buffered bool
}

// plantRow makes a row go wrong in a real engine, and leaves its model right. As with a damaged file, only one store has these in a run.
func plantRow(w *world, n *node) (string, func()) {
	s, h := cmp.Or(w.rotten, w.storeNear(n)), pick(w, w.histories...)
	if s.engine.life == nil || s.copies == nil || !w.mayLose(s, w.histories...) {
		return "", nil
	}
	kind, key, value := s.copies[h.id].drawWrongRow()
	if kind == "" {
		return "", nil
	}
	w.rotten, s.falsified = s, true
	row := state.WrongRow{Key: key, Value: value, Altered: failsChecksum(kind, key), OnDisk: w.chance(0.5)}
	if s.engine.life.States().Current(h.id).Plant(row) != nil {
		return "", nil
	}
	kind += map[bool]string{true: " on disk", false: " in memory"}[row.OnDisk]
	s.engine.planted = append(s.engine.planted, plantedRow{row, s.engine.life.States().Current(h.id).HasBuffered(key)})
	w.count("engine: rows " + kind)
	return fmt.Sprintf("%q of cell %d on %s is %s", key, h.id, s.Name, kind), nil
}

// rowCheck is a way for the engine to find a row wrong. Each finds all that the one before does.
type rowCheck int

const (
	byReading rowCheck = iota
	byRereading
	byAudit
)

// mustShow returns the first check that has to show a wrong answer. Until that is made, the protocol must catch it.
func (c *engineCopy) mustShow(key, got []byte) rowCheck {
	first := byReading
	if got == nil && c.store.falsified {
		first = byRereading
	}
	for _, r := range c.host.planted {
		if !r.explains(key, got) {
			continue
		} else if c.survivesRereading(r) {
			return byAudit
		}
		first = byRereading
	}
	return first
}

// explains reports whether the row passes its checksum, and could lead to an answer.
func (r plantedRow) explains(key, got []byte) bool {
	uncovers := !r.OnDisk && len(r.Value) == 0 // A row that a write buffer loses uncovers its older self.
	return !r.Altered && bytes.Equal(r.Key, key) && (uncovers || bytes.Equal(r.Value, got))
}

// survivesRereading reports whether a second reading has nothing better to go by than the first.
func (c *engineCopy) survivesRereading(r plantedRow) bool {
	switch {
	case wallet.Schema.IsAppendOnly(r.Key[0]):
		return r.OnDisk // wrongrows.go calls it unseen.
	case !r.OnDisk:
		return r.Value != nil || r.buffered
	case len(c.Doubts.Suspect) == 0: // Only a saved doubt makes sure of the audit.
		return false
	}
	_, proven, _ := c.real.Prove(r.Key) // A read that fails proves nothing.
	return !proven
}

func (c *engineCopy) auditAll() error {
	_, err := c.Audit(integrity.FirstTable, integrity.LastTable).Result()
	return err
}
