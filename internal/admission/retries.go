package admission

import (
	"hash/crc32"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// retryTime is how long a write is remembered. A caller who heeds Retry-After comes back later.
const retryTime = 1100 * time.Millisecond

// retries remembers the keyed writes that a standing queue has been given.
//
// A write that comes back without having been run is turned away at once. Its caller is running out of tries,
// and would be gone before the commit. And if it counted as demand, each wave of refusals would widen the band.
type retries struct{ writes seenWrites }

// cameBack reports whether a write has lately been seen. If not, it now has.
func (t *retries) cameBack(now time.Duration, r *msg.Request) bool {
	return t.writes.note(now, retryTime, hashOfWrite(r))
}

// hashOfWrite covers the epoch, since after a move it is the gateway that sends a write again.
func hashOfWrite(r *msg.Request) uint32 { return crc32.ChecksumIEEE(r.Body) + uint32(r.Epoch) }

// seenWrites remembers writes for a while.
type seenWrites struct {
	// seen has when each came, by its hash, and inOrder has the same hashes, oldest first.
	seen    map[uint32]time.Duration
	inOrder []uint32
}

// note forgets those that have reached an age, and reports whether a hash is among the rest. If not, it now is.
func (t *seenWrites) note(now, age time.Duration, hash uint32) bool {
	for len(t.inOrder) > 0 && now-t.seen[t.inOrder[0]] >= age {
		delete(t.seen, shift(&t.inOrder, OldestFirst))
	}
	if _, seen := t.seen[hash]; seen {
		return true
	}
	if t.seen == nil {
		t.seen = map[uint32]time.Duration{}
	}
	t.seen[hash], t.inOrder = now, append(t.inOrder, hash)
	return false
}
