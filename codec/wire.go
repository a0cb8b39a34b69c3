package codec

import (
	"encoding/binary"
	"slices"
)

// WireWriter is Writer for what nodes of different releases send each other. Each item of
// a Slice, each Optional value and each Struct is given a length, so that it can gain fields.
func WireWriter(buf []byte) Coder { return Coder{buf: buf, wire: true} }

// WireReader reads what a WireWriter wrote. At the end of the input and of each nested
// value, fields that are missing read as zero, and those that are left over are skipped.
func WireReader(buf []byte) Coder { return Coder{buf: buf, wire: true, reading: true} }

// WireRereader is WireReader, but reads each list into the memory that it has, if that is enough.
func WireRereader(buf []byte) Coder { return Coder{buf: buf, wire: true, reading: true, reuse: true} }

// Struct codes a value that is nested in another. On the wire it can gain fields at its end.
func Struct[T any](c *Coder, v *T, layout func(*Coder, *T)) {
	if !c.wire {
		layout(c, v)
		return
	}
	start, rest := c.enter()
	layout(c, v)
	c.leave(start, rest)
}

// expectInput precedes a value that a count or a flag has promised, and so cannot be missing.
func (c *Coder) expectInput() {
	if c.wire && c.reading && len(c.buf) == 0 {
		c.Fail()
	}
}

// enter begins a nested value. It returns where that is written, or the input that follows it.
func (c *Coder) enter() (start int, rest []byte) {
	if !c.reading {
		c.buf = append(c.buf, 0) // One byte is enough for most lengths.
		return len(c.buf), nil
	}
	n := c.length(0)
	c.buf, rest = c.buf[:n], c.buf[n:]
	return 0, rest
}

func (c *Coder) leave(start int, rest []byte) {
	if c.reading {
		if !c.failed {
			c.buf = rest
		}
		return
	}
	var length [binary.MaxVarintLen64]byte
	n := binary.PutUvarint(length[:], uint64(len(c.buf)-start))
	c.buf[start-1] = length[0]
	if n > 1 {
		c.buf = slices.Insert(c.buf, start, length[1:n]...)
	}
}
