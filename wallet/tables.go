package wallet

import (
	"fmt"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/kv"
)

var (
	errMissing   = fmt.Errorf("%w: a record that another one points at is missing", cellgate.ErrMachine)
	errMalformed = fmt.Errorf("%w: %w", cellgate.ErrMachine, codec.ErrMalformed)
)

// tables reads and writes the wallet's records for one call of a Machine.
//
// It keeps the first failure in err, and the call checks once, at its end. What
// the call did after a failure does not matter, because an error from a write
// ends the Machine's life.
type tables struct {
	source interface{ Get([]byte) ([]byte, error) }
	tx     kv.Tx // nil in a query
	err    error

	// These are reused, so that reaching a record allocates only its strings.
	key, value []byte
	coder      codec.Coder
}

func (t *tables) reading(state kv.Reader) { t.source, t.tx, t.err = state, nil, nil }
func (t *tables) writing(tx kv.Tx)        { t.source, t.tx, t.err = tx, tx, nil }

func (t *tables) fail(key []byte, err error) {
	if t.err == nil && err != nil {
		t.err = fmt.Errorf("wallet record %q: %w", key, err)
	}
}

// get reads the record at key with code, and reports whether there is one.
func (t *tables) get(key []byte, code func(*codec.Coder)) bool {
	t.key = key
	value, err := t.source.Get(key)
	t.fail(key, err)
	return len(value) > 0 && t.decode(key, value, code)
}

func (t *tables) decode(key, value []byte, code func(*codec.Coder)) bool {
	t.coder = codec.Reader(value)
	code(&t.coder)
	if t.coder.Done() != nil {
		t.fail(key, errMalformed)
	}
	return t.err == nil
}

func (t *tables) put(key []byte, code func(*codec.Coder)) {
	t.coder = codec.Writer(t.value[:0])
	code(&t.coder)
	t.key, t.value = key, t.coder.Buffer()
	t.tx.Put(t.key, t.value)
}

// scan visits keys in order until visit returns false or anything fails.
func (t *tables) scan(state kv.Reader, from, to []byte, visit func(key, value []byte) bool) {
	t.fail(from, state.Scan(from, to, func(key, value []byte) bool { return visit(key, value) && t.err == nil }))
}

func (t *tables) account(id string) (a account, ok bool) {
	ok = t.get(accountKey(t.key, id), a.code)
	return a, ok
}

func (t *tables) outcome(id, key string) (o outcome, ok bool) {
	ok = t.get(outcomeKey(t.key, id, key), o.code)
	return o, ok
}

func (t *tables) putOutcome(id, key string, o outcome) { t.put(outcomeKey(t.key, id, key), o.code) }

// line reads an entry that must exist.
func (t *tables) line(id string, version uint64) (l line) {
	if !t.get(ledgerKey(t.key, id, version), l.code) {
		t.fail(t.key, errMissing)
	}
	l.Version = version
	return l
}

// scannedLine decodes a pair from tableLedger.
func (t *tables) scannedLine(key, value []byte) (l line) {
	_, version := splitKey(key)
	l.Version, _ = cutOrdered(version, descending)
	t.decode(key, value, l.code)
	return l
}

// scannedMessage decodes a pair from tableOutbox.
func (t *tables) scannedMessage(key, value []byte) message {
	m := message{id: parseMark(key[1:])}
	t.decode(key, value, m.code)
	return m
}

// post adds l to the ledger of account a, and returns it with its version,
// balance and time. The time never falls, though the home's clock may.
func (t *tables) post(id string, a account, l line, unixMicro int64) Entry {
	a = account{a.balance + l.Amount, a.version + 1, max(a.unixMicro, unixMicro)}
	l.Balance, l.Version, l.UnixMicro = a.balance, a.version, a.unixMicro
	t.put(accountKey(t.key, id), a.code)
	t.put(ledgerKey(t.key, id, l.Version), l.code)
	return l.Entry
}

// mark reads a record that is just a message id, or gives zero.
func (t *tables) mark(key []byte) (m cellgate.Mark) {
	t.get(key, func(k *codec.Coder) { cellgate.CodeMark(k, &m) })
	return m
}

func (t *tables) putMark(key []byte, m cellgate.Mark) {
	t.put(key, func(k *codec.Coder) { cellgate.CodeMark(k, &m) })
}

func (t *tables) has(key []byte) bool {
	return t.get(key, func(k *codec.Coder) { *k = codec.Reader(nil) })
}
