package store

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/internal/sys/clock"
)

// controlPlane shares the store's replica.Heartbeater and replica.RoutePublisher between the
// workers, the connections' readers and the ticker. Nothing that a gateway sends
// or is sent takes mu, which beats need. The two locks are never held together.
type controlPlane struct {
	vitals    func() replica.Vitals
	connected func(cell.NodeID) bool
	// news mirrors Heartbeater.HasNews, so that workers need not lock to see it.
	news atomic.Bool
	// led passes a member's Records.Led to the publisher, whose lock a connection's reader must not wait for.
	led atomic.Bool
	// records is the store's one table of records and routes. It is written under mu and read
	// without a lock: gateways ask by the thousand when cells move, and must not delay beats.
	records [cell.Count]atomic.Pointer[cell.Record]
	// changed has a token once a record is learnt, until the ticker takes it.
	changed chan struct{}

	mu          sync.Mutex
	heartbeater *replica.Heartbeater

	publisherMu sync.Mutex
	publisher   *replica.RoutePublisher
}

func (s *controlPlane) learned(r cell.Record) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.records[r.Cell].Store(&r)
	select {
	case s.changed <- struct{}{}:
	default:
	}
}

func (s *controlPlane) report(r msg.Report) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.heartbeater.Report(r)
	s.news.Store(s.heartbeater.HasNews())
}

// noRecord stands for the record of a cell whose copy has not been opened yet.
var noRecord cell.Record

// record returns a record that must not be changed.
func (s *controlPlane) record(id cell.ID) *cell.Record {
	return cmp.Or(s.records[id].Load(), &noRecord)
}

func (s *controlPlane) route(id cell.ID) cell.Route { return s.record(id).Route() }

func (s *controlPlane) hearRecords(from msg.Addr, m *msg.Records) {
	if m.Led {
		s.led.Store(true)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.heartbeater.HearRecords(from, m)
}

func (s *controlPlane) hearSubscribe(now time.Duration, from msg.Addr, m *msg.Subscribe) {
	s.publisherMu.Lock()
	defer s.publisherMu.Unlock()
	s.publisher.HearSubscribe(now, from, m)
}

func (s *controlPlane) hearBundle(now time.Duration, from cell.NodeID, m *msg.Bundle) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.heartbeater.HearBundle(now, from, m)
}

func (s *controlPlane) hearBeatRequest(now time.Duration) {
	s.mu.Lock()
	s.heartbeater.HearBeatRequest(now)
	s.mu.Unlock()
	s.beat()
}

func (s *controlPlane) accept(m *msg.Reserve) (msg.SavedReservation, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.heartbeater.Accept(m)
}

func (s *controlPlane) reserved(r msg.SavedReservation) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.heartbeater.Reserved(r)
}

func (s *controlPlane) tell(m msg.Message) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.heartbeater.Tell(clock.Now(), m)
}

// follow passes the list of nodes on, and reports whether beats can do with slow ticks.
func (s *controlPlane) follow(t *cell.Topology) (slowly bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.heartbeater.SetTopology(t)
	return s.heartbeater.TicksSlowly()
}

func (s *controlPlane) duties() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.heartbeater.Duties()
}

func (s *controlPlane) tick() {
	s.beat()
	// Whoever has the lock may be pushing to every gateway, and the next tick will do.
	if !s.publisherMu.TryLock() {
		return
	}
	if s.led.Load() {
		s.publisher.HearLed(clock.Now())
	}
	subscribe := s.publisher.Tick(clock.Now(), s.connected)
	s.publisherMu.Unlock()
	if subscribe != nil {
		s.tell(subscribe)
	}
}

func (s *controlPlane) beat() {
	vitals := s.vitals()
	vitals.Connected = s.connected
	s.mu.Lock()
	defer s.mu.Unlock()
	s.heartbeater.Tick(clock.Now(), vitals)
	s.news.Store(false)
}

// sendNews beats at once if a move is waiting for a report.
func (s *controlPlane) sendNews() {
	if s.news.Load() {
		s.tick()
	}
}
