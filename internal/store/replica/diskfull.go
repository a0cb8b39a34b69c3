package replica

import (
	"slices"

	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// A store ends if its log finds the disk full, and a follower cannot refuse an entry without stopping its cell's reads too. So a home
// adds nothing to the state while any store that must have its entries is short of disk, or of the speed to trim its log. Reads, moves and the backup's cuts go on.

// SetDiskFull says whether this store is, from the next event on.
func (g *Group) SetDiskFull(full bool) { g.diskFull = full }

func (h *home) lacksDisk() bool {
	full := func(s *sender) bool { return s.theirDiskFull }
	return h.diskFull || slices.ContainsFunc(h.standbys, full) || h.joint != nil && slices.ContainsFunc(h.joint.senders, full)
}

// takesWrite reports whether a caller's write may be appended. If not, it has been refused.
func (h *home) takesWrite(from msg.Addr, id uint64) bool {
	if h.lacksDisk() {
		h.host.Send(from, &msg.Reply{ID: id, Cell: h.id, Status: msg.Overloaded, DiskFull: true})
		return false
	}
	status := h.admit()
	if status != msg.Done {
		h.fail(from, id, status)
	}
	return status == msg.Done
}

// mayWrite is like takesWrite, where there is no caller to tell.
func (h *home) mayWrite() bool { return !h.lacksDisk() && h.admit() == msg.Done }
