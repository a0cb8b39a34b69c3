package client

import (
	"errors"
	"fmt"
)

// Every failed call matches exactly one of these with errors.Is.
var (
	// ErrNotApplied means that no attempt of this call has taken or will take
	// effect. It says nothing of earlier calls with the same key.
	ErrNotApplied = errors.New("not applied")
	// ErrOutcomeUnknown means that the write may have taken effect, or may yet.
	ErrOutcomeUnknown = errors.New("outcome unknown")
)

// Code is the API's reason for refusing a request. A failed call matches one
// with errors.Is only if it also matches ErrNotApplied.
type Code string

func (c Code) Error() string { return string(c) }

// The codes. ErrTransferNotFound and ErrKeyNotFound mean only "not so far".
const (
	ErrInvalidRequest     Code = "invalid_request"
	ErrUnauthorized       Code = "unauthorized"
	ErrForbidden          Code = "forbidden"
	ErrAccountNotFound    Code = "account_not_found"
	ErrTransferNotFound   Code = "transfer_not_found"
	ErrPaymentNotFound    Code = "payment_not_found"
	ErrNotIndexed         Code = "not_indexed"
	ErrNotAgreed          Code = "not_agreed"
	ErrKeyNotFound        Code = "key_not_found"
	ErrTooLarge           Code = "too_large"
	ErrInsufficientFunds  Code = "insufficient_funds"
	ErrBalanceLimit       Code = "balance_limit"
	ErrPreconditionFailed Code = "precondition_failed"
	ErrKeyCancelled       Code = "key_cancelled"
	ErrKeyReused          Code = "key_reused"
	ErrOverloaded         Code = "overloaded"
	ErrCellUnavailable    Code = "cell_unavailable"
	ErrHistoryUnavailable Code = "history_unavailable"
	ErrQuarantined        Code = "quarantined"
	ErrHoldNotFound       Code = "hold_not_found"
	ErrEntryNotFound      Code = "entry_not_found"
	ErrCurrencyMismatch   Code = "currency_mismatch"
	ErrAccountFrozen      Code = "account_frozen"
	ErrAccountClosed      Code = "account_closed"
	ErrAccountNotEmpty    Code = "account_not_empty"
	ErrHoldNotOpen        Code = "hold_not_open"
	ErrOverCapture        Code = "over_capture"
	ErrHoldLimit          Code = "hold_limit"
	ErrNotRefundable      Code = "not_refundable"
	ErrOverRefund         Code = "over_refund"
	ErrLimitExceeded      Code = "limit_exceeded"
	ErrTooManyEntries     Code = "too_many_entries"
	ErrPocketLimit        Code = "pocket_limit"
	ErrRateLimited        Code = "rate_limited"
	ErrNotFinalized       Code = "not_finalized"
	ErrCursorWithdrawn    Code = "cursor_withdrawn"
)

// recorded reports whether the code comes from what is stored under the key, and
// so speaks for every attempt, not just the one that it answers.
func (c Code) recorded() bool {
	switch c {
	case ErrInsufficientFunds, ErrBalanceLimit, ErrPreconditionFailed, ErrKeyReused, ErrKeyCancelled,
		ErrAccountFrozen, ErrAccountClosed, ErrAccountNotEmpty, ErrHoldNotOpen, ErrOverCapture, ErrHoldLimit, ErrNotRefundable, ErrOverRefund,
		ErrLimitExceeded, ErrTooManyEntries:
		return true
	}
	return false
}

// Error is the type of every error from a call.
type Error struct {
	// Unknown says that some attempt of a write may take effect, whatever the
	// last one was told.
	Unknown bool
	// Key is the write's idempotency key.
	Key      string
	Attempts int
	// Status, Code and Detail are from the last attempt's answer, if it had one.
	Status int
	Code   Code
	Detail string
	// Err is the failure of the connection or the context, if there was one.
	Err error
	// withdrawal comes with ErrCursorWithdrawn.
	withdrawal *Withdrawal
	// passing says that a later call may fare better.
	passing bool
}

func (e *Error) outcome() error {
	if e.Unknown {
		return ErrOutcomeUnknown
	}
	return ErrNotApplied
}

func (e *Error) Error() string {
	text := "cellgate: " + e.outcome().Error()
	if e.Attempts > 1 {
		text += fmt.Sprintf(" after %d attempts", e.Attempts)
	}
	if e.Unknown && e.Key != "" {
		text += fmt.Sprintf(" (key %q)", e.Key)
	}
	if e.Code != "" {
		text += ": " + string(e.Code)
	} else if e.Status != 0 {
		text += fmt.Sprintf(": HTTP status %d", e.Status)
	}
	if e.Detail != "" {
		text += ": " + e.Detail
	}
	if e.Err != nil {
		text += ": " + e.Err.Error()
	}
	return text
}

// Is matches the outcome, and the code unless the outcome is unknown.
func (e *Error) Is(target error) bool {
	return target == e.outcome() || !e.Unknown && e.Code != "" && target == error(e.Code)
}

func (e *Error) Unwrap() error { return e.Err }
