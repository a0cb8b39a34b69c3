package history

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/store/storage/cold"
	"github.com/ferrowise/cellgate/internal/store/storage/state"
	"github.com/ferrowise/cellgate/internal/sys/clock"
)

// A place that answers is probed every probeEvery, and one that has failed every second.
const probeEvery = 10 * time.Second

// States is a *state.Folder.
type States interface {
	History(id cell.ID) state.HistoryStatus
	Borrowed(id cell.ID) (bytes int64, failure error)
	BuildVolume(ctx context.Context, id cell.ID, i int, end cell.Mark) (*cold.Volume, error)
	AcceptsVolume(id cell.ID, i int, v *cold.Volume) error
	HoldVolume(ctx context.Context, id cell.ID, v *cold.Volume, places *cold.Places, inBackup func() string, rest func() error) ([]cold.Held, error)
}

// Store is what a Service needs of its store.
type Store struct {
	States States
	Places *Places
	Log    *slog.Logger
	// Home reports whether the store is a cell's home as far as it knows, and in which epoch.
	Home func(cell.ID) (cell.Epoch, bool)
	// InBackup returns the origin of the running backup's copy of a volume, or nothing.
	InBackup func(context.Context, cell.ID, *cold.Volume) string
	// Slowdown multiplies the rests of work in the background.
	Slowdown func() time.Duration
}

// Service builds and audits a store's volumes.
type Service struct {
	Store
	// Built counts volumes, and Mended the objects that a place had lost.
	Built, Mended atomic.Uint64

	mu     sync.Mutex
	builds [cell.Count]build
	// holdings has those of the store's homes.
	holdings [cell.Count]*holdings
	// tasks has each cell's volumes that are to be audited until they pass, by folder.
	tasks [cell.Count]map[string]*task
	// turn is the cell from which the search for a task begins.
	turn int
	// probed has the places that are in use.
	probed []*place

	// buildDue wakes the builder.
	buildDue chan struct{}
}

// NewService returns one that does nothing until it is Run.
func NewService(store Store) *Service {
	return &Service{Store: store, buildDue: make(chan struct{}, 1)}
}

// Run works until ctx ends.
func (s *Service) Run(ctx context.Context) {
	var wg sync.WaitGroup
	for _, work := range []func(context.Context){s.runBuilder, s.runSurveys, s.runRoutine, s.runProbes} {
		wg.Go(func() { work(ctx) })
	}
	for range auditors {
		wg.Go(func() { s.runAuditor(ctx, false) })
		wg.Go(func() { s.runAuditor(ctx, true) })
	}
	wg.Wait()
}

// runProbes finds that a place is down, or has come back, though nothing else calls it. So a wrong one shows
// as soon as a period has ended, and not only when that is to go cold.
func (s *Service) runProbes(ctx context.Context) {
	probedAt := map[*place]time.Time{}
	for range clock.Every(ctx, time.Second) {
		inUse := s.placesInUse()
		s.mu.Lock()
		s.probed = inUse
		s.mu.Unlock()
		var wg sync.WaitGroup
		for _, p := range inUse {
			if p.failing() || len(p.doubts) > 0 || time.Since(probedAt[p]) >= probeEvery {
				probedAt[p] = time.Now()
				wg.Go(func() { s.probe(ctx, p) })
			}
		}
		wg.Wait()
	}
}

// placesInUse returns the places of the store's copies that have ended a period.
func (s *Service) placesInUse() (inUse []*place) {
	for id := range cell.Count {
		set := s.Places.setOf(cell.ID(id))
		if set == nil || len(s.States.History(cell.ID(id)).Periods) == 0 {
			continue
		}
		for _, p := range set.all {
			if !slices.Contains(inUse, p) {
				inUse = append(inUse, p)
			}
		}
	}
	return inUse
}

// probe reads a mark that the place has had, and so also finds that it has been emptied. It then tries one failed read again.
func (s *Service) probe(ctx context.Context, p *place) {
	wasDown, witness := p.WhyDown() != nil, p.witness.Load()
	_, found, err := p.look(ctx, read{*cmp.Or(witness, new(probeName)), 0, 1})
	if err != nil {
		return
	} else if wasDown {
		s.Log.Info("a place of cold history answers again", "place", p.url)
	}
	if witness != nil && !found {
		s.noteWipe(p)
	}
	select {
	case r := <-p.doubts:
		if _, _, err := p.look(ctx, r); err != nil {
			s.Places.suspect(r.name, p)
			_, _, _ = p.look(ctx, read{probeName, 0, 1}) // Or one object's failure would pass for the place's.
		}
	default:
	}
}

// noteWipe follows the loss of a mark. All that is proven of its place then begins again.
func (s *Service) noteWipe(p *place) {
	s.Log.Warn("a place of cold history has lost an object, and is checked for others", "place", p.url)
	p.witness.Store(nil)
	p.wipes.Add(1)
	s.Mended.Add(1)
}

// Health describes the store's cold history.
func (s *Service) Health() (h msg.HistoryHealth) {
	cfg := s.Places.config()
	h.Places = cfg.PlacesDigest()
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, p := range s.probed {
		if err := p.WhyDown(); err != nil {
			h.Down.Note(0, err)
		}
	}
	for i := range cell.Count {
		id := cell.ID(i)
		s.describeProofLocked(&h, id, s.Places.setFor(cfg.HistoryOf(id)))
		s.describeCopyLocked(&h, id)
	}
	return h
}

func (s *Service) describeProofLocked(h *msg.HistoryHealth, id cell.ID, places *placeSet) {
	if places == nil {
		return
	}
	if doubted := s.doubtedLocked(id, places); doubted != 0 {
		h.Doubts = append(h.Doubts, msg.ColdDoubt{Cell: id, Places: doubted})
	}
	if _, isHome := s.Home(id); !isHome {
		return
	}
	held := s.holdingsLocked(id)
	if held == nil || held.places != places || len(held.volumes) < held.named { // [await-named]
		h.Unfilled++
		return
	}
	proof := msg.ColdProof{Cell: id, Epoch: held.epoch, Volumes: len(held.volumes), Places: s.provenLocked(id, held)}
	h.Proofs = append(h.Proofs, proof)
	if proof.Places != held.all() {
		h.Unfilled++
	}
}

func (s *Service) describeCopyLocked(h *msg.HistoryHealth, id cell.ID) {
	status := s.States.History(id)
	if status.Bytes > 0 {
		h.Copies = append(h.Copies, msg.ColdCopy{Cell: id, Bytes: uint64(status.Bytes)})
	}
	if b := &s.builds[id]; b.due != nil && b.failure != nil {
		h.Behind.Note(id, b.failure)
	} else if status.Failure != nil {
		h.Behind.Note(id, status.Failure)
	}
	borrowed, unfetched := s.States.Borrowed(id)
	if errors.Is(unfetched, cold.ErrUnplaced) {
		unfetched = nil // The home's task has the cause, if anything has failed.
	}
	for _, p := range status.Periods {
		if p.Volume == nil {
			continue
		}
		damage := p.Volume.Lost()
		if len(s.tasks[id]) > 0 {
			if t := s.tasks[id][p.Volume.Folder()]; t != nil && t.failure != nil {
				h.Unheld.Note(id, t.failure)
				damage = cmp.Or(damage, t.damage)
				if borrowed > 0 && p.Volume.Origin != "" {
					unfetched = cmp.Or(unfetched, t.failure)
				}
			}
		}
		if damage != nil {
			h.Damaged.Note(id, damage)
		}
	}
	h.Borrowed += uint64(borrowed)
	if unfetched != nil {
		h.Unfetched.Note(id, unfetched)
	}
}
