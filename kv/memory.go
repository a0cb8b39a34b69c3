package kv

import (
	"bytes"
	"slices"
)

// Memory is a state held in a map, for tests and the simulator. It is both a
// Reader and a Tx.
type Memory map[string][]byte

// Get implements Reader.
func (m Memory) Get(key []byte) ([]byte, error) { return bytes.Clone(m[string(key)]), nil }

// Put implements Tx.
func (m Memory) Put(key, value []byte) {
	if len(value) == 0 {
		m.Delete(key)
	} else {
		m[string(key)] = bytes.Clone(value)
	}
}

// Delete implements Tx.
func (m Memory) Delete(key []byte) { delete(m, string(key)) }

// Apply makes the changes.
func (m Memory) Apply(c Changes) error { return c.Each(m.Put) }

// Scan implements Reader. It wipes the arguments of each visit afterwards, so that a test which keeps them fails.
func (m Memory) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	var keys []string
	for k := range m {
		if k >= string(from) && k < string(to) {
			keys = append(keys, k)
		}
	}
	slices.Sort(keys)
	for _, k := range keys {
		key, value := []byte(k), bytes.Clone(m[k])
		more := visit(key, value)
		clear(key)
		clear(value)
		if !more {
			break
		}
	}
	return nil
}
