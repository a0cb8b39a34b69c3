package state

import (
	"math"
	"strings"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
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
		select {
		case f.replan <- struct{}{}:
		default:
		}
	}
}

// runLoader keeps in memory the images that are in demand, as far as they fit.
// A state without one is read from its database.
func (f *Folder) runLoader() {
	var scratch kv.Changes
	for f.ctx.Err() == nil {
		rest := planInterval
		f.shareFilters()
		if s, demand, room := f.plan(); s != nil {
			began := time.Now()
			scratch = s.loadImage(scratch[:0], room)
			if demand == ReadNow {
				continue
			}
			rest = restFactor * time.Since(began)
		} else {
			scratch = nil
		}
		f.rest(rest, f.replan)
	}
}

// plan drops the images that have lost their place. It returns the next state to
// load, if any, and the room that there is for it.
func (f *Folder) plan() (next *State, itsDemand Demand, itsRoom int64) {
	room := f.MemoryBytes / imageShare
	for _, demand := range []Demand{ReadNow, ReadLater, ReadMaybe, Unread} {
		for id := range f.current {
			if Demand(f.demands[id].Load()) != demand {
				continue
			}
			s := f.current[id].Load()
			s.mu.Lock()
			switch size := s.mu.imageBytes; {
			case demand == Unread || size > room:
				s.mu.image, s.mu.keyFilter = nil, nil
			case s.mu.image != nil:
				room -= size
			case next == nil && s.mu.db != nil && s.Sound():
				next, itsDemand, itsRoom = s, demand, room
				room -= size
			}
			s.mu.Unlock()
		}
	}
	return next, itsDemand, itsRoom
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
		err := scanOnce(s.database(), []byte{byte(table)}, []byte{byte(table + 1)}, func(key, value []byte) bool {
			pairs, keys = pairs.Add(key, value), keys+1
			return int64(len(pairs)) <= room
		})
		if err != nil {
			s.report(asDamage(err))
			return pairs
		}
	}
	var m *image
	var v *keyFilter
	size := int64(len(pairs))
	if size <= room {
		m, v = newImage(pairs, keys), s.buildKeyFilter(nil)
		size = m.bytes()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.mu.image, s.mu.keyFilter, s.mu.imageBytes = m, v, size
	return pairs
}

func (s *State) resident() (*image, *keyFilter) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.mu.image, s.mu.keyFilter
}

func (s *State) dropResident() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.mu.image, s.mu.keyFilter = nil, nil
}
