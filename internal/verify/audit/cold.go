package audit

import (
	"errors"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/store/storage/cold"
)

// Copies go cold each at its own time, so they are compared by the sums of their append-only rows. Only the copy
// that the application audits reads the cold ones.

// wholeAboveCold reads all of a copy that has cold history. Its routine has no memo.
type wholeAboveCold struct {
	*routine
	// audited says that it is the copy that the application audits.
	audited bool
}

func (wholeAboveCold) summarize(*cellgate.Audit) ([]byte, error) { return nil, nil }

func (w wholeAboveCold) checkFiles(f *Finding) error {
	err := w.routine.checkFiles(f)
	if err == nil {
		err = w.view.CheckIndexes(w.pace.pause)
	}
	if err != nil || !w.audited {
		return err
	}
	f.ColdBytes = w.coldBytes(0)
	return f.noteCold(w.view.AuditVolumes(w.pace.pause))
}

// coldBytes is the size of the volumes after the first few.
func (r *routine) coldBytes(after int) (bytes int64) {
	for _, p := range r.view.Periods()[min(after, r.view.ColdPeriods()):r.view.ColdPeriods()] {
		bytes += p.Volume.Bytes
	}
	return bytes
}

// noteCold takes an error of the places, which says nothing against the copy. It returns any other.
func (f *Finding) noteCold(err error) error {
	switch {
	case errors.Is(err, cold.ErrDamaged):
		f.ColdDamaged = err.Error()
	case errors.Is(err, cold.ErrUnavailable):
		f.ColdUnavailable = err.Error()
	default:
		return err
	}
	return nil
}
