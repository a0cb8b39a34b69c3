package salvage

import (
	"bytes"
	"cmp"
	"errors"
	"iter"
	"maps"
	"slices"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/integrity"
)

// ErrIncomplete means that the rows do not add up to their digests.
var ErrIncomplete = errors.New("some rows are on none of the copies that could be read")

// stepKeys take about a millisecond.
const stepKeys = 512

// Pool gathers the versions of a cell's rows. Its work triples with each of Copies, of which there are few.
type Pool struct {
	Copies []*Remains
	logged map[string]version
}

// version is a row in its stored form, which is empty if there was none.
type version struct {
	stored []byte
	asOf   cell.Position
	// evidence decides between versions of one age.
	evidence evidence
}

type evidence uint8

const (
	fromAbsence evidence = iota
	fromUndatedTable
	fromDatedTable
	fromLog
)

func (v version) yieldsTo(other version) bool {
	return cmp.Or(cmp.Compare(v.asOf, other.asOf), cmp.Compare(v.evidence, other.evidence)) <= 0
}

// Log adds a change that the entry at a position made. It keeps stored.
func (p *Pool) Log(at cell.Position, key, stored []byte) {
	if p.logged == nil {
		p.logged = make(map[string]version)
	}
	if v := (version{stored, at, fromLog}); p.logged[string(key)].yieldsTo(v) {
		p.logged[string(key)] = v
	}
}

// Rows gives put the rows with wanted keys, in order, if their hashes add up to total. It calls rest about
// every millisecond, and gives up with that function's error.
func (p *Pool) Rows(wanted func(key []byte) bool, total uint64, rest func() error, put func(key, stored []byte) error) error {
	var doubtful dating
	for i, r := range p.Copies {
		if r.hasLostADate() {
			doubtful |= 1 << i
		}
	}
	err := ErrIncomplete
	for d := dating(0); d <= doubtful && errors.Is(err, ErrIncomplete); d++ {
		if d&doubtful == d {
			err = p.rowsBy(d, wanted, total, rest, put)
		}
	}
	return err
}

// dating has a bit for each copy whose tables are taken to be as new as they can be. Each costs a pass over all rows.
type dating uint

func (p *Pool) rowsBy(d dating, wanted func(key []byte) bool, total uint64, rest func() error, put func(key, stored []byte) error) error {
	sums := make([]uint64, p.readings())
	err := p.eachKey(d, wanted, rest, func(key []byte, found []version) error {
		for r := range sums {
			if stored := reading(r).choose(p.logged[string(key)], found); len(stored) > 0 {
				sums[r] += integrity.Hash(key, stored[:max(0, len(stored)-integrity.ChecksumBytes)])
			}
		}
		return nil
	})
	right := slices.Index(sums, total)
	if err != nil || right < 0 {
		return cmp.Or(err, ErrIncomplete)
	}
	return p.eachKey(d, wanted, rest, func(key []byte, found []version) error {
		if stored := reading(right).choose(p.logged[string(key)], found); len(stored) > 0 {
			return put(key, stored)
		}
		return nil
	})
}

// reading says how far each copy is believed, as one digit for each. Nothing shows that one has lost a whole file, or
// is of another history, so all readings are tried.
type reading int

const (
	believeAll reading = iota
	believeRows
	believeNothing
	beliefs
)

func (p *Pool) readings() reading {
	n := reading(1)
	for range p.Copies {
		n *= beliefs
	}
	return n
}

// choose takes the log's version of a key, and each copy's.
func (r reading) choose(newest version, found []version) []byte {
	for _, v := range found {
		belief := r % beliefs
		if (belief == believeAll || belief == believeRows && v.evidence != fromAbsence) && newest.yieldsTo(v) {
			newest = v
		}
		r /= beliefs
	}
	return newest.stored
}

// cursor stands at a row of one table, or at a nil key after the last.
type cursor struct {
	version
	key  []byte
	of   int
	next func() (key, stored []byte, more bool)
}

func (c *cursor) advance() {
	more := true
	for c.key = nil; more && c.key == nil; {
		c.key, c.stored, more = c.next()
	}
}

// eachKey visits the wanted keys of all tables and logs in order, with each copy's newest version.
func (p *Pool) eachKey(d dating, wanted func([]byte) bool, rest func() error, visit func(key []byte, found []version) error) (err error) {
	var cursors []*cursor
	for i, r := range p.Copies {
		for _, t := range r.tables {
			next, stop := iter.Pull2(t.rows())
			defer stop() //nolint:gocritic // All are read together.
			c := &cursor{version: version{asOf: t.asOf, evidence: fromUndatedTable}, of: i, next: next}
			if t.dated {
				c.evidence = fromDatedTable
			} else if d&(1<<i) != 0 {
				c.asOf = t.latest
			}
			c.advance()
			cursors = append(cursors, c)
		}
	}
	logged, found := slices.Sorted(maps.Keys(p.logged)), make([]version, len(p.Copies))
	for keys := 1; err == nil; keys++ {
		key := leastKey(cursors)
		if len(logged) > 0 && (key == nil || logged[0] <= string(key)) {
			key, logged = []byte(logged[0]), logged[1:]
		}
		if key == nil {
			break
		}
		if wanted(key) {
			p.findVersions(key, cursors, found)
			err = visit(key, found)
		}
		for _, c := range cursors {
			if bytes.Equal(c.key, key) {
				c.advance()
			}
		}
		if err == nil && keys%stepKeys == 0 {
			err = rest()
		}
	}
	return err
}

func leastKey(cursors []*cursor) (least []byte) {
	for _, c := range cursors {
		if c.key != nil && (least == nil || bytes.Compare(c.key, least) < 0) {
			least = c.key
		}
	}
	return bytes.Clone(least)
}

func (p *Pool) findVersions(key []byte, cursors []*cursor, found []version) {
	for i, r := range p.Copies {
		found[i] = r.absence(key)
	}
	for _, c := range cursors {
		if bytes.Equal(c.key, key) && found[c.of].yieldsTo(c.version) {
			found[c.of] = c.version
		}
	}
}
