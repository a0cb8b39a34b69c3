package cold

import (
	"encoding/binary"
	"slices"

	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/store/storage/cold/index"
)

// This file has what is inside each kind of block. The package's comment shows the layouts.

// object is a manifest or a part.
type object struct {
	size int
	hash hash
}

func codeLength(c *codec.Coder, length *int) {
	n := uint32(*length)
	codec.Uint(c, &n)
	if n == 0 || n > maxObjectBytes {
		c.Fail()
	} else if c.Reading() {
		*length = int(n)
	}
}

func (o *object) code(c *codec.Coder) {
	codeLength(c, &o.size)
	codeArray(c, o.hash[:])
}

// code leaves out the offset, which follows from the lengths.
func (b *block) code(c *codec.Coder) {
	codeLength(c, &b.length)
	codeArray(c, b.hash[:])
}

// part is an item of a manifest. The first has number 1.
type part struct {
	number int
	end    []byte
	object
	directory, fingerprints block
	// local is where its directory lies in the volume's local file.
	local int
}

func (p *part) code(c *codec.Coder) {
	codec.Bytes(c, &p.end)
	p.object.code(c)
	p.directory.code(c)
	p.fingerprints.code(c)
}

func parseManifest(v *Volume, plain []byte) (parts []part, err error) {
	c, local := codec.Reader(plain), v.manifest.size
	for len(c.Buffer()) > 0 {
		p := part{number: len(parts) + 1, local: local}
		p.code(&c)
		p.fingerprints.offset = p.size - p.fingerprints.length
		p.directory.offset = p.fingerprints.offset - p.directory.length
		if p.directory.offset < headerBytes {
			return nil, errMalformed
		}
		parts, local = append(parts, p), local+p.directory.length
	}
	if c.Done() != nil {
		return nil, errMalformed
	}
	return parts, nil
}

// rowBlock is an item of a directory.
type rowBlock struct {
	end []byte
	block
}

func (b *rowBlock) code(c *codec.Coder) {
	codec.Bytes(c, &b.end)
	b.block.code(c)
}

// eachBlock visits a part's directory until visit returns false.
func eachBlock(p *part, directory []byte, visit func(rowBlock) bool) error {
	c, offset := codec.Reader(directory), headerBytes
	for len(c.Buffer()) > 0 {
		b := rowBlock{block: block{offset: offset}}
		b.code(&c)
		offset += b.length
		if len(c.Buffer()) == 0 && (c.Done() != nil || offset != p.directory.offset) || offset > p.directory.offset {
			return errMalformed
		} else if !visit(b) {
			break
		}
	}
	if offset == headerBytes {
		return errMalformed
	}
	return nil
}

type row struct {
	key, value []byte
	// source is the volume from which the row was carried, or zero.
	source uint32
}

func (r row) clone() row {
	both := slices.Concat(r.key, r.value)
	return row{both[:len(r.key):len(r.key)], both[len(r.key):], r.source}
}

// rowHead is what a block says of a row, apart from its bytes.
type rowHead struct{ shared, keyBytes, source, valueBytes uint32 }

func (h *rowHead) code(c *codec.Coder) {
	codec.Uint(c, &h.shared)
	codec.Uint(c, &h.keyBytes)
	codec.Uint(c, &h.source)
	codec.Uint(c, &h.valueBytes)
}

// columns is a block of rows. Like bytes lie together, which compresses better.
type columns struct{ heads, keys, values []byte }

func (b *columns) code(c *codec.Coder) {
	codec.Bytes(c, &b.heads)
	codec.Bytes(c, &b.keys)
	codec.Rest(c, &b.values)
}

func (b *columns) size() int { return len(b.heads) + len(b.keys) + len(b.values) }

// add takes the key before the row's.
func (b *columns) add(r row, last []byte) {
	shared := 0
	if b.size() > 0 {
		shared = sharedBytes(last, r.key)
	}
	c := codec.Writer(b.heads)
	(&rowHead{uint32(shared), uint32(len(r.key) - shared), r.source, uint32(len(r.value))}).code(&c)
	*b = columns{c.Buffer(), append(b.keys, r.key[shared:]...), append(b.values, r.value...)}
}

// take returns the block, and leaves it empty.
func (b *columns) take() []byte {
	c := codec.Writer(make([]byte, 0, b.size()+2*binary.MaxVarintLen32))
	b.code(&c)
	*b = columns{b.heads[:0], b.keys[:0], b.values[:0]}
	return c.Buffer()
}

// eachRow visits a block's rows, of which it has at least one. Each is valid only during its visit.
func eachRow(plain []byte, visit func(row)) error {
	var b columns
	c, key := codec.Reader(plain), make([]byte, 0, 128)
	b.code(&c)
	for c = codec.Reader(b.heads); ; {
		var h rowHead
		h.code(&c)
		last := len(c.Buffer()) == 0
		if last && c.Done() != nil || int(h.shared) > len(key) || h.keyBytes == 0 || int(h.keyBytes) > len(b.keys) || int(h.valueBytes) > len(b.values) {
			return errMalformed
		}
		key = append(key[:h.shared], b.keys[:h.keyBytes]...)
		visit(row{key, b.values[:h.valueBytes], h.source})
		b.keys, b.values = b.keys[h.keyBytes:], b.values[h.valueBytes:]
		if last {
			return nil
		}
	}
}

func appendEntry(plain []byte, f index.Fingerprint, removes uint32) []byte {
	return binary.AppendUvarint(byteOrder.AppendUint64(plain, uint64(f)), uint64(removes))
}

// eachEntry visits a block of fingerprints, of the volume that gets a number.
func eachEntry(plain []byte, number uint32, visit func(index.Entry) error) error {
	for len(plain) > 0 {
		removes, n := binary.Uvarint(plain[min(8, len(plain)):])
		if n <= 0 || removes >= uint64(number) {
			return errMalformed
		}
		e := index.Entry{Fingerprint: index.Fingerprint(byteOrder.Uint64(plain)), Volume: number}
		if removes != 0 {
			e.Volume, e.Removes = uint32(removes), true
		}
		if err := visit(e); err != nil {
			return err
		}
		plain = plain[8+n:]
	}
	return nil
}
