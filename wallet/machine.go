package wallet

import (
	"bytes"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/kv"
)

// AccessHints says that nearly every request reads an account, that a standby reads a cursor
// for each batch of transfers, and that nearly every write brings a new idempotency key.
var AccessHints = kv.AccessHints{Resident: string([]table{tableAccount, tableCursor}), Sparse: byte(tableKey)}

// Machine is one cell's wallet, for one term of its home. It implements
// cellgate.Machine, and is not safe for concurrent use.
type Machine struct {
	id     cellgate.Cell
	tables tables
	// outbox and cursors follow the end of the log, not the applied state, so
	// no query may look at them.
	outbox outbox
	// cursors caches tableCursor. Zero means not read yet, or nothing there.
	cursors [cellgate.Cells]cellgate.Mark
	// These are reused from call to call.
	command Command
	result  Result
	scratch []byte
	page    []Entry
	batch   batch
}

var _ cellgate.Machine = (*Machine)(nil)

// Open starts a cell's wallet on a state to which the whole log is applied. A
// failover waits for it, so it reads nothing but the outbox's recent messages and
// the ends of its backlogs.
func Open(id cellgate.Cell, state kv.Reader) (*Machine, error) {
	m := &Machine{id: id}
	t := &m.tables
	t.reading(state)
	m.outbox.load(t, state)
	if t.err != nil {
		return nil, t.err
	}
	return m, nil
}

// Execute runs an encoded Command that writes, or an Inquiry, and returns an encoded Result.
func (m *Machine) Execute(tx kv.Tx, at cellgate.Stamp, command []byte) ([]byte, error) {
	m.tables.writing(tx)
	c := &m.command
	command, inquiry := bytes.CutPrefix(command, []byte(inquiryPrefix))
	r := m.admit(c, command, true)
	switch {
	case r.Code != OK:
	case inquiry:
		r = m.recorded(c)
		if !r.Replayed {
			r = Result{Code: KeyUnused} // Whatever else has the key, this write has not.
		}
	case c.Op == OpOpen:
		r = m.open(c)
	case c.Op == OpCancel:
		r = m.cancel(c)
	case c.Op == OpImport:
		r = m.importOnce(c, at)
	default:
		r = m.move(c, at)
	}
	return m.answer(c.Op, r)
}

// Query runs an encoded Command that reads, and returns an encoded Result.
func (m *Machine) Query(state kv.Reader, query []byte) ([]byte, error) {
	m.tables.reading(state)
	c := &m.command
	r := m.admit(c, query, false)
	if r.Code == OK {
		switch c.Op {
		case OpEntries:
			r = m.entries(state, c)
		case OpTransferStatus:
			r = m.transferStatus(c)
		case OpKeyStatus:
			r = m.keyStatus(c)
		default:
			r = m.balance(c.Account)
		}
	}
	return m.answer(c.Op, r)
}

// admit decodes buf into c, which is empty, and repeats the gateway's checks: a wrong gateway
// must not be able to damage the state.
func (m *Machine) admit(c *Command, buf []byte, write bool) Result {
	err := codec.ErrMalformed
	if m.decodes(buf, c.code) {
		err = c.Validate()
	} else {
		c.Op = 0
	}
	switch {
	case err != nil:
		return Result{Code: Invalid, Detail: err.Error()}
	case c.Op.Writes() != write:
		return Result{Code: Invalid, Detail: "a read was sent as a write, or a write as a read"}
	case c.Cell() != m.id:
		return Result{Code: Invalid, Detail: "the account belongs to another cell"}
	}
	return Result{}
}

func (m *Machine) answer(op Op, r Result) ([]byte, error) {
	m.result = r
	m.result.Op = op
	body := m.encode(codec.WireWriter, m.result.code)
	m.command, m.result = Command{}, Result{}
	return body, m.tables.err
}

// encode returns bytes for the caller to keep, in one allocation.
func (m *Machine) encode(writer func([]byte) codec.Coder, code func(*codec.Coder)) []byte {
	k := &m.tables.coder
	*k = writer(m.scratch[:0])
	code(k)
	m.scratch = k.Buffer()
	return bytes.Clone(m.scratch)
}
