package state

import (
	"container/list"
	"slices"
	"sort"
	"sync"

	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/kv"
)

// pieceOverhead is about what the cache spends on a piece, besides its keys and rows.
const pieceOverhead = 320

// piece has all the rows of its shelf from from up to to, or with no end, that of one key. It never changes.
type piece struct {
	from, to string
	// rows are in their stored form. In a scan's piece, an empty one deletes a row of older volumes.
	rows kv.Changes
}

func (p *piece) add(key, value []byte) {
	p.rows = addRow(p.rows, key, value, integrity.Hash(key, value))
}

// serves reports whether it has the first rows of a scan, or all those of another read.
func (p *piece) serves(r coldRead) bool {
	return p.from <= r.from && (r.to <= p.to || r.isScan() && r.from < p.to)
}

func (p *piece) covers(other *piece) bool { return p.from <= other.from && other.to <= p.to }

// pieceCursor goes through the rows that a piece has of one read.
type pieceCursor struct {
	// head is the next, and has no key after the last.
	head pair
	rest kv.Changes
	// left is what the piece lacks of the read.
	left coldRead
}

func (p *piece) cursor(r coldRead) *pieceCursor {
	c := &pieceCursor{rest: p.rows, left: r}
	c.left.from = p.to
	for c.take(); c.head.key != nil && string(c.head.key) < r.from; {
		c.take()
	}
	return c
}

func (c *pieceCursor) take() pair {
	row := c.head
	c.head.key, c.head.value, c.rest = c.rest.Cut()
	if c.left.kind != coldGet && string(c.head.key) >= c.left.to {
		c.head, c.rest = pair{}, nil
	}
	return row
}

// shelf names the pieces that can stand for each other.
type shelf struct {
	state name
	kind  coldKind
	// They were read in the volumes above after and through through. A later one may have more rows.
	after, through int
	// stem is a lookup's key, or that of a run without its last byte.
	stem string
}

// shelf is that of a read in a state with so many volumes.
func (r coldRead) shelf(state name, volumes int) shelf {
	s := shelf{state: state, kind: r.kind, after: r.after, through: r.through(volumes)}
	switch r.kind {
	case coldGet:
		s.stem = r.from
	case coldRun:
		s.stem = r.from[:len(r.from)-1]
	case coldScan:
	}
	return s
}

// through is the last of so many volumes that it reads.
func (r coldRead) through(volumes int) int {
	if r.isScan() {
		return min(r.after+lotSize, volumes)
	}
	return volumes
}

// pieceCache keeps the pieces that were last used. A request that misses runs again from its start, which keeps its earlier
// ones fresh. The cache of blocks would not do: those are a hundred times larger, so busy requests would push each other's out.
type pieceCache struct {
	maxBytes int64

	mu    sync.Mutex
	bytes int64
	// No piece covers another on its shelf. So they are in the order of both their starts and their ends.
	shelves map[shelf][]*cachedPiece
	// order has each *cachedPiece, the latest first.
	order list.List
}

type cachedPiece struct {
	*piece
	shelf shelf
	place *list.Element
}

func (p *cachedPiece) bytes() int64 {
	return int64(cap(p.rows) + len(p.from) + len(p.to) + len(p.shelf.stem) + pieceOverhead)
}

func newPieceCache(maxBytes int64) *pieceCache {
	return &pieceCache{maxBytes: maxBytes, shelves: map[shelf][]*cachedPiece{}}
}

// beginningBy counts the pieces of a shelf that begin at a key or below. The last of those reaches furthest.
func beginningBy(pieces []*cachedPiece, key string) int {
	return sort.Search(len(pieces), func(i int) bool { return pieces[i].from > key })
}

// get returns the piece that serves a read, or nil.
func (c *pieceCache) get(s shelf, r coldRead) *piece {
	c.mu.Lock()
	defer c.mu.Unlock()
	pieces := c.shelves[s]
	n := beginningBy(pieces, r.from)
	if n == 0 || !pieces[n-1].serves(r) {
		return nil
	}
	c.order.MoveToFront(pieces[n-1].place)
	return pieces[n-1].piece
}

func (c *pieceCache) put(s shelf, p *piece) {
	c.mu.Lock()
	defer c.mu.Unlock()
	pieces := c.shelves[s]
	first := beginningBy(pieces, p.from)
	if first > 0 && pieces[first-1].covers(p) {
		c.order.MoveToFront(pieces[first-1].place)
		return
	} else if first > 0 && p.covers(pieces[first-1].piece) {
		first--
	}
	end := first
	for ; end < len(pieces) && p.covers(pieces[end].piece); end++ {
		c.forgetLocked(pieces[end])
	}
	item := &cachedPiece{piece: p, shelf: s}
	item.place, c.bytes = c.order.PushFront(item), c.bytes+item.bytes()
	c.shelves[s] = slices.Replace(pieces, first, end, item)
	for c.bytes > c.maxBytes && c.order.Len() > 1 {
		c.evictLocked(c.order.Back().Value.(*cachedPiece))
	}
}

func (c *pieceCache) evictLocked(p *cachedPiece) {
	c.forgetLocked(p)
	if pieces := c.shelves[p.shelf]; len(pieces) == 1 {
		delete(c.shelves, p.shelf)
	} else {
		n := beginningBy(pieces, p.from)
		c.shelves[p.shelf] = slices.Delete(pieces, n-1, n)
	}
}

// forgetLocked leaves it on its shelf.
func (c *pieceCache) forgetLocked(p *cachedPiece) {
	c.order.Remove(p.place)
	c.bytes -= p.bytes()
}
