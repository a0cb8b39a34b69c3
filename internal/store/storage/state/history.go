package state

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/storage/files"
)

// The tables that one flush writes are a delta: the last value of every key that was
// changed or deleted between two points. Ingested over the state at any entry between
// them, they give the state at the second. A state keeps hard links to its latest
// deltas, its history, so serving a copy that was away costs no write and no scan.
//
// History is only a saving. Whatever is missing from it or wrong with it ends in a
// whole snapshot.

const (
	historyDir   = "history"
	deltaPattern = "delta-%016x-%016x-%d"
)

// trailKey holds a delta's trail, in its first table.
var trailKey = []byte("\x00trail")

// trail is what a delta says of the entries that made it.
type trail struct {
	from Point
	// stamps has the Point.Stamp after each entry.
	stamps []byte
}

func (t *trail) code(c *codec.Coder) {
	codec.Uint(c, &t.from.Position)
	codec.Uint(c, &t.from.Stamp)
	codec.Bytes(c, &t.stamps)
}

// at returns the point after the delta's first n entries.
func (t *trail) at(n int) Point {
	if n == 0 {
		return t.from
	}
	return Point{t.from.Position + cell.Position(n), byteOrder.Uint64(t.stamps[(n-1)*stampBytes:])}
}

func (t *trail) to() Point { return t.at(len(t.stamps) / stampBytes) }

// passes reports whether a state at p lies on the delta's way.
func (t *trail) passes(p Point) bool {
	return t.from.Position <= p.Position && p.Position <= t.to().Position && t.at(int(p.Position-t.from.Position)) == p
}

// deltaTable is one of the tables of the delta that ends at to.
type deltaTable struct {
	to   Point
	part int
	size int64
}

func (d deltaTable) name() string {
	return fmt.Sprintf(deltaPattern, uint64(d.to.Position), d.to.Stamp, d.part)
}

func parseDeltaTable(file string) (d deltaTable, ok bool) {
	_, err := fmt.Sscanf(file, "delta-%x-%x-%d", &d.to.Position, &d.to.Stamp, &d.part)
	return d, err == nil && d.name() == file
}

func (d deltaTable) compare(o deltaTable) int {
	return cmp.Or(cmp.Compare(d.to.Position, o.to.Position), cmp.Compare(d.to.Stamp, o.to.Stamp), cmp.Compare(d.part, o.part))
}

func (s *State) historyPath(file string) string {
	return s.folder.FS.PathJoin(s.path(), historyDir, file)
}

// lockHistory locks s.history, and lists it the first time.
func (s *State) lockHistory() {
	h := &s.history
	h.Lock()
	if h.listed {
		return
	}
	h.listed = true
	names, _ := s.folder.FS.List(s.historyPath("")) // What cannot be listed is not offered.
	for _, file := range names {
		d, ok := parseDeltaTable(file)
		if info, err := s.folder.FS.Stat(s.historyPath(file)); ok && err == nil {
			d.size = info.Size()
			h.tables = append(h.tables, d)
			h.bytes.Add(d.size)
		}
	}
	slices.SortFunc(h.tables, deltaTable.compare)
}

// remember adds a delta to the history, before its tables are ingested.
func (s *State) remember(to Point, paths []string) error {
	s.lockHistory()
	defer s.history.Unlock()
	h, disk := &s.history, s.folder.FS
	// A flush that failed, or that a crash cut short, may have left later ones.
	for n := len(h.tables); n > 0 && h.tables[n-1].to.Position >= to.Position; n-- {
		s.forgetLocked(n - 1)
	}
	if len(h.tables) == 0 {
		if err := errors.Join(disk.MkdirAll(s.historyPath(""), 0o700), files.SyncDir(disk, s.path())); err != nil {
			return err
		}
	}
	for part, path := range paths {
		info, err := disk.Stat(path)
		if err != nil {
			return err
		}
		d := deltaTable{to, part, info.Size()}
		if err := disk.Link(path, s.historyPath(d.name())); err != nil {
			return err
		}
		h.tables = append(h.tables, d)
		h.bytes.Add(d.size)
	}
	return files.SyncDir(disk, s.historyPath(""))
}

func (s *State) forgetLocked(i int) {
	h := &s.history
	if err := s.folder.FS.Remove(s.historyPath(h.tables[i].name())); err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.folder.Log.Warn("could not shorten a copy's history", "cell", s.name.cell, "error", err)
	}
	h.bytes.Add(-h.tables[i].size)
	h.tables = slices.Delete(h.tables, i, i+1)
}

// shortenHistory drops the oldest deltas until the rest are within the limits.
func (s *State) shortenHistory(maxBytes int64, maxTables int) {
	if !s.use() {
		return
	}
	defer s.users.Done()
	s.lockHistory()
	defer s.history.Unlock()
	h := &s.history
	for len(h.tables) > 0 && (h.bytes.Load() > maxBytes || len(h.tables) > maxTables || h.tables[0].part > 0) {
		s.forgetLocked(0)
	}
}

// deltasSince returns the tables that lead from base to end, oldest first. It finds
// them by following each delta back to the one before, so to reach base is the proof
// that base is a point of this very history.
func (s *State) deltasSince(base, end Point) (chain []deltaTable, ok bool) {
	s.lockHistory()
	tables := slices.Clone(s.history.tables)
	s.history.Unlock()
	for end != base {
		first, found := slices.BinarySearchFunc(tables, deltaTable{to: end}, deltaTable.compare)
		if !found || end.Position <= base.Position {
			return nil, false
		}
		t, err := s.readTrail(s.historyPath(tables[first].name()))
		if err != nil || t == nil || t.to() != end || t.from == end {
			return nil, false
		}
		last := first + 1
		for last < len(tables) && tables[last].to == end {
			last++
		}
		chain = append(slices.Clone(tables[first:last]), chain...)
		if t.passes(base) {
			break
		}
		end = t.from
	}
	return chain, true
}

// readTrail returns the trail in the first of a delta's tables, or nil if it has none.
func (s *State) readTrail(path string) (t *trail, err error) {
	err = s.readTable(s.fs, path, func(table *sstable.Reader) (err error) {
		it, err := table.NewIter(sstable.NoTransforms, nil, firstKey, sstable.AssertNoBlobHandles)
		if err != nil {
			return err
		}
		defer func() { err = errors.Join(err, it.Close()) }()
		at := it.First()
		for at != nil && !bytes.Equal(at.K.UserKey, trailKey) {
			at = it.Next()
		}
		if at == nil {
			return it.Error()
		}
		value, _, err := at.Value(nil)
		c := codec.Reader(bytes.Clone(value))
		t = new(trail)
		t.code(&c)
		return cmp.Or(err, c.Done())
	})
	return t, err
}
