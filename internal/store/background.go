package store

import "github.com/ferrowise/cellgate/internal/admission"

// pressure is the signal by which all other work gives way to callers.
func (s *store) pressure() admission.Pressure {
	switch {
	case s.shedder.admitted() < 1:
		return admission.Full
	case s.meter.periodWait() > admission.BusyWait:
		return admission.Busy
	}
	return admission.Calm
}

// holdBackground slows copying before any request is shed, and handshakes once some are.
func (s *store) holdBackground() {
	pressure := s.pressure()
	if pressure >= admission.Busy {
		s.backfill.NoteBusy()
	}
	if pressure == admission.Full {
		s.net.NoteBusy()
	}
}
