package importer

import (
	"context"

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
		if err := f.visit(ctx, extents, func(r row) { f.count(r, seen) }); err != nil {
			return err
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
	default:
		f.BadRows.add(r.line, "id %q has balance %s here, but %s on line %d", r.ID, money(r.Opening), money(first.Opening), first.line)
	}
}
