package wan

import (
	"sync"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// maxQueueTime is the most that a packet waits behind other connections' at a thin
// link. TCP makes the rest of a connection's bytes wait at their sender.
const maxQueueTime = time.Second

// queues has the queue of each direction between two sites. A proxy's loops share them.
type queues [cell.MaxSites][cell.MaxSites]queue

// queue is the buffer in front of a thin link.
type queue struct {
	mu        sync.Mutex
	busyUntil time.Duration // guarded by mu
}

// join adds a packet that takes so long to send, and returns when its turn comes.
func (q *queue) join(now, takes time.Duration) time.Duration {
	q.mu.Lock()
	defer q.mu.Unlock()
	turn := max(q.busyUntil, now)
	q.busyUntil = min(turn+takes, now+maxQueueTime)
	return turn
}
