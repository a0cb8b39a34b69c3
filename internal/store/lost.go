package store

import (
	"context"
	"fmt"
	"time"

	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/internal/sys/clock"
	"github.com/ferrowise/cellgate/internal/verify/audit"
)

func (s *store) openLosses() *audit.Losses {
	s.losses = audit.OpenLosses(s.node.Self.DataDir, s.app.Tables, func(path string, err error) {
		s.node.Log.Error("cannot read a list of lost writes", "path", path, "error", err)
	})
	s.readings().Gauge("writes_set_aside_timestamp_seconds", "When writes that a force lost were last set aside, or 0.",
		func() float64 { return float64(max(s.losses.Latest().Unix(), 0)) })
	return s.losses
}

// keepLosses reads the lists back now and then. Only a start would otherwise, when nothing could mend them.
func (s *store) keepLosses(ctx context.Context) {
	for range clock.Every(ctx, time.Minute) {
		_ = s.mendLosses() // A fault has been reported.
	}
}

func (s *store) mendLosses() error {
	fault := s.losses.Mend()
	if fault != nil {
		s.onMended(fault)
	}
	return fault
}

// SetAside implements replica.Host.
func (w *worker) SetAside(lost replica.Lost) {
	var loss audit.Loss
	err := w.engine.AwaitRoom(func() (err error) {
		loss, err = w.losses.Keep(lost) // Each attempt writes a new file.
		return err
	})
	if err != nil {
		w.onFailed(fmt.Errorf("set aside the lost writes of cell %d: %w", lost.Cell, err))
		return
	}
	if loss.Empty() {
		return
	}
	w.node.Log.Error("writes that a force may have lost are set aside; see `cellgate cell lost`",
		"cell", loss.Cell, "forced", loss.Epoch, "writes", len(loss.Writes))
}
