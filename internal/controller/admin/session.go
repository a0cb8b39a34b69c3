package admin

import (
	"context"
	"net/http"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// Session is a Client for one goroutine that makes many calls. It asks only the
// last leader for as long as that leads, where a Client asks all five members first.
type Session struct {
	*Client
	leader string
}

// Status is like a Client's.
func (s *Session) Status(ctx context.Context) (*Status, error) {
	if s.leader != "" {
		short, cancel := context.WithTimeout(ctx, leaderGrace)
		defer cancel()
		status := new(Status)
		if s.call(short, s.leader, http.MethodGet, "/v1/status", nil, status) == nil && status.FromLeader() && len(status.Cells) == cell.Count {
			return status, nil
		}
	}
	s.leader = ""
	status, err := s.Client.Status(ctx)
	if err == nil && status.FromLeader() {
		s.leader = status.Leader
	}
	return status, err
}

// Change is like a Client's.
func (s *Session) Change(ctx context.Context, change Change) (*Outcome, error) {
	if s.leader != "" {
		if outcome, err := s.changeAt(ctx, s.leader, change); !mayRetry(err) {
			return outcome, err
		}
	}
	return s.Client.Change(ctx, change)
}
