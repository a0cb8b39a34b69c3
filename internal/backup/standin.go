package backup

import (
	"context"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// A cut needs every cell's log, so one home that cannot use the archive would hold back all. Its cells' standbys
// then upload too. What they have applied is committed, and the archived log forks as it does beside an old home.
// The home goes on marking cuts, answering probes and giving standstills, since only it knows what was acknowledged.

// standInAfter lets a single failed call pass, and all stores come back from an outage of the archive.
const standInAfter = 3 * cutEvery

// standsIn reports whether a store is to upload a cell for its home.
func (p *progress) standsIn(standby, home cell.NodeID) bool {
	settled := func(store cell.NodeID, heldUp bool) bool {
		f := p.failures[store]
		return f.heldUp == heldUp && time.Since(f.since) >= standInAfter
	}
	return settled(home, true) && settled(standby, false)
}

// vouch reports on the heads that others have made, while the store's own upload fails or hangs.
func (u *Uploader) vouch(ctx context.Context, j *job) {
	u.mu.Lock()
	done := true
	for id := range j.cells {
		c := &j.cells[id]
		done = done && (!c.assigned() || !j.awaited.homes[id] || j.awaited.heldBy(&c.head))
	}
	if done {
		j.answered = j.awaited
	}
	u.mu.Unlock()
	if done {
		j.awaited, _ = u.question(ctx, j) // The zero question asks nothing.
	}
	u.noteStandstills(ctx, j)
	u.mu.Lock()
	defer u.mu.Unlock()
	u.tellLocked(j)
}
