package integrity

import (
	"fmt"

	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/sys/prefetch"
	"github.com/ferrowise/cellgate/kv"
)

// A table is all the keys with one first byte. Table 0 is the storage engine's own, and has no digest.
const FirstTable, LastTable = 1, 0xff

// ErrOtherDigests means that an entry, sound in itself, was made on a state with other digests.
var ErrOtherDigests = fmt.Errorf("%w: its digests do not lead to those of the next entry", ErrWrong)

// Digests has the digest of each table of a state. The zero value is that of an empty state.
type Digests struct {
	// Provisional says that they were worked out from the copy's own rows, as in a migration,
	// and so prove nothing about those. It lasts until they meet the same total in an entry.
	Provisional bool

	total  uint64
	tables [LastTable + 1]uint64
}

// Add counts a row of a table, by its hash.
func (d *Digests) Add(table byte, hash uint64) {
	d.tables[table] += hash
	d.total += hash
}

// Table returns one table's digest.
func (d *Digests) Table(table byte) uint64 { return d.tables[table] }

// Total returns the sum of all tables' digests.
func (d *Digests) Total() uint64 { return d.total }

// Compare ends an audit of the tables from first through last, whose rows have been added to found.
func (d *Digests) Compare(found *Digests, first, last byte) error {
	for table := int(first); table <= int(last); table++ {
		if d.tables[table] != found.tables[table] {
			return fmt.Errorf("%w: the rows of table %q do not add up to its digest", ErrWrong, byte(table))
		}
	}
	return nil
}

// Rows is the state to which Apply makes an entry's changes.
type Rows interface {
	// Get sees every change so far. It is called only for an entry that has no Digest, or while the digests are provisional.
	Get(key []byte) ([]byte, error)
	// Change puts a row, or deletes it if value is empty. The slices point into the entry.
	Change(key, value []byte, hash uint64)
}

// Apply takes the digests and the rows past an entry, and checks that they arrive where the entry says.
// After an error, neither is to be used.
//
// An entry may have changes and no Digest: a forced marker, which is made without a state, or one
// from a log that was written before there were digests. What it replaces is then read from the rows.
func (d *Digests) Apply(e cell.Entry, rows Rows) error {
	fromRows := len(e.Digest) == 0 || d.Provisional && !Confirms(e)
	var added uint64
	for rest := kv.Changes(e.Changes); len(rest) > 0; {
		var key, value []byte
		key, value, rest = rest.Cut()
		if len(key) == 0 {
			return codec.ErrMalformed
		}
		if fromRows {
			old, err := rows.Get(key)
			if err != nil {
				return err
			}
			d.Add(key[0], -Hash(key, old))
			d.Provisional = d.Provisional || key[0] >= kv.FirstKeyByte
		}
		hash := Hash(key, value)
		added += hash
		d.Add(key[0], hash)
		rows.Change(key, value, hash)
	}
	if len(e.Digest) == 0 {
		return nil
	}
	total, removals, err := parseDigest(e.Digest, added)
	if err != nil {
		return err
	} else if fromRows {
		d.Provisional = d.total != total // An operator may have accepted rows that the older log does not lead to.
		return nil
	}
	for ; len(removals) > 0; removals = removals[removalBytes:] {
		d.Add(removals[0], -byteOrder.Uint64(removals[1:]))
	}
	if d.total != total {
		return ErrOtherDigests
	}
	d.Provisional = false
	return nil
}

// CodeDigests gives the layout of Digests, which leaves out the empty tables.
func CodeDigests(c *codec.Coder, d *Digests) {
	type item struct {
		table  byte
		digest uint64
	}
	var items []item
	if c.Reading() {
		*d = Digests{}
	}
	for table, digest := range &d.tables {
		if digest != 0 {
			items = append(items, item{byte(table), digest})
		}
	}
	codec.Bool(c, &d.Provisional)
	codec.Slice(c, &items, len(d.tables), func(c *codec.Coder, i *item) {
		codec.Uint(c, &i.table)
		codec.Uint(c, &i.digest)
	})
	for i := 0; c.Reading() && i < len(items); i++ {
		d.Add(items[i].table, items[i].digest)
	}
}

// Prefetch has the processor fetch one table's digest.
func (d *Digests) Prefetch(table byte) { prefetch.Value(&d.tables[table]) }
