package importer

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/wallet"
)

// byCell returns each cell's batches. Their rows are in the file's order.
func (f *File) byCell() (all [cell.Count][]extent) {
	for _, e := range f.batches {
		all[e.cell] = append(all[e.cell], e)
	}
	return all
}

func (f *File) findRepeats(ctx context.Context) error {
	seen := map[string]row{}
	for _, extents := range f.byCell() {
		clear(seen)
		for _, e := range extents {
			rows, err := f.load(e)
			err = errors.Join(err, ctx.Err())
			if err != nil {
				return err
			}
			for _, r := range rows {
				f.count(r, seen)
			}
		}
	}
	return nil
}

func (f *File) count(r row, seen map[string]row) {
	switch first, repeated := seen[r.ID]; {
	case !repeated:
		seen[r.ID] = r
		f.Accounts++
		f.Total = f.Total.Add(wallet.MoneyOf(r.Balance))
		f.addToCurrency(r)
	case first.Opening == r.Opening:
		f.Repeats++
		f.repeated[r.line/64] |= 1 << (r.line % 64)
	default:
		f.BadRows.add(r.line, "id %q has balance %s here, but %s on line %d", r.ID, money(r.Opening), money(first.Opening), first.line)
	}
}

// refuseSumsWithoutRepeats looks for sums again, as if the file had no repeats. Its maker may have counted each account once.
func (f *File) refuseSumsWithoutRepeats(ctx context.Context) error {
	var sums sumsByCurrency
	err := f.inOrder(ctx, func(r row) {
		if f.repeated[r.line/64]&(1<<(r.line%64)) == 0 {
			sums.add(r)
		}
	})
	if err == nil {
		sums.refuse(&f.BadRows)
	}
	return err
}

// inOrder merges the cells' rows back into the file's order. It holds one batch of each cell in memory.
func (f *File) inOrder(ctx context.Context, visit func(row)) error {
	type cursor struct {
		rows []row
		rest []extent
	}
	var queue []*cursor // The one with the lowest line is last.
	enqueue := func(c *cursor) (err error) {
		if len(c.rows) == 0 && len(c.rest) > 0 {
			c.rows, err = f.load(c.rest[0])
			c.rest, err = c.rest[1:], errors.Join(err, ctx.Err())
		}
		if len(c.rows) > 0 {
			at, _ := slices.BinarySearchFunc(queue, c, func(a, b *cursor) int { return cmp.Compare(b.rows[0].line, a.rows[0].line) })
			queue = slices.Insert(queue, at, c)
		}
		return err
	}
	for _, extents := range f.byCell() {
		if err := enqueue(&cursor{rest: extents}); err != nil {
			return err
		}
	}
	for len(queue) > 0 {
		next := queue[len(queue)-1]
		visit(next.rows[0])
		queue, next.rows = queue[:len(queue)-1], next.rows[1:]
		if err := enqueue(next); err != nil {
			return err
		}
	}
	return nil
}
