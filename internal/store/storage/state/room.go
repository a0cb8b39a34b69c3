package state

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

const (
	// A disk is full when it has less room than both of these.
	fullBelowBytes   = 2 << 30
	fullBelowPercent = 5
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
)

// ErrNoRoom means that a snapshot would leave the disk full.
var ErrNoRoom = errors.New("the copy does not fit on the disk")

// Room is a disk's space, in bytes.
type Room struct {
	Total, Free uint64
	// Reclaimable is used, and is given up as soon as the disk needs it.
	Reclaimable uint64
	// Refusing says that a snapshot has lately not fitted.
	Refusing bool
}

// Reserve is the free space beneath which the disk is full. No copy is made into it.
func (r Room) Reserve() uint64 { return min(fullBelowBytes, r.Total/100*fullBelowPercent) }

func (r Room) short() bool { return r.Free < shortFactor*r.Reserve() }

// Room measures the disk. One that cannot be measured counts as endless.
func (f *Folder) Room() Room {
	r := Room{Total: math.MaxInt64, Free: math.MaxInt64}
	if u, err := f.FS.GetDiskUsage(f.Dir); err == nil {
		r.Total, r.Free = u.TotalBytes, u.AvailBytes
	}
	if at := f.refusedAt.Load(); at != nil {
		r.Refusing = time.Since(*at) < RefusalLasts
	}
	for id := range f.current {
		r.Reclaimable += uint64(f.current[id].Load().history.bytes.Load()) + f.Kept(cell.ID(id))
	}
	return r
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
