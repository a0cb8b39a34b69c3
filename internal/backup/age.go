package backup

import (
	"slices"
	"sort"
	"time"
)

// The times in a cut are by the homes' wall clocks, and any of those may be wrong, as may this member's.
// But every home marks a cut after its announcement, so the time since then bounds what the cut lacks.

// maxAnnouncements bounds those that are kept while none of them becomes restorable.
const maxAnnouncements = 4096

type announcement struct {
	cut uint64
	// at is read only by its monotonic clock.
	at time.Time
}

// announcements are those that a member has made or heard, in order.
type announcements []announcement

// note adds one, and forgets those that cuts from restorable on do not need.
func (as *announcements) note(cut, restorable uint64) {
	kept := (*as)[max(as.latest(restorable), 0):]
	if len(kept) > 0 && cut <= kept[len(kept)-1].cut {
		return
	}
	if len(kept) >= maxAnnouncements {
		// A cut that has lost its own looks older, and never newer.
		kept = slices.Delete(kept, 1, maxAnnouncements/2)
	}
	*as = append(kept, announcement{cut, time.Now()})
}

// latest returns the index of the last that is not past a cut, or -1.
func (as announcements) latest(cut uint64) int {
	return sort.Search(len(as), func(i int) bool { return as[i].cut > cut }) - 1
}

// age is the greater of the time since a cut was announced, and its age by wall clocks. Either can be too short:
// an announcement may be heard late, or its number used again after the members restart.
func (as announcements) age(cut uint64, byWallClock time.Time) time.Duration {
	age := max(0, time.Since(byWallClock))
	if len(as) > 0 {
		age = max(age, time.Since(as[max(as.latest(cut), 0)].at))
	}
	return age
}

// isBehind reports whether a cell has marked no recent cut.
func (p *progress) isBehind(r *reported) bool {
	return p.announced.age(max(r.head.Cut, r.standstill.Cut), time.UnixMicro(max(r.head.UnixMicro, r.standstill.UnixMicro))) > assignedFor
}
