// Package kv forwards to the public package kv, until its last importer has been changed.
package kv

import "github.com/ferrowise/cellgate/kv"

type (
	Reader  = kv.Reader
	Layered = kv.Layered
	Habits  = kv.Habits
	Tx      = kv.Tx
	Changes = kv.Changes
	Memory  = kv.Memory
)
