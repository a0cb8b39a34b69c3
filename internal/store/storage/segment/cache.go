package segment

import (
	"math/rand/v2"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
)

const (
	// Most blocks of a long history are not read again soon, and to put one in the cache costs more than to read it.
	// So only one read in admitEach does that, which soon brings in the blocks that are much read.
	admitEach = 4
	// The others read into buffers that are used again. A cursor needs one for each level of a table, and one more.
	cursorBuffers, spareBuffers = 4, 256
)

// Cache lets segments use a block cache.
type Cache struct {
	options sstable.ReaderOptions
	files   atomic.Uint64
	spare   chan *block.BufferPool
}

// NewCache shares the cache of a store's databases. It is closed before that, and after all its segments.
func NewCache(blocks *pebble.Cache) *Cache {
	c := &Cache{spare: make(chan *block.BufferPool, spareBuffers)}
	c.options.CacheOpts.CacheHandle = blocks.NewHandle()
	return c
}

// Close frees its memory, which the garbage collector does not see in a build with cgo.
func (c *Cache) Close() {
	for len(c.spare) > 0 {
		(<-c.spare).Release()
	}
	c.options.CacheOpts.CacheHandle.Close()
}

// nextOptions returns the options for one more file.
func (c *Cache) nextOptions() sstable.ReaderOptions {
	o := c.options
	assign(&o.CacheOpts.FileNum, c.files.Add(1))
	return o
}

// assign sets a number whose type Pebble does not export.
func assign[T ~uint64](to *T, n uint64) { *to = T(n) }

// takeBuffers returns nil for a read that is to fill the cache.
func (c *Cache) takeBuffers(bulk bool) *block.BufferPool {
	if !bulk && rand.N(admitEach) == 0 {
		return nil
	}
	select {
	case buffers := <-c.spare:
		return buffers
	default:
		buffers := new(block.BufferPool)
		buffers.Init(cursorBuffers)
		return buffers
	}
}

func (c *Cache) giveBack(buffers *block.BufferPool) {
	if buffers == nil {
		return
	}
	select {
	case c.spare <- buffers:
	default:
		buffers.Release()
	}
}
