package store

import (
	"sync"
	"sync/atomic"

	"github.com/ferrowise/cellgate/internal/cell"
	"github.com/ferrowise/cellgate/internal/clock"
	"github.com/ferrowise/cellgate/internal/msg"
	"github.com/ferrowise/cellgate/internal/replica"
)

// spokesman shares the store's replica.Liaison between the workers, the
// connections' readers and the ticker.
type spokesman struct {
	vitals func() replica.Vitals
	// news mirrors Liaison.HasNews, so that workers need not lock to see it.
	news atomic.Bool

	mu      sync.Mutex
	liaison *replica.Liaison
}

func (s *spokesman) learned(r cell.Record) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.liaison.Learned(r)
}

func (s *spokesman) report(r msg.Report) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.liaison.Report(r)
	s.news.Store(s.liaison.HasNews())
}

func (s *spokesman) route(id cell.ID) cell.Route {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.liaison.Route(id)
}

func (s *spokesman) step(from msg.Addr, m msg.Message) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.liaison.Step(from, m)
}

func (s *spokesman) duties() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.liaison.Duties()
}

func (s *spokesman) tick() {
	vitals := s.vitals()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.liaison.Tick(clock.Now(), vitals)
	s.news.Store(false)
}

// sendNews beats at once if a move is waiting for a report.
func (s *spokesman) sendNews() {
	if s.news.Load() {
		s.tick()
	}
}
