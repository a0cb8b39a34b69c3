package commerce

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/ferrowise/cellgate/client"
)

// A card market has policies, forced debits, pockets, and holds that are adjusted and captured in parts. Few of those make an entry,
// and each changes what the next may do, so its judge searches for an order in which a plain model gives every answer.

// CardPockets names the ledgers of each account in a card market, and CardCurrencies gives theirs.
var CardPockets, CardCurrencies = [...]string{"", "save", "é $"}, [...]string{"XTS", "XTS", "POINTS2"}

// maxUndecided bounds an account's writes whose results are not known, and so the orders that the judge must try.
const maxUndecided = 4

// cardholder is what the answers have shown of an account. It only aims requests.
type cardholder struct {
	id string
	// opened counts its ledgers that are known to exist.
	opened    int
	ledgers   [len(CardPockets)]cardLedger
	frozen    bool
	undecided []Request
}

type cardLedger struct {
	client.Account
	// spent adds up the debits that have been answered, and holds has those that may be open.
	spent int64
	holds []client.Hold
}

// NewCardMarket is like NewMarket, for a card market.
func NewCardMarket(accounts []string, random *rand.Rand) *Market {
	m := &Market{Record: Record{Accounts: accounts, Cards: true}, random: random}
	for _, id := range accounts {
		m.holders = append(m.holders, &cardholder{id: id})
	}
	return m
}

func (m *Market) nextOfCards() Request {
	h := pick(m, m.holders...)
	switch {
	case h.opened < len(CardPockets):
		return Request{Op: Open, Account: h.id, InPocket: CardPockets[h.opened], Body: Body{Currency: CardCurrencies[h.opened]}}
	case m.chance(0.25):
		return m.readCard(h)
	case len(h.undecided) >= maxUndecided || len(h.undecided) > 0 && m.chance(0.3):
		return m.askAgainOfCard(pick(m, h.undecided...))
	case len(m.writes) > 0 && m.chance(0.05):
		return m.askAgainOfCard(pick(m, m.writes...))
	}
	n := pick(m, 0, 0, 1, 2)
	r := m.writeCard(h, n)
	r.Account, r.InPocket = h.id, CardPockets[n]
	if r.Op.Keyed() {
		r.Key = fmt.Sprint("k", len(m.writes))
		m.writes = append(m.writes, r)
	}
	h.undecided = append(h.undecided, r)
	return r
}

func (m *Market) readCard(h *cardholder) Request {
	n := m.random.IntN(len(CardPockets))
	r := Request{Op: pick(m, ReadPockets, ReadAccount, ReadHolds), Account: h.id}
	if r.Op != ReadPockets {
		r.InPocket = CardPockets[n]
	}
	return r
}

// askAgainOfCard asks about a key beneath any pocket, since they share their keys.
func (m *Market) askAgainOfCard(r Request) Request {
	if r.Op == Release || m.chance(0.8) {
		return r
	}
	return Request{Op: pick(m, LookUp, Cancel), Account: r.Account, InPocket: pick(m, CardPockets[:]...), Key: r.Key}
}

// writeCard draws a write to an account's nth ledger.
func (m *Market) writeCard(h *cardholder, n int) Request {
	l := &h.ledgers[n]
	amount := m.upTo(60)
	if m.chance(0.3) {
		amount = m.near(l.Spendable)
	} else if l.DailyLimit.Set && m.chance(0.3) {
		amount = m.near(l.DailyLimit.Amount - l.spent - l.Held)
	}
	switch kind := m.random.IntN(20); {
	case h.frozen && m.chance(0.5):
		return Request{Op: SetStatus, Body: Body{Status: client.AccountOpen}}
	case kind == 0 && m.chance(0.5):
		return Request{Op: SetStatus, Body: Body{Status: client.AccountFrozen}}
	case kind < 4 || l.Spendable <= 0 && m.chance(0.3):
		return Request{Op: Deposit, Body: Body{Amount: m.upTo(400)}}
	case kind < 6:
		return Request{Op: SetPolicy, Body: m.policyChange(l)}
	case kind < 9:
		to := (n + 1 + m.random.IntN(len(CardPockets)-1)) % len(CardPockets)
		r := Request{Op: Move, Body: Body{To: CardPockets[to], Amount: amount}}
		if CardCurrencies[to] != CardCurrencies[n] {
			r.ToAmount = m.upTo(200)
		}
		return r
	case kind < 13:
		return m.debitCard(h, n, Body{Amount: amount, Force: m.chance(0.15)})
	case kind < 15 || len(l.holds) == 0:
		return Request{Op: PlaceHold, Body: Body{Amount: amount, Seconds: longHold}}
	}
	return m.useHold(h, n, amount)
}

func (m *Market) policyChange(l *cardLedger) (c Body) {
	if m.chance(0.5) {
		c.CreditLimit = new(pick(m, 0, m.upTo(300)))
	}
	if c.CreditLimit == nil || m.chance(0.5) {
		c.DailyLimit = new(pick(m, NoLimit, l.spent, l.spent+m.upTo(400), l.spent+m.upTo(400)))
	}
	return c
}

// debitCard mostly pays a ledger in the same currency.
func (m *Market) debitCard(h *cardholder, n int, body Body) Request {
	body.Override = h.frozen && m.chance(0.5)
	payee := pick(m, m.holders...)
	if payee == h || payee.opened < len(CardPockets) {
		return Request{Op: Withdraw, Body: body}
	}
	body.To, body.Pocket = payee.id, pick(m, CardPockets[n], CardPockets[n], CardPockets[n], pick(m, CardPockets[:]...), "none")
	return Request{Op: Transfer, Body: body}
}

func (m *Market) useHold(h *cardholder, n int, more int64) Request {
	hold := pick(m, last(h.ledgers[n].holds, 3)...)
	switch kind := m.random.IntN(8); {
	case kind == 0:
		return Request{Op: Release, Key: hold.Key}
	case kind == 1:
		return Request{Op: Adjust, Body: Body{Hold: hold.Key, Seconds: longHold / 2}}
	case kind < 4:
		return Request{Op: Adjust, Body: Body{Hold: hold.Key, Amount: pick(m, hold.Amount+more, m.upTo(hold.Amount), max(1, hold.Captured))}}
	}
	return m.debitCard(h, n, Body{Hold: hold.Key, Amount: m.near(hold.Amount - hold.Captured), Final: pick(m, nil, new(false), new(false))})
}

func (m *Market) addOfCards(c *Call) {
	h, n := m.holders[slices.Index(m.Accounts, c.Account)], slices.Index(CardPockets[:], c.InPocket)
	if c.Answer.Failed() {
		return
	}
	undecided := len(h.undecided)
	if c.Op.Keyed() || c.Op == Release {
		h.undecided = slices.DeleteFunc(h.undecided, func(r Request) bool { return r.Key == c.Key && r.Op == c.Op })
	}
	// An answer that cannot be read is the judge's concern.
	read := func(into any) { _ = json.Unmarshal([]byte(c.Answer.Text), into) }
	switch l := &h.ledgers[n]; {
	case !c.Answer.OK():
	case c.Op == Open:
		h.opened = max(h.opened, n+1)
	case c.Op == ReadAccount || c.Op == SetPolicy || c.Op == SetStatus:
		l.Account = client.Account{}
		read(&l.Account)
		h.frozen = l.Status == client.AccountFrozen
	case c.Op == ReadHolds:
		l.holds = nil
		read(&struct{ Holds *[]client.Hold }{&l.holds})
	case len(h.undecided) == undecided:
	case c.Op == PlaceHold:
		l.holds = append(l.holds, client.Hold{Key: c.Key, Amount: c.Amount})
	case c.Op == Withdraw || c.Op == Transfer || c.Op == Move:
		l.spent, l.Spendable = l.spent+c.Amount, l.Spendable-c.Amount
	case c.Op == Deposit:
		l.Spendable += c.Amount
	}
}
