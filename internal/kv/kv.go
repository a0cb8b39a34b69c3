// Package kv is the state of a cell as the cell layer sees it: ordered keys with
// values, and the changes that one log entry makes to them.
package kv

import "github.com/ferrowise/cellgate/internal/codec"

// Reader reads a cell's state. Keys that begin with a zero byte belong to the
// storage engine, and values are never empty.
type Reader interface {
	// Get returns a key's value, or nil. The value is valid until the next call.
	Get(key []byte) ([]byte, error)
	// Scan visits the keys from from up to, but not including, to, in order,
	// until visit returns false. Its arguments are valid only during the call.
	Scan(from, to []byte, visit func(key, value []byte) bool) error
}

// Tx is the state as it will be once every entry now in the log is applied,
// together with the changes of the entry being made.
type Tx interface {
	// Get is like Reader.Get.
	Get(key []byte) ([]byte, error)
	// Put sets a key. It copies its arguments.
	Put(key, value []byte)
	// Delete removes a key.
	Delete(key []byte)
}

// Changes is an encoded list of puts and deletes, applied in order.
type Changes []byte

// Add appends a put, or a delete if value is empty.
func (c Changes) Add(key, value []byte) Changes {
	w := codec.Writer(c)
	codec.Bytes(&w, &key)
	codec.Bytes(&w, &value)
	return w.Buffer()
}

// Each visits the changes in order; an empty value is a delete. The arguments
// point into c. It returns codec.ErrMalformed at the first one it cannot read.
func (c Changes) Each(visit func(key, value []byte)) error {
	r := codec.Reader(c)
	for len(r.Buffer()) > 0 {
		var key, value []byte
		codec.Bytes(&r, &key)
		if len(key) == 0 || len(r.Buffer()) == 0 {
			return codec.ErrMalformed
		}
		codec.Bytes(&r, &value)
		if len(r.Buffer()) == 0 && r.Done() != nil {
			return codec.ErrMalformed
		}
		visit(key, value)
	}
	return nil
}
