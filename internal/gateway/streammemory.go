package gateway

import "slices"

// The event loop bounds what connections keep, but learns of it only after each read. HTTP/2's input can expand a
// thousandfold, since a byte may stand for a long header, and a few for a long answer. So what a read takes is
// counted here as it goes, and the requests past a connection's share get 429.

const (
	// streamBytes is about what a stream's structures take while its request arrives.
	streamBytes = 2 << 10
	// maxExpandedBytes bounds the headers of one read, and so the time that they take.
	maxExpandedBytes = 64 * turnBytes
	// maxUnreadBytes is how much a caller may leave unread and still be given long answers to reads.
	maxUnreadBytes = 8 << 20
	// While the gateway is short of memory, scarceBytes takes the place of that, and also bounds intake.grown.
	scarceBytes = 256 << 10
)

// intake is what the present read of an HTTP/2 connection has cost, in bytes.
type intake struct {
	// expanded is the size of its headers, and grown what it has added to the unfinished streams.
	expanded, grown int
}

func (c *multiplex) hasHadItsShare() bool {
	return c.expanded >= maxExpandedBytes || c.grown >= scarceBytes && c.socket.ShortOfMemory()
}

// keptBytes leaves out what a large request has room of its own for.
func (s *stream) keptBytes() int {
	return streamBytes + cap(s.in.text) + min(cap(s.in.body), largeRequestBytes)
}

func (s *stream) clogged() bool {
	c := s.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	unread := c.unsent + c.session.Unsent()
	return unread > maxUnreadBytes || unread > scarceBytes && c.socket.ShortOfMemory()
}

// trimLocked gives back the memory of a burst: at once, if the socket has had to keep a copy of it.
func (c *multiplex) trimLocked() {
	if c.session.Swollen() && (c.unsent > scarceBytes || c.now.Sub(c.trimmed) >= trimEvery) {
		c.session.Trim()
		c.trimmed, c.finished, c.unfinished = c.now, nil, slices.Clone(c.unfinished)
	}
}
