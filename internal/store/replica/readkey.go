package replica

import (
	"bytes"
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/kv"
)

// A scan rests on the rows that it did not find as much as on those that it did, so no list of keys can stand for it
// among an entry's reads. A scan key does. It is never stored. It names a range and the sum of its rows, and has no value
// in a state that agrees, or else that state's sum. So a scan is checked, disputed and voted on like any key.

var scanKeyPrefix = []byte{1, 2}

// scanned is what a scan key says.
type scanned struct {
	from, to []byte
	sum      uint64
}

func (s *scanned) code(c *codec.Coder) {
	codec.Bytes(c, &s.from)
	codec.Bytes(c, &s.to)
	codec.Uint(c, &s.sum)
}

func (s *scanned) key() []byte {
	c := codec.Writer(bytes.Clone(scanKeyPrefix))
	s.code(&c)
	return c.Buffer()
}

func isScanKey(key []byte) bool { return bytes.HasPrefix(key, scanKeyPrefix) }

func parseScanKey(key []byte) (s scanned, ok bool) {
	if !isScanKey(key) {
		return s, false
	}
	c := codec.Reader(key[len(scanKeyPrefix):])
	s.code(&c)
	return s, c.Done() == nil
}

// summedScan scans, and describes as much of the range as was visited.
func (o *overlay) summedScan(from, to []byte, visit func(key, value []byte) bool) (scanned, error) {
	s, sum, row := scanned{from: from, to: to}, xxhash.New(), kv.Changes(nil)
	err := o.scan(from, to, func(key, value []byte) bool {
		row = row[:0].Add(key, value)
		_, _ = sum.Write(row) // It cannot fail.
		more := visit(key, value)
		if !more {
			s.to = append(bytes.Clone(key), 0)
		}
		return more
	})
	s.sum = sum.Sum64()
	return s, err
}

// renewed returns a scan key of the same range with this state's sum, or any other key as it is.
func (o *overlay) renewed(key []byte) ([]byte, error) {
	if !isScanKey(key) {
		return key, nil
	}
	_, ours, err := o.repeatScan(key)
	return ours.key(), err
}

// repeatScan returns what a scan key says, and what this state has in that range. Both are zero if the key is malformed.
func (o *overlay) repeatScan(key []byte) (theirs, ours scanned, err error) {
	theirs, ok := parseScanKey(key)
	if !ok {
		return scanned{}, scanned{}, nil
	}
	ours, err = o.summedScan(theirs.from, theirs.to, func(_, _ []byte) bool { return true })
	return theirs, ours, err
}

// rescan returns the value of a scan key.
func (o *overlay) rescan(key []byte) ([]byte, error) {
	theirs, ours, err := o.repeatScan(key)
	if err != nil || ours.sum == theirs.sum {
		return nil, err
	}
	return binary.BigEndian.AppendUint64(nil, ours.sum), nil
}
