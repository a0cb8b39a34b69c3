package state

import (
	"fmt"
	"hash/maphash"
	"slices"

	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/internal/sys/prefetch"
)

// A row's own checksum cannot show that it is stale, that it should have been deleted, or that it is
// missing. So for the hot tables a state keeps an index of checksums: which row each key should have now.
// It is kept apart from the rows, so it checks the buffers, the image and the database alike, and a
// wrong answer would take the same fault in both. Its sum is compared with the log's digest at each Apply.

// checksumIndex is the index of the tables that are loaded. A nil one has none.
type checksumIndex struct {
	seed   maphash.Seed
	tables [integrity.LastTable + 1]indexedTable
}

type indexedTable struct {
	tableIndex
	loaded bool
}

func (x *checksumIndex) idOf(key []byte) keyID {
	hash := maphash.Bytes(x.seed, key)
	return keyID{max(uint32(hash), 1), uint32(hash >> 32)}
}

func checksumOf(stored []byte) uint32 {
	if len(stored) < integrity.ChecksumBytes {
		return 0
	}
	return byteOrder.Uint32(stored[len(stored)-integrity.ChecksumBytes:])
}

func (x *checksumIndex) has(table byte) bool { return x != nil && x.tables[table].loaded }

// put takes a row in its stored form, or a delete.
func (x *checksumIndex) put(key, stored []byte) {
	x.tables[lead(key)].change(x.idOf(key), len(stored) > 0, checksumOf(stored))
}

func (t *indexedTable) change(id keyID, exists bool, checksum uint32) {
	if t.slots == nil {
		t.tableIndex = newTableIndex()
	}
	if exists {
		t.put(id, checksum)
	} else {
		t.remove(id)
	}
}

func (x *checksumIndex) prefetchTable(table byte) {
	if x != nil {
		prefetch.Value(&x.seed)
		prefetch.Value(&x.tables[table])
	}
}

func (x *checksumIndex) prefetch(key []byte) {
	if x.has(key[0]) {
		x.tables[key[0]].prefetch(x.idOf(key))
	}
}

// apply takes changes, after which the state has these digests.
func (x *checksumIndex) apply(rows []change, digests *integrity.Digests) error {
	changed := make([]byte, 0, 16)
	for i := range rows {
		if c := &rows[i]; x.has(c.key[0]) {
			c.id = x.idOf(c.key)
			x.tables[c.key[0]].prefetch(c.id)
			if !slices.Contains(changed, c.key[0]) {
				changed = append(changed, c.key[0])
			}
		}
	}
	for i := range rows {
		if c := &rows[i]; x.has(c.key[0]) {
			x.tables[c.key[0]].change(c.id, len(c.value) > 0, c.checksum)
		}
	}
	return x.compare(changed, digests)
}

// compare takes tables that are loaded.
func (x *checksumIndex) compare(tables []byte, digests *integrity.Digests) error {
	for _, table := range tables {
		if x.tables[table].sum != uint32(digests.Table(table)) {
			return fmt.Errorf("%w: the checksums of table %q do not add up to its digest", integrity.ErrWrong, table)
		}
	}
	return nil
}

// check takes what a read has found under a key, which may be nothing. It proves that only if the key's table is loaded.
func (x *checksumIndex) check(key, stored []byte) (proven bool, err error) {
	if !x.has(byte(lead(key))) {
		return false, nil
	}
	var fault string
	switch checksum, exists := x.tables[lead(key)].get(x.idOf(key)); {
	case exists && len(stored) == 0:
		fault = "missing"
	case !exists && len(stored) > 0:
		fault = "surplus"
	case checksum != checksumOf(stored):
		fault = "stale"
	default:
		return true, nil
	}
	return false, fmt.Errorf("%w: row %q is %s", integrity.ErrWrong, string(key), fault)
}
