package history

import (
	"context"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/storage/cold"
	"github.com/ferrowise/cellgate/internal/sys/clock"
)

// Each volume is audited once in `local`, within these bounds. Each has a moment of its own in every interval, so the work is spread out.
// The places have a note of how far that has come. So neither a move nor a restart begins it all again, or skips a turn.
const minAuditEvery, maxAuditEvery = 10 * time.Second, 30 * 24 * time.Hour

// noteEvery is the work that a cell's next home may have to do again. A note is a synced write, and takes longer than the audit of a small volume.
const noteEvery = 10 * time.Second

func (s *Service) runRoutine(ctx context.Context) {
	for range clock.Every(ctx, time.Second) {
		for id := range cell.Count {
			if setting := s.Places.config().HistoryOf(cell.ID(id)); setting != nil {
				s.auditDue(ctx, cell.ID(id), min(max(setting.Local, minAuditEvery), maxAuditEvery))
			}
		}
	}
}

// turnOf returns a volume's last moment.
func turnOf(v *cold.Volume, now time.Time, every time.Duration) time.Time {
	offset := time.Duration(xxhash.Sum64String(v.Folder()) % uint64(every))
	return now.Add(offset).Truncate(every).Add(-offset)
}

// auditDue audits the volumes of a home whose turn has come, in the order of that.
func (s *Service) auditDue(ctx context.Context, id cell.ID, every time.Duration) {
	s.mu.Lock()
	h := s.holdingsLocked(id)
	if h == nil || len(h.volumes) < h.named || !slices.ContainsFunc(h.of, func(of *holding) bool { return of.surveyed && of.WhyDown() == nil }) {
		s.mu.Unlock()
		return
	}
	volumes, now := h.volumes, time.Now()
	s.mu.Unlock()
	if h.audited.IsZero() {
		h.audited = h.places.readAudited(ctx, id, now, every)
	}
	var due []int
	for i, v := range volumes {
		if turnOf(v, now, every).After(h.audited) {
			due = append(due, i)
		}
	}
	slices.SortFunc(due, func(a, b int) int { return turnOf(volumes[a], now, every).Compare(turnOf(volumes[b], now, every)) })
	notedAt := time.Now()
	for n, i := range due {
		restFactor := time.Duration(routineRest)
		if time.Since(h.audited) > 2*every { // A volume has missed a turn, and at that pace the audits might never catch up.
			restFactor = urgentRest
		}
		j, goesOn := s.beginRoutine(id, h, i)
		if j != nil {
			s.audit(ctx, j, restFactor)
		}
		if !goesOn || ctx.Err() != nil {
			return
		}
		if n == len(due)-1 || time.Since(notedAt) >= noteEvery {
			h.places.noteAudited(ctx, id, turnOf(volumes[i], now, every), every)
			notedAt = time.Now()
		}
	}
	h.audited = now
}

// beginRoutine returns nil for a volume that another audit has in hand, and false if the holdings have ended.
func (s *Service) beginRoutine(id cell.ID, h *holdings, i int) (j *job, goesOn bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.holdingsLocked(id) != h {
		return nil, false
	}
	awaitsFill := slices.ContainsFunc(h.of, func(of *holding) bool { return of.surveyed && !of.has(i) && of.WhyDown() == nil })
	if t := s.tasks[id][h.volumes[i].Folder()]; t != nil && t.running || awaitsFill {
		return nil, true
	}
	return s.beginLocked(id, i, h.volumes[i], h.places), true
}
