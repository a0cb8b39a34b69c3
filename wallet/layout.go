package wallet

import (
	"bytes"
	"math/bits"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/codec"
)

// table is the first byte of a key. It stands for the layout of the key and its
// value, so a new layout takes a new byte.
type table byte

// The tables. An account id holds no control character, so a zero byte ends it.
const (
	tableAccount     table = 'a' // id                      -> account
	tableLink        table = 'b' // message id              -> the next id in its backlog
	tableCursor      table = 'c' // source cell             -> the last message id handled
	tableEarlier     table = 'e' // source cell, epoch      -> the last id handled before the first of that epoch
	tableOldLowWater table = 'f' //                         -> an id with only settled messages beneath; no longer written
	tableLowWater    table = 'g' //                         -> an id with only settled or backlogged messages beneath
	tableImport      table = 'i' // the nonce of an OpImport -> how many accounts it opened
	tableKey         table = 'k' // id, 0, idempotency key  -> outcome
	tableLedger      table = 'l' // id, 0, inverted version -> line
	tableNonce       table = 'n' // id                      -> the nonce of the OpOpen that made it
	tableOutbox      table = 'o' // message id              -> message
	tableBacklog     table = 'p' // destination cell        -> backlog; must follow tableOutbox, see outbox.load
	tableRejected    table = 'r' // source cell, message id -> the amount sent back
	tableReturn      table = 't' // id, 0, a debit's version -> why it came back
	tableDebt        table = 'w' // id                      -> the sum of its messages in backlogs
)

// AppendOnly has the first byte of each table whose rows are never changed or deleted. They are all that
// grows with history: the other tables are bounded by the accounts, and by what is open or pending.
const AppendOnly = string(tableEarlier) + string(tableImport) + string(tableKey) + string(tableLedger) +
	string(tableNonce) + string(tableRejected) + string(tableReturn)

func (t table) key(buf []byte) []byte { return append(buf[:0], byte(t)) }

// end returns a key above all of the table's keys.
func (t table) end() []byte { return []byte{byte(t) + 1} }

func accountKey(buf []byte, id string) []byte { return append(tableAccount.key(buf), id...) }
func nonceKey(buf []byte, id string) []byte   { return append(tableNonce.key(buf), id...) }

func importKey(buf []byte, nonce string) []byte { return append(tableImport.key(buf), nonce...) }

func outcomeKey(buf []byte, id, key string) []byte {
	return append(append(append(tableKey.key(buf), id...), 0), key...)
}

// ledgerKey sorts newer entries first, so that any page is one forward scan.
// No entry has version 0, so that key ends an account's ledger.
func ledgerKey(buf []byte, id string, version uint64) []byte {
	return appendOrdered(append(append(tableLedger.key(buf), id...), 0), version, descending)
}

func returnKey(buf []byte, id string, debit uint64) []byte {
	return appendOrdered(append(append(tableReturn.key(buf), id...), 0), debit, ascending)
}

func cursorKey(buf []byte, from cellgate.Cell) []byte {
	return append(tableCursor.key(buf), byte(from))
}
func outboxKey(buf []byte, id cellgate.Mark) []byte { return appendMark(tableOutbox.key(buf), id) }

func backlogKey(buf []byte, to cellgate.Cell) []byte { return append(tableBacklog.key(buf), byte(to)) }
func linkKey(buf []byte, id cellgate.Mark) []byte    { return appendMark(tableLink.key(buf), id) }
func debtKey(buf []byte, id string) []byte           { return append(tableDebt.key(buf), id...) }

func earlierKey(buf []byte, from cellgate.Cell, epoch cellgate.Epoch) []byte {
	return appendOrdered(append(tableEarlier.key(buf), byte(from)), uint64(epoch), ascending)
}

func rejectedKey(buf []byte, from cellgate.Cell, id cellgate.Mark) []byte {
	return appendMark(append(tableRejected.key(buf), byte(from)), id)
}

// splitKey takes apart a key of tableKey or tableLedger.
func splitKey(key []byte) (id, rest []byte) {
	id, rest, _ = bytes.Cut(key[1:], []byte{0})
	return id, rest
}

// order is the mask on each byte of a number in a key.
type order byte

const (
	ascending  order = 0
	descending order = 0xff
)

// appendOrdered appends a length and that many big-endian bytes, which sort as
// the numbers do and take 2 bytes for a short ledger instead of 8.
func appendOrdered(buf []byte, x uint64, o order) []byte {
	n := (bits.Len64(x) + 7) / 8
	buf = append(buf, byte(n)^byte(o))
	for i := n - 1; i >= 0; i-- {
		buf = append(buf, byte(x>>(8*i))^byte(o))
	}
	return buf
}

// cutOrdered reads what appendOrdered wrote. It returns 0 if it cannot.
func cutOrdered(buf []byte, o order) (x uint64, rest []byte) {
	if len(buf) == 0 {
		return 0, nil
	}
	n := int(buf[0] ^ byte(o))
	if n > 8 || n >= len(buf) {
		return 0, nil
	}
	for _, b := range buf[1 : 1+n] {
		x = x<<8 | uint64(b^byte(o))
	}
	return x, buf[1+n:]
}

func appendMark(buf []byte, m cellgate.Mark) []byte {
	return appendOrdered(appendOrdered(buf, uint64(m.Epoch), ascending), uint64(m.Position), ascending)
}

func parseMark(buf []byte) cellgate.Mark {
	epoch, buf := cutOrdered(buf, ascending)
	position, _ := cutOrdered(buf, ascending)
	return cellgate.Mark{Epoch: cellgate.Epoch(epoch), Position: cellgate.Position(position)}
}

// account repeats the newest entry's figures, so that one Get finds them.
type account struct {
	balance   int64
	version   uint64
	unixMicro int64
}

func (a *account) code(k *codec.Coder) {
	codec.Int(k, &a.balance)
	codec.Uint(k, &a.version)
	codec.Int(k, &a.unixMicro)
}

// line is a stored Entry.
type line struct {
	Entry
	// message is the id of a debit's message, or zero if it never left the cell.
	message cellgate.Mark
}

func (l *line) code(k *codec.Coder) {
	l.codeBody(k)
	if l.Kind == KindTransferOut {
		cellgate.CodeMark(k, &l.message)
	}
}

// request is the part of a write that its idempotency key stands for.
type request struct {
	kind   Kind
	amount int64 // negative for money going out
	to     string
}

// outcome is what became of an idempotency key. A write that was applied points
// at its entry, which holds the request and the result. A decline holds both itself.
// A cancelled key is stored as a decline with KeyCancelled and no request.
type outcome struct {
	version uint64 // zero for a decline
	// returned is set only in a row that was written before there was a tableReturn.
	returned bool

	decline Code
	request request
}

func (o *outcome) code(k *codec.Coder) {
	codec.Uint(k, &o.version)
	if o.version != 0 {
		codec.Bool(k, &o.returned)
		return
	}
	codec.Uint(k, &o.decline)
	codec.Uint(k, &o.request.kind)
	codec.Int(k, &o.request.amount)
	codec.String(k, &o.request.to)
}

// message is money on its way from one account to another.
type message struct {
	id            cellgate.Mark
	from, to, key string
	amount        int64
}

// code leaves out the id, which the outbox has in its key.
func (m *message) code(k *codec.Coder) {
	codec.String(k, &m.from)
	codec.String(k, &m.to)
	codec.String(k, &m.key)
	codec.Int(k, &m.amount)
}
