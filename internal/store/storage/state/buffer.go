package state

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/maphash"
	"slices"

	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/internal/sys/prefetch"
	"github.com/ferrowise/cellgate/kv"
)

const (
	pageBits    = 14
	pageBytes   = 1 << pageBits
	slotBytes   = 8
	paritySlots = 64
	// groupChanges is how many changes have their slots fetched from memory together.
	groupChanges = 32
	// typicalChangeBytes is what is fetched of a page for each.
	typicalChangeBytes = 48
	// leadShift places a key's first byte in its hash.
	leadShift = 24
)

var hashSeed = maphash.MakeSeed()

// hashOf keeps the key's first byte above its hash, so that a scan can pass over
// other tables' keys without fetching them.
func hashOf(key []byte) uint32 {
	return lead(key)<<leadShift | uint32(maphash.Bytes(hashSeed, key))&(1<<leadShift-1)
}

func lead(key []byte) uint32 {
	if len(key) == 0 {
		return 0
	}
	return uint32(key[0])
}

// pair is a key and its value, in its stored form. An empty value is a delete.
type pair struct{ key, value []byte }

// sum is a pair's part in the sum of a set of changes, which their order does not affect.
func (p pair) sum() uint32 {
	if len(p.value) == 0 {
		return uint32(maphash.Bytes(hashSeed, p.key))
	}
	return checksumOf(p.value)
}

// change is a row on its way into a buffer. An empty value is a delete, and has no checksum.
type change struct {
	key, value []byte
	checksum   uint32
	// hash is hashOf the key. id is for the index of checksums, which sets it.
	hash uint32
	id   keyID
}

// changeOf takes a pair apart.
func changeOf(p pair) change {
	return change{key: p.key, value: p.value[:max(len(p.value)-integrity.ChecksumBytes, 0)], checksum: checksumOf(p.value), hash: hashOf(p.key)}
}

// storedBytes is the length of its value in the stored form.
func (c *change) storedBytes() int {
	if len(c.value) == 0 {
		return 0
	}
	return len(c.value) + integrity.ChecksumBytes
}

// sum is that of the pair which it becomes.
func (c *change) sum() uint32 {
	if len(c.value) == 0 {
		return pair{key: c.key}.sum()
	}
	return c.checksum
}

// buffer holds changes that are not yet in a table. It is a hash table and not a
// skip list, because nearly every key is written and flushed without being read
// in order. A miss costs one fetch from memory and a hit two, and there are few
// pointers for the collector to trace. A nil buffer is empty.
type buffer struct {
	// pages hold changes as they came. One that has been replaced stays there.
	pages []kv.Changes
	// highest has, for each page but the last, the address of each table's highest key in it or before it.
	highest [][]uint32
	// table is open-addressed. A slot holds a hash above a change's address plus one.
	table []uint64
	keys  int
	bytes int64
	// parities has the exclusive or of each paritySlots of the table. It shows a slot that was lost, which would hide a row.
	parities []uint64
	// sum adds up pair.sum of the changes, as they come. A flush must find the same.
	sum uint32
	// trail tells of the entries in the buffer.
	trail trail
	// cuts has the ends of periods among them, or else at most one other cut.
	cuts []*cut
	// fixed is the least address since the last of those ends. superseded has the slots of the changes before it that one after it has replaced.
	fixed      int
	superseded []uint64
}

func addressOf(slot uint64) int { return int(uint32(slot) - 1) }

func (b *buffer) read(slot uint64) pair {
	at := uint32(slot) - 1
	key, value, _ := b.pages[at>>pageBits][at%pageBytes:].Cut()
	return pair{key, value}
}

func (b *buffer) write(c *change) (at uint32) {
	last, size := len(b.pages)-1, len(c.key)+c.storedBytes()+2*binary.MaxVarintLen32
	if last < 0 || len(b.pages[last])+size > pageBytes {
		if last >= 0 {
			b.closePage()
		}
		size = max(pageBytes, size)
		b.pages = append(b.pages, make([]byte, 0, size))
		b.bytes += int64(size)
		last++
	}
	at = uint32(last<<pageBits | len(b.pages[last]))
	b.pages[last] = addRow(b.pages[last], c.key, c.value, uint64(c.checksum))
	return at
}

// slot returns the place in the table of the key's slot, or of the empty one where it belongs.
func (b *buffer) slot(key []byte, hash uint32) uint32 {
	mask := uint32(len(b.table) - 1)
	for i := hash & mask; ; i = (i + 1) & mask {
		s := b.table[i]
		if s == 0 || uint32(s>>32) == hash && bytes.Equal(b.read(s).key, key) {
			return i
		}
	}
}

func (b *buffer) setSlot(i uint32, s uint64) {
	b.parities[i/paritySlots] ^= b.table[i] ^ s
	b.table[i] = s
}

// get returns a key's value, which is empty if it was deleted.
func (b *buffer) get(key []byte, hash uint32) (value []byte, found bool) {
	if b == nil || b.keys == 0 {
		return nil, false
	}
	s := b.table[b.slot(key, hash)]
	if s == 0 {
		return nil, false
	}
	return b.read(s).value, true
}

// checkSearch makes sure that the search for a hash has passed no slot and no key that has gone wrong.
func (b *buffer) checkSearch(hash uint32) error {
	if b == nil || b.keys == 0 {
		return nil
	}
	mask := len(b.table) - 1
	for i := int(hash) & mask; ; i = (i + 1) & mask {
		parity := b.parities[i/paritySlots]
		for _, s := range b.table[i-i%paritySlots:][:paritySlots] {
			parity ^= s
		}
		switch s := b.table[i]; {
		case parity != 0:
			return errBuffer
		case s == 0:
			return nil
		case uint32(s>>32) == hash:
			p := b.read(s)
			if _, err := openRow(p.key, p.value); err != nil {
				return err
			}
		}
	}
}

var errBuffer = fmt.Errorf("%w: its write buffer does not hold what was put there", integrity.ErrWrong)

// add takes the changes of some entries, and the stamp after each entry. A slot is seldom in the processor's cache, nor is
// the change that it leads to. So it fetches them a group at a time, which makes the waits for memory overlap.
func (b *buffer) add(rows []change, stamps []byte) {
	b.trail.stamps = append(b.trail.stamps, stamps...)
	b.bytes += int64(len(stamps))
	for len(rows) > 0 {
		group := rows[:min(len(rows), groupChanges)]
		rows = rows[len(group):]
		for 3*(b.keys+len(group)) > 2*len(b.table) {
			b.grow()
		}
		b.prefetchSlots(rows)
		for i := range group {
			b.prefetchChange(group[i].hash)
		}
		for i := range group {
			b.put(&group[i])
		}
	}
}

// prefetchSlots fetches the slots of the first group of rows, and the memory that they will fill.
func (b *buffer) prefetchSlots(rows []change) {
	if b == nil || b.keys == 0 {
		return
	}
	rows = rows[:min(len(rows), groupChanges)]
	for i := range rows {
		prefetch.Value(b.firstSlot(rows[i].hash))
		prefetch.Value(&b.parities[int(rows[i].hash)&(len(b.table)-1)/paritySlots])
	}
	page := b.pages[len(b.pages)-1]
	prefetch.Bytes(page[len(page):min(cap(page), len(page)+len(rows)*typicalChangeBytes)])
}

// each visits the changes to some tables, in no order.
func (b *buffer) each(wanted func(table byte) bool, visit func(key, stored []byte)) {
	for i := 0; b != nil && i < len(b.table); i++ {
		if table := byte(b.table[i] >> (32 + leadShift)); b.table[i] != 0 && wanted(table) {
			p := b.read(b.table[i])
			visit(p.key, p.value)
		}
	}
}

// firstSlot is where the search for a hash begins. The table must not be empty.
func (b *buffer) firstSlot(hash uint32) *uint64 { return &b.table[int(hash)&(len(b.table)-1)] }

// prefetchChange fetches the first change with a hash, and reports whether there is one.
func (b *buffer) prefetchChange(hash uint32) bool {
	mask := uint32(len(b.table) - 1)
	for i := hash & mask; b.table[i] != 0; i = (i + 1) & mask {
		if slot := b.table[i]; uint32(slot>>32) == hash {
			at := uint32(slot) - 1
			change := b.pages[at>>pageBits][at%pageBytes:]
			prefetch.Bytes(change[:min(len(change), typicalChangeBytes)])
			return true
		}
	}
	return false
}

func (b *buffer) put(c *change) {
	i := b.slot(c.key, c.hash)
	b.sum += c.sum()
	if b.table[i] == 0 {
		b.keys++
	} else {
		old := b.read(b.table[i])
		b.sum -= old.sum()
		if addressOf(b.table[i]) < b.fixed {
			b.superseded, b.bytes = append(b.superseded, b.table[i]), b.bytes+slotBytes
		} else if len(old.value) == c.storedBytes() { // So a hot account's balance does not fill the buffer.
			if n := copy(old.value, c.value); n > 0 {
				byteOrder.PutUint32(old.value[n:], c.checksum)
			}
			return
		}
	}
	b.setSlot(i, uint64(c.hash)<<32|uint64(b.write(c)+1))
}

func (b *buffer) grow() {
	old := b.table
	var lost uint64 // A slot that has been lost must still show afterwards, wherever it would now lie.
	for _, s := range b.parities {
		lost ^= s
	}
	for _, s := range old {
		lost ^= s
	}
	b.table = make([]uint64, max(paritySlots, 2*len(old)))
	b.parities = slices.Repeat([]uint64{lost}, len(b.table)/paritySlots)
	b.bytes += int64(len(b.table)-len(old)) * slotBytes
	mask := uint32(len(b.table) - 1)
	for _, s := range old {
		if s == 0 {
			continue
		}
		i := uint32(s>>32) & mask
		for b.table[i] != 0 {
			i = (i + 1) & mask
		}
		b.setSlot(i, s)
	}
}

// sampleShare is how many of a buffer's keys each one in a sample stands for.
const sampleShare = 64

// narrow returns a key above from, and no greater than to, with roughly so many of the buffer's keys between.
func (b *buffer) narrow(from, to []byte, keys int) []byte {
	if b == nil || b.keys <= keys {
		return to
	}
	var sample [][]byte
	for _, s := range b.table[:len(b.table)/sampleShare] { // Its order is that of the hashes.
		if s == 0 {
			continue
		}
		if key := b.read(s).key; bytes.Compare(key, from) > 0 && bytes.Compare(key, to) < 0 {
			sample = append(sample, key)
		}
	}
	if len(sample) <= keys/sampleShare {
		return to
	}
	slices.SortFunc(sample, bytes.Compare)
	return sample[keys/sampleShare]
}

// eachSorted gives put all the changes in order of key, each with its slot. It checks that they are those that
// were buffered, if put checks each one's checksum. It does not change the buffer, so a flush can call it while that is being read.
func (b *buffer) eachSorted(put func(p pair, slot uint64) error) error {
	var sum uint32
	var last []byte
	keys := b.sort(b.table)
	for i, k := range keys {
		p := b.readAt(keys, i)
		if bytes.Compare(p.key, last) <= 0 || p.key[0] < integrity.FirstTable {
			return errBuffer
		}
		last = p.key
		sum += p.sum()
		if err := put(p, k.slot); err != nil {
			return err
		}
	}
	if sum != b.sum {
		return errBuffer
	}
	return nil
}
