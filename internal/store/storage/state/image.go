package state

import (
	"bytes"
	"math/bits"

	"github.com/ferrowise/cellgate/kv"
)

const (
	// An image is made with up to bucketKeys in a bucket on average, and made
	// again once that has doubled.
	bucketKeys = 4
	startBytes = 4
)

// image is all of a database's resident keys with their values, packed by hash.
// It answers in two fetches from memory what takes Pebble some forty, also when
// the key is absent, and costs 3 or 4 bytes a key beyond the data. It never changes.
type image struct {
	// starts has where each bucket begins in pairs, and then where the last ends.
	starts []uint32
	pairs  kv.Changes
	keys   int
}

// newImage packs so many pairs, whose keys differ.
func newImage(pairs kv.Changes, keys int) *image {
	return pack(pairs, 1<<bits.Len(uint(keys/bucketKeys)))
}

// pack sorts pairs into a number of buckets, which is a power of two.
func pack(pairs kv.Changes, buckets int) *image {
	m := &image{starts: make([]uint32, buckets+1), pairs: make(kv.Changes, len(pairs))}
	for rest := pairs; len(rest) > 0; m.keys++ {
		key, _, next := rest.Cut()
		m.starts[m.bucketOf(hashOf(key))] += uint32(len(rest) - len(next))
		rest = next
	}
	for i := range buckets {
		m.starts[i+1] += m.starts[i]
	}
	// Each start now stands at its bucket's end, and falls as the bucket fills.
	for rest := pairs; len(rest) > 0; {
		key, _, next := rest.Cut()
		start, size := &m.starts[m.bucketOf(hashOf(key))], len(rest)-len(next)
		*start -= uint32(size)
		copy(m.pairs[*start:], rest[:size])
		rest = next
	}
	return m
}

func (m *image) buckets() int             { return len(m.starts) - 1 }
func (m *image) bucketOf(hash uint32) int { return int(hash) & (m.buckets() - 1) }
func (m *image) bucket(i int) kv.Changes  { return m.pairs[m.starts[i]:m.starts[i+1]] }
func (m *image) bytes() int64             { return int64(cap(m.pairs) + startBytes*len(m.starts)) }

func (m *image) get(key []byte, hash uint32) []byte {
	value, _ := find(m.bucket(m.bucketOf(hash)), key)
	return value
}

func find(pairs kv.Changes, key []byte) (value []byte, found bool) {
	for len(pairs) > 0 {
		var k []byte
		k, value, pairs = pairs.Cut()
		if bytes.Equal(k, key) {
			return value, true
		}
	}
	return nil, false
}

// with returns the image after changes to different keys. Most buckets have
// none, and are copied whole.
func (m *image) with(changes kv.Changes) *image {
	news := pack(changes, m.buckets())
	next := &image{starts: make([]uint32, len(m.starts)), keys: m.keys}
	next.pairs = make(kv.Changes, 0, len(m.pairs)+len(changes))
	for i := range m.buckets() {
		next.merge(m.bucket(i), news.bucket(i))
		next.starts[i+1] = uint32(len(next.pairs))
	}
	if next.keys > 2*bucketKeys*next.buckets() {
		return newImage(next.pairs, next.keys)
	}
	return next
}

// merge appends a bucket as it is after changes.
func (m *image) merge(old, changes kv.Changes) {
	if len(changes) == 0 {
		m.pairs = append(m.pairs, old...)
		return
	}
	var key, value []byte
	for len(old) > 0 {
		key, value, old = old.Cut()
		if _, changed := find(changes, key); changed {
			m.keys--
		} else {
			m.pairs = m.pairs.Add(key, value)
		}
	}
	for len(changes) > 0 {
		key, value, changes = changes.Cut()
		if len(value) > 0 {
			m.pairs = m.pairs.Add(key, value)
			m.keys++
		}
	}
}
