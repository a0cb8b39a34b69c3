package record

import "math/bits"

// Order is the way in which the numbers in some keys sort. It is the mask on each of their bytes.
type Order byte

// The orders.
const (
	Ascending  Order = 0
	Descending Order = 0xff
)

// Append appends a length and that many big-endian bytes, which sort as
// the numbers do and take 2 bytes for a small one instead of 8.
func (o Order) Append(key []byte, x uint64) []byte {
	n := (bits.Len64(x) + 7) / 8
	key = append(key, byte(n)^byte(o))
	for i := n - 1; i >= 0; i-- {
		key = append(key, byte(x>>(8*i))^byte(o))
	}
	return key
}

// Cut reads what Append wrote. It returns 0 if it cannot.
func (o Order) Cut(key []byte) (x uint64, rest []byte) {
	if len(key) == 0 {
		return 0, nil
	}
	n := int(key[0] ^ byte(o))
	if n > 8 || n >= len(key) {
		return 0, nil
	}
	for _, b := range key[1 : 1+n] {
		x = x<<8 | uint64(b^byte(o))
	}
	return x, key[1+n:]
}
