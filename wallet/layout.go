package wallet

import (
	"bytes"
	"crypto/sha256"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/kv"
	"github.com/ferrowise/cellgate/kv/record"
	"github.com/ferrowise/cellgate/outbox"
)

// table is the first byte of a key. A value's layout may gain an optional last part.
// Any other change to the layout of a key or its value takes a new byte.
type table = byte

// The hot tables, which are bounded by the accounts and by what is open or pending, or was at a restore, or counts toward a daily limit.
// An id is a ledger's name, but in tableKey an account's.
const (
	tableAccount         table = 'a' // id -> account
	tableCurrency        table = 'd' //    -> naming
	tableHolds           table = 'h' // id -> its open holds
	tablePockets         table = 'N' // an account's id -> the names of its pockets
	tableDay             table = 'S' // id, 0, 0 -> dayHead; and id, 0, 1, 2, ... -> spend
	tableDoubt           table = 'q' // id, 0, a transfer's key -> doubt
	tableResent          table = 's' // id, 0, a transfer's key, 0, 1, 2, ... -> resending
	tableRuling          table = 'y' // a payer's id, 0, its key, 0, its debit's mark -> ruling, in the payee's cell
	tableRejectedThrough table = 'j' // a payer's cell, a lane -> an id above which none of its watched messages has been rejected
	tablePoll            table = 'W' // id, 0, a payment's key -> poll
	tableFault           table = 'F' // id, 0, a payment's key, 0, 1, 2, ... -> fault, until its decision
	tablePromise         table = 'V' // id, 0, a digest of a leg -> promise
	tableBackfill        table = 'I' // id -> backfill
	tableProgress        table = '{' // Cellgate's, for events
	tableLink            table = 'b' // This and the rest are the outbox's.
	tableCursor          table = 'c'
	tableOldLowWater     table = 'f'
	tableLowWater        table = 'g'
	tableOutbox          table = 'o' // It takes 'p' too.
	tableDebt            table = 'w'
)

// The append-only tables. An account id holds no control character, so a zero byte ends it. A caller's key is as cellgate.StoredKey gives it.
const (
	tableImport    table = 'i' // the nonce of an OpImport             -> how many accounts it opened
	tableKey       table = 'k' // id, 0, idempotency key               -> outcome
	tableLedger    table = 'l' // id, 0, inverted version              -> line
	tableNonce     table = 'n' // id                                   -> the nonce of the OpOpen that made it
	tableReturn    table = 't' // id, 0, a debit's version             -> the Code for why it came back
	tableRefunded  table = 'u' // id, 0, a credit's version, 1, 2, ... -> how much of it is now refunded
	tableHoldEnd   table = 'x' // id, 0, a hold's key                  -> holdEnd
	tableOrder     table = 'L' // id, 0, a payment's key               -> order
	tableDecision  table = 'O' // id, 0, a payment's key               -> decision
	tablePaid      table = 'K' // as in tablePromise, once it is paid  -> 1
	tableReference table = 'R' // id, 0, reference, 0, inverted version -> 1 or 2
	tableEvents    table = 'z' // Cellgate's index of events
	tableEarlier   table = 'e' // This and the next are the outbox's.
	tableRejected  table = 'r' // Its values are rejections.
)

// Schema lists the append-only tables.
var Schema = kv.Schema{
	AppendOnly: string([]table{tableImport, tableKey, tableNonce, tableReturn, tableRefunded, tableHoldEnd, tableEarlier, tableRejected, tableOrder, tableDecision, tablePaid, tableReference}),
	Numbered:   string(tableLedger),
	Counters:   versions{},
	Events: &kv.Events{
		Index: tableEvents, Progress: tableProgress,
		Tables: string([]table{tableLedger, tableKey, tableResent, tableHoldEnd, tableDecision}), Has: isActivity, NewestFirst: true,
	},
}

// AccessHints says that nearly every request reads an account, and a balance the default currency.
// A standby reads a cursor for each batch of transfers, and during a backlog each credit reads a debt.
var AccessHints = kv.AccessHints{Resident: string([]table{tableAccount, tableCursor, tableCurrency, tableRejectedThrough, tableProgress, tableDebt}), Keys: keyGuesser{}}

// settleBytes leaves an entry room for the largest decision: see fits.
const settleBytes = 512 << 10

func outboxConfig(regions cellgate.Regions) *outbox.Config {
	return &outbox.Config{
		OwnerOf: ownerOf, SettleBytes: settleBytes,
		MaxBulk: maxBulk,
		Tables: outbox.Tables{
			Messages: tableOutbox, Links: tableLink, LowWater: tableLowWater, OldLowWater: tableOldLowWater, Debts: tableDebt,
			Cursors: tableCursor, Earlier: tableEarlier, Rejections: tableRejected,
		},
		Describe: func(payload []byte) (outbox.Envelope, bool) { return describeMessage(regions, payload) },
	}
}

// text is a name in either form.
type text interface{ string | []byte }

// nameKey makes a key of a table that has one row for an id or a nonce.
func nameKey[T text](buf []byte, t table, name T) []byte { return append(append(buf[:0], t), name...) }

// rowsKey begins the keys of an account's rows, in a table where it has many.
func rowsKey[T text](buf []byte, t table, id T) []byte { return append(nameKey(buf, t, id), 0) }

func accountKey[T text](buf []byte, id T) []byte { return nameKey(buf, tableAccount, id) }
func holdsKey(buf []byte, id string) []byte      { return nameKey(buf, tableHolds, id) }
func nonceKey(buf []byte, id string) []byte      { return nameKey(buf, tableNonce, id) }
func currencyKey(buf []byte) []byte              { return nameKey(buf, tableCurrency, "") }

func importKey(buf []byte, nonce string) []byte { return nameKey(buf, tableImport, nonce) }

func outcomeKey[T text](buf []byte, account, key T) []byte {
	return append(rowsKey(buf, tableKey, account), key...)
}

func dayKey(buf []byte, id string, n uint64) []byte {
	return record.Ascending.Append(rowsKey(buf, tableDay, id), n)
}

func holdEndKey(buf []byte, id, key string) []byte {
	return append(rowsKey(buf, tableHoldEnd, id), key...)
}

func doubtKey(buf []byte, id, key string) []byte { return append(rowsKey(buf, tableDoubt, id), key...) }

// numberedKey is for a table with a series of rows for a caller's key.
func numberedKey(buf []byte, t table, id, key string, n uint64) []byte {
	return record.Ascending.Append(append(append(rowsKey(buf, t, id), key...), 0), n)
}

func rulingKey(buf []byte, m *message) []byte {
	buf = append(append(rowsKey(buf, tableRuling, m.from), m.key...), 0)
	return record.Ascending.Append(record.Ascending.Append(buf, uint64(m.debited.Epoch)), uint64(m.debited.Position))
}

func orderKey(buf []byte, id, key string) []byte { return append(rowsKey(buf, tableOrder, id), key...) }
func pollKey(buf []byte, id, key string) []byte  { return append(rowsKey(buf, tablePoll, id), key...) }

func decisionKey(buf []byte, id, key string) []byte {
	return append(rowsKey(buf, tableDecision, id), key...)
}

// promiseKey names a leg by a digest, since a row of tablePaid is kept for ever. That has the amount, since a force can free a key for another payment.
func promiseKey(buf []byte, t table, m *message) []byte {
	buf = append(append(append(append(buf[:0], m.from...), 0), m.key...), 0)
	digest := sha256.Sum256(record.Ascending.Append(buf, uint64(m.amount)))
	return append(rowsKey(buf, t, m.to), digest[:16]...)
}

// ledgerKey sorts newer entries first, so that any page is one forward scan.
// No entry has version 0, so that key ends an account's ledger.
func ledgerKey(buf []byte, id string, version uint64) []byte {
	return record.Descending.Append(rowsKey(buf, tableLedger, id), version)
}

// referenceKey sorts as ledgerKey does.
func referenceKey(buf []byte, id, reference string, version uint64) []byte {
	return record.Descending.Append(append(append(rowsKey(buf, tableReference, id), reference...), 0), version)
}

func returnKey(buf []byte, id string, debit uint64) []byte {
	return record.Ascending.Append(rowsKey(buf, tableReturn, id), debit)
}

func refundedKey(buf []byte, id string, credit, n uint64) []byte {
	return record.Ascending.Append(record.Ascending.Append(rowsKey(buf, tableRefunded, id), credit), n)
}

// splitKey takes apart a key that rowsKey began.
func splitKey(key []byte) (id, rest []byte) {
	id, rest, _ = bytes.Cut(key[1:], []byte{0})
	return id, rest
}
