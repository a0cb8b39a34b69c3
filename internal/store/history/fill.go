package history

import (
	"cmp"
	"context"
	"sort"
	"strings"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/storage/cold"
	"github.com/ferrowise/cellgate/internal/sys/clock"
)

// A place that is new lacks a cell's volumes, and so does one that the builder's store had yet to be told of. The cell's home fills
// it by auditing them. A mark is an empty object in a place, which says that it has had a volume and those before it.
// An operator removes the old places on this word, so a cell counts as unfilled whenever its last volume is not known to be marked.

// markOf returns the name of a volume's mark.
func markOf(v *cold.Volume) string { return strings.Replace(v.Folder(), "/", "/.filled-", 1) }

// loneMarkOf returns the name of a mark that says nothing of earlier volumes. It spares a fill those that are built meanwhile, with which it might never catch up.
func loneMarkOf(v *cold.Volume) string { return markOf(v) + "-alone" }

// marks has the names of those of a cell that all of some places are known to have: the last that was found, and that of the last build.
type marks struct {
	places       *placeSet
	found, built string
}

// tended returns the places and the volumes of a cell that this store is to fill and audit, or no volumes.
func (s *Service) tended(id cell.ID) (*placeSet, []*cold.Volume) {
	places := s.Places.setOf(id)
	if places == nil || !s.IsHome(id) || s.borrows(id) {
		return nil, nil
	}
	return places, s.volumes(id)
}

func (s *Service) isUnfilled(id cell.ID) bool {
	places, volumes := s.tended(id)
	if len(volumes) == 0 {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	m, last := s.marks[id], markOf(volumes[len(volumes)-1])
	return m.places != places || last != m.found && last != m.built
}

func (s *Service) setMarks(id cell.ID, m marks) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.marks[id] = m
}

// markBuilt marks a volume that has just been built. After a failure it is audited soon.
func (s *Service) markBuilt(ctx context.Context, id cell.ID, places *placeSet, i int, v *cold.Volume) {
	m, follows := marks{places: places, built: markOf(v)}, i == 0
	if earlier := s.volumes(id); 0 < i && i <= len(earlier) {
		m.found = markOf(earlier[i-1]) // That is the last until this one is named.
		follows, _ = places.haveAll(ctx, m.found)
	}
	if !follows {
		_ = places.putEverywhere(ctx, loneMarkOf(v))
	} else if places.putEverywhere(ctx, m.built) == nil {
		s.setMarks(id, m)
	}
}

func (s *Service) runFills(ctx context.Context) {
	var mended uint64
	for range clock.Every(ctx, time.Second) {
		// A place that has lost anything may have lost all, and so its marks too.
		hasLost := mended != s.Mended.Load()
		mended = s.Mended.Load()
		for id := range cell.Count {
			if hasLost || s.isUnfilled(cell.ID(id)) {
				s.findMark(ctx, cell.ID(id))
			}
		}
		for id := range cell.Count {
			if s.isUnfilled(cell.ID(id)) && !s.isTroubled(cell.ID(id)) { // The mender comes back to those, and this after it.
				s.fill(ctx, cell.ID(id))
			}
		}
	}
}

// findMark forgets a cell's marks, and looks for that of its last volume.
func (s *Service) findMark(ctx context.Context, id cell.ID) {
	var m marks
	if places, volumes := s.tended(id); len(volumes) > 0 && !places.anyDown() {
		last := markOf(volumes[len(volumes)-1])
		if found, _ := places.haveAll(ctx, last); found { // The probes report a place's error.
			m = marks{places: places, found: last}
		}
	}
	s.setMarks(id, m)
}

// fill audits a cell's volumes from the first that has no mark, and marks each until one fails.
func (s *Service) fill(ctx context.Context, id cell.ID) {
	places, volumes := s.tended(id)
	goesOn := func() bool {
		return s.IsHome(id) && s.Places.setOf(id) == places && !places.anyDown() && ctx.Err() == nil
	}
	if len(volumes) == 0 || !goesOn() {
		return
	}
	var failure error
	first := sort.Search(len(volumes), func(i int) bool {
		found, err := places.haveAll(ctx, markOf(volumes[i]))
		failure = cmp.Or(failure, err)
		return !found
	})
	for i, whole := first, true; i < len(volumes) && failure == nil && goesOn(); i++ {
		built, _ := places.haveAll(ctx, loneMarkOf(volumes[i]))
		whole = (built || s.audit(ctx, id, i, volumes[i], urgentRest)) && whole && goesOn()
		if whole {
			failure = places.putEverywhere(ctx, markOf(volumes[i]))
		}
	}
	s.findMark(ctx, id)
}
