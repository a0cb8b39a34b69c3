package history

import (
	"context"
	"errors"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/storage/cold"
	"github.com/ferrowise/cellgate/internal/store/storage/state"
	"github.com/ferrowise/cellgate/internal/sys/clock"
)

// An audit reads all of a volume from every place, and writes again whatever one lacks. A cell's home audits each of
// its volumes once in a while. Any store audits one that a read has found wrong.

const (
	// Each volume is audited once in `local`, within these bounds.
	minAuditEvery, maxAuditEvery = 10 * time.Second, 30 * 24 * time.Hour
	// A routine audit rests for routineRest times as long as it works, and any other for urgentRest.
	routineRest, urgentRest = 19, 1
	// A volume that fails is audited again after retryFactor times as long as that took, and at least minAuditRetry.
	retryFactor, minAuditRetry = 10, 2 * time.Second
)

// trouble is a volume that has failed an audit, or is to have one soon.
type trouble struct {
	cell cell.ID
	// damage is why the last audit failed, unless that was only for a place that did not answer.
	damage  error
	retryAt time.Time
}

func (s *Service) runAudits(ctx context.Context) {
	// through has the time up to which each home has audited every volume that was due.
	var through [cell.Count]time.Time
	for range clock.Every(ctx, time.Second) {
		for id := range through {
			through[id] = s.auditDue(ctx, cell.ID(id), through[id])
		}
	}
}

// auditDue audits the volumes whose turn has come since a time, and returns the next such. Each has a moment of its own
// in every interval, so the work is spread out, and neither a move nor a restart begins it all again.
func (s *Service) auditDue(ctx context.Context, id cell.ID, since time.Time) time.Time {
	places, volumes := s.tended(id)
	setting, now := s.Places.config().HistoryOf(id), time.Now()
	if setting == nil || since.IsZero() {
		return now
	}
	every := min(max(setting.Local, minAuditEvery), maxAuditEvery)
	for i, v := range volumes {
		offset := time.Duration(xxhash.Sum64String(v.Folder()) % uint64(every))
		if now.Add(offset).Truncate(every).Equal(since.Add(offset).Truncate(every)) {
			continue
		} else if places.anyDown() || ctx.Err() != nil {
			return since
		}
		s.audit(ctx, id, i, v, routineRest)
	}
	return now
}

// audit reports whether every place has all of a volume. It leaves one that fails to the mender.
func (s *Service) audit(ctx context.Context, id cell.ID, i int, v *cold.Volume, restFactor time.Duration) bool {
	began, rested := time.Now(), time.Now()
	rest := func() error {
		clock.Sleep(ctx, min(time.Since(rested), time.Second)*restFactor*s.Slowdown())
		rested = time.Now()
		return ctx.Err()
	}
	mended, err := s.States.AuditVolume(ctx, id, i, rest)
	if errors.Is(err, cold.ErrDamaged) {
		if origin := s.InBackup(ctx, id, v); origin != "" {
			more, failure := s.States.MendVolume(ctx, id, i, origin, rest)
			mended += more
			if failure == nil {
				err = nil
			}
		}
	}
	took, log := time.Since(began), s.Log.With("cell", id, "volume", v.Folder())
	if mended > 0 {
		s.Mended.Add(uint64(mended))
		log.Warn("a place lacked objects of cold history, or had them altered, and has been given them from another", "objects", mended)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if err == nil || errors.Is(err, state.ErrNotReady) || ctx.Err() != nil {
		delete(s.troubled, v.Folder())
		return err == nil
	}
	t := s.troubleLocked(id, v.Folder())
	t.retryAt = time.Now().Add(max(retryFactor*took, minAuditRetry))
	if errors.Is(err, cold.ErrDamaged) || !errors.Is(err, cold.ErrUnavailable) {
		if t.damage == nil {
			log.Error("no place has an object of cold history as it was written", "error", err)
		}
		t.damage = err
	}
	return false
}

func (s *Service) troubleLocked(id cell.ID, folder string) *trouble {
	if s.troubled[folder] == nil {
		s.troubled[folder] = &trouble{cell: id}
	}
	return s.troubled[folder]
}

func (s *Service) isTroubled(id cell.ID) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, t := range s.troubled {
		if t.cell == id {
			return true
		}
	}
	return false
}

// runMender audits the volumes that reads have found wrong, and those that have failed an audit.
func (s *Service) runMender(ctx context.Context) {
	for range clock.Every(ctx, time.Second/4) {
		for folder, id := range s.dueTroubles() {
			volumes := s.volumes(id)
			if i := slices.IndexFunc(volumes, func(v *cold.Volume) bool { return v.Folder() == folder }); i >= 0 {
				s.audit(ctx, id, i, volumes[i], urgentRest)
				continue
			}
			s.mu.Lock()
			delete(s.troubled, folder) // The copy has left, or the volume was never named.
			s.mu.Unlock()
		}
	}
}

// dueTroubles takes the new suspects, and returns the cell of each volume that is due.
func (s *Service) dueTroubles() map[string]cell.ID {
	s.mu.Lock()
	defer s.mu.Unlock()
	for range len(s.Places.suspects) {
		object := <-s.Places.suspects
		digits, _, _ := strings.Cut(object, "/")
		if id, err := strconv.ParseUint(digits, 10, 8); err == nil {
			s.troubleLocked(cell.ID(id), path.Dir(object))
		}
	}
	due := map[string]cell.ID{}
	for folder, t := range s.troubled {
		if !time.Now().Before(t.retryAt) {
			due[folder] = t.cell
		}
	}
	return due
}
