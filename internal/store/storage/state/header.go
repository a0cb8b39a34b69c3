package state

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/internal/store/storage/segment"
)

// headerKey holds a database's header, with a checksum as a row has. A database of
// version 1 has only a mark, under plainMarkKey.
var headerKey, plainMarkKey = []byte("\x00header"), []byte("\x00applied")

// header says what a database holds. Each flush replaces it.
type header struct {
	// applied is the last entry whose changes are in the database, and digests are as of that.
	applied cell.Mark
	digests integrity.Digests
	// sealed is the part of their total that is in segments, or cold.
	sealed uint64
	// periods are those among the database's rows. They are not stored here, and are nil unless someone has read them.
	periods *periods
	// plain says that the database is of version 1, which has no checksums or digests; see migrate.go.
	plain bool
}

func (h *header) code(c *codec.Coder) {
	cell.CodeMark(c, &h.applied)
	if !h.plain {
		integrity.CodeDigests(c, &h.digests)
	}
	if c.More(h.sealed != 0) {
		codec.Uint(c, &h.sealed)
	}
}

// countSealed sets sealed.
func (h *header) countSealed(l *segment.Layout) {
	h.sealed = 0
	for table := range integrity.LastTable + 1 {
		if l.Seals([]byte{byte(table)}) {
			h.sealed += h.digests.Table(byte(table))
		}
	}
}

func (h *header) encode() []byte {
	c := codec.Writer(nil)
	h.code(&c)
	return integrity.AppendChecksum(c.Buffer(), integrity.Hash(headerKey, c.Buffer()))
}

func readHeader(r pebble.Reader) (*header, error) {
	stored, err := get(r, headerKey)
	if err != nil {
		return nil, err
	}
	if stored != nil {
		return decodeHeader(stored)
	}
	value, err := get(r, plainMarkKey)
	if err != nil {
		return nil, err
	}
	return parseHeader(value, true)
}

// decodeHeader undoes encode.
func decodeHeader(stored []byte) (*header, error) {
	value, _, err := integrity.CheckRow(headerKey, stored)
	if err != nil {
		return nil, err
	}
	return parseHeader(value, false)
}

func parseHeader(value []byte, plain bool) (*header, error) {
	h := &header{plain: plain}
	c := codec.Reader(value)
	h.code(&c)
	if c.Done() != nil {
		return nil, fmt.Errorf("%w: it has no header", ErrDamaged)
	}
	return h, nil
}
