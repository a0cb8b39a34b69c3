package cold

import (
	"container/list"
	"sync"

	"github.com/cespare/xxhash/v2"
)

// cachedOverhead is about what the cache spends on a block, besides its bytes.
const cachedOverhead = 200

// Cache has the blocks that were last read, opened. All of a store's cells share one. A nil one keeps nothing.
type Cache struct {
	maxBytes int

	mu     sync.Mutex
	bytes  int
	byHash map[hash]*list.Element
	// order has a *cached for each, the latest first.
	order list.List
}

type cached struct {
	hash  hash
	plain []byte
	// check shows a block that has changed in memory.
	check uint64
}

// NewCache returns an empty one.
func NewCache(maxBytes int) *Cache {
	return &Cache{maxBytes: maxBytes, byHash: map[hash]*list.Element{}}
}

// get returns bytes that the caller must not change.
func (c *Cache) get(h hash) ([]byte, bool) {
	if c == nil {
		return nil, false
	}
	var found cached
	c.mu.Lock()
	e := c.byHash[h]
	if e != nil {
		c.order.MoveToFront(e)
		found = *e.Value.(*cached)
	}
	c.mu.Unlock()
	return found.plain, e != nil && xxhash.Sum64(found.plain) == found.check
}

func (c *Cache) put(h hash, plain []byte) {
	if c == nil || cap(plain)+cachedOverhead > c.maxBytes {
		return
	}
	item := &cached{h, plain, xxhash.Sum64(plain)}
	c.mu.Lock()
	defer c.mu.Unlock()
	if old := c.byHash[h]; old != nil {
		c.removeLocked(old)
	}
	c.byHash[h] = c.order.PushFront(item)
	c.bytes += cap(plain) + cachedOverhead
	for c.bytes > c.maxBytes {
		c.removeLocked(c.order.Back())
	}
}

func (c *Cache) removeLocked(e *list.Element) {
	item := c.order.Remove(e).(*cached)
	delete(c.byHash, item.hash)
	c.bytes -= cap(item.plain) + cachedOverhead
}
