package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// A frame is a kind (1 byte), the length of what follows (3 bytes), two node ids
// (4 bytes each, only in the kinds for relays) and a body. Numbers are big-endian.
const (
	headerBytes = 4
	nodeBytes   = 8
	lengthMask  = 1<<24 - 1
)

type frameKind uint8

// A kind's number is part of the wire format. A node skips a kind that it does not know.
const (
	// frameMessage holds a message from the sender to the receiver.
	frameMessage frameKind = iota
	// frameRelay asks a store to pass a message on to node, through the store other if that is set.
	frameRelay
	// frameRelayed holds a message that a store passes on from node, which came through the store other if that is set.
	frameRelayed
	// framePing is empty. Like a message, it calls for a sign of life.
	framePing
	// framePong is an empty sign of life, and calls for none.
	framePong
	// frameHello is each side's first frame.
	frameHello
	// frameOnward asks a second store to pass a message of other's on to node.
	frameOnward
	// frameRound says how seldom its sender reads the connection, in milliseconds (varint).
	frameRound
	// frameRevocations holds a config.RevocationList.
	frameRevocations
	// frameRenewal holds the sender's new certificate, and proof that it has the key.
	frameRenewal
	// frameIncarnation holds the incarnation.Greeting of a sender whose hello had none, or an earlier version.
	frameIncarnation
	// frameRoster holds a config.Roster.
	frameRoster
	frameKinds
)

func (k frameKind) hasNode() bool { return k == frameRelay || k == frameRelayed || k == frameOnward }

// callsForAnswer reports whether the receiver owes a sign of life.
func (k frameKind) callsForAnswer() bool {
	return k != framePong && k != frameRevocations && k != frameRoster
}

// callForAnswer reports whether any of some whole frames does. Part of a long frame does too.
func callForAnswer(frames []byte) bool {
	for rest := frames; len(rest) > 0; rest = rest[frameSize(rest):] {
		if frameKind(rest[0]).callsForAnswer() {
			return true
		}
	}
	return len(frames) == 0
}

// errProtocol means that a peer sent what no correct peer would.
var errProtocol = errors.New("protocol violation")

type frame struct {
	kind        frameKind
	node, other cell.NodeID
	// The body is message if that is set, and otherwise encoded.
	message msg.Message
	encoded []byte
	// background asks that the sender's goroutine not do the writing.
	background bool
	// gap lets it wait until so long after the last write, if a Pump writes the connection.
	gap time.Duration
	// batch, if set, does the writing.
	batch *Batch
	// via, if set, keeps the frame until its Commit.
	via *SendBuffer
	// framed says that encoded is not a body, but whole frames.
	framed bool
}

// appendTo appends the frame to buf, unless its body is longer than maxBody.
func (f frame) appendTo(buf []byte, maxBody int) (_ []byte, ok bool) {
	if f.framed {
		return extend(buf, f.encoded), true
	}
	start := len(buf)
	buf = append(buf, make([]byte, headerBytes)...)
	if f.kind.hasNode() {
		buf = binary.BigEndian.AppendUint32(buf, uint32(f.node))
		buf = binary.BigEndian.AppendUint32(buf, uint32(f.other))
	}
	body := len(buf)
	if f.message != nil {
		buf = msg.Encode(buf, f.message)
	} else {
		buf = append(buf, f.encoded...)
	}
	if len(buf)-body > maxBody {
		return buf[:start], false
	}
	binary.BigEndian.PutUint32(buf[start:], uint32(f.kind)<<24|uint32(len(buf)-start-headerBytes))
	return buf, true
}

// count is the number of frames that f stands for.
func (f frame) count() int {
	if f.framed {
		return countFrames(f.encoded)
	}
	return 1
}

// frameSize returns the whole size of the frame whose header starts buf.
func frameSize(buf []byte) int { return headerBytes + int(binary.BigEndian.Uint32(buf)&lengthMask) }

// checkHeader refuses a frame before any memory is spent on its body.
func checkHeader(buf []byte, maxBody int) error {
	kind, body := frameKind(buf[0]), frameSize(buf)-headerBytes
	if kind.hasNode() {
		body -= nodeBytes
	}
	if body < 0 || body > maxBody {
		return fmt.Errorf("%w: a frame of kind %d with a body of %d bytes", errProtocol, kind, body)
	}
	return nil
}

// cutFrame splits whole, checked frames into the first and the rest.
func cutFrame(buf []byte) (f frame, rest []byte) {
	size := frameSize(buf)
	f = frame{kind: frameKind(buf[0]), encoded: buf[headerBytes:size:size]}
	if f.kind.hasNode() {
		f.node, f.other = cell.NodeID(binary.BigEndian.Uint32(f.encoded)), cell.NodeID(binary.BigEndian.Uint32(f.encoded[nodeBytes/2:]))
		f.encoded = f.encoded[nodeBytes:]
	}
	return f, buf[size:]
}

func countFrames(buf []byte) (n int) {
	for ; len(buf) > 0; buf = buf[frameSize(buf):] {
		n++
	}
	return n
}

// A read buffer starts small, because most of a store's 2,000 connections never
// carry more than a request or two at once.
const (
	minReadBytes = 512
	maxReadBytes = 32 << 10 // Only a larger frame takes more, and only while it arrives.
)

// frameReader cuts a stream into runs of whole frames.
type frameReader struct {
	source  io.Reader
	maxBody int
	// lends says that the caller needs frames only until its next read.
	lends bool
	// buf holds so many bytes that are lent, and then the start of a frame that is still arriving.
	buf  []byte
	lent int
}

// read reads once, and returns the frames that are now whole, if any. Unless lent, they are
// the caller's to keep, and share one allocation.
func (r *frameReader) read() ([]byte, error) {
	if r.buf == nil {
		r.buf = make([]byte, 0, minReadBytes)
	}
	if r.lent > 0 {
		r.buf, r.lent = append(r.buf[:0], r.buf[r.lent:]...), 0
	}
	n, err := r.source.Read(r.buf[len(r.buf):cap(r.buf)])
	if n == 0 {
		return nil, err // After some bytes, the next read repeats the error.
	}
	buf, whole := r.buf[:len(r.buf)+n], 0
	for len(buf)-whole >= headerBytes {
		if err := checkHeader(buf[whole:], r.maxBody); err != nil {
			return nil, err
		}
		size := frameSize(buf[whole:])
		if size > len(buf)-whole {
			break
		}
		whole += size
	}
	return r.take(buf, whole), nil
}

// take returns the first whole bytes of buf, and leaves room to read after the rest.
func (r *frameReader) take(buf []byte, whole int) (frames []byte) {
	rest, full := buf[whole:], len(buf) == cap(buf)
	switch {
	case full && whole == 0:
		// Growing by steps, a peer must send the bytes that it makes us hold.
		r.buf = append(make([]byte, 0, min(4*cap(buf), max(frameSize(buf), maxReadBytes))), rest...)
		return nil
	case whole == 0:
		r.buf = buf
		return nil
	case r.lends && (!full || cap(buf) == maxReadBytes):
		r.buf, r.lent = buf, whole
		return buf[:whole]
	case full:
		r.buf = append(make([]byte, 0, min(2*cap(buf), maxReadBytes)), rest...)
		return buf[:whole]
	}
	frames = append(frames, buf[:whole]...)
	r.buf = append(buf[:0], rest...)
	return frames
}
