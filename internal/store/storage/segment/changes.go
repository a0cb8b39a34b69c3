package segment

import (
	"cmp"

	"github.com/ferrowise/cellgate/internal/protocol/integrity"
)

// Changes visits the newest value of each key in order, and an empty one for a key that was deleted. Any copy's segments
// between the same two boundaries give the same rows. It audits them on the way, so they are known to be right only once
// it has returned nil. It gives up with visit's error.
func (s *Set) Changes(visit func(key, value []byte) error) error {
	var want, found integrity.Digests
	for _, g := range s.segments {
		for _, t := range g.tables {
			want.Add(t.table, t.sum)
		}
	}
	var failure error
	err := mergeRows(s.segments, nil, nil, true, func(key, stored []byte, replaced bool) bool {
		var hash uint64
		hash, failure = hashRow(key, stored)
		found.Add(key[0], hash)
		if failure == nil && !replaced {
			failure = visit(key, stored[:max(0, len(stored)-integrity.ChecksumBytes)])
		}
		return failure == nil
	})
	return cmp.Or(err, failure, want.Compare(&found, integrity.FirstTable, integrity.LastTable))
}
