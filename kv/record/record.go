// Package record reads and writes the rows of a cell's state as typed records, for a cellgate.Machine.
package record

import (
	"errors"
	"fmt"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/kv"
)

// The ways in which an intact state can make no sense.
var (
	ErrMissing   = fmt.Errorf("%w: %w", cellgate.ErrMachine, kv.ErrMissing)
	ErrMalformed = fmt.Errorf("%w: %w", cellgate.ErrMachine, codec.ErrMalformed)
)

// State is a cell's state, as one call of a Machine sees it. Each call begins with Reading or Writing.
//
// It keeps the first failure, and the call checks Err once, at its end. What the call did
// after a failure does not matter, because an error from a write ends the Machine's life.
// After a [kv.Miss], other records can still be read, and the one that was missed seems absent.
type State struct {
	// Key is a buffer in which to build the next key. Each method keeps its key
	// there, so that reaching a record allocates only its strings.
	Key []byte

	source interface{ Get([]byte) ([]byte, error) }
	reader kv.Reader // nil in a write
	tx     kv.Tx     // nil in a query
	err    error
	value  []byte
	coder  codec.Coder
}

// Reading begins a call that only reads.
func (s *State) Reading(state kv.Reader) { s.source, s.reader, s.tx, s.err = state, state, nil, nil }

// Writing begins a call that writes, and so cannot Scan.
func (s *State) Writing(tx kv.Tx) { s.source, s.reader, s.tx, s.err = tx, nil, tx, nil }

// Tx returns what Writing was given.
func (s *State) Tx() kv.Tx { return s.tx }

// Err returns the call's first failure.
func (s *State) Err() error { return s.err }

// GoesOn reports whether nothing has failed, or the first failure was a [kv.Miss].
// A loop over many rows should end by this and not by Err, so that its cold ones are fetched together.
func (s *State) GoesOn() bool {
	if s.err == nil {
		return true
	}
	_, missed := errors.AsType[kv.Miss](s.err)
	return missed
}

// Fail notes a failure at a key, unless err is nil.
func (s *State) Fail(key []byte, err error) {
	if s.err == nil && err != nil {
		s.err = fmt.Errorf("record %q: %w", key, err)
	}
}

// Value returns a key's value, or nil. It is valid until the Machine's call returns.
func (s *State) Value(key []byte) []byte {
	s.Key = key
	value, err := s.source.Get(key)
	s.Fail(key, err)
	return value
}

// Has reports whether there is a record at key.
func (s *State) Has(key []byte) bool { return len(s.Value(key)) > 0 }

// Get reads the record at key with code, and reports whether there is one.
func (s *State) Get(key []byte, code func(*codec.Coder)) bool {
	value := s.Value(key)
	return len(value) > 0 && s.Decode(key, value, code)
}

// Need is Get for a record that must exist.
func (s *State) Need(key []byte, code func(*codec.Coder)) {
	if !s.Get(key, code) {
		s.Fail(key, ErrMissing)
	}
}

// Decode reads a stored value with code, and reports whether it could, and the call GoesOn.
func (s *State) Decode(key, value []byte, code func(*codec.Coder)) bool {
	if !s.Parse(value, code) {
		s.Fail(key, ErrMalformed)
		return false
	}
	return s.GoesOn()
}

// Parse reports whether code can read buf. It is for bytes from a peer, where a failure is no fault of this state.
func (s *State) Parse(buf []byte, code func(*codec.Coder)) bool {
	s.coder = codec.Reader(buf)
	code(&s.coder)
	return s.coder.Done() == nil
}

// Encode returns what code writes. It is valid until the next call.
func (s *State) Encode(code func(*codec.Coder)) []byte {
	s.coder = codec.Writer(s.value[:0])
	code(&s.coder)
	s.value = s.coder.Buffer()
	return s.value
}

// Put sets the record at key to what code writes.
func (s *State) Put(key []byte, code func(*codec.Coder)) { s.PutValue(key, s.Encode(code)) }

// PutValue sets a key's value.
func (s *State) PutValue(key, value []byte) {
	s.Key = key
	s.tx.Put(key, value)
}

// Delete removes a record.
func (s *State) Delete(key []byte) {
	s.Key = key
	s.tx.Delete(key)
}

// Scan visits the keys from from up to, but not including, to, in order, until anything fails.
func (s *State) Scan(from, to []byte, visit func(key, value []byte)) {
	s.Fail(from, s.reader.Scan(from, to, func(key, value []byte) bool {
		visit(key, value)
		return s.err == nil
	}))
}

// ScanTable is Scan for all the keys with one first byte.
func (s *State) ScanTable(table byte, visit func(key, value []byte)) {
	s.Scan([]byte{table}, kv.TableEnd(table), visit)
}
