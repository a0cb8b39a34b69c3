package admission

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

const (
	// turnCost is what one cell may take before the next has its turn.
	turnCost = 16
	// maxCost bounds what one request is charged.
	maxCost = 4096
	// maxIdleLines is how many empty lines of parties are kept for their next items.
	maxIdleLines = 4096
)

func charge(cost uint32) int { return int(min(max(cost, 1), maxCost)) }

// lineKey names a line. party is the hash of an account or a tenant that has a line of its own in the cell, or zero.
type lineKey struct {
	cell  cell.ID
	party uint32
}

// Lines holds items in a line for each cell. The lines take turns, and share by cost. The zero value is empty.
type Lines[T any] struct {
	lines     [cell.Count]*line[T]
	ofParties map[lineKey]*line[T]
	// turns has the lines that are not empty, the next to be served first.
	turns      []*line[T]
	size, cost int
}

// line has its items oldest first.
type line[T any] struct {
	lineKey
	entries []entry[T]
	// deficit is what is left of its turn. A costly item leaves it in debt.
	deficit int
}

type entry[T any] struct {
	item T
	cost int
	at   time.Duration
}

// Len is the number of items.
func (q *Lines[T]) Len() int { return q.size }

// line finds or makes one.
func (q *Lines[T]) line(key lineKey) *line[T] {
	if key.party == 0 {
		if q.lines[key.cell] == nil {
			q.lines[key.cell] = &line[T]{lineKey: key}
		}
		return q.lines[key.cell]
	}
	l := q.ofParties[key]
	if l == nil {
		if len(q.ofParties) >= len(q.turns)+maxIdleLines {
			maps.DeleteFunc(q.ofParties, func(_ lineKey, l *line[T]) bool { return len(l.entries) == 0 })
		} else if q.ofParties == nil {
			q.ofParties = map[lineKey]*line[T]{}
		}
		l = &line[T]{lineKey: key}
		q.ofParties[key] = l
	}
	return l
}

// Push adds an item that came at a time.
func (q *Lines[T]) Push(at time.Duration, id cell.ID, cost uint32, item T) {
	q.push(q.line(lineKey{cell: id}), entry[T]{item, charge(cost), at})
}

func (q *Lines[T]) push(l *line[T], e entry[T]) {
	if len(l.entries) == 0 {
		q.turns = append(q.turns, l)
	}
	l.entries = append(l.entries, e)
	q.size, q.cost = q.size+1, q.cost+e.cost
}

// join moves each party's items to its line in one cell, in the order in which they came.
func (q *Lines[T]) join(id cell.ID) {
	if !slices.ContainsFunc(q.turns, func(l *line[T]) bool { return l.cell != id }) {
		return
	}
	old := q.turns
	*q = Lines[T]{}
	for _, l := range old {
		joined := q.line(lineKey{id, l.party})
		for _, e := range l.entries {
			q.push(joined, e)
		}
	}
	for _, l := range q.turns {
		slices.SortStableFunc(l.entries, func(a, b entry[T]) int { return cmp.Compare(a.at, b.at) })
	}
}

// Order says which of a cell's items goes next.
type Order uint8

// The orders.
const (
	OldestFirst Order = iota
	NewestFirst
	// NoneYet passes the cell over.
	NoneYet
)

// Pop takes the next item. order is told a cell, and when its oldest item came.
func (q *Lines[T]) Pop(order func(id cell.ID, oldest time.Duration) Order) (item T, ok bool) {
	for passed := 0; passed < len(q.turns); q.rotate() {
		l := q.turns[0]
		next := order(l.cell, l.entries[0].at)
		if next == NoneYet {
			passed++
			continue
		}
		passed = 0
		if l.deficit <= 0 {
			l.deficit += turnCost
		}
		if l.deficit > 0 {
			return q.take(l, next), true
		}
	}
	return item, false
}

func (q *Lines[T]) rotate() {
	l := shift(&q.turns, OldestFirst)
	q.turns = append(q.turns, l)
}

func (q *Lines[T]) take(l *line[T], order Order) T {
	e := shift(&l.entries, order)
	q.size, q.cost, l.deficit = q.size-1, q.cost-e.cost, l.deficit-e.cost
	if len(l.entries) == 0 {
		shift(&q.turns, OldestFirst)
	} else if l.deficit <= 0 {
		q.rotate()
	}
	return e.item
}

// shift takes one end off a slice. A short one keeps its memory.
func shift[T any](s *[]T, order Order) (v T) {
	const short = 64
	if last := len(*s) - 1; order == NewestFirst {
		v, (*s)[last], *s = (*s)[last], v, (*s)[:last]
	} else if last < short {
		v = (*s)[0]
		*s = slices.Delete(*s, 0, 1)
	} else {
		v, (*s)[0], *s = (*s)[0], v, (*s)[1:]
	}
	return v
}

// Sweep shows remove each item and when it came, and takes out those for which it returns true. It must not use the Lines.
func (q *Lines[T]) Sweep(remove func(item T, at time.Duration) bool) {
	q.turns = slices.DeleteFunc(q.turns, func(l *line[T]) bool {
		l.entries = slices.DeleteFunc(l.entries, func(e entry[T]) bool {
			removed := remove(e.item, e.at)
			if removed {
				q.size, q.cost = q.size-1, q.cost-e.cost
			}
			return removed
		})
		return len(l.entries) == 0
	})
}

// Trim leaves so many items. It drops the oldest of the longest lines.
func (q *Lines[T]) Trim(keep int, drop func(T)) {
	if q.size <= keep {
		return
	}
	byLength := slices.SortedStableFunc(slices.Values(q.turns), func(a, b *line[T]) int { return len(a.entries) - len(b.entries) })
	for i, l := range byLength {
		others := len(byLength) - i
		for share := (keep + others - 1) / others; len(l.entries) > share; {
			e := shift(&l.entries, OldestFirst)
			q.size, q.cost = q.size-1, q.cost-e.cost
			drop(e.item)
		}
		keep -= len(l.entries)
	}
	q.turns = slices.DeleteFunc(q.turns, func(l *line[T]) bool { return len(l.entries) == 0 })
}
