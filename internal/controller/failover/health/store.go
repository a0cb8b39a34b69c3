package health

import (
	"math"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover/detect"
	"github.com/ferrowise/cellgate/internal/controller/failover/facts"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// loadedShare is low, since on a small machine the kernel's work for a process takes as much again.
const loadedShare = 0.2

// store is the evidence on one store. All but its contact is of its present life.
type store struct {
	*facts.Store
	// beat is the latest, which arrived at beatAt. leavingAt is when it first said Leaving.
	beat              msg.Beat
	beatAt, leavingAt time.Duration
	// These are from its latest msg.Usage.
	cores, busyPercent    uint32
	freeBytes, stateBytes uint64

	// unlinked is from its latest whole beat, and bootedAt is when its first arrived.
	unlinked []cell.NodeID
	bootedAt time.Duration

	// stalls has the longest wait of its work, and overcome the longest that it has been seen to get through.
	stalls, overcome detect.Peak
	// lagging says that its work has waited far longer than others', and hung that some of it has stopped.
	lagging, hung bool
	// syncStall is the wait of its oldest sync, as far as two beats in a row bear that out: the first beat
	// after a pause says nothing of the disk. diskLags says that it is far longer than others' waits.
	syncStall time.Duration
	diskLags  bool
	queue     queue
	// calmSince is when a beat last said that the store was not keeping pace.
	calmSince time.Duration
	slowness
	taxation
	contact
	fullness

	// verdict holds while generation is the Monitor's.
	verdict    Verdict
	generation uint64
}

// hear reports whether the store has just begun to leave.
func (s *store) hear(now time.Duration, beat *msg.Beat, a facts.Arrival) (leaves bool) {
	if a.Booted {
		*s = store{Store: s.Store, contact: s.contact, bootedAt: now}
	}
	if a.Latest {
		if beat.Leaving && !s.beat.Leaving {
			s.leavingAt, leaves = now, true
		}
		s.timeBeat(now, beat)
		if beat.Stall < s.beat.Stall && s.beat.Stall < maxStall {
			s.overcome.Note(now, s.beat.Stall)
		}
		s.syncStall = min(beat.SyncStall, 2*s.beat.SyncStall)
		s.beat, s.beatAt = *beat, now
		s.stalls.Note(now, beat.Stall)
		s.queue.note(now, beat.Load.LogWait)
		if max(beat.Stall, s.queue.delay()) >= calmStall {
			s.calmSince = now
		}
	}
	if u := beat.Usage; a.Current && u != nil {
		s.cores, s.busyPercent, s.freeBytes = u.Cores, u.BusyPercent, u.FreeBytes
		s.stateBytes = 0
		for _, c := range u.Copies {
			s.stateBytes += c.Bytes
		}
		s.noteRoom(now)
	}
	if a.Opened {
		s.warmAt = now + warmUp
	}
	if a.Whole {
		s.wholeAt, s.unlinked = now, beat.Unlinked
	}
	return leaves
}

// calm reports whether the store is up and keeping pace with its work.
func (s *store) calm() bool { return s.Up() && s.beat.Stall < calmStall }

// loaded reports whether the store has so little time to spare that it should take over one cell at a time.
func (s *store) loaded() bool {
	return s.wait() >= sheddingWait || s.busy() >= loadedShare
}

// busy is the share of its cores that the store used in the last second, or zero if it has not said how many it has.
func (s *store) busy() float64 {
	if s.cores == 0 {
		return 0
	}
	return s.beat.Load.CPU.Seconds() / float64(s.cores)
}

// fullness says whether a store has no room beyond its reserve, and since when.
type fullness struct {
	overfull   bool
	overfullAt time.Duration
}

// noteRoom follows a store's usage. One that is Full with room to spare has only refused a large copy.
func (s *store) noteRoom(now time.Duration) {
	if !s.overfull {
		s.overfullAt = now
	}
	s.overfull = s.beat.Full && s.freeBytes == 0
}

// room is what more copies may take of a store's disk. One that has not said is believed to have enough.
func (s *store) room() uint64 {
	switch {
	case s.beat.Full:
		return 0
	case !s.Measured():
		return math.MaxInt64
	}
	return s.freeBytes
}
