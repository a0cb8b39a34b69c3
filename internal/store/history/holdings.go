package history

import (
	"cmp"
	"context"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/storage/cold"
	"github.com/ferrowise/cellgate/internal/sys/clock"
)

const (
	// surveyEvery is how often homes are looked over. A survey calls a place only if something has changed.
	surveyEvery = time.Second / 4
	// markRetry follows a survey that has failed.
	markRetry = 2 * time.Second
)

// holdings is what a cell's home has proven of its places. An operator removes a place on this word, so it begins with nothing
// proven, and begins again with each epoch and each list of places. Service.mu guards it.
type holdings struct {
	places *placeSet
	epoch  cell.Epoch
	// named counts the volumes that the log had at the beginning. Each later one is built into these places.
	named int
	// volumes has those that have been applied.
	volumes []*cold.Volume
	// of has one for each place.
	of []*holding
	// audited is the time through which each volume has had its routine audit, or zero until that has been read. It is runRoutine's, and needs no lock.
	audited time.Time
}

// holding is what is proven of one place.
type holding struct {
	*place
	// wiped is the place's count of wipes, when this began.
	wiped uint64
	// surveyed says that its marks and its list of what it lacks have been read.
	surveyed, surveying bool
	// doubtedAll says that a loss has had all the volumes audited.
	doubtedAll bool
	retryAt    time.Time
	// It has given back the first so many volumes, and those in later. The first marked have their marks.
	through, marked int
	later           map[int]bool
}

func newHolding(p *place) *holding {
	return &holding{place: p, wiped: p.wipes.Load(), later: map[int]bool{}}
}

func (h *holding) has(i int) bool { return i < h.through || h.later[i] }

// add takes the volumes from first up to end.
func (h *holding) add(first, end int) {
	for i := max(first, h.through); i < end; i++ {
		h.later[i] = true
	}
	for ; h.later[h.through]; h.through++ {
		delete(h.later, h.through)
	}
}

// all has a bit for each place.
func (h *holdings) all() uint8 { return uint8(1<<len(h.of) - 1) }

// takeUp begins a home's holdings, unless it has them. It runs on the cell's loop, where no volume can be named meanwhile.
func (s *Service) takeUp(now time.Duration, homes Homes, id cell.ID) {
	s.mu.Lock()
	places, has := s.Places.setOf(id), s.holdingsLocked(id) != nil
	s.mu.Unlock()
	if has || places == nil {
		return
	}
	named, epoch, known := homes.NamedVolumes(now, id)
	if !known {
		return
	}
	h := &holdings{places: places, epoch: epoch, named: named}
	for _, p := range places.all {
		h.of = append(h.of, newHolding(p))
		h.of[len(h.of)-1].surveyed = named == 0 // There is nothing to read.
	}
	if named == 0 {
		h.audited = time.Now()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.holdings[id] = h
}

// holdingsLocked returns a cell's, brought up to date, or nil unless the store is its home and has taken them up.
func (s *Service) holdingsLocked(id cell.ID) *holdings {
	h := s.holdings[id]
	if h == nil {
		return nil
	}
	epoch, isHome := s.Home(id)
	periods := s.States.History(id).Periods
	if !isHome || epoch != h.epoch || s.Places.setOf(id) != h.places || len(periods) < len(h.volumes) {
		s.holdings[id] = nil
		return nil
	}
	for at, of := range h.of {
		if of.wiped != of.wipes.Load() {
			h.of[at] = newHolding(of.place)
		}
	}
	for i := len(h.volumes); i < len(periods) && periods[i].Volume != nil; i++ {
		h.volumes = append(h.volumes, periods[i].Volume)
		if done := s.builds[id].done; done != nil && done.places == h.places && i >= h.named && done.Folder() == h.volumes[i].Folder() {
			for _, of := range h.of {
				of.add(i, i+1)
			}
		}
	}
	return h
}

// provenLocked returns a bit for each place that has all of a cell's volumes: it has given back each, none is in doubt since, and it answers.
func (s *Service) provenLocked(id cell.ID, h *holdings) (places uint8) {
	for at, of := range h.of {
		proven := of.surveyed && of.through == len(h.volumes) && of.WhyDown() == nil
		if proven || len(h.volumes) == 0 {
			places |= 1 << at
		}
	}
	return places &^ s.doubtedLocked(id, h.places)
}

// doubtedLocked returns a bit for each place that awaits the repair of one of a cell's volumes.
func (s *Service) doubtedLocked(id cell.ID, set *placeSet) (places uint8) {
	for _, t := range s.tasks[id] {
		for at, p := range set.all {
			if t.repair && slices.Contains(t.lacking, p) {
				places |= 1 << at
			}
		}
	}
	return places
}

// markBuilt spares the next home the audit of a volume that is built during a fill, with which it might never catch up.
func (s *Service) markBuilt(ctx context.Context, id cell.ID, places *placeSet, v *cold.Volume) {
	s.mu.Lock()
	h := s.holdingsLocked(id)
	filling := h == nil || slices.ContainsFunc(h.of, func(of *holding) bool { return of.through < len(h.volumes) })
	s.mu.Unlock()
	for i := 0; filling && i < len(places.all); i++ {
		_ = places.all[i].putMark(ctx, loneMarkOf(v)) // Without it, the volume is audited.
	}
}

// runSurveys keeps each holding and its place's marks in step. Each has a survey of its own, so that a place that hangs holds up no other.
func (s *Service) runSurveys(ctx context.Context) {
	var surveys sync.WaitGroup
	for range clock.Every(ctx, surveyEvery) {
		s.mu.Lock()
		s.takeSuspectsLocked()
		for id := range cell.Count {
			h := s.holdingsLocked(cell.ID(id))
			s.reviewTasksLocked(cell.ID(id), h)
			for i := 0; h != nil && i < len(h.of); i++ {
				of, volumes := h.of[i], h.volumes
				if !of.surveying && (!of.surveyed || of.marked < of.through) && len(volumes) >= h.named && of.WhyDown() == nil && !time.Now().Before(of.retryAt) {
					of.surveying = true
					surveys.Go(func() { s.survey(ctx, cell.ID(id), of, volumes) })
				}
			}
		}
		s.mu.Unlock()
	}
	surveys.Wait()
}

// survey reads what earlier homes have found of a place, or writes the marks for what this one has.
func (s *Service) survey(ctx context.Context, id cell.ID, of *holding, volumes []*cold.Volume) {
	s.mu.Lock()
	surveyed, marked, through := of.surveyed, of.marked, min(of.through, len(volumes))
	s.mu.Unlock()
	var lacks []string
	var err error
	if !surveyed {
		marked, err = of.countMarked(ctx, volumes)
		if err == nil {
			lacks, err = of.readLacks(ctx, id)
		}
		if err == nil {
			lacks, err = of.addVanished(ctx, lacks, volumes[:marked])
		}
		surveyed = err == nil
	} else if marked > 0 { // The next mark would speak for volumes that have gone with this one.
		var found bool
		found, err = of.hasMark(ctx, markOf(volumes[:marked]))
		if !found && err == nil {
			s.noteWipe(of.place)
			return
		}
	}
	for marked < through && err == nil {
		err = of.putMark(ctx, markOf(volumes[:marked+1]))
		if err == nil {
			marked++
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if surveyed {
		of.surveyed, of.marked = true, marked
		of.add(0, marked)
	}
	for _, folder := range lacks {
		s.taskLocked(id, folder).suspect(of.place)
	}
	of.surveying = false
	if err != nil { // The probes report a place's error.
		of.retryAt = time.Now().Add(markRetry)
	}
}

// countMarked returns for how many of a cell's first volumes a place has a mark. Marks are written in order, and the last is usually there.
func (p *place) countMarked(ctx context.Context, volumes []*cold.Volume) (marked int, failure error) {
	lacks := func(i int) bool {
		found, err := p.hasMark(ctx, markOf(volumes[:i+1]))
		failure = cmp.Or(failure, err)
		return !found
	}
	if len(volumes) == 0 || !lacks(len(volumes)-1) {
		return len(volumes), nil
	}
	marked = sort.Search(len(volumes)-1, lacks)
	return marked, failure
}

// addVanished adds to some folders those of the volumes whose manifest a place does not give. A mark may outlast them, as when
// a place is added again while its objects are being deleted. It adds their neighbours too, in which the deleting may have stopped.
func (p *place) addVanished(ctx context.Context, folders []string, volumes []*cold.Volume) ([]string, error) {
	for i, v := range volumes {
		if p.hasManifest(ctx, v) {
			continue
		} else if err := cmp.Or(ctx.Err(), p.WhyDown()); err != nil {
			return nil, err
		}
		for _, near := range volumes[max(i-1, 0):min(i+2, len(volumes))] {
			folders = append(folders, near.Folder())
		}
	}
	return folders, nil
}

func (p *place) hasManifest(ctx context.Context, v *cold.Volume) bool {
	_, found, _ := p.look(ctx, read{v.ManifestName(), 0, 1}) // An audit tells why not.
	return found
}
