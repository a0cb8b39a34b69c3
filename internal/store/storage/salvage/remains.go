// Package salvage puts a cell's hot rows together from the databases of copies that are all damaged.
//
// The copies flush and compact at different entries, so they have no file in common. But each table holds its rows as
// they were at some entry, which the header among those rows names. So the newest version of a key on any disk is the
// true one, unless every copy has lost that very change. No manifest is needed.
//
// Where a header or a whole file is lost, the ages are guesses. A wrong one can only make the work fail, since the rows
// must add up to the digests in the cell's log.
package salvage

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// Remains is what can still be read of one copy's database.
type Remains struct {
	tables []*table
	// base is the flush as of which its oldest tables have every row, and holes is what those have lost.
	base  cell.Position
	holes []hole
}

// Survey reads the tables at paths, which are in the order of their making. It shows each row to date, which returns
// the entry that a header names, and zero for any other row. Tables that are newer than the entry through are left out.
func Survey(fs vfs.FS, paths []string, through cell.Position, date func(key, stored []byte) cell.Position) *Remains {
	r := new(Remains)
	for _, path := range paths {
		t := &table{fs: fs, path: path}
		t.survey(date)
		if t.dated && (r.base == 0 || t.asOf < r.base) {
			r.base = t.asOf
		}
		r.tables = append(r.tables, t)
	}
	// Only the first table of a flush or a compaction has a header. Each compaction replaces the oldest of those.
	asOf := r.base
	for _, t := range r.tables {
		if t.dated {
			asOf = t.asOf
		}
		t.asOf = asOf
		if asOf == r.base {
			r.holes = append(r.holes, t.holes...)
		}
	}
	r.boundAges(through)
	r.tables = slices.DeleteFunc(r.tables, func(t *table) bool { return t.asOf > through })
	return r
}

// boundAges sets each table's latest. One that has lost its beginning may be of any flush before the next that is dated.
func (r *Remains) boundAges(through cell.Position) {
	headless := false
	for i, t := range r.tables {
		headless = !t.dated && (headless || len(t.holes) > 0 && t.holes[0].after == nil)
		t.latest = t.asOf
		if headless {
			t.latest = through
			for _, later := range r.tables[i:] {
				if later.asOf > t.asOf {
					t.latest = min(t.latest, later.asOf-1)
				}
			}
		}
	}
}

func (r *Remains) hasLostADate() bool {
	return slices.ContainsFunc(r.tables, func(t *table) bool { return t.latest > t.asOf })
}

func (t *table) survey(date func(key, stored []byte) cell.Position) {
	var last []byte
	lost := false
	for key, stored := range t.rows() {
		if key == nil {
			if !lost {
				t.holes, lost = append(t.holes, hole{after: bytes.Clone(last)}), true
			}
			continue
		}
		if lost {
			t.holes[len(t.holes)-1].before, lost = bytes.Clone(key), false
		}
		last = append(last[:0], key...)
		if at := date(key, stored); at != 0 {
			t.asOf, t.dated = at, true
		}
	}
}

// absence is the version of a key that is in none of the tables. A compaction drops deletes, so this may be all that is left of one.
func (r *Remains) absence(key []byte) version {
	if slices.ContainsFunc(r.holes, func(h hole) bool { return h.has(key) }) {
		return version{}
	}
	return version{asOf: r.base}
}
