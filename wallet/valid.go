package wallet

import (
	"errors"
	"strings"
	"unicode"
	"unicode/utf8"
)

// The limits of the public API.
const (
	// MaxNameBytes bounds an account id and an idempotency key.
	MaxNameBytes = 128
	// MaxAmount bounds one deposit, withdrawal or transfer.
	MaxAmount = 1_000_000_000_000_000
	// MaxBalance is the largest integer that every JSON reader holds exactly.
	MaxBalance = 1<<53 - 1
	// MaxPage and DefaultPage count the entries in a page of a ledger.
	MaxPage     = 1000
	DefaultPage = 20
	// MaxImportBatch bounds the accounts in one OpImport, which holds up its
	// store's other cells while it runs.
	MaxImportBatch = 1000
)

// These errors have no subject, so that the caller can put its own name for the
// field in front.
var (
	errNameLength  = errors.New("must be 1 to 128 bytes long")
	errNameUTF8    = errors.New("must be valid UTF-8")
	errNameControl = errors.New("must not contain control characters")
	errAmount      = errors.New("must be an integer from 1 to 10^15")
	errBalance     = errors.New("must be an integer from 0 to 2^53 - 1")
	errLimit       = errors.New("must be from 1 to 1000")
	errSelf        = errors.New("must not be the sending account")
	errBatchSize   = errors.New("must list 1 to 1000 accounts")
	errBatchCells  = errors.New("must all belong to one cell")
	errOp          = errors.New("is not known")
)

// CheckName checks an account id or an idempotency key. The error reads on from
// the field's name: "must be valid UTF-8".
func CheckName(name string) error {
	switch {
	case name == "" || len(name) > MaxNameBytes:
		return errNameLength
	case printableASCII(name):
		return nil
	case !utf8.ValidString(name):
		return errNameUTF8
	case strings.ContainsFunc(name, unicode.IsControl):
		return errNameControl
	}
	return nil
}

func printableASCII(s string) bool {
	for i := range len(s) {
		if s[i] < ' ' || s[i] > '~' {
			return false
		}
	}
	return true
}

// CheckAmount checks the amount of a deposit, withdrawal or transfer.
func CheckAmount(amount int64) error {
	return unless(amount >= 1 && amount <= MaxAmount, errAmount)
}

// CheckBalance checks an opening balance.
func CheckBalance(balance int64) error {
	return unless(balance >= 0 && balance <= MaxBalance, errBalance)
}

func unless(ok bool, err error) error {
	if ok {
		return nil
	}
	return err
}

// FieldError says which part of a Command is invalid.
type FieldError struct {
	// Field is the part's name in the HTTP API.
	Field string
	Err   error
}

func (e *FieldError) Error() string { return e.Field + " " + e.Err.Error() }
func (e *FieldError) Unwrap() error { return e.Err }

func field(name string, err error) error {
	if err == nil {
		return nil
	}
	return &FieldError{name, err}
}
