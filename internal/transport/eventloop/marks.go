package eventloop

import (
	"math"
	"time"

	"golang.org/x/sys/unix"
)

// A peer that keeps a pipeline full never leaves its socket empty. So after an absence the end of
// the input is marked, and the absence does not count against a request that begins past the mark.
//
// What the peer's kernel held back behind a full window is past the mark too, and nothing shows where it
// ends. So the absence stays in doubt, as Arrival.HeldBack, until the peer has been silent for a while.

// fullWindow is how much input since the last answer may mean that the peer has more. It is half of Linux's first window.
const fullWindow = 32 << 10

// mark says that the input past it came after the absence clock read absent.
type mark struct {
	absent time.Duration
	// heldBack is how much of that absence the input past it may have spent in the peer's kernel.
	heldBack time.Duration
	// raw is its offset in the socket's bytes, and text in those that Conn.Read gives.
	raw, text int64
}

// undecrypted is a mark's text until TLS has read as far as raw.
const undecrypted = math.MaxInt64

// markInput costs a system call, once for each absence.
func (c *Conn) markInput(now time.Duration) {
	absent, marked := c.loop.absence.read(now), c.since
	if len(c.marks) > 0 {
		marked = max(marked, c.marks[len(c.marks)-1].absent)
	}
	if absent <= marked {
		return
	}
	queued, err := unix.IoctlGetInt(c.fd, fionread)
	if err != nil {
		return // The absence goes on counting.
	}
	m := mark{absent: absent, raw: c.rawRead + int64(queued), text: undecrypted}
	if c.tls == nil {
		m.text = m.raw
	}
	if m.raw-c.rawAnswered >= fullWindow {
		m.heldBack = absent - marked
	}
	c.marks = append(c.marks, m)
}

// upToMark keeps TLS from reading ahead across a mark. It asks for more only when it has
// given all its whole records, so the mark's place in the text is then known.
func (h *history) upToMark(p []byte) []byte {
	for i, m := range h.marks {
		switch left := m.raw - h.rawRead; {
		case m.text != undecrypted:
		case left > 0:
			return p[:min(int64(len(p)), left)]
		default:
			h.marks[i].text = h.textRead
		}
	}
	return p
}

// endDoubt is told that input has come to a connection at rest. A peer that had held any back
// would have sent it within a round trip of the last answer.
func (c *Conn) endDoubt() {
	if c.heldBack == 0 && len(c.marks) == 0 {
		return
	}
	now := c.server.now()
	if pausedSince := c.loop.absence.read(now) - c.since; now-c.active-pausedSince >= slowHandshake {
		c.heldBack, c.marks = 0, nil
	}
}

// BeginRequest says that a request begins at the first of the bytes that the handler has read and not used.
func (c *Conn) BeginRequest(unused int) {
	for len(c.marks) > 0 && c.marks[0].text <= c.textRead-int64(unused+len(c.ahead)) {
		c.heldBack += c.marks[0].heldBack
		c.since, c.marks = max(c.since, c.marks[0].absent), c.marks[1:]
		c.empty = max(c.empty, c.since)
	}
}
