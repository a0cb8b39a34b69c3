// Package h2 is one end of an HTTP/2 connection, with no socket and no goroutine. Bytes go
// in by Session.Receive and come out by Session.Output, so an event loop can put a whole
// turn's messages in one write. Package http2 reads and writes the frames, and hpack decodes.
//
// Messages are sent whole, and what the peer's windows have no room for is kept. The peer
// is never made to wait for a window: whoever takes a message's parts must bound them.
package h2

import (
	"bytes"
	"encoding/binary"
	"math"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	// MaxStreams is how many streams a client may have open.
	MaxStreams = 4096
	// maxBlockBytes bounds the frames of one message's headers. Past it the connection ends,
	// since skipping them would leave the two ends with different tables.
	maxBlockBytes = 128 << 10
	// window is what the peer may send on a stream, and ahead on the connection.
	window = 16 << 20

	// These are the protocol's own.
	frameHeaderBytes = 9
	frameBytes       = 16 << 10
	firstWindow      = 1<<16 - 1
	tableBytes       = 4096
	lastID           = math.MaxInt32
)

// A Receiver takes what the peer sends on one stream. Its arguments are valid during the call.
// end says that the message is whole. It may call the Session, except for Receive.
type Receiver interface {
	Headers(fields []hpack.HeaderField, end bool)
	Data(p []byte, end bool)
	// Reset says that the stream has ended early, other than by Session.Reset.
	// After ErrCodeRefusedStream the peer has not acted on it.
	Reset(http2.ErrCode)
}

// Session is one end of a connection. It serves one goroutine at a time.
type Session struct {
	// Block gathers the headers for the next Send.
	Block
	// accept is nil at a client.
	accept  func(id uint32) Receiver
	streams streams
	// newest is the highest stream that the client has opened, and limit the highest that may be served.
	newest, limit uint32
	// highestReset is the highest stream that this end has reset. Up to there, a frame of a closed one may have crossed a reset.
	highestReset uint32
	// maxStreams is the server's limit.
	maxStreams int
	// pinged numbers the pings, and Ponged is the highest that has come back.
	pinged, Ponged uint64
	// Acknowledged says that the peer has answered the settings, which are the first Output.
	Acknowledged bool

	framer *http2.Framer
	out    bytes.Buffer
	input
	flow
}

// NewServer returns a session that calls accept for each new stream.
func NewServer(accept func(id uint32) Receiver) *Session {
	s := &Session{accept: accept}
	s.preface = http2.ClientPreface
	return s.start(http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: MaxStreams})
}

// NewClient returns a session on which streams may be opened at once.
func NewClient() *Session {
	s := new(Session)
	s.out.WriteString(http2.ClientPreface)
	return s.start(http2.Setting{ID: http2.SettingEnablePush})
}

// The framer writes to memory and is given only valid frames, so its writes cannot fail.

func (s *Session) start(own http2.Setting) *Session {
	s.streams = streams{ring: make([]stream, 8), lapped: map[uint32]*stream{}}
	s.limit, s.maxStreams = lastID, MaxStreams
	s.connWindow, s.streamWindow, s.room = firstWindow, firstWindow, tableBytes
	s.decoder = hpack.NewDecoder(tableBytes, s.keepField)
	s.framer = http2.NewFramer(&s.out, &s.frame)
	s.framer.SetReuseFrames()
	_ = s.framer.WriteSettings(own, http2.Setting{ID: http2.SettingInitialWindowSize, Val: window})
	_ = s.framer.WriteWindowUpdate(0, window-firstWindow)
	return s
}

// Output takes what is to be written. It is valid until the next call of any method.
func (s *Session) Output() []byte {
	out := s.out.Bytes()
	s.out.Reset()
	return out
}

// Swollen reports whether a burst has left the session with memory that Trim may give back.
func (s *Session) Swollen() bool { return s.out.Cap() > frameBytes || len(s.streams.ring) > smallRing }

// Trim keeps only the memory that is in use.
func (s *Session) Trim() {
	s.out = *bytes.NewBuffer(bytes.Clone(s.out.Bytes()))
	size := len(s.streams.ring)
	for size > max(smallRing, 16*s.streams.open) {
		size /= 2
	}
	s.streams.resize(size)
}

// Streams is the number that are open.
func (s *Session) Streams() int { return s.streams.open }

// IsOpen reports whether a stream is.
func (s *Session) IsOpen(id uint32) bool { return s.streams.find(id) != nil }

// Unsent is how many bytes wait for Output, or for the peer's windows.
func (s *Session) Unsent() int { return s.out.Len() + s.blockedBytes }

// Unparsed is how many bytes are kept for input that is not yet whole.
func (s *Session) Unparsed() int { return cap(s.partial) + max(cap(s.fragments), s.blockBytes) }

// Spent reports whether a client can never open another stream.
func (s *Session) Spent() bool { return s.leaving || s.newest == lastID }

// CanOpen reports whether a client may call Open now.
func (s *Session) CanOpen() bool { return !s.Spent() && s.streams.open < s.maxStreams }

// Open begins a client's stream. Send must follow before another is opened.
func (s *Session) Open(r Receiver) (id uint32) {
	s.newest = (s.newest + 1) | 1
	s.streams.add(s.newest, r)
	return s.newest
}

// Reset ends an open stream. Its Receiver hears no more.
func (s *Session) Reset(id uint32, code http2.ErrCode) {
	s.writeReset(id, code)
	if st := s.streams.find(id); st != nil {
		s.streams.remove(st)
	}
}

func (s *Session) writeReset(id uint32, code http2.ErrCode) {
	_ = s.framer.WriteRSTStream(id, code)
	s.highestReset = max(s.highestReset, id)
}

// Ping returns a number that Ponged reaches once all that the peer had sent, by the time that it read this, has been received.
func (s *Session) Ping() uint64 {
	s.pinged++
	var data [8]byte
	binary.BigEndian.PutUint64(data[:], s.pinged)
	_ = s.framer.WritePing(false, data)
	return s.pinged
}

// Warn asks a client to open no more streams. Those on their way are still served.
func (s *Session) Warn() { _ = s.framer.WriteGoAway(s.limit, http2.ErrCodeNo, nil) }

// GoAway tells a client that no further stream will be served.
func (s *Session) GoAway() { s.goAway(http2.ErrCodeNo, "") }

func (s *Session) goAway(code http2.ErrCode, why string) {
	s.limit = min(s.limit, s.newest)
	if s.accept == nil {
		s.limit = 0 // It counts the peer's streams.
	}
	_ = s.framer.WriteGoAway(s.limit, code, []byte(why))
}

// Close resets every open stream's Receiver, and sends nothing.
func (s *Session) Close() { s.abandon(0, http2.ErrCodeCancel) }

func (s *Session) abandon(above uint32, code http2.ErrCode) {
	s.leaving = true
	for _, id := range s.streams.above(above) {
		s.ended(id, code)
	}
}

// ended tells a stream's Receiver, if the stream was open.
func (s *Session) ended(id uint32, code http2.ErrCode) {
	if st := s.streams.find(id); st != nil {
		r := st.Receiver
		s.streams.remove(st)
		r.Reset(code)
	}
}
