package admission

import (
	"cmp"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

const (
	// turnCost is what one cell may take before the next has its turn.
	turnCost = 16
	// maxCost bounds what one request is charged.
	maxCost = 4096
)

func charge(cost uint32) int { return int(min(max(cost, 1), maxCost)) }

// Lines holds items in a line for each cell. The cells take turns, and share by cost. The zero value is empty.
type Lines[T any] struct {
	lines [cell.Count]*line[T]
	// turns has the lines that are not empty, the next to be served first.
	turns      []*line[T]
	size, cost int
}

// line is one cell's items, oldest first.
type line[T any] struct {
	cell    cell.ID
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

func (q *Lines[T]) lenOf(id cell.ID) int {
	if l := q.lines[id]; l != nil {
		return len(l.entries)
	}
	return 0
}

// Push adds an item that came at a time.
func (q *Lines[T]) Push(at time.Duration, id cell.ID, cost uint32, item T) {
	if q.lines[id] == nil {
		q.lines[id] = &line[T]{cell: id}
	}
	l := q.lines[id]
	if len(l.entries) == 0 {
		q.turns = append(q.turns, l)
	}
	l.entries = append(l.entries, entry[T]{item, charge(cost), at})
	q.size, q.cost = q.size+1, q.cost+charge(cost)
}

// join moves every item to one cell's line, in the order in which they came.
func (q *Lines[T]) join(id cell.ID) {
	if !slices.ContainsFunc(q.turns, func(l *line[T]) bool { return l.cell != id }) {
		return
	}
	var all []entry[T]
	for _, l := range q.turns {
		all = append(all, l.entries...)
	}
	slices.SortStableFunc(all, func(a, b entry[T]) int { return cmp.Compare(a.at, b.at) })
	*q = Lines[T]{turns: []*line[T]{{cell: id, entries: all}}, size: q.size, cost: q.cost}
	q.lines[id] = q.turns[0]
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
