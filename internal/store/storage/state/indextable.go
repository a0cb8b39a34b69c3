package state

import "github.com/ferrowise/cellgate/internal/sys/prefetch"

// indexRowBytes is about what a row costs in a tableIndex: a slot of 12 bytes, in a table that is from a half to three quarters full.
const indexRowBytes = 20

// tableIndex has the checksum of each of a table's rows. It is open-addressed, and not a Go map, so that a
// lookup is one fetch from memory, whose address is known beforehand. The zero value can only be read.
type tableIndex struct {
	slots []indexSlot
	rows  int
	// sum adds the checksums up. A checksum is the low half of a row's hash, so this is the low half of the table's digest.
	sum uint32
}

// indexSlot is free if its id is zero.
type indexSlot struct {
	id       keyID
	checksum uint32
}

// keyID is a key's hash, in halves so that a slot needs no padding. Two keys of a table of a million
// share one in one load of 30 million. That copy then stands down, and is refilled.
type keyID struct{ low, high uint32 }

func newTableIndex() tableIndex { return tableIndex{slots: make([]indexSlot, 8)} }

func (t *tableIndex) bytes() int64 { return int64(t.rows) * indexRowBytes }

// first is where the search for an id begins.
func (t *tableIndex) first(id keyID) int { return int(uint64(id.high) * uint64(len(t.slots)) >> 32) }

func (t *tableIndex) next(i int) int {
	if i+1 == len(t.slots) {
		return 0
	}
	return i + 1
}

// find returns an id's slot, or the free one where it belongs.
func (t *tableIndex) find(id keyID) int {
	i := t.first(id)
	for t.slots[i].id != id && t.slots[i].id != (keyID{}) {
		i = t.next(i)
	}
	return i
}

func (t *tableIndex) prefetch(id keyID) {
	if t.slots != nil {
		prefetch.Value(&t.slots[t.first(id)])
	}
}

func (t *tableIndex) get(id keyID) (checksum uint32, exists bool) {
	if t.slots == nil {
		return 0, false
	}
	slot := t.slots[t.find(id)]
	return slot.checksum, slot.id == id
}

func (t *tableIndex) put(id keyID, checksum uint32) {
	slot := &t.slots[t.find(id)]
	if slot.id != id {
		t.rows++
	}
	t.sum += checksum - slot.checksum
	*slot = indexSlot{id, checksum}
	if old := t.slots; 4*t.rows > 3*len(old) {
		t.slots = make([]indexSlot, 2*t.rows)
		for _, slot := range old {
			if slot.id != (keyID{}) {
				t.slots[t.find(slot.id)] = slot
			}
		}
	}
}

// remove leaves no tombstone: it moves back each later slot whose search would end at the gap.
func (t *tableIndex) remove(id keyID) {
	i := t.find(id)
	if t.slots[i].id != id {
		return
	}
	t.rows, t.sum, t.slots[i] = t.rows-1, t.sum-t.slots[i].checksum, indexSlot{}
	for i = t.next(i); t.slots[i].id != (keyID{}); i = t.next(i) {
		slot := t.slots[i]
		t.slots[i] = indexSlot{}
		t.slots[t.find(slot.id)] = slot
	}
}
