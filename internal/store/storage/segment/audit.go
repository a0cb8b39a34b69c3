package segment

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"

	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/internal/store/storage/files"
)

// stepBytes of rows take about a millisecond.
const stepBytes = 256 << 10

var errLocator = fmt.Errorf("%w: a segment's locator does not fit its rows", integrity.ErrWrong)

// Audit adds up a segment's rows, a step at a time, and compares them with its digests and its locator.
// It holds nothing that must be closed.
type Audit struct {
	// Visit, if set, is given each row's key and value, once its checksum has passed. An empty value is a delete.
	Visit func(key, value []byte)

	segment *Segment
	// rows stands at the least key that has not been read, once a step has been taken.
	rows   *cursor
	found  integrity.Digests
	tags   []tag
	tagSum uint64
}

// NewAudit begins one.
func (g *Segment) NewAudit() *Audit { return &Audit{segment: g} }

// Run takes all the steps. It calls rest between them, and gives up with that function's error.
func (a *Audit) Run(rest func() error) error {
	for {
		if more, err := a.Step(); !more {
			return err
		}
		if err := rest(); err != nil {
			return err
		}
	}
}

// Step reports whether rows are left. The last one gives the audit's result.
func (a *Audit) Step() (more bool, err error) {
	g := a.segment
	var kinds Layout
	var want integrity.Digests
	for _, t := range g.tables {
		kinds[t.table] = t.kind
		want.Add(t.table, t.sum)
	}
	if a.rows == nil {
		a.rows, err = g.openCursor(g.table, nil, nil, false)
	}
	c := a.rows
	for left := stepBytes; err == nil && c.key != nil && left > 0; {
		left -= len(c.key) + len(c.stored)
		err = a.add(c.key, c.stored, &kinds)
		if err == nil {
			err = c.advance()
		}
	}
	if err != nil {
		return false, err
	}
	if c.key != nil {
		last := len(a.tags) - 1 // Its run may go on.
		a.tagSum += sumTags(a.tags[:last])
		a.tags = append(a.tags[:0], a.tags[last])
		return true, nil
	}
	return false, g.Failed(cmp.Or(want.Compare(&a.found, 0, integrity.LastTable), a.checkLocator(), g.table.check(false)))
}

func (a *Audit) add(key, stored []byte, kinds *Layout) error {
	hash, err := hashRow(key, stored)
	if err != nil {
		return a.segment.Failed(err)
	}
	a.found.Add(key[0], hash)
	a.tags = appendTag(a.tags, key, kinds[key[0]])
	if a.Visit != nil {
		a.Visit(key, stored[:max(0, len(stored)-integrity.ChecksumBytes)])
	}
	return nil
}

func (a *Audit) checkLocator() error {
	sum, err := a.segment.locator.sum(a.segment.Pooled)
	if err == nil && sum != a.tagSum+sumTags(a.tags) {
		return errLocator
	}
	return err
}

// Scrub audits a segment past the kernel's cache, which can hide a disk's damage. It does nothing if that has been merged away.
func (s *Set) Scrub(n Name, rest func() error) error {
	g := s.byName()[n]
	if g == nil {
		return nil
	}
	return g.Scrub(nil, rest)
}

// Scrub is like Set.Scrub. visit is as for an Audit.
func (g *Segment) Scrub(visit func(key, value []byte), rest func() error) error {
	return g.fromDisk(func(fresh *Segment) error { return (&Audit{Visit: visit, segment: fresh}).Run(rest) })
}

// ScrubBlocks is like Scrub, but verifies only the checksums of blocks and pages.
func (s *Set) ScrubBlocks(n Name) error {
	g := s.byName()[n]
	if g == nil {
		return nil
	}
	return g.fromDisk((*Segment).checkBlocks)
}

func (g *Segment) checkBlocks() error {
	_, err := g.locator.sum(g.Pooled)
	return g.Failed(errors.Join(err, g.table.check(true)))
}

// fromDisk opens the segment afresh, as a start would, past the kernel's cache. It relies on nothing in memory.
func (g *Segment) fromDisk(read func(*Segment) error) error {
	if g.Obsolete() { // It has been merged away, so its disk no longer matters.
		return read(g)
	}
	fresh, err := Dir{FS: files.FromDisk(g.FS), Path: g.FS.PathDir(g.Path)}.open(g.Name)
	if errors.Is(err, fs.ErrNotExist) { // A lost name is for CheckPlaces to find.
		return read(g)
	} else if err != nil {
		return err
	}
	defer fresh.Release()
	return read(fresh)
}
