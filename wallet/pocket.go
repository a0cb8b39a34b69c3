package wallet

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/codec"
)

// A pocket is a further ledger of an account. A Machine joins the two names as it admits a command, and from then on an
// id in this package names a ledger: in rows, timers, messages and an entry's Counterparty. So a pocket has all that an
// account has, by the same code. Two things are shared. Idempotency keys are stored under the account, and each says which
// ledger it was used on. The status is copied to every ledger, so that a payment still reads one row.

// pocketStart comes before the pocket in a ledger's name. It is a control character, which neither part may have.
const pocketStart = "\x1e"

// LedgerName joins an account and a pocket. It is the account's id if the pocket is "", which stands for the account itself.
func LedgerName(account, pocket string) string {
	if pocket == "" {
		return account
	}
	return account + pocketStart + pocket
}

// SplitLedger returns the account and any pocket that a ledger's name stands for.
func SplitLedger(name string) (account, pocket string) {
	if i := strings.IndexByte(name, pocketStart[0]); i >= 0 {
		return name[:i], name[i+1:]
	}
	return name, ""
}

func ownerOf(ledger string) string {
	account, _ := SplitLedger(ledger)
	return account
}

func pocketOf(ledger string) string {
	_, pocket := SplitLedger(ledger)
	return pocket
}

// sibling names another ledger of the same account.
func sibling(ledger, pocket string) string { return LedgerName(ownerOf(ledger), pocket) }

func cellOf(regions cellgate.Regions, ledger string) cellgate.Cell {
	return regions.CellOf(ownerOf(ledger))
}

var errPocketPath = errors.New(`must not contain "/", or be "." or ".."`)

// CheckPocket checks a pocket's name, which a proxy that cleans paths must not be able to turn into another.
func CheckPocket(name string) error {
	return cmp.Or(CheckName(name), unless(name != "." && name != ".." && !strings.Contains(name, "/"), errPocketPath))
}

func checkLedger(name string) error {
	account, pocket, found := strings.Cut(name, pocketStart)
	if !found {
		return CheckName(name)
	}
	return cmp.Or(CheckName(account), CheckPocket(pocket))
}

// NameLedgers has a valid command's Account and To name ledgers.
func (c *Command) NameLedgers() {
	if c.Op == OpMove {
		c.To = c.Account
	}
	c.Account, c.To = LedgerName(c.Account, c.Pocket), LedgerName(c.To, c.ToPocket)
}

// pocketNames is an account's, in order. None is ever removed.
type pocketNames []string

func (p *pocketNames) code(k *codec.Coder) { codec.Slice(k, (*[]string)(p), MaxPockets, codec.String) }

func (t *tables) pocketNames(account string) (p pocketNames) {
	t.Get(nameKey(t.Key, tablePockets, account), p.code)
	return p
}

// ledgers names all of an account's, its own first.
func (t *tables) ledgers(account string) []string {
	names := []string{account}
	for _, pocket := range t.pocketNames(account) {
		names = append(names, LedgerName(account, pocket))
	}
	return names
}

// missesPocket reports whether a key has been asked for beneath a pocket that does not exist. Any other ledger of its account will do.
func (t *tables) missesPocket(ledger string, o *outcome) bool {
	pocket := pocketOf(ledger)
	return pocket != "" && pocket != o.request.pocket && !t.Has(accountKey(t.Key, ledger))
}

// addPocket lists a new pocket, and gives it the account's status, and its currency unless it states one. A frozen account
// may have one, since a refusal that a thaw could undo would not speak for the request's other attempts.
func (t *tables) addPocket(ledger string, a *account) Code {
	id, pocket := SplitLedger(ledger)
	owner, exists := t.account(id)
	names := t.pocketNames(id)
	switch {
	case !exists:
		return AccountNotFound
	case owner.status == StatusClosed:
		return AccountClosed
	case len(names) >= MaxPockets:
		return PocketLimit
	}
	i, _ := slices.BinarySearch(names, pocket)
	names = slices.Insert(names, i, pocket)
	t.Put(nameKey(t.Key, tablePockets, id), names.code)
	a.status, a.statusChanges, a.currency = owner.status, owner.statusChanges, cmp.Or(a.currency, owner.currency)
	return OK
}

// listPockets answers OpPockets, and returns the timers of the holds that are overdue in any of them.
func (m *Machine) listPockets(id string) (r Result, overdue cellgate.Unfired) {
	t := &m.tables
	for _, ledger := range t.ledgers(id) {
		a, exists := t.account(ledger)
		if !exists {
			return Result{Code: AccountNotFound}, nil
		}
		overdue = append(overdue, t.overdue(ledger, &a)...)
		r.Pockets = append(r.Pockets, a.shown(ledger, m.shownCurrency(&a)))
	}
	return r, overdue
}

// move takes money from one ledger of an account to another, in one step. It changes nothing unless it returns OK.
func (m *Machine) move(c *Command, from *holdings, at cellgate.Stamp) (Entry, Code) {
	t := &m.tables
	to, exists := t.account(c.To)
	switch exchanges := m.resolve(to.currency) != m.resolve(from.account.currency); {
	case !exists:
		return Entry{}, AccountNotFound
	case exchanges && c.ToAmount == 0:
		return Entry{}, ToAmountMissing
	case !exchanges && c.ToAmount != 0:
		return Entry{}, ToAmountSurplus
	}
	credited := cmp.Or(c.ToAmount, c.Amount)
	if code := cmp.Or(m.mayDebit(from.id, &from.account, c.Amount, at), m.afford(c.To, &to, credited)); code != OK {
		return Entry{}, code
	}
	out := line{Entry: Entry{Kind: KindMoveOut, Amount: -c.Amount, Key: c.Key, Counterparty: c.To, Caller: c.Caller, Terms: c.Terms}}
	in := line{Entry: Entry{Kind: KindMoveIn, Amount: credited, Key: c.Key, Counterparty: from.id, Caller: c.Caller, Terms: c.Terms}}
	t.post(from.id, &from.account, &out, at)
	t.post(c.To, &to, &in, at)
	t.putOutcome(c, &outcome{version: out.Version})
	return out.Entry, OK
}
