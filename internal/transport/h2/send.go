package h2

import (
	"bytes"
	"math"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// flow is the peer's windows, and what waits for them.
type flow struct {
	// connWindow is what may be sent now, and streamWindow what each stream begins with.
	connWindow, streamWindow int64
	// blocked has the oldest first, and may list streams that have been reset.
	blocked      []blocked
	blockedBytes int
}

// blocked is the end of a body, which began to wait at since.
type blocked struct {
	id    uint32
	rest  []byte
	since time.Time
}

// Send sends a whole message on an open stream: the headers gathered in the Block, and the body.
// At a server, the stream's Receiver then hears no more.
func (s *Session) Send(id uint32, body []byte) {
	s.writeHeaders(id, len(body) == 0)
	if rest := s.writeBody(id, body); len(rest) > 0 {
		s.blocked = append(s.blocked, blocked{id, bytes.Clone(rest), time.Now()})
		s.blockedBytes += len(rest)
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
	block := s.Block.take()
	n := min(len(block), frameBytes)
	_ = s.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: block[:n], EndStream: end, EndHeaders: n == len(block)})
	for block = block[n:]; len(block) > 0; block = block[n:] {
		n = min(len(block), frameBytes)
		_ = s.framer.WriteContinuation(id, n == len(block), block[:n])
	}
}

// writeBody returns what the windows have no room for.
func (s *Session) writeBody(id uint32, body []byte) (rest []byte) {
	st, open := s.streams[id]
	if !open {
		return nil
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
	s.update(id, st)
	return body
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
	if st, open := s.streams[id]; open {
		st.credit += by
		s.streams[id] = st
		if s.streamWindow+st.credit > math.MaxInt32 {
			return s.fail(id, http2.ErrCodeFlowControl)
		}
	}
	return nil
}

// unblock sends what the windows now have room for, and forgets what was for streams that have ended.
func (s *Session) unblock() {
	still := s.blocked[:0]
	s.blockedBytes = 0
	for _, b := range s.blocked {
		b.rest = s.writeBody(b.id, b.rest)
		if len(b.rest) > 0 {
			still, s.blockedBytes = append(still, b), s.blockedBytes+len(b.rest)
		}
	}
	clear(s.blocked[len(still):])
	s.blocked = still
}

// ResetBlocked ends the streams that have waited for the peer's windows since before a time.
func (s *Session) ResetBlocked(before time.Time) {
	for len(s.blocked) > 0 && s.blocked[0].since.Before(before) {
		b := s.blocked[0]
		s.blocked[0], s.blocked, s.blockedBytes = blocked{}, s.blocked[1:], s.blockedBytes-len(b.rest)
		if _, open := s.streams[b.id]; open {
			_ = s.fail(b.id, http2.ErrCodeCancel) // It has been opened.
		}
	}
}
