package wal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
)

// Version numbers the layout of a store's data folder: the segments, the records
// that they carry and the states beside them. Segments of earlier versions are read as they are.
const Version = 2

// A segment is a header and then frames, with integers in little-endian order.
//
//	header  magic[12] version[4] salt[8] crc[4]
//	frame   check[4] length[4] kind[1] payload[length-1]
//
// check is the CRC-32C of the rest of the frame, xor the low half of the salt.
// The salt is random, so nothing that a recycled file held in its earlier life,
// and nothing that a user wrote, passes for a frame.
const (
	magic            = "cellgate-log"
	headerBytes      = len(magic) + 16
	frameHeaderBytes = 9
	maxPayloadBytes  = 64 << 20
)

type kind byte

const (
	// kindRecord carries a caller's record.
	kindRecord kind = iota + 1
	// kindBatch starts each write, and holds the salt so that a search can find
	// it. It proves that all before it had been synced.
	kindBatch
	// kindEnd closes a segment.
	kindEnd
	// kindOldest holds the number of a segment that has not been dropped. Without it,
	// a log that has lost its first files would pass for one that had been trimmed.
	// Each segment starts with one, and each Drop with a later one.
	kindOldest
	// kindPad fills the rest of the header's page, and kindSalt begins the next with the salt again. So one bad sector
	// takes neither every copy of the salt nor, if it is the first, any record. No other frame could stand in for it: one
	// that a search finds may be of the file's earlier life. Readers that know neither kind pass over both.
	kindPad
	kindSalt
)

// minPaddedBytes is the least size of segments that can spare a page for that.
const minPaddedBytes = 4 * pageBytes

// ErrDamaged means that synced bytes are no longer as they were written.
var ErrDamaged = errors.New("log is damaged")

var errHeader = fmt.Errorf("%w: bad header", ErrDamaged)

func badFrame(offset int) error { return fmt.Errorf("%w: bad frame at offset %d", ErrDamaged, offset) }

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

type salt [8]byte

func (s salt) check(frame []byte) uint32 {
	return crc32.Checksum(frame[4:], castagnoli) ^ binary.LittleEndian.Uint32(s[:])
}

func (s salt) appendHeader(buf []byte) []byte {
	start := len(buf)
	buf = binary.LittleEndian.AppendUint32(append(buf, magic...), Version)
	buf = append(buf, s[:]...)
	return binary.LittleEndian.AppendUint32(buf, crc32.Checksum(buf[start:], castagnoli))
}

// parseHeader tells a damaged header from a sound one of another version, which
// must stop the store and not be set aside.
func parseHeader(data []byte) (salt, error) {
	const sumAt = headerBytes - 4
	if len(data) < headerBytes || string(data[:len(magic)]) != magic ||
		crc32.Checksum(data[:sumAt], castagnoli) != binary.LittleEndian.Uint32(data[sumAt:]) {
		return salt{}, errHeader
	}
	if v := binary.LittleEndian.Uint32(data[len(magic):]); v < 1 || v > Version {
		return salt{}, fmt.Errorf("the data has format version %d, and this program reads up to version %d", v, Version)
	}
	return salt(data[len(magic)+4:]), nil
}

// appendSecondPage follows the first frame of a segment. All before its kindBatch is synced by the time that the file has its name.
func (s salt) appendSecondPage(buf []byte) []byte {
	buf = s.appendFrame(buf, kindPad, zeros[:pageBytes-len(buf)-frameHeaderBytes])
	return s.appendFrame(s.appendFrame(buf, kindSalt, s[:]), kindBatch, s[:])
}

// otherSalt stands in for a damaged header.
func otherSalt(data []byte) (s salt, ok bool) {
	has := func(k kind, offset int) bool {
		copy(s[:], data[min(len(data), offset+frameHeaderBytes):])
		return bytes.HasPrefix(data[min(len(data), offset):], s.appendFrame(nil, k, s[:]))
	}
	ok = has(kindBatch, headerBytes) || has(kindSalt, pageBytes)
	return s, ok
}

func (s salt) appendFrame(buf []byte, k kind, payload []byte) []byte {
	start := len(buf)
	buf = binary.LittleEndian.AppendUint32(append(buf, 0, 0, 0, 0), uint32(len(payload)+1))
	buf = append(append(buf, byte(k)), payload...)
	binary.LittleEndian.PutUint32(buf[start:], s.check(buf[start:]))
	return buf
}

// frameBytes returns the size that the frame at the start of data claims, if
// that is a possible one.
func frameBytes(data []byte) (int, bool) {
	if len(data) < frameHeaderBytes {
		return 0, false
	}
	length := binary.LittleEndian.Uint32(data[4:])
	return frameHeaderBytes - 1 + int(length), length > 0 && length <= maxPayloadBytes+1
}

// parseFrame reads the frame at the start of data.
func (s salt) parseFrame(data []byte) (k kind, payload []byte, ok bool) {
	n, ok := frameBytes(data)
	if !ok || n > len(data) || s.check(data[:n]) != binary.LittleEndian.Uint32(data) {
		return 0, nil, false
	}
	return kind(data[frameHeaderBytes-1]), data[frameHeaderBytes:n:n], true
}

// nextBatch finds the first batch that starts after offset.
func (s salt) nextBatch(data []byte, offset int) (int, bool) {
	i := bytes.Index(data[offset:], s.appendFrame(nil, kindBatch, s[:]))
	return offset + i, i >= 0
}

// scan is what reading a segment found.
type scan struct {
	// end is the offset past the last sound frame; closed says that it was kindEnd.
	end    int
	closed bool
	// damage is set if a bad frame lies before a later batch. A bad frame with
	// no batch after it may be a write that a crash tore.
	damage error
	// oldest is from the last kindOldest, or zero.
	oldest uint32
}

// scanFrames visits every sound record of a segment, also those past damage.
// It calls skipped at each damaged stretch.
func (s salt) scanFrames(data []byte, skipped func(), visit func(offset int, record []byte) error) (scan, error) {
	found := scan{end: headerBytes}
	for !found.closed {
		k, payload, ok := s.parseFrame(data[found.end:])
		if !ok {
			next, more := s.nextBatch(data, found.end)
			if !more {
				break
			}
			found.damage = badFrame(found.end)
			found.end = next
			skipped()
			continue
		}
		if k == kindRecord {
			if err := visit(found.end, payload); err != nil {
				return found, fmt.Errorf("record at offset %d: %w", found.end, err)
			}
		}
		if k == kindOldest && len(payload) == 4 {
			found.oldest = binary.LittleEndian.Uint32(payload)
		}
		found.end += frameHeaderBytes + len(payload)
		found.closed = k == kindEnd
	}
	return found, nil
}
