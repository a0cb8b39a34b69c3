package commerce

import (
	"encoding/json"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/client"
)

// MarketSize is the number of a market's accounts. It is small so that requests collide.
const MarketSize = 8

// Market draws the requests of a few new accounts, which pay only each other. So each market
// can be judged alone. It is not safe for concurrent use.
type Market struct {
	Record
	random  *rand.Rand
	traders []*trader
	// holders takes their place in a card market.
	holders []*cardholder
	// mix has each kind of request as often as it should be drawn.
	mix []func(*Market, *trader) Request
	// due has the requests that come before any new one is drawn, and later those to send or repeat soon.
	due, later []Request
	// writes has every keyed request, and decided those whose result is known.
	writes, decided []Request
}

// trader is what the answers have shown of an account. It only aims requests, so it may be out of date.
type trader struct {
	id, currency string
	client.Account
	// holds has those that were asked for and are not known to have ended.
	holds []Request
	// credits has recent transfers to it, and dates the times of recent entries.
	credits []client.Entry
	dates   []time.Time
	// read is the version through which its ledger has been read.
	read uint64
}

// NewMarket begins a market of MarketSize accounts, none of which may exist.
func NewMarket(accounts []string, random *rand.Rand) *Market {
	m := &Market{Record: Record{Accounts: accounts}, random: random}
	currencies := []string{"", "XTS", "POINTS2"}
	random.Shuffle(len(currencies), func(i, j int) { currencies[i], currencies[j] = currencies[j], currencies[i] })
	for i, id := range accounts {
		// Two accounts have a second currency. The last is opened late, if ever.
		t := &trader{id: id, currency: currencies[0]}
		if i == 5 || i == 6 {
			t.currency = currencies[1]
		}
		m.traders = append(m.traders, t)
		if i < len(accounts)-1 {
			m.due = append(m.due, Request{Op: Open, Account: id, Body: Body{Currency: t.currency}})
		}
	}
	// Each market stresses some kinds. With an even mix, few would get far into any one.
	for _, kind := range kinds {
		for range kind.weight * pick(m, 1, 1, 1, 4) {
			m.mix = append(m.mix, kind.draw)
		}
	}
	if m.chance(0.1) {
		for range len(m.mix) {
			m.mix = append(m.mix, (*Market).hoard)
		}
	}
	return m
}

// Next draws a request.
func (m *Market) Next() (r Request) {
	switch {
	case m.Cards:
		r = m.nextOfCards()
	case len(m.due) > 0:
		r, m.due = m.due[0], m.due[1:]
	case len(m.later) > 0 && m.chance(0.3):
		r, m.later = m.later[0], m.later[1:]
	default:
		r = pick(m, m.mix...)(m, m.anyTrader())
	}
	return r
}

// Add records an attempt, once it has ended.
func (m *Market) Add(c Call) {
	m.Calls = append(m.Calls, c)
	if m.Cards {
		m.addOfCards(&c)
		return
	}
	t := m.trader(c.Account)
	switch {
	case c.Answer.Failed() || c.Answer.Transfer == client.Pending:
		if c.Op == Open || c.Op.Keyed() && m.chance(0.8) {
			m.later = append(m.later, c.Request)
		}
	case c.Answer.OK():
		t.learn(&c)
		if c.Op.Keyed() && !c.Edited {
			m.decided = append(m.decided, c.Request)
		}
		switch {
		case c.Op == Pay:
			m.followPayment(&c)
		case c.Answer.Transfer == client.Completed:
			m.due = append(m.due, Request{Op: ReadAccount, Account: c.To}, Request{Op: ReadTransfer, Account: c.Account, Key: c.Key})
		case c.Answer.Transfer == client.Returned:
			m.due = append(m.due, Request{Op: ReadAccount, Account: c.Account})
		}
	case c.Op == PlaceHold && !c.Edited:
		t.forget(c.Key)
	case c.Answer.Code == client.ErrHoldNotOpen:
		t.forget(c.Hold)
	}
}

func (t *trader) learn(c *Call) {
	// An answer that cannot be read is the judge's concern.
	read := func(into any) { _ = json.Unmarshal([]byte(c.Answer.Text), into) }
	var entries []client.Entry
	switch c.Op {
	case Open, ReadAccount, SetStatus:
		read(&t.Account)
	case Deposit, Withdraw, Transfer:
		entries = make([]client.Entry, 1)
		read(&entries[0])
	case ReadEntries:
		read(&struct{ Entries *[]client.Entry }{&entries})
		t.read = max(t.read, c.After+uint64(len(entries)))
	case ReadHold:
		var h client.Hold
		read(&h)
		if h.Status != client.HoldOpen {
			t.forget(c.Key)
		}
	}
	for _, e := range entries {
		if e.Version > t.Version {
			t.Version, t.Balance, t.Available = e.Version, e.Balance, e.Balance-t.Held
		}
		if e.Kind == client.KindTransferIn {
			t.credits = append(last(t.credits, 2), e)
		}
		t.dates = append(last(t.dates, 30), e.Time)
	}
}

func (t *trader) forget(hold string) {
	t.holds = slices.DeleteFunc(t.holds, func(h Request) bool { return h.Key == hold })
}

func (m *Market) trader(id string) *trader { return m.traders[slices.Index(m.Accounts, id)] }

// anyTrader favours those that are not closed.
func (m *Market) anyTrader() *trader {
	for {
		if t := pick(m, m.traders...); t.Status != client.AccountClosed || m.chance(0.25) {
			return t
		}
	}
}

// payee draws any account but one, mostly in the currency of the payer.
func (m *Market) payee(payer *trader, not string) string {
	for {
		if t := m.anyTrader(); t.id != not && (t.currency == payer.currency || m.chance(0.15)) {
			return t.id
		}
	}
}

func (m *Market) chance(p float64) bool { return m.random.Float64() < p }

func (m *Market) upTo(n int64) int64 { return 1 + m.random.Int64N(max(n, 1)) }

// near draws an amount that tests a limit: all of it, one more, or a part.
func (m *Market) near(limit int64) int64 {
	return max(1, pick(m, limit, limit+1, limit/2, limit/2+1, m.upTo(limit), m.upTo(limit)))
}

func pick[T any](m *Market, from ...T) T { return from[m.random.IntN(len(from))] }

func last[T any](items []T, n int) []T { return items[max(0, len(items)-n):] }
