package state

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ferrowise/cellgate/internal/protocol/integrity"
)

// rewrite replaces a live state that is not open with one whose checksums and digests are made afresh, and
// returns that one's name. valueOf takes each row as it is stored. The digests are provisional.
func (f *Folder) rewrite(n name, valueOf func(key, stored []byte) ([]byte, error)) (name, error) {
	old, least, err := f.liveState(n)
	if err != nil {
		return n, err
	}
	db, h, err := old.openToRead(old.path(), least)
	if err != nil {
		return n, err
	}
	next := f.newState(n.cell)
	err = errors.Join(next.buildFrom(db, h, valueOf), db.Close())
	if built := next.database(); built != nil {
		err = errors.Join(err, built.Close())
	}
	if err != nil {
		return n, errors.Join(err, next.remove())
	}
	if err := next.replace(old); err != nil {
		return n, err
	}
	return next.name, errors.Join(old.remove(), f.FS.RemoveAll(f.path(n, wrongSuffix)))
}

// buildFrom audits what it has built, since the rows that it was made from are about to be deleted.
func (s *State) buildFrom(db *pebble.DB, from *header, valueOf func(key, stored []byte) ([]byte, error)) error {
	h := &header{applied: from.applied}
	h.digests.Provisional = true
	err := s.build(h, func(put func(key, value []byte) error) error {
		var failure error
		err := scanStored(db, firstKey, nil, func(key, stored []byte) bool {
			var value []byte
			value, failure = valueOf(key, stored)
			if failure == nil && len(value) > 0 {
				failure = put(key, value)
			}
			return failure == nil
		})
		return cmp.Or(failure, asDamage(err))
	})
	if err != nil {
		return err
	}
	s.standAt(h)
	a := newAudit(s.database(), h, integrity.FirstTable, integrity.LastTable)
	for more := true; more; {
		more, err = a.step()
	}
	if isDamage(err) {
		return fmt.Errorf("%s does not read back as it was written: %v", s.path(), err) //nolint:errorlint // It must not pass for damage to the old state.
	}
	return err
}
