package importer

import (
	"github.com/ferrowise/cellgate/client"
	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/wallet"
)

// row is an account to open, with where it came from.
type row struct {
	client.Opening
	line int64
}

func (r *row) code(k *codec.Coder) {
	codec.String(k, &r.ID)
	codec.Int(k, &r.Balance)
	codec.String(k, &r.Currency)
	codec.Int(k, &r.line)
}

// batch is rows of one cell. They are encoded as they arrive, because a quarter
// of a million waiting strings would be scattered over memory.
type batch struct {
	cell cell.ID
	rows int
	data []byte
}

func (b batch) decode() ([]row, error) {
	rows := make([]row, b.rows)
	k := codec.Reader(b.data)
	for i := range rows {
		rows[i].code(&k)
	}
	return rows, k.Done()
}

// batcher holds the batch that is being filled for each cell.
type batcher struct {
	regions cell.Regions
	filling [cell.Count]batch
}

// add returns the batch that r has filled, if any. It is valid until the next call.
func (b *batcher) add(r row) (_ batch, full bool) {
	id := b.regions.CellOf(r.ID)
	k := codec.Writer(b.filling[id].data)
	r.code(&k)
	filled := batch{id, b.filling[id].rows + 1, k.Buffer()}
	b.filling[id] = filled
	if filled.rows < wallet.MaxImportBatch {
		return batch{}, false
	}
	b.filling[id] = batch{data: filled.data[:0]}
	return filled, true
}

// rest yields the batches that were never filled.
func (b *batcher) rest(yield func(batch) bool) {
	for _, partial := range b.filling {
		if partial.rows > 0 && !yield(partial) {
			return
		}
	}
}
