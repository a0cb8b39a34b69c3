package state

import (
	"bytes"
	"errors"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/block/blockkind"

	"github.com/ferrowise/cellgate/internal/kv"
)

// sieve rules out sparse keys that a database lacks. It is the Bloom filters of
// the tables that hold such keys, which Pebble would reach only after opening an
// iterator on each level. A compaction adds no key, so a sieve is right until the
// next flush. It never changes.
type sieve struct {
	// bounds pairs each table's least key with its greatest, side by side in memory.
	bounds  kv.Changes
	filters [][]byte
	tables  []string
}

func (v *sieve) mayHave(key []byte) bool {
	rest := v.bounds
	for _, filter := range v.filters {
		var least, greatest []byte
		least, greatest, rest = rest.Cut()
		if bytes.Compare(least, key) <= 0 && bytes.Compare(key, greatest) <= 0 && filterPolicy.MayContain(pebble.TableFilter, filter, key) {
			return true
		}
	}
	return false
}

func (v *sieve) bytes() (total int64) {
	if v != nil {
		for _, filter := range v.filters {
			total += int64(len(filter))
		}
	}
	return total
}

// sift makes the database's sieve, with what it can reuse of an older one. It
// returns nil if it cannot. The caller holds s.flushing.
func (s *State) sift(old *sieve) *sieve {
	v := new(sieve)
	for _, t := range s.listTables() {
		if sparse := s.folder.Sparse; t.Smallest.UserKey[0] > sparse || t.Largest.UserKey[0] < sparse {
			continue
		}
		path := s.tablePath(t)
		filter, err := old.filterOf(path), error(nil)
		if filter == nil {
			filter, err = s.readFilter(path)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) { // It may just have been compacted away.
			s.report(err)
		}
		if filter == nil {
			return nil
		}
		v.bounds = v.bounds.Add(t.Smallest.UserKey, t.Largest.UserKey)
		v.filters, v.tables = append(v.filters, filter), append(v.tables, path)
	}
	return v
}

func (v *sieve) filterOf(path string) []byte {
	if v != nil {
		if i := slices.Index(v.tables, path); i >= 0 {
			return v.filters[i]
		}
	}
	return nil
}

// readFilter returns a table's filter, or nil if it has none.
func (s *State) readFilter(path string) (filter []byte, err error) {
	err = s.readTable(path, func(table *sstable.Reader) error {
		layout, err := table.Layout()
		if err != nil {
			return err
		}
		at, ok := layout.FilterByName("fullfilter." + filterPolicy.Name())
		if !ok {
			return nil
		}
		noMetadata := func(*block.Metadata, []byte) error { return nil }
		buf, err := table.BlockReader().Read(s.folder.ctx, block.NoReadEnv, nil, at, blockkind.Filter, noMetadata)
		if err != nil {
			return err
		}
		defer buf.Release()
		filter = bytes.Clone(buf.BlockData())
		return nil
	})
	return filter, err
}
