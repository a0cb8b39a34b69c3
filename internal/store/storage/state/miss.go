package state

import (
	"cmp"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ferrowise/cellgate/internal/store/storage/files"
)

// missMemory is how long after a read has gone to the disk others are expected to.
const missMemory = time.Minute

// BeginTry has the reads until EndTry fail, and not wait for the disk. That is no fault of the state's.
func (s *State) BeginTry() { s.trying, s.missed = true, nil }

// EndTry returns the first thing that those reads missed, or nil.
func (s *State) EndTry() *files.Miss {
	s.trying = false
	return s.missed
}

// MayMiss reports whether any state's read of one row has lately needed the disk. Writes make no scans, so pages do not count.
func (f *Folder) MayMiss() bool {
	at := f.missedAt.Load()
	if at != nil && time.Since(*at) > missMemory {
		f.missedAt.CompareAndSwap(at, nil)
	}
	return at != nil
}

// probe runs a read of the state's files by the copy's goroutine, and reports whether that was cut short by a miss.
func (s *State) probe(read func()) (cutShort bool) {
	miss := s.prober.Run(!s.trying, read)
	if miss == nil {
		return false
	}
	if !s.scanning {
		s.folder.missedAt.Store(new(time.Now()))
	}
	s.missed = cmp.Or(s.missed, miss)
	return s.trying
}

// gaveUp reports whether the present try has missed, so that there is no point in reading on.
func (s *State) gaveUp() bool { return s.trying && s.missed != nil }

// openTables spares requests the opening of tables, for which they would wait.
func (s *State) openTables() {
	_, _ = s.database().SSTables(pebble.WithProperties()) // The read that needs a table will report its fault.
}
