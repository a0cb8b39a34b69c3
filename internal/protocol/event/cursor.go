package event

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"strconv"
	"strings"

	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// Cursor is a reader's position in each of some cells. It is written in URL-safe base 64:
//
//	a byte    cursorFormat
//	a byte    First
//	each cell that it has: the cell's number, and the position
//	4 bytes   a CRC of the above
type Cursor struct {
	// First is the cell that comes first in the next page, so that none is starved by a small limit.
	First cell.ID
	Cells [cell.Count]Position
}

const cursorFormat = 1

// ErrCursor means that a text is no cursor.
var ErrCursor = errors.New("it must be now, start, or a cursor from an earlier answer, whole and unchanged")

func (c *Cursor) String() string {
	w := codec.Writer([]byte{cursorFormat, byte(c.First)})
	for i := range c.Cells {
		if id := cell.ID(i); c.Cells[id] != (Position{}) {
			codec.Uint(&w, &id)
			c.Cells[id].code(&w)
		}
	}
	return base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(w.Buffer(), crc32.ChecksumIEEE(w.Buffer())))
}

// ParseCursor undoes String.
func ParseCursor(text string) (*Cursor, error) {
	raw, err := base64.RawURLEncoding.Strict().DecodeString(text)
	end := len(raw) - crc32.Size
	if err != nil || end < 2 || raw[0] != cursorFormat || binary.BigEndian.Uint32(raw[end:]) != crc32.ChecksumIEEE(raw[:end]) {
		return nil, ErrCursor
	}
	c, r := &Cursor{First: cell.ID(raw[1])}, codec.Reader(raw[2:end])
	for len(r.Buffer()) > 0 {
		var id cell.ID
		codec.Uint(&r, &id)
		p := &c.Cells[id]
		p.code(&r)
		if p.Stage < Start || p.Stage > Newer || p.Stage == Now {
			return nil, ErrCursor
		}
	}
	if r.Done() != nil {
		return nil, ErrCursor
	}
	return c, nil
}

// ParseCells reads a list of cells and ranges, such as 0-31,40, and returns each cell once, in order.
func ParseCells(text string) (cells []cell.ID, _ error) {
	var set cell.Set
	for part := range strings.SplitSeq(text, ",") {
		from, to, isRange := strings.Cut(part, "-")
		if !isRange {
			to = from
		}
		first, firstErr := strconv.ParseUint(from, 10, 8)
		last, lastErr := strconv.ParseUint(to, 10, 8)
		if firstErr != nil || lastErr != nil || first > last {
			return nil, fmt.Errorf("it must list numbers from 0 to %d and rising ranges, such as 0-31,40", cell.Count-1)
		}
		for id := first; id <= last; id++ {
			set.Put(cell.ID(id), true)
		}
	}
	for id := range cell.Count {
		if set.Has(cell.ID(id)) {
			cells = append(cells, cell.ID(id))
		}
	}
	return cells, nil
}
