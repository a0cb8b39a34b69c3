package wallet

import (
	"slices"

	"github.com/ferrowise/cellgate"
)

// Books is the money of many cells, added up.
//
// If there are no Problems and Skewed is zero, every transfer is accounted for
// exactly, and Balances + InFlight = In - Out.
type Books struct {
	Accounts int64 `json:"accounts"`
	Entries  int64 `json:"entries"`
	Balances Money `json:"balances"`
	In       Money `json:"in"`
	Out      Money `json:"out"`
	// InFlight has been debited, and neither credited nor returned.
	InFlight Money `json:"in_flight"`
	// Skewed counts the pairs of cells whose transfers could be checked only
	// against a bound, because one state is missing or has seen more of them than
	// the other. Between states of one moment, or of a quiet cluster, that is
	// itself a fault: the newest transfer was lost or made up.
	Skewed int `json:"skewed"`
	// Behind has the cells that lack a transfer which its sender has settled. Only
	// Totals.Later can tell whether they were read too early, or have lost it.
	Behind   []cellgate.Cell `json:"-"`
	Problems Problems        `json:"problems"`
}

// Reconcile checks that the cells agree on the transfers between them. Their
// states may be from different moments.
func Reconcile(cells []Totals) Books {
	var b Books
	var byID [cellgate.Cells]*Totals
	for i, t := range cells {
		byID[t.Cell] = &cells[i]
		b.Accounts += t.Accounts
		b.Entries += t.Entries
		b.Balances, b.In, b.Out = b.Balances.Add(t.Balances), b.In.Add(t.In), b.Out.Add(t.Out)
		for _, p := range t.Problems {
			b.Problems.add("cell %d: %s", t.Cell, p)
		}
	}
	for _, t := range cells {
		for i, other := range byID {
			out := t.Sent[cellgate.Cell(i)]
			switch {
			case other != nil:
				b.compare(t.Cell, t.At, other.Cell, orZero(out), orZero(other.Received[t.Cell]))
				b.checkSettled(t.Cell, orZero(out).LastSettled, other)
			case out != nil || t.Received[cellgate.Cell(i)] != nil:
				b.Skewed++
			}
		}
	}
	return b
}

func orZero[T any](p *T) (v T) {
	if p != nil {
		v = *p
	}
	return v
}

// checkSettled checks that a receiver has the newest message that a sender has settled. It had committed
// that before the sender heard of it, so a later state lacks it only if it was lost.
func (b *Books) checkSettled(from cellgate.Cell, settled cellgate.Mark, to *Totals) {
	lacks := func(t *Totals) bool { return orZero(t.Received[from]).Last.Less(settled) }
	switch {
	case !lacks(to):
	case to.Later == nil && !slices.Contains(b.Behind, to.Cell):
		b.Behind = append(b.Behind, to.Cell)
	case to.Later != nil && lacks(to.Later):
		b.Problems.add("cell %d has lost transfers that cell %d has settled, the last of them message %v", to.Cell, from, settled)
	}
}

// compare checks one direction between two cells. The receiver handles messages
// in order, so its last id splits the sender's messages into due and not due.
//
// A sender whose state is at or past that id, and which lacks its debit, has lost
// it to a forced promotion. That is no skew, and gets the exact check.
func (b *Books) compare(from cellgate.Cell, at cellgate.Mark, to cellgate.Cell, out Outflow, in Inflow) {
	due, unconfirmed := out.Debited, Tally{}
	for _, m := range out.Unsettled {
		if in.Last.Less(m.ID) {
			due = due.sub(Tally{1, MoneyOf(m.Amount)})
		} else {
			unconfirmed.note(m.Amount)
		}
	}
	// The receiver has handled none of the unlisted messages, all, or some.
	among := false
	switch n := len(out.Unsettled); {
	case out.Unlisted.Count == 0:
	case n > 0 && !out.Unsettled[n-1].ID.Less(in.Last):
		due = due.sub(out.Unlisted)
	case !in.Last.Less(out.Last):
		unconfirmed = unconfirmed.add(out.Unlisted)
	default:
		among = true
	}
	handled := in.Credited.add(in.Rejected)
	var ok bool
	switch {
	case among:
		b.Skewed++
		ok = due.sub(out.Unlisted).within(handled) && handled.within(due) && out.Returned.within(in.Rejected)
	case out.Last.Less(in.Last) && at.Less(in.Last): // The receiver's state is the later one.
		b.Skewed++
		ok = due != handled && due.within(handled) && out.Returned.within(in.Rejected)
	case in.Last.Less(out.LastSettled): // The sender's is.
		b.Skewed++
		ok = due != handled && handled.within(due)
	default:
		ok = due == handled && out.Returned.within(in.Rejected) && in.Rejected.sub(out.Returned).within(unconfirmed)
		b.InFlight = b.InFlight.Add(out.Debited.sub(in.Credited).sub(out.Returned).Sum)
	}
	if !ok {
		b.Problems.add("cell %d delivered %v to cell %d and took back %v, but cell %d credited %v and rejected %v",
			from, due, to, out.Returned, to, in.Credited, in.Rejected)
	}
}
