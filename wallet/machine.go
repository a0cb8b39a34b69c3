package wallet

import (
	"bytes"
	"time"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/kv"
	"github.com/ferrowise/cellgate/kv/record"
	"github.com/ferrowise/cellgate/outbox"
)

// Machine is one cell's wallet, for one term of its home. It implements
// cellgate.TimedMachine, and is not safe for concurrent use.
type Machine struct {
	id      cellgate.Cell
	regions cellgate.Regions
	tables  tables
	// outbox and memory follow the end of the log, not the applied state, so no query may answer from them.
	outbox *outbox.Outbox
	memory
	// before is the memory as BeginWrite found it.
	before memory
	// atStandby says that it only runs a standby's queries, and so has neither.
	atStandby bool
	// These are reused from call to call.
	endKey  []byte
	page    page
	credits credits
}

// memory is all that a write may change in a Machine, beside its outbox.
type memory struct {
	// currency is the default one.
	currency string
	// namedAt, in the naming cell, is an entry that makes the name final once it is applied.
	namedAt cellgate.Position
	// asking says that a name is proposed.
	asking bool
	// unprobed has the cells that have yet to answer a probe. It is never changed in place, so that it can be put back.
	unprobed []cellgate.Cell
	// doubted says that the last Settle put a transfer in doubt.
	doubted bool
}

// tables reads and writes the wallet's records for one call of a Machine.
type tables struct{ record.State }

// entryIsFull reports whether a write that can go on at its repeat should leave the rest for that.
func (t *tables) entryIsFull() bool { return kv.UsedBytes(t.Tx()) >= cellgate.MaxEntryBytes/2 }

var _ cellgate.TimedMachine = (*Machine)(nil)

// Open is OpenIn for the regions that cellgate.RegionsOf finds.
func Open(id cellgate.Cell, state kv.Reader) (*Machine, error) {
	regions, err := cellgate.RegionsOf(state)
	if err != nil {
		return nil, err
	}
	return OpenIn(regions, id, state)
}

// OpenIn starts a cell's wallet on a state to which the whole log is applied. A
// failover waits for it, so it reads nothing but the default currency, the outbox's
// recent messages and the ends of its backlogs.
func OpenIn(regions cellgate.Regions, id cellgate.Cell, state kv.Reader) (*Machine, error) {
	m := &Machine{id: id, regions: regions}
	t := &m.tables
	t.Reading(state)
	n := t.naming()
	m.currency, m.namedAt, m.asking = n.currency, n.notices.Position, n.proposed != ""
	m.outbox = outbox.Open(outboxConfig(regions), id, &t.State)
	m.outbox.Accepted = m.stepAccepted
	if err := t.Err(); err != nil {
		return nil, err
	}
	return m, nil
}

// Execute runs an encoded Command that writes, or an Inquiry, and returns an encoded Result.
func (m *Machine) Execute(tx kv.Tx, at cellgate.Stamp, command []byte) ([]byte, error) {
	t, c, r := &m.tables, new(Command), new(Result)
	t.Writing(tx)
	command, inquiry := bytes.CutPrefix(command, []byte(inquiryPrefix))
	switch {
	case !m.admit(c, r, command, true):
	case inquiry:
		*r = t.inquire(c)
	case !c.fitVersion(at):
		r.Code = Overloaded
	case c.Op.Keyed():
		*r = m.once(c, at)
		if c.Wait && r.Code == OK && c.Op == OpPayment { // So a caller whose wait has ended learns how far each leg has got.
			r.Payment = m.paymentStatus(c.Account, c.Key, false).Payment
		} else if c.Wait && r.Code == OK {
			r.Watch = m.watchOf(new(t.line(c.Account, r.Entry.Version)))
		}
	case c.Op == OpOpen:
		*r = m.open(c, at)
	case c.Op == OpCancel:
		*r = t.cancel(c)
		if !m.endDoubts(sibling(c.Account, r.Pocket), c.Key, sendBack, at) {
			*r = Result{Code: Overloaded}
		}
	case c.Op == OpRelease:
		*r = t.release(c, at)
	case c.Op == OpImport:
		*r = m.importOnce(c, at)
	case c.Op == OpNameCurrency:
		*r = m.nameCurrency(c, at)
	}
	return m.answer(c, r)
}

// Query is QueryAt at the age of zero.
func (m *Machine) Query(state kv.Reader, query []byte) ([]byte, error) {
	return m.QueryAt(state, 0, query)
}

// QueryAt runs an encoded Command that reads, and returns an encoded Result.
func (m *Machine) QueryAt(state kv.Reader, age time.Duration, query []byte) ([]byte, error) {
	t, c, r := &m.tables, new(Command), new(Result)
	t.Reading(state)
	pending := false
	var overdue cellgate.Unfired
	switch {
	case !m.admit(c, r, query, false):
	case m.atStandby && !c.Op.AtStandby():
		return nil, cellgate.ErrAskHome
	case c.Op == OpTransferStatus:
		*r = m.transferStatus(c)
		pending = r.Code == OK && r.Transfer.Status == Pending
	case c.Op == OpPaymentStatus:
		*r = m.paymentStatus(c.Account, c.Key, c.Wait)
		pending = r.Code == OK && r.Payment.Status == Pending
	case c.Op == OpArrival:
		*r = m.arrival(c.Watch)
		pending = r.Transfer.Status == Pending
	case c.Op == OpCurrency:
		*r = m.currencyStatus()
		pending = r.PendingCells > 0
	case c.Op == OpPockets:
		*r, overdue = m.listPockets(c.Account)
	case c.Op == OpKeyStatus:
		*r = t.keyStatus(c)
	default:
		a, exists := t.account(c.Account)
		if c.Op == OpSearch {
			overdue = t.unindexed(c.Account, &a)
		} else if c.Op != OpEntries && c.Op != OpStatement { // A ledger shows no holds.
			overdue = t.overdue(c.Account, &a)
		}
		if c.Op == OpSearch && overdue != nil {
			r.Code = NotIndexed
		} else {
			*r = m.readAccount(state, age, c, &a, exists)
		}
	}
	if pending && c.Wait {
		return nil, t.Err()
	}
	result, err := m.answer(c, r)
	if err == nil && overdue != nil {
		err = overdue
	}
	return result, err
}

// readAccount runs the queries that begin with the account's own row.
func (m *Machine) readAccount(state kv.Reader, age time.Duration, c *Command, a *account, exists bool) Result {
	t := &m.tables
	switch {
	case !exists:
		return Result{Code: AccountNotFound}
	case c.Op == OpEntries:
		return m.entries(state, c, a)
	case c.Op == OpSearch:
		return t.search(state, c, a)
	case c.Op == OpStatement:
		return Result{Statement: t.statement(c.Account, a, c.From, c.Until)}
	case c.Op == OpHoldStatus:
		return t.holdStatus(c, a, age)
	case c.Op == OpHolds:
		return t.listHolds(c, a, age)
	default:
		return Result{Ledger: a.shown(c.Account, m.shownCurrency(a))}
	}
}

// admit decodes a command into c, and repeats the gateway's checks: a wrong gateway must not be able
// to damage the state. If it fails, it has set r.
func (m *Machine) admit(c *Command, r *Result, command []byte, write bool) bool {
	err := codec.ErrMalformed
	if m.tables.Parse(command, c.code) {
		err = c.ValidateIn(m.regions)
	} else {
		c.Op = 0
	}
	var detail string
	switch {
	case err != nil:
		detail = err.Error()
	case c.Op.Writes() != write:
		detail = "a read was sent as a write, or a write as a read"
	case c.CellIn(m.regions) != m.id:
		detail = "the account belongs to another cell"
	default:
		c.storeKeys()
		c.NameLedgers()
		return true
	}
	*r = Result{Code: Invalid, Detail: detail}
	return false
}

// answer returns the result as bytes for the caller to keep, in one allocation.
func (m *Machine) answer(c *Command, r *Result) ([]byte, error) {
	const numbersBytes = 32 // Usually enough.
	size := numbersBytes + len(c.Key) + len(c.To) + len(c.Caller)
	if r.page != nil {
		size += len(m.page.buf) + len(r.page)
	}
	r.Op = c.Op
	return r.Encode(make([]byte, 0, size)), m.tables.Err()
}
