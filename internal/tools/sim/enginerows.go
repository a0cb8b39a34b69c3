package sim

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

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

// mayMisread reports whether the engine cannot know that an answer which it has not proven is wrong. The protocol must then catch it.
func (c *engineCopy) mayMisread(key, got []byte) bool {
	return c.store.falsified && (got == nil || slices.ContainsFunc(c.host.planted, func(r plantedRow) bool {
		uncovers := !r.OnDisk && len(r.Value) == 0 // A row that a write buffer loses uncovers its older self.
		return !r.Altered && bytes.Equal(r.Key, key) && (uncovers || bytes.Equal(r.Value, got))
	}))
}

// onlyAnAuditShows reports whether a row is of the kind that wrongrows.go calls unseen, or is a hot one that was forged or deleted in a write buffer.
func (c *engineCopy) onlyAnAuditShows(key []byte) bool {
	return slices.ContainsFunc(c.host.planted, func(r plantedRow) bool {
		if wallet.Schema.IsAppendOnly(key[0]) {
			return !r.Altered && bytes.Equal(r.Key, key) && r.OnDisk
		}
		return !r.Altered && bytes.Equal(r.Key, key) && !r.OnDisk && (r.Value != nil || r.buffered)
	})
}

// awaitsAudit reports whether an answer is a hot row just as it was planted in a sound table, which the engine does not
// claim to have proven, in a copy that has saved its doubt. A second reading finds the same table, so an audit must show it.
func (c *engineCopy) awaitsAudit(key, got []byte) bool {
	planted := slices.ContainsFunc(c.host.planted, func(r plantedRow) bool {
		return r.OnDisk && !r.Altered && bytes.Equal(r.Key, key) && bytes.Equal(r.Value, got)
	})
	if !planted || len(c.Doubts.Suspect) == 0 {
		return false
	}
	_, proven, _ := c.real.Prove(key) // A read that fails proves nothing.
	return !proven
}

func (c *engineCopy) auditAll() error {
	_, err := c.Audit(integrity.FirstTable, integrity.LastTable).Result()
	return err
}
