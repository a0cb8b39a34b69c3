package h2

import (
	"bytes"
	"math"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// shortBytes is the most that may be left of a body that goes ahead of older ones.
const shortBytes = 4 << 10

// flow is the peer's windows, and what waits for them.
type flow struct {
	// connWindow is what may be sent now, and streamWindow what each stream begins with.
	connWindow, streamWindow int64
	// blocked has the oldest first, and may list streams that have been reset.
	blocked      []blocked
	blockedBytes int
}

// blocked is the end of a body, which has seen no progress since a time. Or there is no rest, and an answer waits
// for the end of its request. A reset would be allowed then, but curl would drop the answer.
type blocked struct {
	id   uint32
	rest []byte
	// size is the memory that it holds, however little rest is left.
	size  int
	since time.Time
}

// Send sends a whole message on an open stream: the headers gathered in the Block, and the body.
// At a server, the stream's Receiver then hears no more.
func (s *Session) Send(id uint32, body []byte) {
	s.writeHeaders(id, len(body) == 0)
	if rest, waits := s.writeBody(id, body); waits {
		b := blocked{id, bytes.Clone(rest), frameHeaderBytes + len(rest), time.Now()}
		s.blocked, s.blockedBytes = append(s.blocked, b), s.blockedBytes+b.size
	}
}

// answered stands in for the Receiver of a request whose answer has yet to leave.
type answered struct{}

func (answered) Headers([]hpack.HeaderField, bool) {}
func (answered) Data([]byte, bool)                 {}
func (answered) Reset(http2.ErrCode)               {}

// SendInterim sends the headers gathered in the Block, as an answer with a status below 200.
func (s *Session) SendInterim(id uint32) { s.writeHeaders(id, false) }

func (s *Session) writeHeaders(id uint32, end bool) {
	block := s.take()
	n := min(len(block), frameBytes)
	_ = s.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: block[:n], EndStream: end, EndHeaders: n == len(block)})
	for block = block[n:]; len(block) > 0; block = block[n:] {
		n = min(len(block), frameBytes)
		_ = s.framer.WriteContinuation(id, n == len(block), block[:n])
	}
}

// writeBody returns what the windows have no room for, and whether the stream is blocked.
func (s *Session) writeBody(id uint32, body []byte) (rest []byte, waits bool) {
	st := s.streams.find(id)
	if st == nil {
		return nil, false
	}
	for len(body) > 0 {
		n := min(int64(len(body)), frameBytes, s.connWindow, s.streamWindow+st.credit)
		if n <= 0 {
			break
		}
		_ = s.framer.WriteData(id, int(n) == len(body), body[:n])
		body, s.connWindow, st.credit = body[n:], s.connWindow-n, st.credit-n
	}
	st.sent = len(body) == 0
	if s.accept != nil {
		st.Receiver = answered{}
	}
	if st.sent && st.received {
		s.streams.remove(st)
		return nil, false
	}
	return body, !st.sent || s.accept != nil
}

func (s *Session) widen(id uint32, by int64) *Error {
	if id == 0 {
		s.connWindow += by
		if s.connWindow > math.MaxInt32 {
			return &Error{http2.ErrCodeFlowControl, "the window is too large"}
		}
		return nil
	}
	if s.unopened(id) {
		return errUnopened
	}
	if st := s.streams.find(id); st != nil {
		st.credit += by
		if s.streamWindow+st.credit > math.MaxInt32 {
			return s.fail(id, http2.ErrCodeFlowControl)
		}
	}
	return nil
}

// unblock sends what the windows now have room for, and forgets what was for streams that have ended.
// Short bodies have the first half of the room, so that a payment's answer does not wait for megabytes of pages.
func (s *Session) unblock() {
	if len(s.blocked) == 0 {
		return
	}
	now, room := time.Now(), s.connWindow
	for i := range s.blocked {
		if b := &s.blocked[i]; len(b.rest) <= shortBytes && s.connWindow > room/2 {
			s.resume(b, now)
		}
	}
	s.keepBlocked(func(b *blocked) bool { return s.resume(b, now) })
	if s.connWindow == room {
		return
	}
	// The connection's progress is that of each stream which only awaits its turn.
	for i := range s.blocked {
		if b := &s.blocked[i]; len(b.rest) > 0 && s.streamWindow+s.streams.find(b.id).credit > 0 {
			b.since = now
		}
	}
}

func (s *Session) resume(b *blocked, now time.Time) (waits bool) {
	before := len(b.rest)
	b.rest, waits = s.writeBody(b.id, b.rest)
	if len(b.rest) < before {
		b.since = now
	}
	return waits
}

func (s *Session) keepBlocked(keep func(*blocked) bool) {
	still := s.blocked[:0]
	s.blockedBytes = 0
	for i := range s.blocked {
		if b := &s.blocked[i]; keep(b) {
			still, s.blockedBytes = append(still, *b), s.blockedBytes+b.size
		}
	}
	clear(s.blocked[len(still):])
	s.blocked = still
}

// ResetBlocked ends the streams that have seen no progress since before a time.
func (s *Session) ResetBlocked(before time.Time) {
	var overdue []uint32
	s.keepBlocked(func(b *blocked) bool {
		if b.since.Before(before) {
			overdue = append(overdue, b.id)
			return false
		}
		return true
	})
	for _, id := range overdue {
		if st := s.streams.find(id); st != nil && st.sent {
			s.Reset(id, http2.ErrCodeNo)
		} else if st != nil {
			_ = s.fail(id, http2.ErrCodeCancel) // It has been opened.
		}
	}
}
