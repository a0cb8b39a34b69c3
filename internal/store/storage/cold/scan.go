package cold

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"
)

// A scan's reads begin at firstScanBytes, and double until those of all its volumes make scanBytes.
const firstScanBytes, scanBytes = 32 << 10, 16 << 20

// Scan visits the rows from from up to to, until visit returns false. It sees the volumes above after and through
// through, each row in the one with which it went cold. It takes at least one read of each that has the table, and leaves the cache alone.
func (h *History) Scan(ctx context.Context, after, through int, from, to []byte, visit func(key, value []byte) bool) error {
	return h.ScanChanges(ctx, after, through, from, to, func(key, value []byte) bool { return len(value) == 0 || visit(key, value) })
}

// ScanChanges is like Scan, and also visits the deletes, with empty values.
func (h *History) ScanChanges(ctx context.Context, after, through int, from, to []byte, visit func(key, value []byte) bool) error {
	var open []*cursor
	all, opening := errgroup.WithContext(ctx)
	all.SetLimit(readsAtOnce)
	for i, v := range h.volumes[after:through] {
		if s := (span{from, to}); v.holds(s) {
			c := &cursor{age: -i, left: s, readBytes: firstScanBytes, maxBytes: max(firstScanBytes, scanBytes/(through-after))}
			open = append(open, c)
			all.Go(func() (err error) {
				c.reader, err = h.openVolume(opening, v)
				if err != nil {
					return err
				}
				return c.fill(opening)
			})
		}
	}
	if err := all.Wait(); err != nil {
		return err
	}
	open = slices.DeleteFunc(open, func(c *cursor) bool { return len(c.rows) == 0 })
	slices.SortFunc(open, (*cursor).compare)
	var last []byte
	for len(open) > 0 {
		c := open[0]
		r := c.rows[0]
		if !bytes.Equal(r.key, last) && !visit(r.key, r.value) {
			return nil
		}
		last, c.rows = r.key, c.rows[1:]
		if err := c.fill(ctx); err != nil {
			return err
		}
		if len(c.rows) == 0 {
			open = open[1:]
		} else if len(open) > 1 && open[1].compare(c) < 0 {
			place, _ := slices.BinarySearchFunc(open[1:], c, (*cursor).compare)
			copy(open, open[1:place+1])
			open[place] = c
		}
	}
	return nil
}

// cursor reads a span of one volume, less the rows that it has carried.
type cursor struct {
	*reader
	age int
	// rows have been read and not yet taken, and left has not been read.
	rows                []row
	left                span
	readBytes, maxBytes int
}

func (c *cursor) compare(o *cursor) int {
	return cmp.Or(bytes.Compare(c.rows[0].key, o.rows[0].key), cmp.Compare(c.age, o.age))
}

// fill leaves rows empty only at the end.
func (c *cursor) fill(ctx context.Context) error {
	for len(c.rows) == 0 && bytes.Compare(c.left.from, c.left.to) < 0 {
		var next stretch
		err := c.plan(ctx, []span{c.left}, c.readBytes, func(s stretch) bool { next = s; return false })
		if err != nil || next.part == nil {
			return err
		}
		err = c.readRows(ctx, next, false, func(r row) {
			if r.source == 0 && c.left.has(r.key) {
				c.rows = append(c.rows, r.clone())
			}
		})
		if err != nil {
			return err
		}
		c.left.from, c.readBytes = next.end, min(2*c.readBytes, c.maxBytes)
	}
	return nil
}
