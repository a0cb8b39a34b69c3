package history

import (
	"context"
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
	AuditVolume(ctx context.Context, id cell.ID, i int, rest func() error) (mended int, err error)
	MendVolume(ctx context.Context, id cell.ID, i int, origin string, rest func() error) (mended int, err error)
}

// Store is what a Service needs of its store.
type Store struct {
	States States
	Places *Places
	Log    *slog.Logger
	// IsHome reports whether the store is a cell's home, as far as it knows.
	IsHome func(cell.ID) bool
	// InBackup returns the origin of the running backup's copy of a volume, or nothing.
	InBackup func(context.Context, cell.ID, *cold.Volume) string
	// Slowdown multiplies the rests of work in the background.
	Slowdown func() time.Duration
}

// Service builds and audits a store's volumes.
type Service struct {
	Store
	// Built counts volumes, and Mended the objects that have been written again.
	Built, Mended atomic.Uint64

	mu     sync.Mutex
	builds [cell.Count]build
	// troubled has the volumes that are to be audited until they pass, by folder.
	troubled map[string]*trouble
	marks    [cell.Count]marks
	// probed has the places that are in use.
	probed []*place

	// buildDue wakes the builder.
	buildDue chan struct{}
}

// NewService returns one that does nothing until it is Run.
func NewService(store Store) *Service {
	return &Service{Store: store, troubled: map[string]*trouble{}, buildDue: make(chan struct{}, 1)}
}

// Run works until ctx ends.
func (s *Service) Run(ctx context.Context) {
	var wg sync.WaitGroup
	for _, work := range []func(context.Context){s.runBuilder, s.runAudits, s.runFills, s.runMender, s.runProbes} {
		wg.Go(func() { work(ctx) })
	}
	wg.Wait()
}

// volumes returns those that a copy's state names.
func (s *Service) volumes(id cell.ID) (volumes []*cold.Volume) {
	for _, p := range s.States.History(id).Periods {
		if p.Volume != nil {
			volumes = append(volumes, p.Volume)
		}
	}
	return volumes
}

// borrows reports whether a restored copy has yet to put its volumes in the places. It does that by itself.
func (s *Service) borrows(id cell.ID) bool {
	bytes, _ := s.States.Borrowed(id)
	return bytes > 0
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
			if p.failing() || time.Since(probedAt[p]) >= probeEvery {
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

func (s *Service) probe(ctx context.Context, p *place) {
	wasDown := p.whyDown() != nil
	if _, err := p.has(ctx, probeName); err == nil && wasDown {
		s.Log.Info("a place of cold history answers again", "place", p.url)
	}
}

// Health describes the store's cold history.
func (s *Service) Health() (h msg.HistoryHealth) {
	for id := range cell.Count {
		if s.isUnfilled(cell.ID(id)) {
			h.Unfilled++
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, p := range s.probed {
		if err := p.whyDown(); err != nil {
			h.Down.Note(0, err)
		}
	}
	for i := range cell.Count {
		id := cell.ID(i)
		status := s.States.History(id)
		if status.Bytes > 0 {
			h.Copies = append(h.Copies, msg.ColdCopy{Cell: id, Bytes: uint64(status.Bytes)})
		}
		if b := &s.builds[id]; b.due != nil && b.failure != nil {
			h.Behind.Note(id, b.failure)
		} else if status.Failure != nil {
			h.Behind.Note(id, status.Failure)
		}
		borrowed, failure := s.States.Borrowed(id)
		h.Borrowed += uint64(borrowed)
		if failure != nil {
			h.Unfetched.Note(id, failure)
		}
	}
	for _, t := range s.troubled {
		if t.damage != nil {
			h.Damaged.Note(t.cell, t.damage)
		}
	}
	return h
}
