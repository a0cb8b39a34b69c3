package state

import (
	"hash/maphash"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/internal/store/storage/files"
)

// reindexAfter is how long a hot table that has had no room waits to be tried again.
const reindexAfter = 10 * time.Minute

// hotTables lists the tables that are not append-only, with the resident ones first.
func (f *Folder) hotTables() []byte {
	var resident, others []byte
	for table := integrity.FirstTable; table <= integrity.LastTable; table++ {
		switch t := byte(table); {
		case f.Schema.IsAppendOnly(t):
		case f.isResident(t):
			resident = append(resident, t)
		default:
			others = append(others, t)
		}
	}
	return append(resident, others...)
}

// tableRoom is the most that the index of one table may take. A table that is not resident may be
// huge, as a backlog is, and so is held to a share that leaves room for the other states.
func (f *Folder) tableRoom(table byte, r allowance) int64 {
	if f.isResident(table) {
		return r.room
	}
	return min(r.room, r.share)
}

// fitIndexLocked drops the tables that have no room. It returns what the rest take, and whether any should be loaded.
func (s *State) fitIndexLocked(r allowance) (bytes int64, wanted bool) {
	if r.demand == Unread {
		s.mu.index, s.mu.indexBytes = nil, 0
	}
	if s.mu.index == nil {
		return 0, r.demand != Unread
	}
	for _, table := range s.folder.hot {
		switch t := &s.mu.index.tables[table]; {
		case !t.loaded:
			wanted = true
		case t.slots == nil:
		case t.bytes() > s.folder.tableRoom(table, r):
			*t = indexedTable{}
			s.mu.indexedAt, s.mu.indexedFor = time.Now(), r.demand
		default:
			bytes, r.room = bytes+t.bytes(), r.room-t.bytes()
		}
	}
	s.mu.indexBytes = bytes
	return bytes, wanted && (r.demand > s.mu.indexedFor || time.Since(s.mu.indexedAt) > reindexAfter)
}

// loadIndex audits the hot tables that are not loaded, and indexes those that have room.
func (s *State) loadIndex(r allowance) {
	if !s.use() {
		return
	}
	defer s.users.Done()
	s.flushing.Lock() // The database must not change before the index is in place.
	defer s.flushing.Unlock()
	loaded, err := s.indexDatabaseLocked(r)
	var last lastKeys
	if err == nil {
		last, err = readLastKeys(s.database())
	}
	if err == nil {
		err = s.installIndex(loaded, last, r.demand)
	}
	if err != nil {
		s.report(files.AsDamage(err))
	}
}

// indexDatabaseLocked reads no table that should be empty, since a read shows any row there to be
// surplus. The caller holds s.flushing.
func (s *State) indexDatabaseLocked(r allowance) (_ *checksumIndex, err error) {
	db, flushed := s.database(), new(header)
	fresh, tables := s.unindexed()
	if s.hasFlushed() {
		flushed, err = readHeader(db)
		if err != nil {
			return nil, err
		}
	}
	rows := flushedRows{db: db, segments: s.segments().Through(flushed.applied.Position), header: flushed}
	defer rows.segments.Release()
	for _, table := range tables {
		room := s.folder.tableRoom(table, r)
		if flushed.digests.Table(table) != 0 {
			a := newAudit(rows, table, table)
			a.visit = fresh.put
			for more := true; more && fresh.tables[table].bytes() <= room; {
				more, err = a.step()
				if err != nil {
					return nil, err
				}
			}
		}
		if bytes := fresh.tables[table].bytes(); bytes <= room {
			fresh.tables[table].loaded, r.room = true, r.room-bytes
		}
	}
	return fresh, nil
}

// unindexed returns the hot tables that are not loaded, and an empty index for them.
func (s *State) unindexed() (fresh *checksumIndex, tables []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	fresh = &checksumIndex{seed: maphash.MakeSeed()}
	if s.mu.index != nil {
		fresh.seed = s.mu.index.seed
	}
	return fresh, slices.DeleteFunc(slices.Clone(s.folder.hot), s.mu.index.has)
}

// installIndex lays the buffers over tables that were loaded from the database, and puts them in place.
func (s *State) installIndex(fresh *checksumIndex, last lastKeys, demand Demand) error {
	s.applying.Lock()
	defer s.applying.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.mu.frozen.each(fresh.has, fresh.put)
	s.mu.active.each(fresh.has, fresh.put)
	for _, table := range s.folder.hot {
		if old := s.mu.index; old.has(table) {
			fresh.tables[table] = old.tables[table]
		}
		if !fresh.has(table) {
			fresh.tables[table] = indexedTable{}
		} else if err := fresh.compare([]byte{table}, &s.digests); err != nil {
			return err
		}
	}
	s.mu.index, s.mu.lastKeys, s.mu.indexedAt, s.mu.indexedFor = fresh, last, time.Now(), demand
	return nil
}
