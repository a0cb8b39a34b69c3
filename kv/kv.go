// Package kv is the state of a cell: ordered keys with values, and the changes that
// one log entry makes to them.
package kv

import (
	"bytes"
	"encoding/binary"

	"github.com/ferrowise/cellgate/codec"
)

// FirstKeyByte is the least byte with which an application's key may begin. Lower keys are Cellgate's.
const FirstKeyByte = 2

// TableEnd returns a key above all those with one first byte, for a Scan. That of the last table is
// 1,024 bytes of 0xff. A write fails if it puts a key that begins so.
func TableEnd(table byte) []byte {
	if table == 0xff {
		return bytes.Repeat([]byte{table}, 1024)
	}
	return []byte{table + 1}
}

// Reader reads a cell's state. Values are never empty.
type Reader interface {
	// Get returns a key's value, or nil. A Machine may use the value until its own call returns:
	// it may read other rows meanwhile, change the value, put it, or return it.
	Get(key []byte) ([]byte, error)
	// Scan visits the keys from from up to, but not including, to, in order,
	// until visit returns false. Its arguments are valid only during that visit, and must not be changed.
	Scan(from, to []byte, visit func(key, value []byte) bool) error
}

// Layered is a Reader whose newer changes lie unordered over the older ones, so
// that Scan has to search them all. A caller that knows which keys to expect can
// read the layers apart. A change may pass from newer to older at any time.
type Layered interface {
	// GetNewer is like Get, and sees only the newer changes.
	GetNewer(key []byte) []byte
	// ScanOlder is like Scan, and may miss the newer changes. In a Numbered table it may also miss
	// every key that differs from from in more than its last byte, so call it again for those.
	ScanOlder(from, to []byte, visit func(key, value []byte) bool) error
}

// Miss may be the error of a read whose rows are in cold history. Nothing that the call then does or returns counts. It
// runs again once those rows have been fetched, which takes tens of milliseconds. So a call that needs many should read on:
// the first 4,096 that it misses are fetched together. After 32,768 more reads and changes, the store ends it with a panic.
type Miss interface {
	error
	// Expect has a row fetched too that the call does not read, but its next run may. It copies the key.
	Expect(key []byte)
}

// Tiered is a Reader whose old append-only rows may be cold, and so take a call to object storage each.
type Tiered interface {
	// GetRecent is like Get, but may miss a cold row of a Numbered table.
	GetRecent(key []byte) ([]byte, error)
}

// AccessHints tells a storage engine how a machine reads. Each byte is the first
// of some keys. They affect only speed.
type AccessHints struct {
	// Resident keys are read by many requests, and are worth keeping in memory.
	Resident string
	// Keys, unless it is nil, lets a store fetch many requests' rows from memory at once.
	Keys KeyGuesser
}

// KeyGuesser appends to keys, with no values, those that a message will probably read. It must be quick,
// take any bytes, and be safe for concurrent use. A wrong guess only costs time.
type KeyGuesser interface {
	// OfCommand takes a command or a query, and OfBatch a batch from another cell.
	OfCommand(keys Changes, command []byte) Changes
	OfBatch(keys Changes, batch []byte) Changes
}

// Tx is the state as it will be once every entry now in the log is applied,
// together with the changes of the entry being made.
type Tx interface {
	// Get is like Reader.Get.
	Get(key []byte) ([]byte, error)
	// Put sets a key, or deletes it if the value is empty. It copies its arguments.
	Put(key, value []byte)
	// Delete removes a key.
	Delete(key []byte)
}

// Metered is a Tx that knows the size of its entry, as a store's does. One that wraps a Tx should pass this on.
type Metered interface {
	// UsedBytes is what the entry's reads and changes have taken of cellgate.MaxEntryBytes.
	UsedBytes() int
}

// UsedBytes returns those of a Metered Tx, or else zero.
func UsedBytes(tx Tx) int {
	if m, ok := tx.(Metered); ok {
		return m.UsedBytes()
	}
	return 0
}

// Screened is a Tx in which one message of a batch can be quarantined by itself, as a store's. One that wraps a Tx should pass this on.
type Screened interface {
	// Screen says that what follows is for one message, or with no name, for the batch as a whole. The name is the same at each
	// resend, and operators see it up to its first line feed. If the message is refusable, they may have it refused.
	Screen(name []byte, refusable bool) Screening
}

// Screening is what to do with a message.
type Screening uint8

// The screenings.
const (
	Deliver Screening = iota
	// Postpone leaves it unhandled.
	Postpone
	// Refuse gives it back to its sender.
	Refuse
)

// Screen returns that of a Screened Tx, or else Deliver.
func Screen(tx Tx, name []byte, refusable bool) Screening {
	if s, ok := tx.(Screened); ok {
		return s.Screen(name, refusable)
	}
	return Deliver
}

// Changes is an encoded list of puts and deletes, applied in order.
type Changes []byte

// Add appends a put, or a delete if value is empty.
func (c Changes) Add(key, value []byte) Changes {
	c = append(binary.AppendUvarint(c, uint64(len(key))), key...)
	return append(binary.AppendUvarint(c, uint64(len(value))), value...)
}

// Cut returns the first change, which points into c, and the others. The key is
// empty if it cannot read one.
func (c Changes) Cut() (key, value []byte, rest Changes) {
	if len(c) > 0 && c[0] < 0x80 && int(c[0])+1 < len(c) { // Nearly every length is one byte.
		middle := int(c[0]) + 1
		if end := middle + 1 + int(c[middle]); c[middle] < 0x80 && end <= len(c) {
			return c[1:middle:middle], c[middle+1 : end : end], c[end:]
		}
	}
	key, rest, _ = cutField(c)
	value, rest, ok := cutField(rest)
	if !ok {
		return nil, nil, nil
	}
	return key, value, rest
}

func cutField(buf []byte) (field, rest []byte, ok bool) {
	size, n := binary.Uvarint(buf)
	if n <= 0 || size > uint64(len(buf)-n) {
		return nil, nil, false
	}
	end := n + int(size)
	return buf[n:end:end], buf[end:], true
}

// Each visits the changes in order; an empty value is a delete. The arguments
// point into c. It returns codec.ErrMalformed at the first one it cannot read.
func (c Changes) Each(visit func(key, value []byte)) error {
	for len(c) > 0 {
		var key, value []byte
		key, value, c = c.Cut()
		if len(key) == 0 {
			return codec.ErrMalformed
		}
		visit(key, value)
	}
	return nil
}
