package integrity

import (
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/kv"
)

// An entry's Digest has only what a copy cannot work out from the entry's changes:
//
//	8 bytes        the total of all tables' digests after the entry
//	9 bytes each   a table in which it replaces or deletes rows, and the sum of those rows' hashes
//	4 bytes        a checksum of the above, and of the rows that it puts
//
// An entry that changes nothing has none, unless it is there to confirm provisional digests.
const hashBytes, removalBytes = 8, 1 + hashBytes

var errEntry = fmt.Errorf("%w: an entry fails its checksum", ErrWrong)

// Tally adds up the changes of an entry as they are made. The zero value has none.
type Tally struct {
	added, removed uint64
	removals       []byte
}

// Reset empties the tally for the next entry.
func (t *Tally) Reset() { *t = Tally{removals: t.removals[:0]} }

// CopyTo makes another tally equal to this one, in its own memory.
func (t *Tally) CopyTo(other *Tally) {
	*other = Tally{t.added, t.removed, append(other.removals[:0], t.removals...)}
}

// Change counts the change of a key from one value to another. Either may be empty.
func (t *Tally) Change(key, old, value []byte) {
	t.added += Hash(key, value)
	if len(old) > 0 {
		t.remove(key[0], Hash(key, old))
	}
}

// Inherit adds to a table's digest the sum of rows that are in no entry, as a restore's cold ones are.
func (t *Tally) Inherit(table byte, sum uint64) { t.remove(table, -sum) }

func (t *Tally) remove(table byte, hash uint64) {
	t.removed += hash
	for r := t.removals; len(r) > 0; r = r[removalBytes:] {
		if r[0] == table {
			byteOrder.PutUint64(r[1:], byteOrder.Uint64(r[1:])+hash)
			return
		}
	}
	t.removals = byteOrder.AppendUint64(append(t.removals, table), hash)
}

// Total returns the total after the entry, given the one before it.
func (t *Tally) Total(before uint64) uint64 { return before + t.added - t.removed }

// AppendDigest appends the entry's Digest, given the total before it.
func (t *Tally) AppendDigest(dst []byte, before uint64) []byte {
	start := len(dst)
	dst = append(byteOrder.AppendUint64(dst, t.Total(before)), t.removals...)
	return AppendChecksum(dst, entryHash(dst[start:], t.added))
}

func entryHash(body []byte, added uint64) uint64 { return mix(xxhash.Sum64(body), added) }

// Confirms reports whether an entry ends the time in which a state's digests are provisional.
func Confirms(e cell.Entry) bool { return len(e.Changes) == 0 && len(e.Digest) > 0 }

// CheckEntry checks an entry's changes against its Digest, if it has one. It needs no state.
func CheckEntry(e cell.Entry) error {
	if len(e.Digest) == 0 {
		return nil
	}
	_, _, err := totals(e)
	return err
}

// Totals returns the total of the state on which an entry was made, and of that which it leads to. It reports false unless the entry has a sound Digest.
func Totals(e cell.Entry) (before, after uint64, ok bool) {
	before, after, err := totals(e)
	return before, after, err == nil
}

func totals(e cell.Entry) (before, after uint64, err error) {
	var added uint64
	if kv.Changes(e.Changes).Each(func(key, value []byte) { added += Hash(key, value) }) != nil {
		return 0, 0, errEntry
	}
	after, removals, err := parseDigest(e.Digest, added)
	for before = after - added; len(removals) > 0; removals = removals[removalBytes:] {
		before += byteOrder.Uint64(removals[1:])
	}
	return before, after, err
}

// parseDigest takes apart the Digest of an entry whose new rows' hashes have the sum added.
func parseDigest(digest []byte, added uint64) (total uint64, removals []byte, err error) {
	n := len(digest) - ChecksumBytes
	if n < hashBytes || (n-hashBytes)%removalBytes != 0 || uint32(entryHash(digest[:n], added)) != byteOrder.Uint32(digest[n:]) {
		return 0, nil, errEntry
	}
	return byteOrder.Uint64(digest), digest[hashBytes:n], nil
}
