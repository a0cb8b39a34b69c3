package sim

import (
	"slices"
	"strconv"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/kv"
	"github.com/ferrowise/cellgate/wallet"
)

// accountsPerCell is small so that requests collide. The last account is opened
// late, which makes for returned transfers and for results that are not final.
const accountsPerCell = 3

// nameAccounts finds names that map to each cell.
func (w *world) nameAccounts() {
	w.accountNames = make([][]string, w.cells)
	for n := range w.cells {
		id := cell.ID(n)
		for i := 0; len(w.accountNames[id]) < accountsPerCell; i++ {
			if name := w.regions.Holding(id).Prefix() + "u" + strconv.Itoa(i); w.regions.CellOf(name) == id {
				w.accountNames[id] = append(w.accountNames[id], name)
			}
		}
	}
}

// books follows the money. As each entry is first applied, it reads the new
// ledger lines and matches each to a request. A debit may be paid out once, so
// money is conserved at every step if no line is refused here.
type books struct {
	w        *world
	states   []kv.Memory
	readers  []*wallet.Machine
	accounts map[string]*account
	// lossy says that a cell has been forced, so clients' answers may be undone.
	lossy bool
}

type account struct {
	name  string
	lines []wallet.Entry
	// open says that an applied entry has made the account. openers has the orders that may have done so:
	// those sent before then, less any that the answers have ruled out.
	open    bool
	openers []*order
	// seen and seenOpen are the most that a client has been told.
	seen     uint64
	seenOpen bool
}

func (a *account) balanceAt(version uint64) int64 {
	if version == 0 {
		return 0
	}
	return a.lines[version-1].Balance
}

func (w *world) openBooks() {
	w.nameAccounts()
	b := &w.books
	b.w, b.accounts = w, map[string]*account{}
	for id := range w.cells {
		reader, err := wallet.OpenIn(w.regions, cell.ID(id), kv.Memory{})
		b.must(err)
		b.states, b.readers = append(b.states, kv.Memory{}), append(b.readers, reader)
		for _, name := range b.w.accountNames[id] {
			b.accounts[name] = &account{name: name}
		}
	}
}

func (b *books) must(err error) {
	if err != nil {
		b.w.fail("money", "the state cannot be read: %v", err)
	}
}

func (b *books) query(state kv.Reader, c wallet.Command) (r wallet.Result) {
	encoded, err := b.readers[c.CellIn(b.w.regions)].Query(state, c.Encode(nil))
	b.must(err)
	b.must(r.Decode(encoded))
	return r
}

func (b *books) apply(id cell.ID, e *entry) {
	if len(e.changes) == 0 {
		return
	}
	b.must(b.states[id].Apply(e.changes))
	// An entry can hold both ends of a transfer, so debits come first.
	var payouts []wallet.Entry
	for _, name := range b.w.accountNames[id] {
		for _, line := range b.newLines(b.accounts[name], e) {
			if line.Kind == wallet.KindTransferIn || line.Kind == wallet.KindTransferReturn {
				payouts = append(payouts, line)
				b.checkPayee(name, line)
			} else {
				b.post(name, line, e.Mark)
			}
		}
	}
	for _, line := range payouts {
		b.payOut(line)
	}
}

// newLines returns what an entry has added to an account's ledger.
func (b *books) newLines(a *account, e *entry) []wallet.Entry {
	id, old := b.w.regions.CellOf(a.name), len(a.lines)
	now := b.query(b.states[id], wallet.Command{Op: wallet.OpAccount, Account: a.name})
	a.open = now.Code == wallet.OK
	if int(now.Version) > old {
		// The lines are among the entry's own changes, which are quicker to scan than the state.
		written := kv.Memory{}
		b.must(written.Apply(e.changes))
		for len(a.lines) < int(now.Version) {
			page := b.query(written, wallet.Command{Op: wallet.OpEntries, Account: a.name, Limit: 1, Before: uint64(len(a.lines) + 2)})
			if len(page.Entries) != 1 {
				b.w.fail("money", "%s has no line %d", a.name, len(a.lines)+1)
			}
			line := page.Entries[0]
			if version := uint64(len(a.lines)); line.Version != version+1 || line.Balance != a.balanceAt(version)+line.Amount || line.Balance < 0 {
				b.w.fail("money", "%+v does not follow line %d of %s", line, version, a.name)
			}
			a.lines = append(a.lines, line)
		}
	}
	if int(now.Version) != len(a.lines) || now.Balance != a.balanceAt(now.Version) {
		b.w.fail("money", "%s has balance %d at version %d, which its ledger does not give", a.name, now.Balance, now.Version)
	}
	return a.lines[old:]
}

// post matches a deposit, a withdrawal or a debit to its request.
func (b *books) post(name string, line wallet.Entry, at cell.Mark) {
	o := b.w.clients.orders[line.Key]
	switch {
	case o == nil || o.Account != name || line.Amount != o.signedAmount() || line.Counterparty != o.To:
		b.w.fail("money", "nobody asked for %+v of %s", line, name)
	case o.IfVersion != nil && line.Version != *o.IfVersion+1:
		b.w.fail("money", "%v asked for version %d, and made entry %d", o, *o.IfVersion, line.Version)
	case o.line != nil:
		b.w.fail("doubled", "%v is applied twice", o)
	case !b.lossy && (o.refusal != wallet.OK || !o.mayApply()):
		b.w.fail("refused-applied", "%v is applied after it was refused", o)
	}
	o.line, o.lineEpoch = &line, at.Epoch
	o.payouts += o.givenUp[line]
}

func (b *books) checkPayee(name string, line wallet.Entry) {
	o := b.w.clients.orders[line.Key]
	if o == nil || line.Amount != o.Amount || name != o.payee(line.Kind) {
		b.w.fail("money", "nobody sent %+v to %s", line, name)
	}
}

// payOut matches a credit or a return to its debit.
func (b *books) payOut(line wallet.Entry) {
	o := b.w.clients.orders[line.Key]
	o.payouts++
	if !b.lossy && (o.line == nil || o.payouts > 1) {
		b.w.fail("money", "%v is paid out without a debit, or twice", o)
	}
}

// rewind takes a cell's books back to the entries that a force has kept. A
// payout that is lost with them still counts, as the sender may have settled it.
func (b *books) rewind(id cell.ID, kept []*entry) {
	b.states[id] = kv.Memory{}
	for _, e := range kept {
		b.must(b.states[id].Apply(e.changes))
	}
	for _, name := range b.w.accountNames[id] {
		a := b.accounts[name]
		version := b.query(b.states[id], wallet.Command{Op: wallet.OpAccount, Account: name}).Version
		for _, line := range a.lines[version:] {
			if o := b.w.clients.orders[line.Key]; o.line != nil && *o.line == line {
				if o.givenUp == nil {
					o.givenUp = map[wallet.Entry]int{}
				}
				o.givenUp[line] = o.payouts
				o.line, o.payouts = nil, 0
			}
		}
		a.lines = a.lines[:version]
	}
}

// settled reports whether every request is answered, every debit paid out and
// every outbox empty. A transfer that reused an id would never be paid out.
func (w *world) settled() bool {
	unsettled := func(o *order) bool { return o.waiting > 0 || o.unpaid() }
	if i := slices.IndexFunc(w.clients.writes, unsettled); i >= 0 {
		w.logf("%v is not settled", w.clients.writes[i])
		return false
	}
	empty := true
	for id, state := range w.books.states {
		m, err := wallet.OpenIn(w.regions, cell.ID(id), state)
		w.books.must(err)
		m.Destinations(w.histories[id].tip().Position, func(cell.ID) { empty = false })
	}
	return empty
}

// closeBooks has the product's own audit agree.
func (w *world) closeBooks() {
	var totals []wallet.Totals
	for id, state := range w.books.states {
		t, err := wallet.AuditIn(w.regions, cell.ID(id), state)
		w.books.must(err)
		t.At = w.histories[id].tip().Mark
		totals = append(totals, t)
		if len(t.Problems) > 0 {
			w.fail("money", "cell %d: %v", id, t.Problems)
		}
	}
	sum := wallet.Reconcile(totals)
	if !w.books.lossy && (len(sum.Problems) > 0 || sum.Skewed > 0 || sum.Balances != sum.In.Sub(sum.Out)) {
		w.fail("money", "the cells do not add up: %+v", sum)
	}
}
