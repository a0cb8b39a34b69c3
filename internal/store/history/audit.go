package history

import (
	"context"
	"errors"
	"fmt"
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
// its volumes once in a while, and all of them for a place that is new. Any store audits one that a read has found wrong.

const (
	// Each volume is audited once in `local`, within these bounds.
	minAuditEvery, maxAuditEvery = 10 * time.Second, 30 * 24 * time.Hour
	// A routine audit rests for routineRest times as long as it works, and any other for urgentRest.
	routineRest, urgentRest = 19, 1
	// A volume that fails is audited again after retryFactor times as long as that took, and at least minAuditRetry.
	retryFactor, minAuditRetry = 10, 2 * time.Second
)

// filledName is an empty object, which the places are given once each has had all of the volumes that begin with one. Each later one is built into them all.
func (s *placeSet) filledName(first *cold.Volume) string {
	return fmt.Sprintf("%s/.filled-%016x", path.Dir(first.Folder()), xxhash.Sum64String(first.Folder()+s.name))
}

// trouble is a volume that has failed an audit, or is to have one soon.
type trouble struct {
	cell cell.ID
	// damage is why the last audit failed, unless that was only for a place that did not answer.
	damage  error
	retryAt time.Time
}

// routine is how far a home's audits have come.
type routine struct {
	// through is the time up to which every volume that was due has been audited.
	through time.Time
	// filled is the places that are known to have had all the volumes.
	filled *placeSet
}

func (s *Service) runAudits(ctx context.Context) {
	var routines [cell.Count]routine
	var mended uint64
	for range clock.Every(ctx, time.Second) {
		// A place that has lost anything may have lost all, and so its marks too.
		hasLost := mended != s.Mended.Load()
		mended = s.Mended.Load()
		s.findUnfilled(ctx, &routines, hasLost)
		for i := range routines {
			id, r := cell.ID(i), &routines[i]
			places := s.Places.setOf(id)
			switch {
			case !s.IsHome(id) || places == nil || s.borrows(id) || ctx.Err() != nil:
				*r = routine{}
			case places.anyDown():
			case s.unfilled.Has(id): // Only this goroutine writes that.
				s.fill(ctx, id, r, places)
			case r.filled == places:
				s.auditDue(ctx, id, r)
			}
			if s.placesChanged(&routines) {
				break
			}
		}
	}
}

// placesChanged reports whether the configuration has, so that the new places are not kept waiting by a long round.
func (s *Service) placesChanged(routines *[cell.Count]routine) bool {
	for id, r := range routines {
		if r.filled != nil && r.filled != s.Places.setOf(cell.ID(id)) {
			return true
		}
	}
	return false
}

// findUnfilled looks for the mark of each cell that is new to this home, or has new places, or else of all.
func (s *Service) findUnfilled(ctx context.Context, routines *[cell.Count]routine, all bool) {
	var unfilled cell.Set
	for i := range routines {
		id, r := cell.ID(i), &routines[i]
		places := s.Places.setOf(id)
		if r.filled == places && !all {
			continue
		}
		r.filled = nil
		volumes := s.volumes(id)
		if places == nil || !s.IsHome(id) || len(volumes) == 0 || s.borrows(id) {
			continue
		}
		if !places.anyDown() {
			if filled, _ := places.haveAll(ctx, places.filledName(volumes[0])); filled { // The probes report a place's error.
				r.filled = places
			}
		}
		unfilled.Put(id, r.filled == nil && (!places.anyDown() || s.unfilled.Has(id))) // Nothing can be learnt while one is down.
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unfilled = unfilled
}

// fill audits all of a cell's volumes, and marks the places if they then have them.
func (s *Service) fill(ctx context.Context, id cell.ID, r *routine, places *placeSet) {
	volumes := s.volumes(id)
	if len(volumes) == 0 || s.isTroubled(id) { // The mender comes back to those, and this after it.
		return
	}
	for i, v := range volumes {
		if !s.IsHome(id) || s.Places.setOf(id) != places || places.anyDown() || ctx.Err() != nil {
			return
		}
		s.audit(ctx, id, i, v, urgentRest)
	}
	if ctx.Err() == nil && !s.isTroubled(id) && places.putEverywhere(ctx, places.filledName(volumes[0])) == nil {
		r.filled, r.through = places, time.Now()
		s.mu.Lock()
		defer s.mu.Unlock()
		s.unfilled.Put(id, false)
	}
}

// auditDue audits the volumes whose turn has come. Each has a moment of its own in every interval,
// so the work is spread out, and neither a move nor a restart begins it all again.
func (s *Service) auditDue(ctx context.Context, id cell.ID, r *routine) {
	setting, now := s.Places.config().HistoryOf(id), time.Now()
	if setting == nil || r.through.IsZero() {
		r.through = now
		return
	}
	every, places := min(max(setting.Local, minAuditEvery), maxAuditEvery), r.filled
	for i, v := range s.volumes(id) {
		offset := time.Duration(xxhash.Sum64String(v.Folder()) % uint64(every))
		if now.Add(offset).Truncate(every).Equal(r.through.Add(offset).Truncate(every)) {
			continue
		} else if places.anyDown() || ctx.Err() != nil {
			return
		}
		s.audit(ctx, id, i, v, routineRest)
	}
	r.through = now
}

// audit leaves a volume that fails to the mender.
func (s *Service) audit(ctx context.Context, id cell.ID, i int, v *cold.Volume, restFactor time.Duration) {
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
		return
	}
	t := s.troubleLocked(id, v.Folder())
	t.retryAt = time.Now().Add(max(retryFactor*took, minAuditRetry))
	if errors.Is(err, cold.ErrDamaged) || !errors.Is(err, cold.ErrUnavailable) {
		if t.damage == nil {
			log.Error("no place has an object of cold history as it was written", "error", err)
		}
		t.damage = err
	}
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
