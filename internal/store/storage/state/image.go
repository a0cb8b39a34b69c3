package state

import (
	"bytes"
	"math/bits"
	"sync/atomic"

	"github.com/ferrowise/cellgate/internal/sys/prefetch"
	"github.com/ferrowise/cellgate/kv"
)

const (
	// An image is made with up to bucketKeys in a bucket on average.
	bucketKeys = 4
	spanBytes  = 8
	// It has this share of its size to spare, for buckets that change size.
	spareShare = 8
)

// image is all of a database's resident keys with their values, packed by hash.
// It answers in two fetches from memory what takes Pebble some forty, also when the key is absent.
//
// A flush updates it while it is being read, with no lock. That is safe because reads find the very keys
// that it changes in the frozen buffer, and do not look here.
type image struct {
	// spans has where each bucket begins in pairs, above where it ends.
	spans []atomic.Uint64
	// pairs is free from used on. A bucket that changes size moves there.
	pairs kv.Changes
	used  int
}

// newImage packs so many pairs, whose keys differ.
func newImage(pairs kv.Changes, keys int) *image {
	m := &image{
		spans: make([]atomic.Uint64, 1<<bits.Len(uint(keys/bucketKeys))),
		pairs: make(kv.Changes, len(pairs)+len(pairs)/spareShare), used: len(pairs),
	}
	starts := make([]int, len(m.spans)+1)
	for rest := pairs; len(rest) > 0; {
		key, _, next := rest.Cut()
		starts[m.bucketOf(hashOf(key))] += len(rest) - len(next)
		rest = next
	}
	for i := range m.spans {
		starts[i+1] += starts[i]
	}
	// Each start now stands at its bucket's end, and falls as the bucket fills.
	for rest := pairs; len(rest) > 0; {
		key, _, next := rest.Cut()
		start, size := &starts[m.bucketOf(hashOf(key))], len(rest)-len(next)
		*start -= size
		copy(m.pairs[*start:], rest[:size])
		rest = next
	}
	for i := range m.spans {
		m.setSpan(i, starts[i], starts[i+1])
	}
	return m
}

func (m *image) setSpan(i, start, end int) { m.spans[i].Store(uint64(start)<<32 | uint64(end)) }
func (m *image) bucketOf(hash uint32) int  { return int(hash) & (len(m.spans) - 1) }
func (m *image) bytes() int64              { return int64(len(m.pairs) + spanBytes*len(m.spans)) }

func (m *image) bucket(i int) kv.Changes {
	span := m.spans[i].Load()
	return m.pairs[span>>32 : uint32(span)]
}

func (m *image) get(key []byte, hash uint32) []byte {
	for pairs := m.bucket(m.bucketOf(hash)); len(pairs) > 0; {
		k, value, rest := pairs.Cut()
		if bytes.Equal(k, key) {
			return value
		}
		pairs = rest
	}
	return nil
}

// update makes changes to different keys, in time that depends only on their number. Once the
// spare room is used up, it returns a new image instead.
func (m *image) update(changes kv.Changes) *image {
	for rest := changes; len(rest) > 0; {
		var group [groupChanges]pair
		var buckets [groupChanges]int
		n := 0
		for ; n < len(group) && len(rest) > 0; n++ {
			group[n].key, group[n].value, rest = rest.Cut()
			buckets[n] = m.bucketOf(hashOf(group[n].key))
			prefetch.Value(&m.spans[buckets[n]])
		}
		for _, i := range buckets[:n] {
			prefetch.Bytes(m.bucket(i))
		}
		for i, p := range group[:n] {
			if !m.put(buckets[i], p) {
				return m.repack(changes)
			}
		}
	}
	return m
}

// put reports whether there was room.
func (m *image) put(i int, p pair) bool {
	before, after := m.bucket(i), kv.Changes(nil)
	for rest := before; len(rest) > 0; {
		key, value, next := rest.Cut()
		if bytes.Equal(key, p.key) {
			if len(value) == len(p.value) {
				copy(value, p.value)
				return true
			}
			before, after = before[:len(before)-len(rest)], next
			break
		}
		rest = next
	}
	moved := append(append(m.pairs[m.used:m.used], before...), after...)
	if len(p.value) > 0 {
		moved = moved.Add(p.key, p.value)
	}
	if m.used+len(moved) > len(m.pairs) {
		return false
	}
	m.setSpan(i, m.used, m.used+len(moved))
	m.used += len(moved)
	return true
}

// repack returns a new image with the changes made.
func (m *image) repack(changes kv.Changes) *image {
	var changed buffer
	_ = changes.Each(func(key, value []byte) { changed.add([]change{changeOf(pair{key, value})}, nil) })
	pairs, keys := make(kv.Changes, 0, m.used+len(changes)), 0
	keep := func(key, value []byte) {
		if len(value) > 0 {
			pairs, keys = pairs.Add(key, value), keys+1
		}
	}
	_ = changes.Each(keep) // Add wrote these, and those below.
	for i := range m.spans {
		_ = m.bucket(i).Each(func(key, value []byte) {
			if _, found := changed.get(key, hashOf(key)); !found {
				keep(key, value)
			}
		})
	}
	return newImage(pairs, keys)
}
