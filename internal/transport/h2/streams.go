package h2

// smallRing takes 8 KiB.
const smallRing = 256

// stream is an open one. Its place is free if id is zero.
type stream struct {
	Receiver
	// credit is the stream's window for sending, less Session.streamWindow.
	credit         int64
	id             uint32
	received, sent bool
}

// Entry is a session's record of a stream.
type Entry = stream

// EntryOf returns the memory that Send will probably need for a stream, so that its owner can prefetch it.
func (s *Session) EntryOf(id uint32) *Entry { return s.streams.place(id) }

// streams has the open ones. They are numbered in order and mostly end in about that order, so in a
// ring each is next to one that has just been used. A map would miss the processor's cache every time.
type streams struct {
	// The ring's length is a power of two, and over twice open. lapped has those whose place another has taken.
	ring   []stream
	lapped map[uint32]*stream
	open   int
}

func (t *streams) place(id uint32) *stream { return &t.ring[int(id/2)&(len(t.ring)-1)] }

// find returns nil unless the stream is open. The result is valid until the next add or remove.
func (t *streams) find(id uint32) *stream {
	if st := t.place(id); st.id == id {
		return st
	}
	return t.lapped[id]
}

func (t *streams) add(id uint32, r Receiver) *stream {
	t.open++
	if 2*t.open >= len(t.ring) {
		t.resize(2 * len(t.ring))
	}
	return t.put(stream{Receiver: r, id: id})
}

func (t *streams) put(st stream) *stream {
	place := t.place(st.id)
	if place.id != 0 {
		t.lapped[place.id] = new(*place)
	}
	*place = st
	return place
}

func (t *streams) resize(size int) {
	if old := t.ring; size != len(old) {
		t.ring = make([]stream, size)
		for _, st := range old {
			if st.id != 0 {
				t.put(st)
			}
		}
	}
}

func (t *streams) remove(st *stream) {
	if st != t.place(st.id) {
		delete(t.lapped, st.id)
	}
	*st = stream{}
	t.open--
}

// mostCredit returns the highest among the open streams, and no less than zero.
func (t *streams) mostCredit() (most int64) {
	for i := range t.ring {
		most = max(most, t.ring[i].credit)
	}
	for _, st := range t.lapped {
		most = max(most, st.credit)
	}
	return most
}

// above lists the open streams with a higher number.
func (t *streams) above(id uint32) (ids []uint32) {
	for i := range t.ring {
		if t.ring[i].id > id {
			ids = append(ids, t.ring[i].id)
		}
	}
	for lapped := range t.lapped {
		if lapped > id {
			ids = append(ids, lapped)
		}
	}
	return ids
}
