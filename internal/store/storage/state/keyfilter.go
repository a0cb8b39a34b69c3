package state

import (
	"bytes"
	"errors"
	"io/fs"
	"sort"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrowise/cellgate/kv"
)

// wholeShare stands for all of a key filter's filters.
const wholeShare = 1 << 16

// keyFilter rules out sparse keys that a database lacks. It is the Bloom filters of
// the tables that hold such keys, which Pebble would reach only after opening an
// iterator on each level. A compaction adds no key, so a key filter is right until the
// next flush.
//
// When the filters outgrow their room, those of the upper levels stay in memory. The
// bottom level has nine tenths of the keys, and costs one small read.
type keyFilter struct {
	// runs has the tables from the top level down. Those of one run are in order of
	// key and do not overlap.
	runs [][]filteredTable
	// total is the size of all the filters, and held the memory that the key filter takes.
	total, held int64
	// share is the part of total that it was allowed, out of wholeShare.
	share int64
	// stale says that a filter could not be read, as when its table has been compacted away.
	stale atomic.Bool
}

type filteredTable struct {
	least, greatest []byte
	filter
}

// mayHaveLocked asks the key filter, which the state must have.
func (s *State) mayHaveLocked(key []byte) bool {
	for _, run := range s.mu.keyFilter.runs {
		i := sort.Search(len(run), func(i int) bool { return bytes.Compare(key, run[i].greatest) <= 0 })
		switch {
		case i == len(run) || bytes.Compare(key, run[i].least) < 0:
		case run[i].data == nil:
			if s.askTableLocked(&run[i].filter, key) {
				return true
			}
		case filterPolicy.MayContain(pebble.TableFilter, run[i].data, key):
			return true
		}
	}
	return false
}

// askTableLocked asks a filter that is not in memory. If that fails, the database
// will be asked instead, and will report any fault.
func (s *State) askTableLocked(f *filter, key []byte) bool {
	table := s.mu.filterFiles[f.path]
	if table == nil {
		var err error
		table, err = s.prober.Wrap(s.folder.FS).Open(f.path)
		if err != nil {
			s.mu.keyFilter.stale.Store(true)
			return true
		}
		if s.folder.filterFilesLeft.Add(-1) >= 0 {
			if s.mu.filterFiles == nil {
				s.mu.filterFiles = make(map[string]vfs.File)
			}
			s.mu.filterFiles[f.path] = table
		} else {
			defer s.closeFilterFile(table)
		}
	}
	var mayHave bool
	s.probe(func() { mayHave = f.ask(table, key, &s.mu.filterPage) })
	return mayHave
}

func (s *State) closeFilterFile(table vfs.File) {
	_ = table.Close() // It was only read.
	s.folder.filterFilesLeft.Add(1)
}

func (v *keyFilter) bytes() int64 {
	if v == nil {
		return 0
	}
	return v.held
}

// buildKeyFilter makes the database's key filter, with what it can reuse of an older one. It
// returns nil if it cannot. The caller holds s.flushing.
func (s *State) buildKeyFilter(old *keyFilter) *keyFilter {
	known := make(map[string]*filter)
	for i := 0; old != nil && i < len(old.runs); i++ {
		for j := range old.runs[i] {
			known[old.runs[i][j].path] = &old.runs[i][j].filter
		}
	}
	// A table may be compacted away while it is being read.
	for range 3 {
		v, err := s.tryBuildKeyFilter(known)
		if !errors.Is(err, fs.ErrNotExist) {
			if err != nil {
				s.report(err)
			}
			return v
		}
	}
	return nil
}

func (s *State) tryBuildKeyFilter(known map[string]*filter) (*keyFilter, error) {
	v := &keyFilter{share: s.folder.filterShare.Load()}
	var tables []filteredTable
	// A filter's size is known only once it has been read, so tables stand in for them.
	var sizes []int64
	var room int64
	var bounds kv.Changes
	for _, t := range s.listTables() {
		if sparse := s.folder.Sparse; t.Smallest.UserKey[0] <= sparse && sparse <= t.Largest.UserKey[0] {
			tables, sizes = append(tables, filteredTable{filter: filter{path: s.tablePath(t)}}), append(sizes, int64(t.Size))
			bounds, room = bounds.Add(t.Smallest.UserKey, t.Largest.UserKey), room+int64(t.Size)
		}
	}
	room = room * v.share / wholeShare
	start := 0
	for i := range tables {
		t := &tables[i]
		t.least, t.greatest, bounds = bounds.Cut()
		room -= sizes[i]
		f := known[t.path]
		if f == nil || f.data == nil && room >= 0 {
			var err error
			f, err = s.readFilter(t.path)
			if f == nil || err != nil {
				return nil, err
			}
		}
		t.filter = *f
		if room < 0 {
			t.data = nil
		}
		known[t.path] = &t.filter
		v.total, v.held = v.total+t.bytes(), v.held+int64(len(t.data)+4*len(t.sums))
		if i > 0 && bytes.Compare(t.least, tables[i-1].greatest) <= 0 {
			v.runs, start = append(v.runs, tables[start:i]), i
		}
	}
	v.runs = append(v.runs, tables[start:])
	return v, nil
}

// shareFilters divides the room that the indexes and images have left, so that each key filter holds
// the same part of its filters. It renews those that hold too much, or are stale.
func (f *Folder) shareFilters() {
	room, total := f.MemoryBytes/imageShare, int64(0)
	for id := range f.current {
		s := f.current[id].Load()
		room -= s.loadedBytes()
		if _, v := s.resident(); v != nil {
			total += v.total
		}
	}
	share := int64(wholeShare)
	if total > room {
		share = max(room, 0) * wholeShare / max(total, 1)
	}
	f.filterShare.Store(share)
	for id := range f.current {
		s := f.current[id].Load()
		if _, v := s.resident(); v != nil && (v.stale.Load() || v.share > share+share/8) {
			s.renewKeyFilter()
		}
	}
}

// renewKeyFilter leaves the work to a flush, if one is under way.
func (s *State) renewKeyFilter() {
	if !s.use() {
		return
	}
	defer s.users.Done()
	if !s.flushing.TryLock() {
		return
	}
	defer s.flushing.Unlock()
	_, old := s.resident()
	v := s.buildKeyFilter(old)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.mu.image != nil {
		s.mu.keyFilter = v
	}
}
