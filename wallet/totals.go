package wallet

import (
	"fmt"
	"slices"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/outbox"
)

// Totals sums up one cell's state, for Reconcile. Currencies are named as they are stored, so the default one is "".
type Totals struct {
	Cell cellgate.Cell `json:"cell"`
	// At is the last entry in the state. Audit cannot know it, and leaves it zero.
	At cellgate.Mark `json:"at,omitzero"`
	// Later, if set, is of a state of the cell that is later than every cell's first.
	Later *Totals `json:"-"`

	// Sums is of all currencies together, and Currencies of each. That is nil if there are TooManyCurrencies.
	Sums
	Currencies        map[string]*CurrencyTotals `json:"currencies"`
	TooManyCurrencies bool                       `json:"too_many_currencies,omitzero"`
	// DefaultCurrency is its name, if the cell has one. Notices is the entry in which the naming cell last told the others.
	DefaultCurrency string        `json:"default_currency,omitzero"`
	Notices         cellgate.Mark `json:"notices,omitzero"`
	// Sent is by destination and Received by source. Both include this cell.
	Sent     map[cellgate.Cell]*Outflow `json:"sent"`
	Received map[cellgate.Cell]*Inflow  `json:"received"`
	// Problems says where the state contradicts itself.
	Problems Problems `json:"problems"`
}

// Sums adds up some accounts.
type Sums struct {
	Accounts int64 `json:"accounts"`
	Entries  int64 `json:"entries"`
	Balances Money `json:"balances"`
	// OnHold is the part of Balances that open holds have set aside.
	OnHold Money `json:"on_hold"`
	// InDoubt is the transfers that wait for a caller's word after a restore. They are in no balance.
	InDoubt Money `json:"in_doubt,omitzero"`
	// In is openings, deposits and Bought, and Out is withdrawals and Sold.
	In  Money `json:"in"`
	Out Money `json:"out"`
	// Bought and Sold are the two sides of moves between currencies.
	Bought Money `json:"bought,omitzero"`
	Sold   Money `json:"sold,omitzero"`
}

func (s *Sums) add(o Sums) {
	*s = Sums{s.Accounts + o.Accounts, s.Entries + o.Entries, s.Balances.Add(o.Balances), s.OnHold.Add(o.OnHold), s.InDoubt.Add(o.InDoubt),
		s.In.Add(o.In), s.Out.Add(o.Out), s.Bought.Add(o.Bought), s.Sold.Add(o.Sold)}
}

// CurrencyTotals sums up a cell's money of one currency.
type CurrencyTotals struct {
	Sums
	// Returning is what the cell has rejected from other cells, less what it has taken back from them.
	// Over all cells, that is the money on its way back.
	Returning Money `json:"returning,omitzero"`
}

// Outflow is the sender's side of the transfers from one cell to another.
type Outflow struct {
	Debited  Tally `json:"debited"`
	Returned Tally `json:"returned"`
	// Queue is lane 0, and Lanes has any others.
	Queue
	Lanes map[cellgate.Lane]*Queue `json:"lanes,omitzero"`
}

// queue finds or adds a lane's.
func (o *Outflow) queue(lane cellgate.Lane) *Queue {
	if lane == 0 {
		return &o.Queue
	} else if o.Lanes == nil {
		o.Lanes = map[cellgate.Lane]*Queue{}
	}
	return slot(o.Lanes, lane)
}

// queues yields each lane's.
func (o *Outflow) queues(yield func(cellgate.Lane, *Queue) bool) {
	more := yield(0, &o.Queue)
	for lane := cellgate.Lane(1); more && o.Lanes != nil && lane < cellgate.Lanes; lane++ {
		more = o.Lanes[lane] == nil || yield(lane, o.Lanes[lane])
	}
}

// Queue is the messages in one lane, which the receiver handles in order.
type Queue struct {
	// Last is the newest message, and LastSettled the newest that is settled.
	Last        outbox.ID   `json:"last"`
	LastSettled outbox.ID   `json:"last_settled"`
	Unsettled   []Unsettled `json:"unsettled"`
	// Unlisted is the messages after those in Unsettled, if the outbox is large. UnlistedSums has their sum in each currency.
	Unlisted     Tally            `json:"unlisted,omitzero"`
	UnlistedSums map[string]Money `json:"unlisted_sums,omitzero"`
}

// Unsettled is a message in an outbox. The receiver may have handled it.
type Unsettled struct {
	ID       outbox.ID `json:"id"`
	Amount   int64     `json:"amount"`
	Currency string    `json:"currency,omitzero"`
}

// Inflow is the receiver's side of the transfers from one cell to another.
type Inflow struct {
	Credited Tally `json:"credited"`
	Rejected Tally `json:"rejected"`
	// Last is the newest message handled in lane 0, and Lanes has those of any others.
	Last  outbox.ID                   `json:"last"`
	Lanes map[cellgate.Lane]outbox.ID `json:"lanes,omitzero"`
}

func (in Inflow) last(lane cellgate.Lane) outbox.ID {
	if lane == 0 {
		return in.Last
	}
	return in.Lanes[lane]
}

func (in *Inflow) noteHandled(last outbox.ID) {
	switch {
	case last.Lane() == 0:
		in.Last = last
	case in.Lanes == nil:
		in.Lanes = map[cellgate.Lane]outbox.ID{last.Lane(): last}
	default:
		in.Lanes[last.Lane()] = last
	}
}

// These bound the unsettled messages and the currencies that Totals lists, so that it fits in a message between nodes.
const (
	maxListed           = 50_000
	maxListedCurrencies = 4 << 10
)

// shortenLists leaves each queue an equal part of maxListed, if all the
// lists together are longer.
func (t *Totals) shortenLists() {
	if len(t.Currencies) > maxListedCurrencies {
		t.Currencies, t.TooManyCurrencies = nil, true
	}
	var queues []*Queue
	listed := 0
	for _, out := range t.Sent {
		for _, q := range out.queues {
			queues, listed = append(queues, q), listed+len(q.Unsettled)
		}
	}
	if listed <= maxListed {
		return
	}
	for _, out := range queues {
		keep := min(len(out.Unsettled), maxListed/len(queues))
		out.UnlistedSums = map[string]Money{}
		for _, m := range out.Unsettled[keep:] {
			out.Unlisted.note(m.Amount)
			if !t.TooManyCurrencies {
				out.UnlistedSums[m.Currency] = out.UnlistedSums[m.Currency].Add(MoneyOf(m.Amount))
			}
		}
		out.Unsettled = slices.Clone(out.Unsettled[:keep])
	}
}

const maxProblems = 20

// Problems describes the first few things that were found wrong.
type Problems []string

func (p *Problems) add(format string, args ...any) {
	if len(*p) < maxProblems {
		*p = append(*p, fmt.Sprintf(format, args...))
	}
}

// slot returns a map's value, which it first makes if there is none.
func slot[K comparable, V any](m map[K]*V, key K) *V {
	if m[key] == nil {
		m[key] = new(V)
	}
	return m[key]
}
