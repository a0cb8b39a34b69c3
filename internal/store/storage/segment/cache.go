package segment

import (
	"context"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"
)

// Cache has the blocks that say where in a segment its rows are. They are about a two-hundredth of it.
type Cache struct {
	options block.ReaderOptions
	files   atomic.Uint64
}

// NewCache shares the cache of a store's databases. It is closed before that, and after all its segments.
func NewCache(blocks *pebble.Cache) *Cache {
	c := &Cache{options: block.ReaderOptions{LoggerAndTracer: untraced{pebble.DefaultLogger}}}
	c.options.CacheOpts.CacheHandle = blocks.NewHandle()
	return c
}

// Close lets go of the databases' cache.
func (c *Cache) Close() { c.options.CacheOpts.CacheHandle.Close() }

// nextOptions returns the options for one more file.
func (c *Cache) nextOptions() block.ReaderOptions {
	o := c.options
	assign(&o.CacheOpts.FileNum, c.files.Add(1))
	return o
}

// assign sets a number whose type Pebble does not export.
func assign[T ~uint64](to *T, n uint64) { *to = T(n) }

// untraced is what Pebble asks, after a slow read, whether to trace that.
type untraced struct{ pebble.Logger }

func (untraced) IsTracingEnabled(context.Context) bool  { return false }
func (untraced) Eventf(context.Context, string, ...any) {}
