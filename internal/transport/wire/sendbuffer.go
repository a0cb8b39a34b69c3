package wire

import (
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// maxRunBytes is where a SendBuffer hands a connection its frames without waiting for Commit. A full queue drops them together.
const maxRunBytes = ownQueueBytes / 2

// SendBuffer lets many loops send on the same connections, and share neither a lock nor a cache line for each
// message. Each loop encodes into a buffer of its own, and takes a connection's lock once for all that it has.
// It is not safe for concurrent use.
type SendBuffer struct {
	net *Net
	// runs has what waits for Commit, and index says which is each hop's. Those past the end keep their memory.
	runs  []frameRun
	index map[uint64]int
}

// hop names a connection.
type hop struct {
	node cell.NodeID
	lane msg.Lane
}

// key is for a map, which finds a number several times sooner than a struct.
func (h hop) key() uint64 { return uint64(h.node)<<8 | uint64(h.lane) }

// frameRun is frames for one connection. gap is the least of theirs.
type frameRun struct {
	hop
	frames []byte
	gap    time.Duration
}

// NewSendBuffer returns an empty SendBuffer.
func (w *Net) NewSendBuffer() *SendBuffer { return &SendBuffer{net: w, index: map[uint64]int{}} }

// Send is Net.Send on a lane of the caller's choice, but Commit must follow soon. If a Pump writes the connection,
// the message waits for others to share its packet: it leaves gap after the last write, or sooner with one that cannot wait so long.
func (b *SendBuffer) Send(to msg.Addr, lane msg.Lane, m msg.Message, gap time.Duration) {
	if to.Via == 0 {
		b.add(hop{to.Node, lane}, &frame{message: m, gap: gap})
	} else {
		b.net.route(to, lane, frame{message: m, gap: gap, via: b})
	}
}

func (b *SendBuffer) add(to hop, f *frame) {
	run := b.runFor(to)
	if len(run.frames) == 0 || f.gap < run.gap {
		run.gap = f.gap
	}
	var fits bool
	run.frames, fits = f.appendTo(run.frames, maxMessageBytes(b.net.node.Self.Role))
	if !fits {
		b.net.stats.drop(dropTooLarge, 1)
	}
	if len(run.frames) >= maxRunBytes {
		b.commit(run)
	}
}

func (b *SendBuffer) runFor(to hop) *frameRun {
	i, ok := b.index[to.key()]
	if !ok {
		i = len(b.runs)
		b.runs = slices.Grow(b.runs, 1)[:i+1]
		b.runs[i].hop, b.index[to.key()] = to, i
	}
	return &b.runs[i]
}

// Commit starts on its way what has been sent.
func (b *SendBuffer) Commit() {
	for i := range b.runs {
		b.commit(&b.runs[i])
		delete(b.index, b.runs[i].key())
	}
	b.runs = b.runs[:0]
}

func (b *SendBuffer) commit(run *frameRun) {
	if len(run.frames) > 0 {
		b.net.sendFrame(run.node, run.lane, frame{encoded: run.frames, framed: true, gap: run.gap})
	}
	run.frames = run.frames[:0]
	if cap(run.frames) > 4*maxRunBytes {
		run.frames = nil
	}
}
