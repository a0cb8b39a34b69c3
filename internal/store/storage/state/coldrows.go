package state

import (
	"container/list"
	"sync"

	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/kv"
)

// pieceOverhead is about what the cache spends on a piece, besides its keys and rows.
const pieceOverhead = 256

// piece is the answer to a coldRead. It never changes.
type piece struct {
	// rows are in their stored form. next is the key at which a scan goes on, or empty at its end.
	rows kv.Changes
	next string
}

var emptyPiece = new(piece)

func (p *piece) add(key, value []byte) {
	p.rows = addRow(p.rows, key, value, integrity.Hash(key, value))
}

// pieceKey has how many volumes were read, since a later one may have more rows.
type pieceKey struct {
	state   name
	volumes int
	coldRead
}

// pieceCache keeps the pieces that were last used. A request that misses runs again from its start, which keeps its earlier
// ones fresh. The cache of blocks would not do: those are a hundred times larger, so busy requests would push each other's out.
type pieceCache struct {
	maxBytes int64

	mu    sync.Mutex
	bytes int64
	byKey map[pieceKey]*list.Element
	// order has a *cachedPiece for each, the latest first.
	order list.List
}

type cachedPiece struct {
	key pieceKey
	*piece
}

func (p *cachedPiece) bytes() int64 {
	return int64(cap(p.rows) + len(p.next) + len(p.key.from) + len(p.key.to) + pieceOverhead)
}

func newPieceCache(maxBytes int64) *pieceCache {
	return &pieceCache{maxBytes: maxBytes, byKey: map[pieceKey]*list.Element{}}
}

func (c *pieceCache) get(key pieceKey) *piece {
	c.mu.Lock()
	defer c.mu.Unlock()
	e := c.byKey[key]
	if e == nil {
		return nil
	}
	c.order.MoveToFront(e)
	return e.Value.(*cachedPiece).piece
}

func (c *pieceCache) put(key pieceKey, p *piece) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.byKey[key] != nil {
		return
	}
	item := &cachedPiece{key, p}
	c.byKey[key], c.bytes = c.order.PushFront(item), c.bytes+item.bytes()
	for c.bytes > c.maxBytes && c.order.Len() > 1 {
		old := c.order.Remove(c.order.Back()).(*cachedPiece)
		delete(c.byKey, old.key)
		c.bytes -= old.bytes()
	}
}
