package cold

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"strings"

	"github.com/ferrowise/cellgate/internal/store/storage/cold/index"
)

// groups divides the keys that differ only in their last byte. Each has at least 19, so 20 in a row meet at most two.
const groups = 13

// Keying says how a cell's keys get their fingerprints. With another, every cold key would be absent, so each volume has a check of it.
type Keying struct {
	// Secret is random, so that no caller can choose keys that match. It never changes.
	Secret [16]byte
	// Numbered lists the tables whose rows are found in groups. A table joins it before its first row goes cold, or never.
	// A new row often joins a cold group, so list only tables whose new rows need no lookup.
	Numbered string
	// blurred bits are left out of fingerprints. Tests set them, to make keys match.
	blurred uint64
}

func (k *Keying) isNumbered(table byte) bool { return strings.IndexByte(k.Numbered, table) >= 0 }

// Grouped reports whether a key has one fingerprint with its neighbours.
func (k *Keying) Grouped(key []byte) bool { return len(key) > 1 && k.isNumbered(key[0]) }

func groupOf(last byte) int { return int(last) * groups >> 8 }

// groupStart returns a group's least last byte.
func groupStart(group int) int { return (group<<8 + groups - 1) / groups }

// fingerprint hashes the secret and the key, or the least key of its group.
func (k *Keying) fingerprint(key []byte) index.Fingerprint {
	text := append(append(make([]byte, 0, 128), k.Secret[:]...), key...)
	if k.Grouped(key) {
		text[len(text)-1] = byte(groupStart(groupOf(key[len(key)-1])))
	}
	sum := sha256.Sum256(text)
	return index.Fingerprint(byteOrder.Uint64(sum[:]) &^ k.blurred)
}

// check is the fingerprint of a key that no row has.
func (k *Keying) check() uint64 { return uint64(k.fingerprint(nil)) }

func (k *Keying) sameGroup(a, b []byte) bool {
	last := len(a) - 1
	return len(a) == len(b) && k.Grouped(a) && groupOf(a[last]) == groupOf(b[last]) && bytes.Equal(a[:last], b[:last])
}

// span is the keys from from up to, but not including, to.
type span struct{ from, to []byte }

func (s span) has(key []byte) bool {
	return bytes.Compare(s.from, key) <= 0 && bytes.Compare(key, s.to) < 0
}

// above returns the least key that is above another.
func above(key []byte) []byte { return append(slices.Clip(key), 0) }

// groupSpan returns the span of a grouped key's group. That has longer keys too, which belong to other groups.
func groupSpan(key []byte) span {
	stem, group := slices.Clip(key[:len(key)-1]), groupOf(key[len(key)-1])
	return span{append(stem, byte(groupStart(group))), append(stem, byte(groupStart(group+1)-1), 0)}
}

func sharedBytes(a, b []byte) (n int) {
	for n < min(len(a), len(b)) && a[n] == b[n] {
		n++
	}
	return n
}
