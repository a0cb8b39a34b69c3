package kv

import (
	"errors"
	"strings"
)

// ErrMissing is a Machine's word that a row which must exist does not. The copy then audits itself.
var ErrMissing = errors.New("a row that another one points at is missing")

// Schema says how an application uses its tables. A table is all the keys with one first byte, and each field
// lists such bytes. The tables that it does not list are the hot state, which a cell's home keeps in memory.
//
// A later version of an application may list more tables, or fewer. One that has rows by then is not kept in segments.
type Schema struct {
	// AppendOnly tables have rows that are never changed or deleted, so they may grow without
	// limit. A call that tries either fails, as with ErrMachine. To tell, a Put looks its key up, unless the call has.
	// A query that finds no row there, or scans, waits for the standby to confirm that none is missing.
	AppendOnly string
	// Numbered tables are append-only too, and cheaper. Their keys count up from a number in the hot
	// state, as a ledger's do from its account's version. So a query of one never waits for the standby:
	// the Machine must notice a missing row itself, and return an error that wraps ErrMissing. Rows are
	// found fastest if each key ends in its number, as record.Order writes it.
	Numbered string
	// Counters, if set, spares a new row of a Numbered table its lookup.
	Counters Counters
	// Events, if set, gives the application a feed of its writes.
	Events *Events
}

// Counters ties the rows of Numbered tables to the hot rows that count them. A call fails, as with ErrMachine, if it
// lowers or deletes a count, or puts a row whose number is above its count. So a row cannot exist yet if the count
// has only just reached its number. Raise the count first, and then put its rows in rising order.
type Counters interface {
	// Number returns a row's number, which starts at 1, and appends the key of the row that counts it to buf.
	Number(buf, key []byte) (counter []byte, n uint64)
	// Count returns the count in a hot row, or zero if it holds none.
	Count(key, value []byte) uint64
}

// Recounter is Counters that can mend a count which is lost or too low. `cell accept` otherwise refuses a copy with one.
type Recounter interface {
	// Recount returns the value that the row with the key counter should have, by the state's other rows. Those may be wrong too.
	Recount(state Reader, counter []byte) ([]byte, error)
}

// IsAppendOnly reports whether a table is listed in either field.
func (s Schema) IsAppendOnly(table byte) bool {
	return strings.IndexByte(s.AppendOnly, table) >= 0 || s.IsNumbered(table)
}

// IsNumbered reports whether a table is listed in Numbered, or is the index of events.
func (s Schema) IsNumbered(table byte) bool {
	return strings.IndexByte(s.Numbered, table) >= 0 || s.IsEventIndex(table)
}

// IsEventIndex reports whether a table is Events.Index, of which Counters know nothing.
func (s Schema) IsEventIndex(table byte) bool { return s.Events != nil && s.Events.Index == table }
