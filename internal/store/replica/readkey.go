package replica

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/kv"
)

// Three kinds of key stand among an entry's reads, or in a dispute, for something other than a row. None is ever stored.
var (
	// A scan rests on the rows that it did not find as much as on those that it did, so no list of keys can stand for it. A scan key
	// names a range and the sum of its rows. It has no value in a state that agrees, and otherwise that state's sum.
	scanKeyPrefix = []byte{1, 2}
	// A hash key goes on with a row's key, and its value is that row's hash. It stands for a long row that is replaced unread.
	hashKeyPrefix = []byte{1, 3}
	// digestsKey stands for the digests, and so for every table.
	digestsKey = []byte{1, 4}
)

// RowOf returns the key of the one row that a read rests on, or nil.
func RowOf(key []byte) []byte {
	row := bytes.TrimPrefix(key, hashKeyPrefix)
	if isScanKey(key) || bytes.Equal(key, digestsKey) || len(row) == 0 {
		return nil
	}
	return row
}

func tableOf(key []byte) byte {
	if len(key) == 0 {
		return integrity.FirstTable
	}
	return max(key[0], integrity.FirstTable)
}

// tablesBetween returns the first and the last table that a scan can reach.
func tablesBetween(from, to []byte) (first, last byte) {
	first, last = tableOf(from), tableOf(to)
	if len(to) == 1 {
		last--
	}
	return first, max(first, last)
}

// tablesOf returns the first and the last table that a read rests on.
func tablesOf(key []byte) (first, last byte) {
	if row := RowOf(key); row != nil {
		return tableOf(row), tableOf(row)
	} else if s, ok := parseScanKey(key); ok {
		return tablesBetween(s.from, s.to)
	}
	return integrity.FirstTable, integrity.LastTable
}

func describeKey(key []byte) string {
	if row := RowOf(key); row != nil {
		return fmt.Sprintf("row %q", row)
	} else if s, ok := parseScanKey(key); ok {
		return fmt.Sprintf("the rows from %q", s.from)
	}
	return "the digests"
}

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

// rescan returns the value of a scan key.
func (o *overlay) rescan(key []byte) ([]byte, error) {
	theirs, _ := parseScanKey(key) // A malformed one has no state's sum.
	ours, err := o.summedScan(theirs.from, theirs.to, func(_, _ []byte) bool { return true })
	if err != nil || ours.sum == theirs.sum {
		return nil, err
	}
	return binary.BigEndian.AppendUint64(nil, ours.sum), nil
}

func hashValue(key, value []byte) []byte {
	return binary.BigEndian.AppendUint64(nil, integrity.Hash(key, value))
}

// repeatRead returns the value of any key among an entry's reads.
func (o *overlay) repeatRead(key []byte) ([]byte, error) {
	if isScanKey(key) {
		return o.rescan(key)
	} else if row, ok := bytes.CutPrefix(key, hashKeyPrefix); ok {
		value, err := o.Get(row)
		return hashValue(row, value), err
	}
	return o.Get(key)
}
