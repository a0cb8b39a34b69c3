package h2

import (
	"encoding/binary"
	"strconv"
	"strings"

	"golang.org/x/net/http2/hpack"
)

// The first bits of HPACK's forms, from RFC 7541, section 6.
const (
	formIndexed   = 0x80
	formInserted  = 0x40
	formTableSize = 0x20
	formLiteral   = 0x00
	// Numbers from these on take further bytes.
	longName, longSize, longText = 0x0f, 0x1f, 0x7f

	// staticEntries come before a connection's own, and maxEntries of those keep each index to one byte.
	staticEntries, maxEntries = 61, 64
)

// A Block encodes a message's headers. Names may be in any case.
//
// Its table takes the first fields that it sees, and never evicts one. Our few headers then
// cost a short search, where hpack.Encoder hashes each several times and keeps replacing
// entries with numbers that do not recur. See journal/http2.md.
type Block struct {
	encoded []byte
	table   []entry
	// room is how many bytes the table has left.
	room    uint32
	dropped bool
}

type entry struct{ name, value string }

// Recurring adds a header that has one of a few values.
func (b *Block) Recurring(name, value string) {
	for i := range b.table {
		if e := &b.table[i]; e.name == name && e.value == value {
			b.encoded = append(b.encoded, formIndexed|b.index(i))
			return
		}
	}
	b.spell(name, value)
}

// Varying adds a header whose value is not worth remembering.
func (b *Block) Varying(name string, value []byte) {
	for i := range b.table {
		if b.table[i].name == name {
			b.encoded = appendText(append(b.encoded, formLiteral|longName, b.index(i)-longName), value)
			return
		}
	}
	b.spell(name, string(value))
}

// Number is Varying for a number.
func (b *Block) Number(name string, n uint64) {
	var digits [20]byte
	b.Varying(name, strconv.AppendUint(digits[:0], n, 10))
}

func (b *Block) index(i int) byte { return byte(staticEntries + len(b.table) - i) }

// spell sends a field in full, and puts it in the table if there is room.
func (b *Block) spell(name, value string) {
	form, lower := byte(formLiteral), strings.ToLower(name)
	if size := (hpack.HeaderField{Name: lower, Value: value}).Size(); size <= b.room && len(b.table) < maxEntries {
		form, b.room, b.table = formInserted, b.room-size, append(b.table, entry{name, value})
	}
	b.encoded = appendText(appendText(append(b.encoded, form), lower), value)
}

func appendText[T string | []byte](b []byte, text T) []byte {
	b = append(b, byte(min(len(text), longText)))
	if len(text) >= longText {
		b = binary.AppendUvarint(b, uint64(len(text)-longText))
	}
	return append(b, text...)
}

// dropTable does without one from the next message on, for a peer that wants it smaller than usual.
func (b *Block) dropTable() {
	if !b.dropped {
		*b = Block{encoded: []byte{formTableSize}, dropped: true}
	}
}

func (b *Block) take() (encoded []byte) {
	encoded, b.encoded = b.encoded, b.encoded[:0]
	return encoded
}
