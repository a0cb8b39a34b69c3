package state

import (
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"strings"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/storage/files"
)

// As a disk fills, a store gives up one thing after another, so that its log never finds it full:
//
//	beneath twice the reserve   what only saves copying
//	beneath the reserve         new copies, merges and indexes
//	beneath half of it          callers' writes, and the log of its spares
//	beneath an eighth           flushes, compactions and moves within the log

const (
	// A disk is full when it has less room than both of these.
	fullBelowBytes   = 2 << 30
	fullBelowPercent = 5
	// It is also full with fewer free inodes than both of these.
	fullBelowInodes, fullBelowInodesPercent = 8192, 25
	// Histories, kept states and the tables of unfinished snapshots only save copying.
	// They all go once the disk has less than shortFactor times that room.
	shortFactor = 2
	// Histories take at most this share of the disk. One takes no more than its hot state,
	// which would then be cheaper to send, or than minHistoryBytes.
	historyPercent   = 5
	minHistoryBytes  = 16 << 20
	maxHistoryTables = 2048
	// keepFor is how long a kept state or an unfinished snapshot waits to be used,
	// counted from the start if that is later.
	keepFor = 24 * time.Hour
	// RefusalLasts is how long a snapshot that did not fit is remembered.
	RefusalLasts = 30 * time.Second
	// roomRetry follows a flush or a compaction that did not fit, before the next attempt.
	roomRetry = time.Second
)

// ErrNoRoom means that a snapshot, or a state's next file, would leave the disk too full.
var ErrNoRoom = errors.New("the copy does not fit on the disk")

// Room is a disk's space, in bytes.
type Room struct {
	// Free is less than the disk has, if that is short of inodes.
	Total, Free uint64
	// Reclaimable is used, and is given up as soon as the disk needs it.
	Reclaimable uint64
	// Refusing says that a snapshot has lately not fitted, and Unflushed that a flush has not.
	Refusing, Unflushed bool
	// Outrun says that the log has passed its ceiling, because the disk cannot flush as fast as writes come.
	Outrun bool
}

// Reserve is the free space beneath which the disk is full. No copy is made into it.
func (r Room) Reserve() uint64 { return min(fullBelowBytes, r.Total/100*fullBelowPercent) }

func (r Room) short() bool { return r.Free < shortFactor*r.Reserve() }

// Exhausted reports whether the disk can take no more writes, so that its cells are better off elsewhere.
func (r Room) Exhausted() bool { return r.Free < r.Reserve()/2 || r.Unflushed }

// RefusesWrites reports whether the store must take no more writes from callers. Only an Exhausted one drops its spares' log too.
func (r Room) RefusesWrites() bool { return r.Exhausted() || r.Outrun }

// ForCopies is what more copies may take.
func (r Room) ForCopies() uint64 {
	if r.Exhausted() {
		return 0
	}
	return max(r.Free+r.Reclaimable, r.Reserve()) - r.Reserve()
}

// ForLog is the part of the reserve that only the log's new records may take.
func (r Room) ForLog() uint64 { return r.Reserve() / 8 }

// withInodes has a shortage of inodes count as the same shortage of bytes, each measured against its reserve.
func (r Room) withInodes(total, free uint64) Room {
	if reserve := min(fullBelowInodes, total/100*fullBelowInodesPercent); free < shortFactor*reserve {
		r.Free = min(r.Free, r.Reserve()*free/reserve)
	}
	return r
}

// space measures the disk. One that cannot be measured counts as endless.
func (f *Folder) space() Room {
	r := Room{Total: math.MaxInt64, Free: math.MaxInt64}
	if u, err := f.FS.GetDiskUsage(f.Dir); err == nil {
		r.Total, r.Free = u.TotalBytes, u.AvailBytes
	}
	return r.withInodes(files.Inodes(f.FS, f.Dir))
}

// Room measures the disk, and what the states need of it.
func (f *Folder) Room() Room {
	r := f.space()
	if at := f.refusedAt.Load(); at != nil {
		r.Refusing = time.Since(*at) < RefusalLasts
	}
	for id := range f.current {
		s := f.current[id].Load()
		r.Reclaimable += uint64(s.history.bytes.Load()) + f.Kept(cell.ID(id))
		r.Unflushed = r.Unflushed || s.putOff.Load() != nil && s.Sound()
	}
	return r
}

// withRoom runs a flush or a compaction that writes up to so many bytes. It returns ErrNoRoom instead,
// if that and the others under way would take the log's room.
func (f *Folder) withRoom(bytes int64, work func() error) error {
	defer f.claimed.Add(-bytes)
	if err := f.checkFree(f.claimed.Add(bytes), Room.ForLog); err != nil {
		return err
	}
	return work()
}

// withSpareRoom is like withRoom, for work that must leave the reserve. Its claim holds up no flush,
// so if it is long it must call State.pause, which ends it once the room is needed.
func (f *Folder) withSpareRoom(bytes int64, work func() error) error {
	defer f.claimedSpare.Add(-bytes)
	if err := f.checkFree(f.claimedSpare.Add(bytes)+f.claimed.Load(), Room.Reserve); err != nil {
		return err
	}
	return work()
}

// checkFree returns ErrNoRoom if writing so many bytes would leave less than floor.
func (f *Folder) checkFree(bytes int64, floor func(Room) uint64) error {
	r := f.space()
	if uint64(bytes)+floor(r) > r.Free {
		return fmt.Errorf("%w: its next file waits for room, with %d MiB free", ErrNoRoom, r.Free>>20)
	}
	return nil
}

// awaitsRoom reports whether work has failed only for lack of room, and in files on which nothing relies.
func awaitsRoom(err error) bool { return IsNoRoom(err) && !errors.Is(err, files.ErrUncertain) }

// IsVital reports whether a file is a marker, or one in which Pebble keeps its own records. Those are small, and cannot be put off.
func IsVital(file string) bool {
	switch filepath.Ext(file) {
	case liveSuffix, asideSuffix, keptSuffix, wrongSuffix:
		return true
	}
	return strings.HasPrefix(file, manifestPrefix) || strings.HasPrefix(file, manifestMarkerPrefix)
}

// putOffFlush is a frozen buffer that did not fit on the disk. Its changes stay in memory, and in the log.
type putOffFlush struct {
	at    time.Time
	bytes int64
}

// noteNoRoom has a flush of so many bytes tried again. The store takes no writes meanwhile.
func (s *State) noteNoRoom(bytes int64) {
	s.putOff.Store(&putOffFlush{time.Now(), bytes})
	s.wantFlush()
}

// noteRoom follows a flush of so many bytes. No smaller one holds up writes any longer: to wait for each of
// them would take hundreds of flushes, however much room there is.
func (f *Folder) noteRoom(bytes int64) {
	for id := range f.current {
		s := f.current[id].Load()
		if p := s.putOff.Load(); p != nil && p.bytes <= bytes {
			s.putOff.CompareAndSwap(p, nil)
		}
	}
}

// mayFlush reports whether a flush is worth trying now.
func (s *State) mayFlush() bool {
	p := s.putOff.Load()
	return s.Sound() && (p == nil || time.Since(p.at) >= roomRetry)
}

// checkRoom returns ErrNoRoom unless the disk can take all that the snapshots on
// their way have still to write.
func (f *Folder) checkRoom() error {
	r := f.Room()
	need := uint64(f.expected.Load()) + r.Reserve()
	if need <= r.Free {
		return nil
	}
	if need <= r.Free+r.Reclaimable {
		f.reclaim.Store(true) // For the next attempt.
	} else {
		f.refusedAt.Store(new(time.Now()))
	}
	return fmt.Errorf("%w: it needs %d MiB with the other copies on their way and the reserve, and %d MiB are free", ErrNoRoom, need>>20, r.Free>>20)
}

// Prune keeps what only saves copying within its limits. The folder does so by itself
// every second.
func (f *Folder) Prune() {
	r := f.Room()
	short := f.reclaim.Swap(false) || r.short()
	var total int64
	for id := range f.current {
		total += f.current[id].Load().history.bytes.Load()
	}
	// Each history gives up the same share, so that all reach about as far back.
	share := min(1, float64(r.Total/100*historyPercent)/float64(total+1))
	if short {
		share = 0
	}
	for id := range f.current {
		s := f.current[id].Load()
		limit := max(int64(s.hotSize.Load()), minHistoryBytes)
		if share < 1 {
			limit = min(limit, int64(share*float64(s.history.bytes.Load())))
		}
		if s.database() != nil {
			s.shortenHistory(limit, maxHistoryTables)
		}
		if kept := f.kept[id].Load(); kept != nil && (short || time.Since(kept.keptAt) > keepFor) {
			f.dropKept(kept)
		}
		if at := f.partials[id].Load(); at != nil && (short || time.Since(*at) > keepFor) {
			f.dropPartial(cell.ID(id))
		}
	}
}
