package wallet

import (
	"iter"
	"slices"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/kv"
	"github.com/ferrowise/cellgate/kv/record"
	"github.com/ferrowise/cellgate/outbox"
)

// line is a stored Entry.
type line struct {
	Entry
	// message is the id of a debit's message, or zero if it never left the cell.
	message outbox.ID
	// currency repeats the account's, since an export sees one row at a time.
	currency string
	// debit is the version of the entry that a return undoes. It is zero if that debit's outcome has the flag instead.
	debit uint64
	// indexed is not stored. It says that a new line is to get a row of tableReference.
	indexed bool
}

func (l *line) code(k *codec.Coder) {
	l.codeBody(k)
	l.codeRest(k)
}

// codeRest follows codeBody, and reports whether the line has its last part.
func (l *line) codeRest(k *codec.Coder) bool {
	if l.Kind == KindTransferOut {
		l.message.CodeMark(k)
	}
	detailed := l.Detailed() || l.message.Index != 0 || l.debit != 0
	if k.More(detailed || l.currency != "") {
		codec.String(k, &l.currency)
	}
	detailed = k.More(detailed)
	if detailed {
		l.codeDetails(k)
		codec.Uint(k, &l.message.Index)
		codec.Uint(k, &l.debit)
	}
	return detailed
}

// line reads an entry that must exist.
func (t *tables) line(id string, version uint64) (l line) {
	t.Need(ledgerKey(t.Key, id, version), l.code)
	l.Version = version
	return l
}

// lines reads entries that must exist. It passes over those that are cold, so that they are all fetched together.
func (t *tables) lines(id string, versions []uint64) iter.Seq[*line] {
	return func(yield func(*line) bool) {
		for i := 0; i < len(versions) && t.GoesOn(); i++ {
			l := line{Entry: Entry{Version: versions[i]}}
			if !t.Get(ledgerKey(t.Key, id, l.Version), l.code) {
				t.Fail(t.Key, record.ErrMissing)
			} else if !yield(&l) {
				return
			}
		}
	}
}

// versionsAbove lists so many that follow one.
func versionsAbove(version, count uint64) []uint64 {
	versions := make([]uint64, count)
	for i := range versions {
		versions[i] = version + 1 + uint64(i)
	}
	return versions
}

// scannedLine decodes a pair from tableLedger.
func (t *tables) scannedLine(key, value []byte) (l line) {
	_, version := splitKey(key)
	l.Version, _ = record.Descending.Cut(version)
	t.Decode(key, value, l.code)
	return l
}

// post gives l its version, balance and time, adds it to the ledger of account a, and saves a. Every debit but a leg's passes through here.
func (t *tables) post(id string, a *account, l *line, at cellgate.Stamp) {
	a.enter(l, at)
	t.putAccount(id, a)
	t.putLine(id, l)
	if a.policy.Limited && l.spends() {
		t.count(id, at, l.Entry)
	}
}

// enter is post in memory alone.
func (a *account) enter(l *line, at cellgate.Stamp) {
	a.balance, a.version = a.balance+l.Amount, a.version+1
	a.mayOwe = a.mayOwe || l.Force
	a.date(at)
	l.Balance, l.Version, l.UnixMicro, l.currency = a.balance, a.version, a.unixMicro, a.currency
	l.indexed = l.Reference != "" && at.Version >= cellgate.V2
}

// entries reads a page of a ledger.
func (m *Machine) entries(state kv.Reader, c *Command, a *account) Result {
	top, limit := a.version, uint64(c.Limit)
	if c.Before != 0 {
		top = min(top, c.Before-1)
	}
	if c.After == nil {
		return Result{page: m.readPage(state, c.Account, top, top-min(top, limit))}
	}
	above := min(*c.After, top)
	page := m.readPage(state, c.Account, min(top, above+limit), above)
	slices.Reverse(page)
	return Result{page: page}
}

// readPage reads the entries from version next down to, but not including, end. Versions have no gaps and entries never
// change, so those among the state's newer changes are usually at the top and can be
// asked for by key. A state that lacks an entry of the page is damaged, and gives
// an error: the caller would take the others for the whole ledger.
func (m *Machine) readPage(state kv.Reader, id string, next, end uint64) [][]byte {
	t := &m.tables
	m.page.reset()
	add := func(key, value []byte) bool {
		if version, _ := record.Descending.Cut(key[min(len(id)+2, len(key)):]); version != next {
			return false
		}
		if !m.page.copyPlain(next, value) {
			m.page.encode(new(t.scannedLine(key, value).Entry))
		}
		next--
		return next > end && t.Err() == nil
	}
	addFrom := func(scan func(from, to []byte, visit func(key, value []byte) bool) error) {
		for began := uint64(0); next > end && next != began && t.Err() == nil; { // ScanOlder may stop after any 256th.
			began = next
			t.Key, m.endKey = ledgerKey(t.Key, id, next), ledgerKey(m.endKey, id, end)
			t.Fail(t.Key, scan(t.Key, m.endKey, add))
		}
	}
	if layers, ok := state.(kv.Layered); ok {
		for next > end {
			t.Key = ledgerKey(t.Key, id, next)
			if value := layers.GetNewer(t.Key); value == nil || !add(t.Key, value) {
				break
			}
		}
		addFrom(layers.ScanOlder)
	}
	addFrom(state.Scan) // A restore loads a ledger from its top, and so may leave old entries among the newer changes.
	if next > end {
		t.Fail(ledgerKey(t.Key, id, next), record.ErrMissing)
	}
	return m.page.entries
}
