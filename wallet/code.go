package wallet

// Code is the outcome of a Command, or the reason why a transfer came back.
// The numbers are stored, so add new ones at the end.
type Code uint8

// The outcomes.
const (
	OK Code = iota
	// Invalid comes with a Detail.
	Invalid
	AccountNotFound
	TransferNotFound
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
	HoldNotFound
	// EntryNotFound refuses a refund of a version that the ledger has not reached.
	EntryNotFound
	CurrencyMismatch
	AccountFrozen
	AccountClosed
	// AccountNotEmpty declines to close an account that has money, or may get some back.
	AccountNotEmpty
	HoldNotOpen
	OverCapture
	HoldLimit
	// NotRefundable declines a refund of anything but a credit from its recipient.
	NotRefundable
	OverRefund
	// Settling refuses to close an account whose pending transfers may all be known to have completed.
	Settling
	// Quarantined is only the reason for a return: the credit had hung or killed a store, and an operator has dropped it.
	Quarantined
	PaymentNotFound
	// NotAgreed is only the reason why a payment has failed: a payee did not answer in time.
	NotAgreed
	// LimitExceeded declines a debit or a hold that would pass the daily limit.
	LimitExceeded
	// TooManyEntries declines a first daily limit, for a ledger with over MaxEarlierEntries in the last 24 hours.
	TooManyEntries
	PocketLimit
	// ToAmountMissing refuses a move between currencies, and ToAmountSurplus one within a currency.
	ToAmountMissing
	ToAmountSurplus
	// NotIndexed refuses a search until the ledger's entries from before cellgate.V2 are indexed.
	NotIndexed
	// TooLarge refuses a payment with hundreds of long names among the payer's cell-mates.
	TooLarge
)

// String gives the code's name in the HTTP API.
func (c Code) String() string {
	return name(c, "ok", "invalid_request", "account_not_found", "transfer_not_found",
		"insufficient_funds", "balance_limit", "key_reused", "overloaded", "key_not_found", "precondition_failed", "key_cancelled",
		"hold_not_found", "entry_not_found", "currency_mismatch", "account_frozen", "account_closed", "account_not_empty",
		"hold_not_open", "over_capture", "hold_limit", "not_refundable", "over_refund", "cell_unavailable", "quarantined",
		"payment_not_found", "not_agreed",
		"limit_exceeded", "too_many_entries", "pocket_limit", "invalid_request", "invalid_request", "not_indexed", "too_large")
}

// Declined reports whether a write was turned down, and that recorded under its key.
func (c Code) Declined() bool {
	switch c {
	case InsufficientFunds, BalanceLimit, PreconditionFailed, AccountFrozen, AccountClosed, AccountNotEmpty,
		HoldNotOpen, OverCapture, HoldLimit, NotRefundable, OverRefund, LimitExceeded, TooManyEntries:
		return true
	}
	return false
}

// Final reports whether every other attempt at the same write must end the same
// way. After any other code the key is still unused, so an attempt that is
// still in flight may yet take effect.
func (c Code) Final() bool {
	switch c {
	case AccountNotFound, HoldNotFound, EntryNotFound, Overloaded, KeyUnused, Settling, TooLarge, ToAmountMissing, ToAmountSurplus:
		return false
	}
	return true
}

// Kind is the reason for an Entry. The numbers are stored, so add new ones at the end. They must stay below 16: see formBits.
type Kind uint8

// The kinds of entry.
const (
	KindOpening Kind = iota
	KindDeposit
	KindWithdrawal
	KindTransferOut
	KindTransferIn
	KindTransferReturn
	KindMoveOut
	KindMoveIn
)

// String gives the kind's name in the HTTP API.
func (k Kind) String() string {
	return name(k, "opening", "deposit", "withdrawal", "transfer_out", "transfer_in", "transfer_return", "move_out", "move_in")
}

// Status is how far a transfer has got.
type Status uint8

// The statuses of a transfer.
const (
	Pending Status = iota
	Completed
	Returned
	// Failed is only for a Payment in ModeAll, and its legs.
	Failed
)

// String gives the status's name in the HTTP API.
func (s Status) String() string { return name(s, "pending", "completed", "returned", "failed") }

// AccountStatus says what an account may do. The numbers are stored.
type AccountStatus uint8

// The statuses of an account.
const (
	StatusOpen AccountStatus = iota
	// StatusFrozen allows only returns, and debits with Override.
	StatusFrozen
	// StatusClosed is final.
	StatusClosed
)

// String gives the status's name in the HTTP API.
func (s AccountStatus) String() string { return name(s, "open", "frozen", "closed") }

// HoldStatus says whether a hold has ended, and how. The numbers are stored.
type HoldStatus uint8

// The statuses of a hold.
const (
	HoldOpen HoldStatus = iota
	HoldCaptured
	HoldReleased
	HoldExpired
)

// String gives the status's name in the HTTP API.
func (s HoldStatus) String() string { return name(s, "open", "captured", "released", "expired") }

func name[T ~uint8](v T, names ...string) string {
	if int(v) >= len(names) {
		return "unknown"
	}
	return names[v]
}
