package route

import (
	"cmp"
	"slices"
)

// leastSlots is the size of an attemptTable's ring at rest.
const leastSlots = 64

// attemptTable holds a value for each attempt that awaits a reply. Ids are consecutive, and most are answered
// within a round trip. So an id's low bits are its slot in a ring, and a batch of attempts shares a few
// cache lines, where a map would miss once for each. The zero value is empty.
type attemptTable[T any] struct {
	// ring has the ids up to newest, as far back as it reaches. Its length is a power of two.
	ring   []slot[T]
	newest uint64
	// late has, in order, the earlier ones that were open when the ring came round.
	late []slot[T]
	open int
	// peak is the most that were open lately. It fades at each trim.
	peak int
}

type slot[T any] struct {
	id    uint64
	open  bool
	value T
}

func (t *attemptTable[T]) len() int { return t.open }

func (t *attemptTable[T]) inRing(id uint64) *slot[T] { return &t.ring[id&uint64(len(t.ring)-1)] }

// add takes the id that follows the last. It may move any value.
func (t *attemptTable[T]) add(id uint64, value T) {
	if t.open >= len(t.ring)/2 {
		t.resize(max(2*len(t.ring), leastSlots))
	}
	s := t.inRing(id)
	if s.open {
		t.late = append(t.late, *s)
	}
	*s, t.newest = slot[T]{id, true, value}, id
	t.open++
	t.peak = max(t.peak, t.open)
}

func (t *attemptTable[T]) slotOf(id uint64) *slot[T] {
	if t.open == 0 {
		return nil
	}
	if s := t.inRing(id); s.open && s.id == id {
		return s
	}
	if i, found := slices.BinarySearchFunc(t.late, id, func(s slot[T], id uint64) int { return cmp.Compare(s.id, id) }); found && t.late[i].open {
		return &t.late[i]
	}
	return nil
}

// find returns an open attempt's value, or nil.
func (t *attemptTable[T]) find(id uint64) *T {
	if s := t.slotOf(id); s != nil {
		return &s.value
	}
	return nil
}

// remove ignores an attempt that is not open.
func (t *attemptTable[T]) remove(id uint64) {
	if s := t.slotOf(id); s != nil {
		*s = slot[T]{id: id}
		t.open--
	}
}

// all visits the open attempts, oldest first. The visitor may remove any.
func (t *attemptTable[T]) all(yield func(uint64, *T) bool) {
	if t.open == 0 {
		return
	}
	oldest := (t.newest + 1) & uint64(len(t.ring)-1)
	for _, part := range [...][]slot[T]{t.late, t.ring[oldest:], t.ring[:oldest]} {
		for i := range part {
			if s := &part[i]; s.open && !yield(s.id, &s.value) {
				return
			}
		}
	}
}

// trim gives back the memory of a burst, though not between batches that each need it. It may move any value.
func (t *attemptTable[T]) trim() {
	t.late = slices.DeleteFunc(t.late, func(s slot[T]) bool { return !s.open })
	if len(t.late) == 0 {
		t.late = nil
	}
	if len(t.ring) > leastSlots && t.peak < len(t.ring)/16 {
		t.resize(len(t.ring) / 2)
	}
	t.peak = max(t.open, t.peak/2)
}

func (t *attemptTable[T]) resize(slots int) {
	old := attemptTable[T]{ring: t.ring, newest: t.newest, open: t.open}
	t.ring = make([]slot[T], slots)
	for id, value := range old.all {
		if s := (slot[T]{id, true, *value}); t.newest-id < uint64(slots) {
			*t.inRing(id) = s
		} else {
			t.late = append(t.late, s)
		}
	}
}
