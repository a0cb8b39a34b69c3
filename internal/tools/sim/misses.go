package sim

import (
	"time"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/internal/tools/sim/memdisk"
	"github.com/ferrowise/cellgate/kv"
)

// readTrouble is the chance of each way in which a read of the disk can end badly.
const readTrouble = 0.01

// maybeMiss gives one run in seven a state that has outgrown the memory.
func (w *world) maybeMiss(s *scenario, seed uint64) {
	if seed%7 == 3 {
		s.missChance, s.missTime = pick(w, 0.02, 0.1), pick(w, time.Millisecond, 20*time.Millisecond, 400*time.Millisecond)
	}
}

// drawMisses has some of a copy's reads miss in memory, in the runs that have misses.
func (c *copyDisk) drawMisses() {
	if w := c.store.w; w.missChance > 0 {
		c.Misses = func() bool { return w.now < w.faultTime && w.chance(w.missChance) }
	}
}

// StartRead takes a random time, in which anything may happen to the copy that waits.
func (s *storeHost) StartRead(r replica.DiskRead) bool {
	var err error
	switch w := s.w; {
	case r.For == replica.ForAccepted:
	case w.chance(readTrouble):
		return false
	case w.chance(readTrouble):
		err = replica.ErrDiskBusy
	case w.chance(readTrouble):
		err = memdisk.ErrDamaged
	}
	s.w.count("reads that missed")
	s.later(s.w.upTo(s.w.missTime), func() { s.group.ReadDone(s.clock(), r, err) })
	return true
}

func (m watchedMachine) Preload(tx kv.Tx, at replica.Stamp, tagged []byte) {
	_, body := m.at.history.untag(tagged)
	m.Machine.Preload(tx, at, body)
}

// Undoes leaves the dry runs to the stores of one site in three, since other applications need those.
func (m watchedMachine) Undoes(cellgate.Machine) bool { return m.at.store.Site%3 != 2 }

func (m watchedMachine) BeginWrite() {
	*m.unwatch = nil
	m.Machine.BeginWrite()
}

// EndWrite may undo a write that has seen no error, since the read that missed was for a row that it put.
func (m watchedMachine) EndWrite(undo bool) {
	if undo && *m.unwatch != nil {
		(*m.unwatch)()
	}
	m.Machine.EndWrite(undo)
}
