// Package segment keeps the append-only rows of a cell's state, which are nearly all of it.
//
// A segment is a file with the rows of a range of log positions. It is audited as it is written, and never
// changes. Its name says what it holds, so any copy can supply it (name.go). Small segments are merged into
// large ones, at boundaries on which all copies agree without asking (merge.go).
//
// A state has tens or hundreds of segments, its Set. A read opens only those that have its rows. Each has
// a locator, which is a hash table of its keys (locator.go). In memory a filter stands in for that
// (filter.go), and when the filters outgrow their room, one index on disk replaces them (index.go).
//
// journal/segments.md has the reasons.
package segment

import (
	"bytes"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/internal/store/storage/files"
	"github.com/ferrowise/cellgate/internal/store/storage/immutable"
)

// Dir is the folder of one state's segments.
type Dir struct {
	FS    vfs.FS
	Path  string
	Cache *Cache
	// Pool, if set, bounds how many segments have their files open.
	Pool *files.Pool
}

// PathOf returns the path of a segment.
func (d Dir) PathOf(n Name) string { return d.FS.PathJoin(d.Path, n.String()) }

// summary is a segment's footer. Before it come a Pebble table and the locator.
type summary struct {
	tables          []tableSummary
	least, greatest []byte
	rows            int64
	tableBytes      int64
	locator         locator
	// filterItems counts what its filter must hold.
	filterItems int64
}

// tableSummary tells of one table's rows in a segment.
type tableSummary struct {
	table byte
	kind  kind
	// sum adds up the rows' hashes, and change is what the segment's entries did to the table's digest. They differ
	// only if a row was replaced or deleted, as in a log from before its table was append-only.
	sum, change uint64
}

func (m *summary) code(c *codec.Coder) {
	codec.Slice(c, &m.tables, integrity.LastTable, func(c *codec.Coder, t *tableSummary) {
		codec.Uint(c, &t.table)
		codec.Uint(c, &t.kind)
		codec.Uint(c, &t.sum)
		codec.Uint(c, &t.change)
	})
	codec.Bytes(c, &m.least)
	codec.Bytes(c, &m.greatest)
	codec.Int(c, &m.rows)
	codec.Int(c, &m.tableBytes)
	m.locator.code(c)
	codec.Int(c, &m.filterItems)
}

func (m *summary) digest() (total uint64) {
	for _, t := range m.tables {
		total += t.change
	}
	return total
}

// overlaps reports whether the segment may have keys from from up to to. A nil to is past the last key.
func (m *summary) overlaps(from, to []byte) bool {
	return bytes.Compare(from, m.greatest) <= 0 && (to == nil || bytes.Compare(m.least, to) < 0)
}

// Segment is an open segment. It is safe for concurrent use, for as long as a Set that has it is held.
type Segment struct {
	Name
	*immutable.File
	summary
	table  *table
	filter atomic.Pointer[filter]
}

func (d Dir) open(n Name) (_ *Segment, err error) {
	g := &Segment{Name: n}
	g.File, err = immutable.Open(d.FS, d.PathOf(n), func(c *codec.Coder) {
		g.code(c)
		if g.digest() != n.Digest {
			c.Fail()
		}
	})
	if err != nil {
		return nil, err
	}
	g.Share(d.Pool)
	return g, g.openTable(d.Cache)
}

// openTable releases the file if it fails.
func (g *Segment) openTable(cache *Cache) (err error) {
	g.table, err = openTable(g.Pooled, g.tableBytes, cache)
	if err != nil {
		g.Release()
	}
	return g.Failed(err)
}

// Pin keeps the segment readable though another file takes its name.
func (g *Segment) Pin() error { return g.Failed(g.File.Pin()) }

// Tables returns those of which the segment has rows.
func (g *Segment) Tables() (tables []byte) {
	for _, t := range g.tables {
		tables = append(tables, t.table)
	}
	return tables
}

// Replaces reports whether the segment replaces or deletes a row of an older one, as a restore that is begun again does.
func (g *Segment) Replaces() bool {
	return slices.ContainsFunc(g.tables, func(t tableSummary) bool { return t.sum != t.change })
}

// Holds reports whether the segment has rows of any table from first through last.
func (g *Segment) Holds(first, last byte) bool {
	for _, t := range g.tables {
		if first <= t.table && t.table <= last {
			return true
		}
	}
	return false
}

// CheckBlocks verifies the checksums of all blocks and pages, which takes a tenth of the time of an audit.
func (d Dir) CheckBlocks(n Name) error {
	g, err := Dir{FS: sequentialFS{d.FS}, Path: d.Path}.open(n)
	if err != nil {
		return err
	}
	defer g.Release()
	return g.checkBlocks()
}

// sequentialFS opens files to be read through.
type sequentialFS struct{ vfs.FS }

func (s sequentialFS) Open(path string, _ ...vfs.OpenOption) (vfs.File, error) {
	return s.FS.Open(path, vfs.SequentialReadsOption)
}

// Sums adds up the hashes of each table's rows.
func (g *Segment) Sums() *integrity.Digests {
	sums := new(integrity.Digests)
	for _, t := range g.tables {
		sums.Add(t.table, t.sum)
	}
	return sums
}

// Digests returns what the segment adds to a state's. They differ from its Sums by the rows that it replaces or deletes.
func (g *Segment) Digests() *integrity.Digests {
	digests := new(integrity.Digests)
	for _, t := range g.tables {
		digests.Add(t.table, t.change)
	}
	return digests
}
