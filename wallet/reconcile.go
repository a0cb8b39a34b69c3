package wallet

import (
	"cmp"
	"maps"
	"slices"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/outbox"
)

// Book is the money of many cells, added up.
type Book struct {
	Sums
	// InFlight has been debited, and neither credited nor returned, and is not in doubt.
	InFlight Money `json:"in_flight"`
}

// Held is all the money in accounts and transfers.
func (b *Book) Held() Money { return b.Balances.Add(b.InFlight).Add(b.InDoubt) }

// Books has a Book for each currency, and one for all together.
//
// If there are no Problems and Skewed is zero, every transfer is accounted for
// exactly, and in each Book, Held = In - Out.
type Books struct {
	Book
	// Currencies is nil if some cell has too many to list.
	Currencies      map[string]*Book `json:"currencies"`
	DefaultCurrency string           `json:"default_currency"`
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
	b := Books{Currencies: map[string]*Book{}}
	b.checkDefaultCurrency(cells)
	var byID [cellgate.Cells]*Totals
	for i, t := range cells {
		byID[t.Cell] = &cells[i]
		b.add(t.Sums)
		for currency, c := range t.Currencies {
			b.book(currency).add(c.Sums)
			b.addInFlight(currency, c.Returning)
		}
		for _, p := range t.Problems {
			b.Problems.add("cell %d: %s", t.Cell, p)
		}
	}
	for _, t := range cells {
		for i, other := range byID {
			out := t.Sent[cellgate.Cell(i)]
			switch {
			case other != nil:
				sent := orZero(out)
				b.compare(t.Cell, t.At, other.Cell, sent, orZero(other.Received[t.Cell]))
				for _, q := range sent.queues {
					b.checkSettled(t.Cell, q.LastSettled, other)
				}
			case out != nil || t.Received[cellgate.Cell(i)] != nil:
				b.Skewed++
			}
		}
	}
	if slices.ContainsFunc(cells, func(t Totals) bool { return t.TooManyCurrencies }) {
		b.Currencies = nil
	}
	if b.Skewed == 0 && len(b.Problems) == 0 {
		b.checkConserved()
	}
	return b
}

// book returns the Book of a currency, given its stored name.
func (b *Books) book(currency string) *Book {
	return slot(b.Currencies, cmp.Or(currency, b.DefaultCurrency))
}

func (b *Books) addInFlight(currency string, sum Money) {
	book := b.book(currency)
	book.InFlight = book.InFlight.Add(sum)
}

// checkConserved finds what the checks of each pair of cells cannot: money that arrived in another currency.
func (b *Books) checkConserved() {
	for _, currency := range slices.Sorted(maps.Keys(b.Currencies)) {
		c := b.Currencies[currency]
		if held, owed := c.Held(), c.In.Sub(c.Out); held != owed {
			b.Problems.add("in currency %q, accounts and transfers hold %v, but what was paid in and not out is %v", currency, held, owed)
		}
	}
}

// checkDefaultCurrency checks that it has one name, which every cell has that was told it.
func (b *Books) checkDefaultCurrency(cells []Totals) {
	var notices cellgate.Mark
	for _, t := range cells {
		b.DefaultCurrency, notices = cmp.Or(b.DefaultCurrency, t.DefaultCurrency), cmp.Or(notices, t.Notices)
	}
	for _, t := range cells {
		told := notices != cellgate.Mark{} && !orZero(t.Received[namingCell]).Last.Mark().Less(notices)
		if t.DefaultCurrency != b.DefaultCurrency && (told || t.DefaultCurrency != "") {
			b.Problems.add("cell %d has the default currency %q, and others have %q", t.Cell, t.DefaultCurrency, b.DefaultCurrency)
		}
	}
}

func orZero[T any](p *T) (v T) {
	if p != nil {
		v = *p
	}
	return v
}

// checkSettled checks that a receiver has the newest message that a sender has settled. It had committed
// that before the sender heard of it, so a later state lacks it only if it was lost.
func (b *Books) checkSettled(from cellgate.Cell, settled outbox.ID, to *Totals) {
	lacks := func(t *Totals) bool { return orZero(t.Received[from]).last(settled.Lane()).Less(settled) }
	switch {
	case !lacks(to):
	case to.Later == nil && !slices.Contains(b.Behind, to.Cell):
		b.Behind = append(b.Behind, to.Cell)
	case to.Later != nil && lacks(to.Later):
		b.Problems.add("cell %d has lost transfers that cell %d has settled, the last of them message %v", to.Cell, from, settled)
	}
}

// compare checks one direction between two cells. The receiver handles each lane's messages
// in order, so its last id there splits them into due and not due.
//
// A sender whose state is at or past that id, and which lacks its debit, has lost
// it to a forced promotion. That is no skew, and gets the exact check.
func (b *Books) compare(from cellgate.Cell, at cellgate.Mark, to cellgate.Cell, out Outflow, in Inflow) {
	// partly is the unlisted messages of the lanes in which the receiver has handled only some of those.
	due, unconfirmed, partly := out.Debited, Tally{}, Tally{}
	var receiverIsLater, senderIsLater bool
	for lane := range cellgate.Lane(cellgate.Lanes) {
		q, last := out.Queue, in.last(lane)
		if lane > 0 && out.Lanes == nil && in.Lanes == nil {
			break
		} else if lane > 0 {
			q = orZero(out.Lanes[lane])
		}
		for _, m := range q.Unsettled {
			if last.Less(m.ID) {
				due = due.sub(Tally{1, MoneyOf(m.Amount)})
				b.addInFlight(m.Currency, MoneyOf(m.Amount))
			} else {
				unconfirmed.note(m.Amount)
			}
		}
		switch n := len(q.Unsettled); {
		case q.Unlisted.Count == 0:
		case n > 0 && !q.Unsettled[n-1].ID.Less(last):
			due = due.sub(q.Unlisted)
			for currency, sum := range q.UnlistedSums {
				b.addInFlight(currency, sum)
			}
		case !last.Less(q.Last):
			unconfirmed = unconfirmed.add(q.Unlisted)
		default:
			partly = partly.add(q.Unlisted)
		}
		receiverIsLater = receiverIsLater || q.Last.Less(last) && at.Less(last.Mark())
		senderIsLater = senderIsLater || last.Less(q.LastSettled)
	}
	handled := in.Credited.add(in.Rejected)
	var ok bool
	switch {
	case partly.Count > 0: // Another lane may be skewed too, and then sets no bound on that side.
		b.Skewed++
		ok = (senderIsLater || due.sub(partly).within(handled) && out.Returned.within(in.Rejected)) && (receiverIsLater || handled.within(due))
	case receiverIsLater:
		b.Skewed++
		// All that it has handled since may be messages that carry no money.
		ok = due.within(handled) && out.Returned.within(in.Rejected)
	case senderIsLater:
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
