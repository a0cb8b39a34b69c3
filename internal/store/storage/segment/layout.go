package segment

import (
	"bytes"
	"fmt"
	"iter"

	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/internal/store/storage/files"
	"github.com/ferrowise/cellgate/kv"
)

// kind says where a table's rows are, and how they are found.
type kind uint8

const (
	// hot rows are in no segment.
	hot kind = iota
	// keyed rows are located one by one.
	keyed
	// numbered rows are located in runs, whose keys differ only in their last byte.
	numbered
)

// Layout has the kind of each table of a state.
type Layout [integrity.LastTable + 1]kind

// newLayout follows the schema for the empty tables. One that has rows stays as it is, whatever a later schema says.
func newLayout(schema kv.Schema, digests *integrity.Digests, floor *Floor, segments []*Segment) (*Layout, error) {
	l := new(Layout)
	for _, g := range segments {
		for _, t := range g.tables {
			if t.kind != keyed && t.kind != numbered || l[t.table] != hot && l[t.table] != t.kind {
				return nil, fmt.Errorf("%w: its segments differ on the kind of table %q", files.ErrDamaged, t.table)
			}
			l[t.table] = t.kind
		}
	}
	for table := kv.FirstKeyByte; table <= integrity.LastTable; table++ {
		switch t := byte(table); {
		case l[t] != hot || digests.Table(t) != 0 && !floor.Tables[t]:
		case schema.IsNumbered(t):
			l[t] = numbered
		case schema.IsAppendOnly(t) || floor.Tables[t]:
			l[t] = keyed
		}
	}
	return l, nil
}

// Seals reports whether a key belongs in segments.
func (l *Layout) Seals(key []byte) bool { return len(key) > 0 && l[key[0]] != hot }

// InRuns reports whether a table's rows are located in runs.
func (l *Layout) InRuns(table byte) bool { return l[table] == numbered }

// Schema returns one that gives an empty state this layout.
func (l *Layout) Schema() kv.Schema {
	var tables [numbered + 1][]byte
	for table, kind := range l {
		tables[kind] = append(tables[kind], byte(table))
	}
	return kv.Schema{AppendOnly: string(tables[keyed]), Numbered: string(tables[numbered])}
}

// Split cuts a range of keys into ranges that are each wholly in segments, or wholly not. from is
// not empty, and a nil to is past the last key.
func (l *Layout) Split(from, to []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(from, to []byte) bool) {
		start := from
		for table := int(from[0]) + 1; table < len(l); table++ {
			if to != nil && bytes.Compare([]byte{byte(table)}, to) >= 0 {
				break
			}
			if l.Seals(start) != (l[table] != hot) {
				end := []byte{byte(table)}
				if !yield(start, end) {
					return
				}
				start = end
			}
		}
		yield(start, to)
	}
}
