package replica

import (
	"bytes"
	"encoding/binary"
	"math/bits"

	"github.com/cespare/xxhash/v2"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/kv"
)

// A pending starts with room for leastPending changes. Room for more than keptPending is given up once it is empty.
const leastPending, keptPending = 16, 256

// pending holds the changes of the entries that are not yet applied. The zero value is empty.
//
// It is a ring with a chained hash index, and not a map. Changes leave in the order that they came, and few
// are ever read, so it copies no key and removes a change without looking it up (journal/cost-of-checks.md).
type pending struct {
	// hash is the driver's, whose secret keeps callers from choosing keys that collide. No result depends
	// on it. If it is nil, as in the simulator, one without a secret is used.
	hash func(key []byte) uint64
	// Changes are numbered from 1. Those above dropped, through last, are in the ring.
	dropped, last uint64
	// ring and heads have the same length, a power of two.
	ring []change
	// heads leads to each bucket's newest change, which may have been dropped.
	heads []link
}

// link is a change's number, above a bit for the hash of each key from there on. So a search for an absent key seldom fetches a change.
type link uint64

const linkBits = 16

func (l link) number() uint64 { return uint64(l >> linkBits) }

// change is a key's value, nil if deleted, and the entry that set it.
type change struct {
	key, value []byte
	// start has the key's first bytes, so that a search of a range need not fetch most keys.
	start    uint64
	position cell.Position
	// older leads to the bucket's previous change.
	older link
}

// startOf returns a number that never falls as keys rise.
func startOf(key []byte) uint64 {
	var start [8]byte
	if len(key) >= len(start) {
		return binary.BigEndian.Uint64(key)
	}
	copy(start[:], key)
	return binary.BigEndian.Uint64(start[:])
}

func (p *pending) at(number uint64) *change { return &p.ring[number&uint64(len(p.ring)-1)] }

// head returns a key's bucket, and its bit in a link.
func (p *pending) head(key []byte) (head *link, bit link) {
	hash := p.hash
	if hash == nil {
		hash = xxhash.Sum64
	}
	sum := hash(key)
	return &p.heads[sum&uint64(len(p.heads)-1)], 1 << (sum >> 32 % linkBits)
}

// put keeps both slices. Positions must not fall from one call to the next.
func (p *pending) put(key, value []byte, position cell.Position) {
	p.reserve(1)
	if len(value) == 0 {
		value = nil
	}
	head, seen := p.head(key)
	if head.number() > p.dropped {
		seen |= *head % (1 << linkBits)
	}
	p.last++
	*p.at(p.last), *head = change{key, value, startOf(key), position, *head}, link(p.last)<<linkBits|seen
}

// reserve makes room for n more changes.
func (p *pending) reserve(n int) {
	if need := int(p.last-p.dropped) + n; need > len(p.ring) {
		p.grow(need)
	}
}

// reserveFor makes room for a long list at once, which halves the memory and the hashing.
func (p *pending) reserveFor(changes kv.Changes) {
	if len(changes) > maxSharedBytes {
		n := 0
		_ = changes.Each(func(_, _ []byte) { n++ }) // Whoever puts them meets any error.
		p.reserve(n)
	}
}

func (p *pending) grow(need int) {
	old, size := *p, max(1<<bits.Len(uint(need-1)), leastPending)
	*p = pending{hash: p.hash, ring: make([]change, size), heads: make([]link, size)}
	for c := range old.all {
		p.put(c.key, c.value, c.position)
	}
}

// get returns a key's newest value.
func (p *pending) get(key []byte) (value []byte, found bool) {
	if c := p.find(key); c != nil {
		return c.value, true
	}
	return nil, false
}

// find returns a key's newest change, or nil.
func (p *pending) find(key []byte) *change {
	if p.last == p.dropped {
		return nil
	}
	head, bit := p.head(key)
	for next := *head; next&bit != 0 && next.number() > p.dropped; {
		c := p.at(next.number())
		if bytes.Equal(c.key, key) {
			return c
		}
		next = c.older
	}
	return nil
}

// anyBetween reports whether a change is to a key from from up to to.
func (p *pending) anyBetween(from, to []byte) bool {
	least, greatest := startOf(from), startOf(to)
	for c := range p.all {
		if least <= c.start && c.start <= greatest && bytes.Compare(from, c.key) <= 0 && bytes.Compare(c.key, to) < 0 {
			return true
		}
	}
	return false
}

// all yields the changes from the oldest, with those that have been replaced.
func (p *pending) all(yield func(*change) bool) {
	for number := p.dropped + 1; number <= p.last; number++ {
		if !yield(p.at(number)) {
			return
		}
	}
}

// dropThrough removes the changes that were made at or beneath a position.
func (p *pending) dropThrough(position cell.Position) {
	for p.dropped < p.last && p.at(p.dropped+1).position <= position {
		p.dropped++
		*p.at(p.dropped) = change{}
	}
	if p.dropped == p.last && len(p.ring) > keptPending {
		*p = pending{hash: p.hash}
	}
}

// dropNewest takes back the changes of the newest entry, which is at a position.
func (p *pending) dropNewest(position cell.Position) {
	for p.len() > 0 && p.at(p.last).position == position {
		p.dropLast()
	}
}

func (p *pending) dropLast() {
	c := p.at(p.last)
	head, _ := p.head(c.key)
	*head, *c = c.older, change{}
	p.last--
}

func (p *pending) len() uint64 { return p.last - p.dropped }
