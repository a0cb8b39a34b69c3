package replica

import (
	"fmt"
	"strings"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// dropIfTooLarge gives up the entry being made if it is too large, with its answer, and reports whether
// it has. Once appended it could never reach the standby, and no later write would commit.
func (h *home) dropIfTooLarge(answer []byte) bool {
	if h.tx.UsedBytes()+len(answer) <= cellgate.MaxEntryBytes {
		return false
	}
	h.undoEntry()
	return true
}

// undoEntry gives up the entry being made, if there is one.
func (h *home) undoEntry() {
	h.tx.pending.dropNewest(h.tx.position)
	// The machine may remember what it did.
	if err := h.startMachine(); err != nil {
		h.discard(err)
	}
}

func (h *home) refuseTooLarge(to msg.Addr, id uint64) {
	h.host.Send(to, &msg.Reply{ID: id, Cell: h.id, Status: msg.Overloaded, TooLarge: true})
}

// Leftovers names the accounts of bytes that are not zero. Once the group's cells are at rest there are none.
func (g *Group) Leftovers() string {
	var out strings.Builder
	for _, c := range g.all {
		note := func(name string, bytes int) {
			if bytes != 0 {
				fmt.Fprintf(&out, "cell %d has %d %s. ", c.id, bytes, name)
			}
		}
		note("bytes parked", c.parked.bytes)
		note("bytes that wait for cold history", c.history.bytes)
		note("bytes cached beyond its entries", c.log.cacheBytes-sizeOf(c.log.cache))
		h := c.home
		if h == nil {
			continue
		}
		note("bytes of reads that await a result", h.awaited.bytes)
		note("bytes unapplied", h.unappliedBytes)
		note("changes pending", int(h.tx.pending.last-h.tx.pending.dropped))
		note("bytes read for no entry", len(h.tx.reads))
		note("bytes of backlogs on their way", h.backlog.outBytes)
		for _, s := range h.standbys {
			note("bytes on their way to the standby", s.windowBytes)
		}
		if h.spare != nil && h.spare.level() {
			note("bytes on their way to the spare", h.spare.windowBytes)
			note("bytes to feed the spare", h.freshBytes)
		}
	}
	return out.String()
}
