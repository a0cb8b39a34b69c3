package quarantine

import (
	"fmt"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// Each new call that meets a bug costs a store's restart. So once closeCellAfter calls of one operation are barred in a cell, the
// operation is closed there, and at closeAllAfter it is closed in every cell.
const closeCellAfter, closeAllAfter = 3, 16

// Ruling says what to do with a call.
type Ruling uint8

// The rulings.
const (
	Run Ruling = iota
	// Wait is for a suspect, which may be run a moment later.
	Wait
	Refuse
	// Return is for a Credit that has been dropped.
	Return
)

// Closure is an operation that is refused whatever its input. Messages, credits, acknowledgements and timers each count as one operation.
type Closure struct {
	Kind      Kind
	Operation string
	// Cell is zero if it is closed Everywhere.
	Cell       cell.ID
	Everywhere bool
}

func (c Closure) String() string {
	name := c.Kind.String()
	if c.Operation != "" {
		name += " " + c.Operation
	}
	switch {
	case c.Kind.atGateway():
		return name
	case c.Everywhere:
		return name + " in every cell"
	}
	return fmt.Sprint(name, " in cell ", c.Cell)
}

// mayClose leaves out the requests of an application that names no operation, since its lookups would be closed with them.
// It also leaves out the kinds of which a cell has only one call.
func (c Call) mayClose() bool {
	return c.Operation != "" || c.Kind == Receive || c.Kind == Credit || c.Kind == Settle || c.Kind == Timer
}

// Closures returns those that follow from the barred entries, in the order in which they came about.
func (l List) Closures() (closed []Closure) {
	counts := map[Closure]int{}
	count := func(c Closure, limit int) {
		counts[c]++
		if counts[c] == limit {
			closed = append(closed, c)
		}
	}
	for _, e := range l.In(Barred) {
		if e.mayClose() {
			count(Closure{Kind: e.Kind, Operation: e.Operation, Cell: e.Cell}, closeCellAfter)
			count(Closure{Kind: e.Kind, Operation: e.Operation, Everywhere: true}, closeAllAfter)
		}
	}
	return closed
}

// Bars is what may not be run. It never changes once it is made, and is nil if it would be empty.
type Bars struct {
	// covered marks each cell's kinds that have any bar, so that no other call is hashed.
	covered [cell.Count][kinds]bool
	calls   map[Identity]Ruling
	closed  map[Closure]bool
}

// NewBars returns those of a list, and of the calls that are only suspects.
func NewBars(l List, suspects []Identity) *Bars {
	b := &Bars{calls: map[Identity]Ruling{}, closed: map[Closure]bool{}}
	bar := func(id Identity, ruling Ruling) {
		if id.Kind < kinds { // This program makes no call of a later one.
			b.calls[id], b.covered[id.Cell][id.Kind] = ruling, true
		}
	}
	for _, id := range suspects {
		bar(id, Wait)
	}
	for _, e := range l.Entries {
		if e.State == Dropped && e.Kind == Credit {
			bar(e.Identity, Return)
		} else if e.State != Lifted {
			bar(e.Identity, Refuse)
		}
	}
	for _, c := range l.Closures() {
		b.closed[c] = true
		for id := 0; c.Everywhere && id < cell.Count; id++ {
			b.covered[id][c.Kind] = true
		}
	}
	if len(b.calls) == 0 {
		return nil
	}
	return b
}

// Covers reports whether any of a cell's calls of a kind may be barred.
func (b *Bars) Covers(id cell.ID, kind Kind) bool { return b != nil && b.covered[id][kind] }

// Rule judges a call. With no Describer, a request is judged by its identity alone.
func (b *Bars) Rule(id cell.ID, kind Kind, tag uint64, body []byte, describe Describer) Ruling {
	if !b.Covers(id, kind) {
		return Run
	}
	ruling := b.calls[Identify(id, kind, tag, body)]
	if ruling >= Refuse || len(b.closed) == 0 {
		return ruling
	}
	var operation string
	if kind.IsRequest() && describe != nil {
		operation, _ = describe(body)
		operation = plain(operation)
	}
	if b.closed[Closure{Kind: kind, Operation: operation, Cell: id}] || b.closed[Closure{Kind: kind, Operation: operation, Everywhere: true}] {
		return Refuse
	}
	return ruling
}
