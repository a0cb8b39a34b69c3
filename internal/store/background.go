package store

import (
	"github.com/ferrowise/cellgate/internal/admission"
	"github.com/ferrowise/cellgate/internal/sys/clock"
)

// holdBackground slows handshakes and copying while clients are held back. Copying also
// yields to any one wait past the target, so that it gives way before they are.
func (s *store) holdBackground() {
	var load admission.Status
	for _, w := range s.workers {
		one := w.inbox.status(clock.Now())
		load = admission.Status{
			Wait: max(load.Wait, one.Wait), Transit: max(load.Transit, one.Transit),
			Cells: load.Cells + one.Cells, Held: max(load.Held, one.Held),
		}
	}
	s.load.Store(&load)
	if load.Held > 0 {
		s.net.NoteBusy()
	}
	if load.Held > 0 || s.meter.periodWait() > admission.Target {
		s.backfill.NoteBusy()
	}
}
