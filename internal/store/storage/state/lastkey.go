package state

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// A queue's keys rise, and many tables are empty. The search for such a row would be in vain, at the home and at the
// standby, and could keep a worker waiting for the disk. So a state that is being read knows where each hot table ends.

// lastKeys has, for each table with rows in the database, a key that none of those is above. A nil one knows nothing.
type lastKeys [][]byte

// rulesOut reports whether a key is sure not to be in the database.
func (l lastKeys) rulesOut(key []byte) bool {
	for _, last := range l {
		if lead(last) == lead(key) {
			return bytes.Compare(key, last) > 0
		}
	}
	return l != nil
}

// with returns them as they are once the database has some more keys.
func (l lastKeys) with(keys ...[]byte) lastKeys {
	for _, key := range keys {
		if l.rulesOut(key) {
			l = append(slices.DeleteFunc(l, func(last []byte) bool { return lead(last) == lead(key) }), bytes.Clone(key))
		}
	}
	return l
}

// readLastKeys takes a database that may be nil.
func readLastKeys(db *pebble.DB) (lastKeys, error) {
	l := lastKeys{}
	if db == nil {
		return l, nil
	}
	rows, err := db.NewIter(nil)
	if err != nil {
		return nil, err
	}
	for more := rows.Last(); more; more = rows.SeekLT([]byte{byte(lead(rows.Key()))}) {
		l = append(l, bytes.Clone(rows.Key()))
	}
	return l, errors.Join(rows.Error(), rows.Close())
}
