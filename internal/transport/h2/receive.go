package h2

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// maxFields is more than fit in 16 KiB. A byte of input can stand for a whole field, so further ones are dropped.
const maxFields = 4096

// input is the state of reading.
type input struct {
	// preface is the part of the client's first words that is still to come.
	preface string
	// settled says that the peer's settings have come, and leaving that its GOAWAY has.
	settled, leaving bool
	// partial is the start of a frame, and frame the whole one that the framer is to read.
	partial []byte
	frame   bytes.Reader
	// opening began the headers that are being read. If they span frames, fragments has those so far, of blockBytes in all.
	opening    http2.HeadersFrame
	fragments  []byte
	blockBytes int
	decoder    *hpack.Decoder
	fields     []hpack.HeaderField
	// stalled is when the frame, or the headers, that an earlier Receive left unfinished began to arrive.
	stalled time.Time
	// taken is how much of the connection's window the peer has used.
	taken uint32
}

// Error is a peer's breach of the protocol, or of a limit.
type Error struct {
	Code http2.ErrCode
	Why  string
}

func (e *Error) Error() string { return fmt.Sprintf("HTTP/2 %v: %s", e.Code, e.Why) }

func breach(why string) *Error { return &Error{http2.ErrCodeProtocol, why} }

// Receive takes the next bytes from the peer, and calls the streams' Receivers.
// After an error, write the Output, which tells the peer why, and Close.
func (s *Session) Receive(p []byte) error {
	if err := s.readFrames(p); err != nil {
		s.goAway(err.Code, err.Why)
		return err
	}
	if s.stalled.IsZero() && s.Unparsed() > 0 {
		s.stalled = time.Now()
	}
	s.unblock()
	return nil
}

// ArrivingSince returns when the frame or the headers that are being read began to arrive, or zero if no
// earlier Receive had any of them. Until they end, nothing else can come on the connection.
func (s *Session) ArrivingSince() time.Time { return s.stalled }

func (s *Session) readFrames(p []byte) *Error {
	n := min(len(p), len(s.preface))
	if string(p[:n]) != s.preface[:n] {
		return breach("the connection must begin with HTTP/2's preface")
	}
	p, s.preface = p[n:], s.preface[n:]
	for len(p) > 0 {
		var frame []byte
		if size := frameSize(p); len(s.partial) == 0 && size <= len(p) {
			frame, p = p[:size], p[size:]
		} else {
			n := min(len(p), frameSize(s.partial)-len(s.partial))
			s.partial, p = append(s.partial, p[:n]...), p[n:]
			frame = s.partial
		}
		switch size := frameSize(frame); {
		case size > frameHeaderBytes+frameBytes:
			return &Error{http2.ErrCodeFrameSize, "a frame must be at most 16 KiB"}
		case size == len(frame):
			s.partial = nil
			if err := s.readFrame(frame); err != nil {
				return err
			}
			if s.blockBytes == 0 {
				s.stalled = time.Time{}
			}
		}
	}
	return nil
}

// frameSize is the length of the frame that p begins, as far as p shows.
func frameSize(p []byte) int {
	if len(p) < frameHeaderBytes {
		return frameHeaderBytes
	}
	return frameHeaderBytes + int(binary.BigEndian.Uint32(p)>>8)
}

func (s *Session) readFrame(whole []byte) *Error {
	s.frame.Reset(whole)
	frame, err := s.framer.ReadFrame()
	s.frame.Reset(nil)
	if err != nil {
		return s.unreadable(http2.FrameType(whole[3]), err)
	}
	if _, settings := frame.(*http2.SettingsFrame); !s.settled && !settings {
		return breach("the first frame must be SETTINGS")
	}
	switch f := frame.(type) {
	case *http2.HeadersFrame:
		s.opening = *f
		return s.readFragment(f.HeaderBlockFragment(), f.HeadersEnded())
	case *http2.ContinuationFrame:
		return s.readFragment(f.HeaderBlockFragment(), f.HeadersEnded())
	case *http2.DataFrame:
		return s.readData(f)
	default:
		return s.readControl(frame)
	}
}

func (s *Session) unreadable(kind http2.FrameType, err error) *Error {
	if bad, ok := errors.AsType[http2.StreamError](err); ok && kind != http2.FrameHeaders {
		return s.fail(bad.StreamID, bad.Code)
	}
	failure := breach(fmt.Sprintf("a %v frame is malformed or out of place", kind))
	if code, ok := errors.AsType[http2.ConnectionError](err); ok {
		failure.Code = http2.ErrCode(code)
	}
	return failure
}

var errUnopened = breach("a frame names a stream that has not been opened")

// fail ends one stream for the peer's fault. A frame that may have crossed a reset or a GOAWAY is none (RFC 9113, 5.1 and 6.8).
func (s *Session) fail(id uint32, code http2.ErrCode) *Error {
	if s.unopened(id) {
		return errUnopened
	}
	if crossed := id <= s.highestReset || s.accept != nil && id > s.limit; s.IsOpen(id) || !crossed {
		s.writeReset(id, code)
		s.ended(id, code)
	}
	return nil
}

func (s *Session) unopened(id uint32) bool { return id > s.newest || id%2 == 0 }

func (s *Session) keepField(f hpack.HeaderField) {
	if len(s.fields) < maxFields {
		// Copied whole, it would stall the processor on the stores that have just spilled it.
		s.fields = append(s.fields, hpack.HeaderField{})
		kept := &s.fields[len(s.fields)-1]
		kept.Name, kept.Value = f.Name, f.Value
	}
}

func (s *Session) readFragment(block []byte, last bool) *Error {
	s.blockBytes += frameHeaderBytes + len(block)
	if s.blockBytes > maxBlockBytes {
		return &Error{http2.ErrCodeEnhanceYourCalm, "the headers are too large"}
	}
	if !last || s.fragments != nil {
		s.fragments = append(s.fragments, block...)
		block = s.fragments
	}
	if !last {
		return nil
	}
	s.fragments, s.blockBytes, s.fields = nil, 0, s.fields[:0]
	// A block may begin with two updates of the table's size (RFC 7541, section 4.2), and hpack takes one in each.
	if n := sizeUpdateBytes(block); n > 0 && !s.decode(block[:n]) || !s.decode(block[n:]) {
		return &Error{http2.ErrCodeCompression, "the headers are not valid HPACK"}
	}
	err := s.readHeaders(s.opening.StreamID, s.opening.StreamEnded())
	if cap(s.fields) > maxFields/32 {
		s.fields = nil
	}
	return err
}

func (s *Session) decode(block []byte) (valid bool) {
	_, err := s.decoder.Write(block)
	return err == nil && s.decoder.Close() == nil
}

// sizeUpdateBytes is the length of the update of the table's size that a block begins with, if it does.
func sizeUpdateBytes(block []byte) int {
	switch {
	case len(block) == 0 || block[0]&^longSize != formTableSize:
		return 0
	case block[0]&longSize != longSize:
		return 1
	}
	_, n := binary.Uvarint(block[1:])
	return 1 + max(n, 0)
}

func (s *Session) readHeaders(id uint32, end bool) *Error {
	if s.accept != nil && id > s.newest && id%2 == 1 {
		s.newest = id
		switch {
		case id > s.limit:
			return nil
		case s.opening.Priority.StreamDep == id:
			return s.fail(id, http2.ErrCodeProtocol)
		case s.streams.open >= s.maxStreams:
			return s.fail(id, http2.ErrCodeRefusedStream)
		}
		s.streams.add(id, s.accept(id))
	}
	switch st := s.streams.find(id); {
	case st == nil && (s.unopened(id) || s.accept != nil && len(s.fields) > 0 && s.fields[0].IsPseudo()):
		return breach("each new stream needs a higher odd number")
	case st == nil: // It crossed a reset.
	case st.received:
		return s.fail(id, http2.ErrCodeStreamClosed)
	default:
		s.receiverOf(st, end).Headers(s.fields, end)
	}
	return nil
}

// receiverOf first ends the stream, if the end of the peer's message leaves nothing to do.
func (s *Session) receiverOf(st *stream, end bool) Receiver {
	r := st.Receiver
	st.received = end
	if end && st.sent {
		s.streams.remove(st)
	} else if end && s.accept == nil {
		s.Reset(st.id, http2.ErrCodeNo) // The answer is whole, so the rest of the request is not wanted.
	}
	return r
}

func (s *Session) readData(f *http2.DataFrame) *Error {
	s.taken += f.Length
	if s.taken >= window/2 {
		_ = s.framer.WriteWindowUpdate(0, s.taken)
		s.taken = 0
	}
	st := s.streams.find(f.StreamID)
	if st == nil || st.received {
		return s.fail(f.StreamID, http2.ErrCodeStreamClosed)
	}
	s.receiverOf(st, f.StreamEnded()).Data(f.Data(), f.StreamEnded())
	return nil
}

// readControl passes over priorities, as every answer leaves as soon as it can, and frames of unknown kinds.
func (s *Session) readControl(frame http2.Frame) *Error {
	switch f := frame.(type) {
	case *http2.RSTStreamFrame:
		if s.unopened(f.StreamID) {
			return errUnopened
		}
		s.ended(f.StreamID, f.ErrCode)
	case *http2.WindowUpdateFrame:
		return s.widen(f.StreamID, int64(f.Increment))
	case *http2.SettingsFrame:
		return s.readSettings(f)
	case *http2.PingFrame:
		if n := binary.BigEndian.Uint64(f.Data[:]); !f.IsAck() {
			_ = s.framer.WritePing(true, f.Data)
		} else if n <= s.pinged {
			s.Ponged = max(s.Ponged, n)
		}
	case *http2.GoAwayFrame:
		if s.accept == nil {
			s.abandon(f.LastStreamID, http2.ErrCodeRefusedStream)
		}
	case *http2.PriorityFrame:
		if f.StreamDep == f.StreamID {
			return s.fail(f.StreamID, http2.ErrCodeProtocol)
		}
	case *http2.PushPromiseFrame:
		return breach("nothing may be pushed")
	}
	return nil
}

func (s *Session) readSettings(f *http2.SettingsFrame) *Error {
	if f.IsAck() {
		s.Acknowledged = true
		return nil
	}
	was, widest := s.streamWindow, int64(0)
	for i := range f.NumSettings() {
		setting := f.Setting(i)
		if code, bad := errors.AsType[http2.ConnectionError](setting.Valid()); bad {
			return &Error{http2.ErrCode(code), setting.ID.String() + " is out of range"}
		}
		switch {
		case setting.ID == http2.SettingInitialWindowSize:
			s.streamWindow, widest = int64(setting.Val), max(widest, int64(setting.Val))
		case setting.ID == http2.SettingHeaderTableSize && setting.Val < tableBytes:
			s.dropTable()
		case setting.ID == http2.SettingMaxConcurrentStreams && s.accept == nil:
			s.maxStreams = int(min(setting.Val, MaxStreams))
		}
	}
	if widest > was && widest+s.streams.mostCredit() > math.MaxInt32 {
		return &Error{http2.ErrCodeFlowControl, "the initial window makes a stream's too large"}
	}
	s.settled = true
	_ = s.framer.WriteSettingsAck()
	return nil
}
