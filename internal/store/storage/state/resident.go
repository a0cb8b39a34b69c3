package state

import (
	"math"
	"strings"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/storage/files"
	"github.com/ferrowise/cellgate/internal/sys/threads"
	"github.com/ferrowise/cellgate/kv"
)

// Demand says how soon a state will be read, and so whether its resident keys
// are worth their memory.
type Demand uint32

// The demands, from the least.
const (
	// Unread is a state that only takes changes.
	Unread Demand = iota
	// ReadMaybe is one that is loaded only into room that the others leave.
	ReadMaybe
	// ReadLater is one that may have to be read at a moment's notice.
	ReadLater
	// ReadNow is one that is being read.
	ReadNow
)

// planInterval is how soon a state that is new, or has grown, is noticed.
const planInterval = time.Second

// isResident takes a key's first byte. No scan can reach the end of the last table, so that has no image.
func (f *Folder) isResident(table byte) bool {
	return table < math.MaxUint8 && strings.IndexByte(f.Resident, table) >= 0
}

// Expect sets the demand for a cell's state, which starts as Unread.
func (f *Folder) Expect(id cell.ID, d Demand) {
	if Demand(f.demands[id].Swap(uint32(d))) != d && d == ReadNow {
		signal(f.replan)
	}
}

// allowance is the memory that a state may take.
type allowance struct {
	demand Demand
	// room is what the states before it have left, and share an equal part of the whole.
	room, share int64
}

// load is the next work for the loader: a state's index, or else its image.
type load struct {
	state *State
	index bool
	allowance
}

// runLoader keeps in memory the indexes and images that are in demand, as far as they fit.
// A state without an image is read from its database, and one without an index proves nothing.
func (f *Folder) runLoader() {
	var scratch kv.Changes
	for f.ctx.Err() == nil {
		began := time.Now()
		next, _ := f.plan()
		switch {
		case next.state == nil:
			scratch = nil
			f.rest(planInterval, f.replan)
			continue
		case next.index:
			next.state.loadIndex(next.allowance)
		default:
			scratch = next.state.loadImage(scratch[:0], next.room)
		}
		if next.demand != ReadNow {
			// This leaves it an eighth of the machine. Until it is done, a failover begins with a cold start.
			worked := time.Since(began)
			f.rest(f.giveWay((restFactor+1)*worked)/time.Duration(threads.Most)-worked, f.replan)
		}
	}
}

// plan drops the indexes and images that have lost their place, and returns the next to load, if any, and the states that are Cold.
// For each demand the indexes come first: without one a read costs a round trip, and without an image only CPU.
func (f *Folder) plan() (next load, cold [cell.Count]bool) {
	var states [ReadNow + 1][]*State
	for id := range f.current {
		demand := f.demands[id].Load()
		states[demand] = append(states[demand], f.current[id].Load())
	}
	r := allowance{room: f.MemoryBytes / imageShare}
	r.share = r.room / int64(1+len(states[ReadNow])+len(states[ReadLater]))
	for _, r.demand = range []Demand{ReadNow, ReadLater, ReadMaybe, Unread} {
		for part, fitLocked := range []func(*State, allowance) (int64, bool){(*State).fitIndexLocked, (*State).fitImageLocked} {
			for _, s := range states[r.demand] {
				s.mu.Lock()
				bytes, wanted := fitLocked(s, r)
				onDisk := s.mu.db != nil && s.mu.image == nil
				s.mu.Unlock()
				if wanted && s.Sound() {
					cold[s.name.cell] = onDisk
					if next.state == nil {
						next = load{s, part == 0, r}
					}
				}
				r.room -= bytes
			}
		}
	}
	return next, cold
}

// fitImageLocked drops the image if it has no room. It returns what that takes, and whether it should be loaded.
func (s *State) fitImageLocked(r allowance) (bytes int64, wanted bool) {
	switch {
	case r.demand == Unread || s.mu.imageBytes > r.room:
		s.mu.image = nil
		return 0, false
	case s.mu.image == nil:
		return 0, s.mu.db != nil
	}
	return s.mu.imageBytes, false
}

// loadImage reads the resident keys from the database, unless they outgrow room.
// It gathers them in pairs, and returns that for the next load.
func (s *State) loadImage(pairs kv.Changes, room int64) kv.Changes {
	if !s.use() {
		return pairs
	}
	defer s.users.Done()
	s.flushing.Lock() // The database must not change before the image is in place.
	defer s.flushing.Unlock()

	keys := 0
	for table := range math.MaxUint8 {
		if !s.folder.isResident(byte(table)) {
			continue
		}
		err := scanStored(s.database(), []byte{byte(table)}, []byte{byte(table + 1)}, func(key, stored []byte) bool {
			pairs, keys = pairs.Add(key, stored), keys+1
			return int64(len(pairs)) <= room
		})
		if err != nil {
			s.report(files.AsDamage(err))
			return pairs
		}
	}
	s.openTables()
	var m *image
	size := int64(len(pairs))
	if size <= room {
		m = newImage(pairs, keys)
		size = m.bytes()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.mu.image, s.mu.imageBytes = m, size
	return pairs
}

func (s *State) resident() *image {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.mu.image
}

// loadedBytes is what the index and the image take.
func (s *State) loadedBytes() (bytes int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.mu.image != nil {
		bytes = s.mu.image.bytes()
	}
	return bytes + s.mu.indexBytes
}

func (s *State) dropResident() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.mu.image, s.mu.index, s.mu.lastKeys = nil, nil, nil
	s.mu.segments.DropFilters()
}
