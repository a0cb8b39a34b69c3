package cold

import (
	"bytes"
	"context"
	"errors"
	"slices"
)

// The older rows of so many groups are fetched together, or of groups with so many bytes.
const batchGroups, batchBytes = 8192, 4 << 20

// Build makes the volume that follows the history's, uploads it to every place, and reads it all back from each.
// Only then may the log name it. After an error, whatever it has uploaded is of no use. It changes nothing on the local disk.
func (h *History) Build(ctx context.Context, rows Rows) (*Volume, error) {
	return h.build(ctx, rows, usualSizes)
}

func (h *History) build(ctx context.Context, rows Rows, s sizes) (*Volume, error) {
	w, err := h.newWriter(h.newVolume(), s)
	if err != nil {
		return nil, err
	}
	c := carrier{history: h, to: w}
	add := w.add
	if len(h.volumes) > 0 {
		add, w.volume.follows = c.add, lineage(h.volumes)
	}
	if err := rows(func(key, value []byte) error { return add(ctx, row{key: key, value: value}) }); err != nil {
		return nil, err
	}
	if err := c.flush(ctx); err != nil {
		return nil, err
	}
	v, err := w.finish(ctx)
	if err == nil {
		_, err = h.AuditVolume(ctx, v, ctx.Err)
	}
	if err == nil {
		err = h.covers(v, rows) // A row that went wrong in memory on its way would make a volume that no copy can adopt.
	}
	if err != nil {
		return nil, err
	}
	return v, nil
}

// carrier passes rows on to a writer, together with the older rows of their groups.
type carrier struct {
	history *History
	to      *writer
	batch   []group
	bytes   int
	// last is the latest key, and floor is above all the keys that have been or may be written for those before it.
	last, floor []byte
}

// group is rows in a row that share a group.
type group struct {
	span
	rows []row
	// alone says that no other key of the volume lies in its span. Only an odd table has such keys, and it goes without
	// carrying, since a group that came twice would remove its fingerprint twice.
	alone bool
}

func (c *carrier) add(ctx context.Context, r row) error {
	keying := &c.history.Keying
	if bytes.Compare(r.key, c.last) <= 0 {
		return errOrder
	}
	if !keying.sameGroup(r.key, c.last) {
		c.endGroup(r.key)
		if !keying.Grouped(r.key) || len(c.batch) >= batchGroups || c.bytes >= batchBytes {
			if err := c.flush(ctx); err != nil {
				return err
			}
		}
		if keying.Grouped(r.key) {
			s := groupSpan(r.key)
			c.batch = append(c.batch, group{span: s, alone: bytes.Compare(c.floor, s.from) <= 0})
		}
	}
	c.last = append(c.last[:0], r.key...)
	if len(c.batch) == 0 {
		return c.to.add(ctx, r)
	}
	g := &c.batch[len(c.batch)-1]
	g.rows, c.bytes = append(g.rows, r.clone()), c.bytes+len(r.key)+len(r.value)
	return nil
}

// endGroup takes the key that follows the last.
func (c *carrier) endGroup(next []byte) {
	c.floor = append(append(c.floor[:0], c.last...), 0)
	if len(c.batch) == 0 {
		return
	}
	g := &c.batch[len(c.batch)-1]
	g.alone = g.alone && !g.has(next)
	if g.alone {
		c.floor = append(c.floor[:0], g.to...)
	}
}

func (c *carrier) flush(ctx context.Context) error {
	if len(c.batch) == 0 {
		return nil
	}
	var wanted []span
	for _, g := range c.batch {
		if g.alone {
			wanted = append(wanted, g.span)
		}
	}
	older, err := c.history.readGroups(ctx, wanted, false)
	if errors.Is(err, ErrDamaged) { // A lost object must not keep later history from going cold.
		older = make([][]row, len(wanted))
	} else if err != nil {
		return err
	}
	for _, g := range c.batch {
		if g.alone {
			g.rows, older = newest(append(g.rows, older[0]...)), older[1:]
		}
		for _, r := range g.rows {
			if err := c.to.add(ctx, r); err != nil {
				return err
			}
		}
	}
	clear(c.batch)
	c.batch, c.bytes = c.batch[:0], 0
	return nil
}

// newest sorts rows that come newest first, and keeps the first of each key.
func newest(rows []row) []row {
	slices.SortStableFunc(rows, func(a, b row) int { return bytes.Compare(a.key, b.key) })
	return slices.CompactFunc(rows, func(a, b row) bool { return bytes.Equal(a.key, b.key) })
}
