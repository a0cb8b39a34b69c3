package check

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/history"
	"github.com/ferrowise/cellgate/internal/tools/load"
	"github.com/ferrowise/cellgate/internal/tools/load/caller"
)

// A source has up to so many connections in each protocol. Several in HTTP/2 let both ends use several cores.
const http1Conns, http2Conns = 128, 4

// source is a gateway that ledgers are read through. It is asked in HTTP/1.1 until it
// has offered HTTP/2, since it may be a proxy, or of a release that is being compared.
type source struct {
	load.Gateway
	endpoint *caller.Endpoint
	shared   [http2Conns]*caller.Shared
	// HTTP/2 is used once offered, unless it has failed before it ever worked.
	offered, worked, failed atomic.Bool
	// inUse has an item for each HTTP/1.1 connection that is not idle.
	inUse chan struct{}

	mu   sync.Mutex
	idle []*caller.Conn
}

func newSource(g load.Gateway, e *caller.Endpoint) *source {
	s := &source{Gateway: g, endpoint: e, inUse: make(chan struct{}, http1Conns)}
	for i := range s.shared {
		s.shared[i] = e.Shared(pageTimeout)
	}
	return s
}

// entries lends the answer for a page to use.
func (s *source) entries(ctx context.Context, id cell.ID, account history.Account, limit int, before uint64, use func(*caller.Response)) error {
	if s.worked.Load() || s.offered.Load() && !s.failed.Load() {
		err := s.shared[id/gatewaysPerSite%http2Conns].Entries(ctx, account, limit, before, use)
		s.worked.CompareAndSwap(false, err == nil)
		s.failed.CompareAndSwap(false, err != nil)
		return err
	}
	conn := s.take()
	defer s.put(conn)
	response, err := conn.Entries(ctx, account, limit, before)
	if err == nil {
		s.offered.Store(response.OffersHTTP2)
		use(response)
	}
	return err
}

func (s *source) take() *caller.Conn {
	s.inUse <- struct{}{}
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.idle) == 0 {
		return s.endpoint.Conn(pageTimeout)
	}
	conn := s.idle[len(s.idle)-1]
	s.idle = s.idle[:len(s.idle)-1]
	return conn
}

func (s *source) put(conn *caller.Conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.idle = append(s.idle, conn)
	<-s.inUse
}

func (s *source) close() {
	for _, shared := range s.shared {
		shared.Close()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, conn := range s.idle {
		conn.Close()
	}
}
