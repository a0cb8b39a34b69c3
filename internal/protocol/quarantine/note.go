package quarantine

import "github.com/ferrowise/cellgate/internal/protocol/cell"

// Note is where one goroutine at a time keeps its present call of the application. It is written with plain stores, into
// memory that the driver gives it, and that a watchdog reads. The zero Note keeps nothing but its head.
type Note struct {
	Head
	// Body holds the call's, or as much as fits.
	Body []byte
}

// Head is the part of a Note that has a fixed size.
type Head struct {
	// Calls is odd during a call. It is raised after the rest is written, and again at the call's end.
	Calls uint64
	// Crossings is odd while the call is in the store's own code, where it may wait for a disk.
	Crossings uint64
	// Goroutine is the caller's number, as Go prints it in a crash, or zero.
	Goroutine uint64
	Tag       uint64
	Length    int
	Cell      cell.ID
	Kind      Kind
}

// Begin notes a call.
func (n *Note) Begin(id cell.ID, kind Kind, tag uint64, body []byte) {
	n.Cell, n.Kind, n.Tag, n.Length = id, kind, tag, copy(n.Body, body)
	n.Calls += 1 + n.Calls&1
}

// End follows the call, and does nothing if none was begun.
func (n *Note) End() { n.Calls += n.Calls & 1 }

// Cross notes that the call has gone into the store's code, or has come back.
func (n *Note) Cross() { n.Crossings++ }

// InCall reports whether a call has begun and not ended.
func (h *Head) InCall() bool { return h.Calls&1 == 1 }

// InStore reports whether the store's code is running, beneath the call.
func (h *Head) InStore() bool { return h.Crossings&1 == 1 }
