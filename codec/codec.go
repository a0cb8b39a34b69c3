// Package codec is the binary encoding of messages, commands and disk records:
// varints and length-prefixed bytes, in a fixed order.
//
// A type describes its layout once, in a function that hands each field to a
// Coder. The same function writes and reads, so the two cannot drift apart.
// On disk a layout is exact. On the wire it can gain fields: see WireWriter.
package codec

import (
	"encoding/binary"
	"errors"
	"iter"
	"math"
)

// ErrMalformed means that bytes do not have the expected layout.
var ErrMalformed = errors.New("malformed encoding")

// Coder writes fields to a buffer or reads them from one. After a failed read
// every later read gives zero, so callers check once, with Done.
type Coder struct {
	buf     []byte
	reading bool
	wire    bool
	skim    bool
	reuse   bool
	failed  bool
}

// Writer returns a Coder that appends to buf.
func Writer(buf []byte) Coder { return Coder{buf: buf} }

// Reader returns a Coder that reads buf. Byte slices that it yields point into buf.
func Reader(buf []byte) Coder { return Coder{buf: buf, reading: true} }

// Rereader is like Reader, but reads each list into the memory that it has, if that is enough.
func Rereader(buf []byte) Coder { return Coder{buf: buf, reading: true, reuse: true} }

// Skimmer is like Reader, but passes over every string, and so allocates nothing. It finds where fields end.
func Skimmer(buf []byte) Coder { return Coder{buf: buf, reading: true, skim: true} }

// Reading reports whether fields are being filled in.
func (c *Coder) Reading() bool { return c.reading }

// Buffer returns what has been written, or what is left to read.
func (c *Coder) Buffer() []byte { return c.buf }

// More reports whether to code a layout's optional last part: on writing if it is present, and on reading if
// input is left. So a layout on disk can gain fields, and a record that has none of them stays as it was.
func (c *Coder) More(present bool) bool {
	if c.reading {
		return len(c.buf) > 0
	}
	return present
}

// Fail marks the input as malformed.
func (c *Coder) Fail() { c.failed, c.buf = true, nil }

// Done returns ErrMalformed if a read failed or, but for the wire, input is left over.
func (c *Coder) Done() error {
	if c.failed || c.reading && !c.wire && len(c.buf) > 0 {
		return ErrMalformed
	}
	return nil
}

// Uint codes an unsigned integer.
func Uint[T ~uint8 | ~uint16 | ~uint32 | ~uint64](c *Coder, v *T) {
	if c.reading {
		*v = T(c.read(uint64(^T(0))))
	} else {
		c.write(uint64(*v))
	}
}

func (c *Coder) write(x uint64) {
	if x < 0x80 {
		c.buf = append(c.buf, byte(x))
	} else {
		c.buf = binary.AppendUvarint(c.buf, x)
	}
}

// read takes a number, which must not be above limit.
func (c *Coder) read(limit uint64) uint64 {
	if b := c.buf; len(b) > 0 && uint64(b[0]) <= min(limit, 0x7f) {
		c.buf = c.buf[1:]
		return uint64(b[0])
	}
	x, n := binary.Uvarint(c.buf)
	if n <= 0 || x > limit {
		if !c.wire || len(c.buf) > 0 {
			c.Fail()
		}
		return 0
	}
	c.buf = c.buf[n:]
	return x
}

// Int codes a signed integer.
func Int[T ~int | ~int64](c *Coder, v *T) {
	if c.reading {
		x := c.read(math.MaxUint64)
		*v = T(int64(x>>1) ^ -int64(x&1))
	} else {
		c.write(uint64(int64(*v)<<1) ^ uint64(int64(*v)>>63))
	}
}

// Bool codes a flag.
func Bool(c *Coder, v *bool) {
	switch {
	case c.reading:
		*v = c.read(math.MaxUint8) != 0
	case *v:
		c.write(1)
	default:
		c.write(0)
	}
}

// Bytes codes a byte slice.
func Bytes(c *Coder, v *[]byte) {
	n := c.length(len(*v))
	if !c.reading {
		c.buf = append(c.buf, *v...)
		return
	}
	*v, c.buf = c.buf[:n:n], c.buf[n:]
}

// String codes a string.
func String(c *Coder, v *string) {
	n := c.length(len(*v))
	if !c.reading {
		c.buf = append(c.buf, *v...)
		return
	}
	if !c.skim {
		*v = string(c.buf[:n])
	}
	c.buf = c.buf[n:]
}

// Rest codes all the remaining fields of a layout, as they are encoded.
func Rest(c *Coder, v *[]byte) {
	if c.reading {
		*v, c.buf = c.buf, nil
	} else {
		c.buf = append(c.buf, *v...)
	}
}

// Slice codes a list of at most limit items, each of at least one byte.
func Slice[T any](c *Coder, v *[]T, limit int, item func(*Coder, *T)) {
	for each := range Items(c, v, limit) {
		item(c, each)
	}
}

// Items is Slice as a loop, whose body codes each item. The Coder can then stay on the stack.
func Items[T any](c *Coder, v *[]T, limit int) iter.Seq[*T] {
	return func(yield func(*T) bool) { eachItem(c, v, limit, yield) }
}

func eachItem[T any](c *Coder, v *[]T, limit int, yield func(*T) bool) {
	n := c.length(len(*v))
	if c.reading {
		switch {
		case n > limit:
			*v = nil
			c.Fail()
		case c.reuse && n <= cap(*v):
			*v = (*v)[:n]
			clear(*v)
		case n > 0:
			*v = make([]T, n)
		default:
			*v = nil
		}
	}
	for i, more := 0, true; more && i < len(*v); i++ {
		if !c.wire {
			more = yield(&(*v)[i])
			continue
		}
		c.expectInput()
		start, rest := c.enter()
		more = yield(&(*v)[i])
		c.leave(start, rest)
	}
}

// Optional codes a value that may be absent.
func Optional[T any](c *Coder, v **T, item func(*Coder, *T)) {
	present := *v != nil
	Bool(c, &present)
	if !present {
		return
	}
	if c.reading {
		*v = new(T)
	}
	c.expectInput()
	onHeap := *c // So c can stay on the stack while the value is absent.
	Struct(&onHeap, *v, item)
	*c = onHeap
}

// length codes a count, which on reading cannot exceed the bytes left.
func (c *Coder) length(n int) int {
	if !c.reading {
		c.write(uint64(n))
		return n
	}
	x := c.read(math.MaxUint64)
	if x > uint64(len(c.buf)) {
		c.Fail()
		return 0
	}
	return int(x)
}
