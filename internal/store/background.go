package store

import (
	"time"

	"github.com/ferrowise/cellgate/internal/admission"
	"github.com/ferrowise/cellgate/internal/sys/threads"
)

const (
	// A store counts as idle below idleWork of Load.Work, which is about 400 requests a second.
	idleWork = 1000
	// maxIdleCores bounds the memory of the work on them: a snapshot holds about 50 MB.
	maxIdleCores = 8
	// A machine that is fullPercent busy has no core to spare, as its packets and other tenants come in bursts.
	fullPercent = 80
)

// pressure is the signal by which all other work gives way to callers.
func (s *store) pressure() admission.Pressure {
	switch _, wait := s.meter.waits(); {
	case s.shedder.admitted() < 1:
		return admission.Full
	case wait > admission.BusyWait:
		return admission.Busy
	}
	return admission.Calm
}

// slowdown multiplies the rests of all work in the background. It is bounded, so that work ends under any load.
func (s *store) slowdown() time.Duration {
	return [...]time.Duration{admission.Calm: 1, admission.Busy: 4, admission.Full: 8}[s.pressure()]
}

// shortOfCores reports whether the store is under pressure for want of a core, and not of a quicker disk or standby.
func (s *store) shortOfCores() bool {
	u := s.usage.Load()
	return u != nil && u.BusyPercent >= fullPercent && s.pressure() != admission.Calm
}

// idleCores is how many cores a first snapshot or a verify may use without resting. One is always left to callers.
func (s *store) idleCores() int {
	if s.meter.workRate() >= idleWork || s.pressure() != admission.Calm {
		return 0
	}
	return min(threads.Most-1, maxIdleCores)
}

// holdBackground slows copying before any request is shed, and handshakes once some are.
func (s *store) holdBackground() {
	// The pace of copying has a memory of its own, and would fall again and again for an earlier wait.
	if wait, _ := s.meter.waits(); wait > admission.BusyWait {
		s.backfill.NoteWait(wait)
	}
	if s.pressure() == admission.Full {
		s.backfill.NoteBusy()
		s.net.NoteBusy()
	}
}
