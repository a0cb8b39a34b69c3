package wallet

import (
	"github.com/ferrowise/cellgate/codec"
)

// Code is the outcome of a Command. The numbers are stored, so add new ones at the end.
type Code uint8

// The outcomes.
const (
	OK Code = iota
	// Invalid comes with a Detail.
	Invalid
	AccountNotFound
	TransferNotFound
	// InsufficientFunds and BalanceLimit are declines, recorded under the key.
	InsufficientFunds
	BalanceLimit
	KeyReused
	// Overloaded refuses a transfer because the outbox is full.
	Overloaded
	// KeyUnused answers an Inquiry or OpKeyStatus. It means only "not so far".
	KeyUnused
	// PreconditionFailed declines a write whose IfVersion is not the account's.
	PreconditionFailed
	// KeyCancelled refuses every write whose key an OpCancel reached first.
	KeyCancelled
)

// String gives the code's name in the HTTP API.
func (c Code) String() string {
	return name(c, "ok", "invalid_request", "account_not_found", "transfer_not_found",
		"insufficient_funds", "balance_limit", "key_reused", "overloaded", "key_not_found", "precondition_failed", "key_cancelled")
}

// Declined reports whether a write was turned down, and that recorded under its key.
func (c Code) Declined() bool {
	return c == InsufficientFunds || c == BalanceLimit || c == PreconditionFailed
}

// Final reports whether every other attempt at the same write must end the same
// way. After any other code the key is still unused, so an attempt that is
// still in flight may yet take effect.
func (c Code) Final() bool { return c != AccountNotFound && c != Overloaded && c != KeyUnused }

// Lasting reports whether an encoded Result has a Final code.
func Lasting(result []byte) bool {
	var r Result
	return r.Decode(result) == nil && r.Code.Final()
}

// Kind is the reason for an Entry. The numbers are stored, so add new ones at the end.
type Kind uint8

// The kinds of entry.
const (
	KindOpening Kind = iota
	KindDeposit
	KindWithdrawal
	KindTransferOut
	KindTransferIn
	KindTransferReturn
)

// String gives the kind's name in the HTTP API.
func (k Kind) String() string {
	return name(k, "opening", "deposit", "withdrawal", "transfer_out", "transfer_in", "transfer_return")
}

// Status is how far a transfer has got.
type Status uint8

// The statuses.
const (
	Pending Status = iota
	Completed
	Returned
)

// String gives the status's name in the HTTP API.
func (s Status) String() string { return name(s, "pending", "completed", "returned") }

func name[T ~uint8](v T, names ...string) string {
	if int(v) >= len(names) {
		return "unknown"
	}
	return names[v]
}

// Entry is one line of an account's ledger. It never changes.
type Entry struct {
	Version uint64
	Kind    Kind
	// Amount is negative for money going out, and Balance is what it left.
	Amount, Balance int64
	// Key is empty in an opening entry, and Counterparty in all but transfers.
	Key, Counterparty string
	UnixMicro         int64
}

// Transfer is the answer to OpTransferStatus.
type Transfer struct {
	To string
	// Amount is positive.
	Amount int64
	Status Status
}

// Imported is the answer to OpImport.
type Imported struct {
	// Existing counts the accounts that already had the same opening balance.
	Opened   int `json:"opened"`
	Existing int `json:"existing"`
	// Conflicts lists the accounts that were opened earlier with another
	// balance, each with that balance. They are left as they were.
	Conflicts []Opening `json:"conflicts"`
}

// Result answers a Command. If Code is OK, Op says which other fields are set.
type Result struct {
	// Op is the command's, or zero if that could not be read.
	Op   Op
	Code Code
	// Replayed says that this is the result recorded under the key earlier.
	Replayed bool
	// Detail explains Invalid.
	Detail string

	// Balance and Version answer OpOpen and OpAccount. Created says that this
	// OpOpen, or one with the same nonce, made the account.
	Created bool
	Balance int64
	Version uint64
	// Recorded answers OpKeyStatus and OpCancel: it is OK, a decline or KeyCancelled.
	Recorded Code
	// Entry answers OpDeposit, OpWithdraw and OpTransfer, and goes with a Recorded of OK.
	Entry Entry
	// Entries answers OpEntries, newest first.
	Entries  []Entry
	Transfer Transfer
	Imported Imported
}

// Encode appends the result to buf.
func (r *Result) Encode(buf []byte) []byte {
	w := codec.WireWriter(buf)
	r.code(&w)
	return w.Buffer()
}

// Decode replaces r with the result in buf, or returns codec.ErrMalformed. It
// keeps no pointer into buf.
func (r *Result) Decode(buf []byte) error {
	*r = Result{}
	k := codec.WireReader(buf)
	r.code(&k)
	return k.Done()
}

func (r *Result) code(k *codec.Coder) {
	codeVersion(k)
	codec.Uint(k, &r.Op)
	codec.Uint(k, &r.Code)
	codec.Bool(k, &r.Replayed)
	if r.Code != OK {
		codec.String(k, &r.Detail)
		return
	}
	switch r.Op {
	case OpOpen, OpAccount:
		codec.Bool(k, &r.Created)
		codec.Int(k, &r.Balance)
		codec.Uint(k, &r.Version)
	case OpDeposit, OpWithdraw, OpTransfer:
		codeEntry(k, &r.Entry)
	case OpKeyStatus, OpCancel:
		codec.Uint(k, &r.Recorded)
		if r.Recorded == OK {
			codeEntry(k, &r.Entry)
		}
	case OpEntries:
		codec.Slice(k, &r.Entries, MaxPage, codeEntry)
	case OpTransferStatus:
		codec.String(k, &r.Transfer.To)
		codec.Int(k, &r.Transfer.Amount)
		codec.Uint(k, &r.Transfer.Status)
	case OpImport:
		codec.Int(k, &r.Imported.Opened)
		codec.Int(k, &r.Imported.Existing)
		codec.Slice(k, &r.Imported.Conflicts, MaxImportBatch, codeOpening)
	}
}

func codeEntry(k *codec.Coder, e *Entry) {
	codec.Uint(k, &e.Version)
	e.codeBody(k)
}

// codeBody leaves out the version, which a stored entry has in its key.
func (e *Entry) codeBody(k *codec.Coder) {
	codec.Uint(k, &e.Kind)
	codec.Int(k, &e.Amount)
	codec.Int(k, &e.Balance)
	codec.Int(k, &e.UnixMicro)
	codec.String(k, &e.Key)
	if e.Kind >= KindTransferOut {
		codec.String(k, &e.Counterparty)
	}
}
