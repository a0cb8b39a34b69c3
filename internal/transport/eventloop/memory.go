package eventloop

import (
	"container/heap"
	"errors"
	"math/bits"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// maxKeptBytes bounds what all connections keep for peers that are slow to read or to send.
// The kernel takes little of it: see prepare.
const maxKeptBytes = 64 << 20

var errEvicted = errors.New("the connection kept too much memory")

// budget counts that memory. Past the limit it evicts the connections that keep the most, so
// that as few as possible are lost. Guarded by Server.mu.
type budget struct {
	holders holders
	// live is what the holders keep. dying is what evicted connections keep, until their loops get to them.
	live, dying int
	// begun counts the times that a connection has begun to keep something.
	begun uint64
	// kept is the two together.
	kept atomic.Int64
}

// share is a connection's part of the budget. Only the connection's holder changes bytes.
type share struct {
	fd, bytes int
	// index is its place among the holders, if it has bytes and is not evicted.
	index int
	// since is what budget.begun was as it began.
	since   uint64
	evicted atomic.Bool
}

// holders is a heap, with the largest first. Among those of one power of two, it is the one that has held the longest.
type holders []*share

func (h holders) Len() int { return len(h) }

func (h holders) Less(i, j int) bool {
	a, b := bits.Len(uint(h[i].bytes-1)), bits.Len(uint(h[j].bytes-1))
	return a > b || a == b && h[i].since < h[j].since
}

func (h holders) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index, h[j].index = i, j
}

func (h *holders) Push(s any) {
	s.(*share).index = len(*h)
	*h = append(*h, s.(*share))
}

func (h *holders) Pop() any {
	last := len(*h) - 1
	s := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return s
}

func (b *budget) spare() int { return maxKeptBytes - int(b.kept.Load()) }

// resize must bring a share to zero before its socket is closed.
func (b *budget) resize(s *share, bytes int) {
	before := s.bytes
	s.bytes = bytes
	if s.evicted.Load() {
		b.dying += bytes - before
	} else {
		b.live += bytes - before
		if before > 0 {
			heap.Remove(&b.holders, s.index)
		} else {
			b.begun++
			s.since = b.begun
		}
		if bytes > 0 {
			heap.Push(&b.holders, s)
		}
	}
	for b.live > maxKeptBytes {
		largest := heap.Pop(&b.holders).(*share)
		b.live, b.dying = b.live-largest.bytes, b.dying+largest.bytes
		largest.evicted.Store(true)
		_ = unix.Shutdown(largest.fd, unix.SHUT_RDWR) // It fails only if already broken.
	}
	b.kept.Store(int64(b.live + b.dying))
}

// account brings the connection's share up to date.
func (c *Conn) account() {
	if len(c.unsent) == 0 {
		c.unsentArray = 0
	}
	c.keep(c.handlerKeeps + c.unsentArray + cap(c.ahead))
}

func (c *Conn) keep(bytes int) {
	if bytes != c.share.bytes {
		c.server.mu.Lock()
		defer c.server.mu.Unlock()
		c.server.budget.resize(&c.share, bytes)
	}
}

// ShortOfMemory reports whether the server's connections keep more than they may. That lasts for a turn,
// in which each of hundreds of them could take megabytes more, so a handler must refuse what it can.
// It may be called without holding the connection.
func (c *Conn) ShortOfMemory() bool { return c.SpareBytes() < 0 }

// SpareBytes is how much more they may keep before any is evicted. It too needs no holding.
func (c *Conn) SpareBytes() int { return c.server.budget.spare() }
