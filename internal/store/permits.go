package store

import (
	"sync"
	"time"

	"github.com/ferrowise/cellgate/internal/admission/quota"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// permits keeps the buckets of the tokens for which gateways ask this store. They touch no cell, so no epoch
// guards them: a move gives a token one more burst, and nothing worse.
type permits struct {
	mu      sync.Mutex
	buckets quota.Buckets
}

func (p *permits) answer(now time.Duration, r *msg.Request) *msg.Reply {
	p.mu.Lock()
	defer p.mu.Unlock()
	return &msg.Reply{ID: r.ID, Cell: r.Cell, Status: msg.Done, Body: p.buckets.Grant(now, msg.DecodePermits(r.Body)).Encode()}
}
