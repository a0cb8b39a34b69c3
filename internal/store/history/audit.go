package history

import (
	"context"
	"errors"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/storage/cold"
	"github.com/ferrowise/cellgate/internal/store/storage/state"
	"github.com/ferrowise/cellgate/internal/sys/clock"
)

// This is the one way by which a place gets a volume that the log has named: an audit reads all of it from each place, and writes whatever one
// lacks, from any source. A home audits the volumes that a place is not proven to hold, as when that is new or the cell has been restored.
// Any store audits one that is suspected. Each place stands alone, so one that is down or refuses holds back no other.

const (
	// So many audits of suspects run at once, and as many others. One that hangs thus holds up few.
	auditors = 4
	// auditorsIdle is how often they look for work.
	auditorsIdle = time.Second / 4
	// A routine audit rests for routineRest times as long as it works, and any other for urgentRest.
	routineRest, urgentRest = 19, 1
	// A volume that fails is audited again after retryFactor times as long as that took, and at least minAuditRetry.
	// If it was only that no source answered, the wait is as long as it took.
	retryFactor, minAuditRetry = 10, 2 * time.Second
	// Each write may add a version to a bucket. So while a place gives back nothing of that, the wait doubles, up to maxRewriteRetry.
	maxRewriteRetry = 5 * time.Minute
)

// task is a volume that is audited until it passes. Service.mu guards it.
type task struct {
	// repair says that a place which had the volume may have lost it. Otherwise the task only fills those that have yet to have it.
	repair  bool
	running bool
	// lacking has the places that failed the last audit, or are suspected since. failure is that audit's, and damage
	// the last that was not just for want of an answer.
	lacking         []*place
	failure, damage error
	retry           time.Duration
	retryAt         time.Time
	// index is the volume's among the cell's. Both are zero until it has been looked up.
	index  int
	volume *cold.Volume
}

func (t *task) suspect(p *place) {
	t.repair = true
	if !slices.Contains(t.lacking, p) {
		t.lacking, t.retryAt = append(t.lacking, p), time.Time{}
	}
}

// isDue is false while all the places that lack the volume are down, since an audit could do nothing for them.
func (t *task) isDue(places *placeSet) bool {
	return !t.running && !time.Now().Before(t.retryAt) &&
		slices.ContainsFunc(t.lacking, func(p *place) bool { return p.WhyDown() == nil && slices.Contains(places.all, p) })
}

func (s *Service) taskLocked(id cell.ID, folder string) *task {
	if s.tasks[id] == nil {
		s.tasks[id] = map[string]*task{}
	}
	if s.tasks[id][folder] == nil {
		s.tasks[id][folder] = new(task)
	}
	return s.tasks[id][folder]
}

// takeSuspectsLocked makes repairs of what reads have found.
func (s *Service) takeSuspectsLocked() {
	for range len(s.Places.suspects) {
		found := <-s.Places.suspects
		digits, _, _ := strings.Cut(found.object, "/")
		if id, err := strconv.ParseUint(digits, 10, 8); err == nil {
			s.taskLocked(cell.ID(id), path.Dir(found.object)).suspect(found.in)
		}
	}
}

// reviewTasksLocked looks up the volumes of a cell's tasks, and drops those that are done or are no longer the store's.
func (s *Service) reviewTasksLocked(id cell.ID, h *holdings) {
	if len(s.tasks[id]) == 0 {
		return
	}
	places, periods := s.Places.setOf(id), s.States.History(id).Periods
	for folder, t := range s.tasks[id] {
		if t.running {
			continue
		} else if t.volume == nil || t.index >= len(periods) || periods[t.index].Volume != t.volume {
			t.index = slices.IndexFunc(periods, func(p state.Period) bool { return p.Volume != nil && p.Volume.Folder() == folder })
		}
		t.lacking = slices.DeleteFunc(t.lacking, func(p *place) bool { return places == nil || !slices.Contains(places.all, p) })
		if t.index < 0 || len(t.lacking) == 0 || !t.repair && h == nil {
			delete(s.tasks[id], folder)
		} else {
			t.volume = periods[t.index].Volume
		}
	}
}

// job is a task that has begun.
type job struct {
	*task
	cell   cell.ID
	places *placeSet
	// fills has the places that have yet to be given the volume. Of those in unsurveyed, only their marks can tell.
	fills, unsurveyed []*place
	// wasRepair says that a place may have a note of its lack.
	wasRepair bool
}

// beginLocked takes a volume that is not being audited.
func (s *Service) beginLocked(id cell.ID, i int, v *cold.Volume, places *placeSet) *job {
	j := &job{task: s.taskLocked(id, v.Folder()), cell: id, places: places}
	j.running, j.index, j.volume, j.wasRepair = true, i, v, j.repair
	h := s.holdingsLocked(id)
	for at, p := range places.all {
		if h == nil || h.places != places || !h.of[at].surveyed {
			j.unsurveyed = append(j.unsurveyed, p)
		} else if !h.of[at].has(i) {
			j.fills = append(j.fills, p)
		}
	}
	return j
}

// findFills adds the unsurveyed places that have no mark of a job's volume, so that what is new to one does not pass for its loss.
func (s *Service) findFills(ctx context.Context, j *job) {
	var earlier []*cold.Volume
	for i, p := range s.States.History(j.cell).Periods {
		if i < j.index && p.Volume != nil {
			earlier = append(earlier, p.Volume)
		}
	}
	for _, p := range j.unsurveyed {
		if p.WhyDown() != nil {
			continue
		} else if found, err := p.hasEitherMark(ctx, append(earlier, j.volume)); !found && err == nil {
			j.fills = append(j.fills, p)
		}
	}
}

// runAuditor takes either repairs or fills, for the cells in turn.
func (s *Service) runAuditor(ctx context.Context, repairs bool) {
	for ctx.Err() == nil {
		if j := s.nextJob(repairs); j == nil {
			clock.Sleep(ctx, auditorsIdle)
		} else if repairs || !s.findLoneMarks(ctx, j) {
			s.audit(ctx, j, urgentRest)
		}
	}
}

func (s *Service) nextJob(repairs bool) *job {
	s.mu.Lock()
	defer s.mu.Unlock()
	next := s.nextFillLocked
	if repairs {
		next = s.nextRepairLocked
	}
	for i := range cell.Count {
		if j := next(cell.ID((s.turn + i) % cell.Count)); j != nil {
			s.turn = int(j.cell) + 1
			return j
		}
	}
	return nil
}

func (s *Service) nextRepairLocked(id cell.ID) *job {
	if len(s.tasks[id]) == 0 {
		return nil
	}
	places := s.Places.setOf(id)
	for _, t := range s.tasks[id] {
		if t.repair && t.volume != nil && places != nil && t.isDue(places) {
			return s.beginLocked(id, t.index, t.volume, places)
		}
	}
	return nil
}

// nextFillLocked waits while the home indexes its inherited volumes, since callers wait for that.
func (s *Service) nextFillLocked(id cell.ID) *job {
	h := s.holdingsLocked(id)
	if h == nil {
		return nil
	}
	for _, of := range h.of {
		if of.through == len(h.volumes) || !of.surveyed || of.WhyDown() != nil || s.States.History(id).Incomplete {
			continue
		}
		for i := of.through; i < len(h.volumes); i++ {
			if of.has(i) {
				continue
			}
			// A task that has failed for this place waits for its time.
			if t := s.tasks[id][h.volumes[i].Folder()]; t == nil || !t.running && !slices.Contains(t.lacking, of.place) || !t.repair && t.isDue(h.places) {
				return s.beginLocked(id, i, h.volumes[i], h.places)
			}
		}
	}
	return nil
}

// findLoneMarks ends a fill, and reports true, if an earlier home has done it.
func (s *Service) findLoneMarks(ctx context.Context, j *job) bool {
	var found []*place
	for _, p := range j.fills {
		if p.WhyDown() != nil {
			continue
		} else if has, _ := p.hasMark(ctx, loneMarkOf(j.volume)); !has || !p.hasManifest(ctx, j.volume) { // The probes report a place's error.
			return false
		}
		found = append(found, p)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(found) == 0 {
		return false
	}
	for _, p := range found {
		s.noteHeldLocked(j, p)
	}
	j.running = false
	if !j.repair {
		delete(s.tasks[j.cell], j.volume.Folder())
	}
	return true
}

// holdingLocked returns nil unless the store is the home of a job's volume, with that place.
func (s *Service) holdingLocked(j *job, p *place) (h *holdings, at int) {
	h = s.holdingsLocked(j.cell)
	if h == nil || j.index >= len(h.volumes) || h.volumes[j.index].Folder() != j.volume.Folder() || !slices.Contains(h.places.all, p) {
		return nil, 0
	}
	return h, slices.Index(h.places.all, p)
}

func (s *Service) noteHeldLocked(j *job, p *place) {
	if h, at := s.holdingLocked(j, p); h != nil {
		h.of[at].add(j.index, j.index+1)
	}
}

// audit does a job, and writes in each place what it has found.
func (s *Service) audit(ctx context.Context, j *job, restFactor time.Duration) {
	began, rested := time.Now(), time.Now()
	rest := func() error {
		clock.Sleep(ctx, min(time.Since(rested), time.Second)*restFactor*s.Slowdown())
		rested = time.Now()
		return ctx.Err()
	}
	s.findFills(ctx, j)
	held, err := s.States.HoldVolume(ctx, j.cell, j.volume, j.places.Places, func() string { return s.InBackup(ctx, j.cell, j.volume) }, rest)
	if ctx.Err() != nil {
		return
	}
	for at, p := range j.places.all {
		// A store keeps what it has found in memory too, so a place that takes neither of these only costs the next home an audit.
		lacks, fills := held[at].Lack != nil, slices.Contains(j.fills, p)
		if !lacks && fills {
			_ = p.putMark(ctx, loneMarkOf(j.volume))
		}
		if p.WhyDown() == nil && (lacks && !fills || !lacks && j.wasRepair) {
			_ = p.noteLack(ctx, j.cell, j.volume.Folder(), lacks)
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.endLocked(j, held, err, time.Since(began))
}

func (s *Service) endLocked(j *job, held []cold.Held, err error, took time.Duration) {
	log := s.Log.With("cell", j.cell, "volume", j.volume.Folder())
	j.running, j.lacking = false, nil
	for at, p := range j.places.all {
		hadIt := !slices.Contains(j.fills, p)
		if held[at].Written > 0 && hadIt {
			s.Mended.Add(uint64(held[at].Written))
			log.Warn("a place could not give back objects of cold history, and has been given them again", "place", p.url, "objects", held[at].Written)
			if h, at := s.holdingLocked(j, p); h != nil {
				s.doubtAllLocked(j.cell, h, at)
			}
		}
		if held[at].Lack == nil {
			s.noteHeldLocked(j, p)
		} else {
			j.lacking, j.repair = append(j.lacking, p), j.repair || hadIt
		}
	}
	if err == nil {
		delete(s.tasks[j.cell], j.volume.Folder())
		return
	}
	retry := retryFactor * took
	switch {
	case len(j.lacking) < len(held):
		j.damage = nil
	case errors.Is(err, cold.ErrDamaged) || !errors.Is(err, cold.ErrUnavailable):
		if j.damage == nil {
			log.Error("no place has an object of cold history as it was written", "error", err)
		}
		j.damage = err
	default:
		retry = took
	}
	if errors.Is(err, cold.ErrNotKept) {
		retry = max(retry, min(2*j.retry, maxRewriteRetry))
	}
	if j.failure == nil && j.damage == nil && slices.ContainsFunc(j.lacking, func(p *place) bool { return p.WhyDown() == nil }) {
		log.Warn("a place cannot be given a volume of cold history yet", "error", err)
	}
	j.failure, j.retry = err, max(retry, minAuditRetry)
	j.retryAt = time.Now().Add(j.retry)
}

// doubtAllLocked follows a place's loss of an object. It may have lost more, whatever its marks say, so all the cell's volumes are audited.
// The losses that those audits find begin no others.
func (s *Service) doubtAllLocked(id cell.ID, h *holdings, at int) {
	p := h.of[at].place
	if s.doubtedLocked(id, h.places)>>at&1 == 1 && h.of[at].doubtedAll {
		return
	}
	h.of[at].doubtedAll = true
	for _, v := range h.volumes {
		if t := s.taskLocked(id, v.Folder()); !t.running {
			t.suspect(p)
		}
	}
}
