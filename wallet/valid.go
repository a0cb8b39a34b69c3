package wallet

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/ferrowise/cellgate"
)

// The limits of the public API.
const (
	// MaxNameBytes bounds an account id, an idempotency key and a reference.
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
	// MaxHolds bounds an account's open holds, and MaxHoldSeconds how long one lasts.
	MaxHolds       = 100
	MaxHoldSeconds = 31 * 24 * 60 * 60
	// MaxPockets bounds an account's pockets, all of which a change of status writes.
	MaxPockets = 100
	// MaxEarlierEntries bounds the entries that a new daily limit reads, in one write, to count the day so far.
	MaxEarlierEntries = 4000

	minCurrencyBytes, maxCurrencyBytes = 3, 12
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
	errCurrency    = errors.New("must be 3 to 12 capital letters or digits")
	errSeconds     = errors.New("must be an integer from 1 to 2678400, which is 31 days")
	errStatus      = errors.New(`must be "open", "frozen" or "closed"`)
	errPeriod      = errors.New("must not be before from")
	errFeeAmount   = errors.New("must be an integer from 1 to the transfer's amount")
	errFeePayee    = errors.New("must not be the transfer's payee")
	errTerms       = errors.New("are not all taken by this operation")
	errRequired    = errors.New("is required")
	errPolicyLimit = errors.New("must be an integer from 0 to 10^15")
	errSamePocket  = errors.New("must differ from from")
	errNeedsHold   = errors.New("is only for a capture, which names a hold")
	errOp          = errors.New("is not known")
)

// CheckName checks an account id, an idempotency key or a reference. The error reads on from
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

// CheckCurrency checks the name of a currency.
func CheckCurrency(name string) error {
	other := func(r rune) bool { return (r < 'A' || r > 'Z') && (r < '0' || r > '9') }
	return unless(len(name) >= minCurrencyBytes && len(name) <= maxCurrencyBytes && !strings.ContainsFunc(name, other), errCurrency)
}

// Validate is ValidateIn for a cluster without regions.
func (c *Command) Validate() error { return c.ValidateIn(nil) }

// ValidateIn returns a *FieldError if the command breaks a rule of the API.
func (c *Command) ValidateIn(regions cellgate.Regions) error {
	if err := cmp.Or(field("tenant", optional(c.Tenant, CheckName)), field("caller", optional(c.Caller, CheckName))); err != nil {
		return err
	}
	switch c.Op {
	case OpImport:
		return cmp.Or(c.validateImport(regions), c.validateNonce())
	case OpNameCurrency:
		return field("currency", CheckCurrency(c.Currency))
	case OpCurrency:
		return nil
	}
	return cmp.Or(field("id", CheckName(c.Account)), c.validatePockets(), c.validateArguments())
}

func (c *Command) validatePockets() error {
	switch {
	case c.Op == OpMove:
		return cmp.Or(field("from", optional(c.Pocket, CheckPocket)), field("to", cmp.Or(optional(c.ToPocket, CheckPocket), unless(c.ToPocket != c.Pocket, errSamePocket))))
	case c.Pocket == "" && c.ToPocket == "":
		return nil
	case c.Op == OpPockets || c.ToPocket != "" && c.Op != OpTransfer:
		return field("pockets", errTerms)
	}
	return field("pocket", cmp.Or(optional(c.Pocket, CheckPocket), optional(c.ToPocket, CheckPocket)))
}

func (c *Command) validateArguments() error {
	switch c.Op {
	case OpAccount, OpHolds, OpArrival, OpPockets:
		return nil
	case OpOpen:
		return cmp.Or(c.validateNonce(), field("currency", optional(c.Currency, CheckCurrency)))
	case OpEntries:
		return field("limit", unless(c.Limit >= 1 && c.Limit <= MaxPage, errLimit))
	case OpSearch:
		return cmp.Or(field("limit", unless(c.Limit >= 1 && c.Limit <= MaxPage, errLimit)), field("reference", CheckName(c.Reference)))
	case OpStatement:
		return field("until", unless(c.From <= c.Until, errPeriod))
	case OpTransferStatus, OpKeyStatus, OpCancel, OpRelease, OpHoldStatus, OpPaymentStatus:
		return field("key", CheckName(c.Key))
	}
	if !c.Op.Keyed() {
		return field("operation", errOp)
	}
	return cmp.Or(field("Idempotency-Key", CheckName(c.Key)), c.validateBody(), c.validateTerms())
}

func (c *Command) validateBody() error {
	switch c.Op {
	case OpSetStatus:
		return field("status", unless(c.Status <= StatusClosed, errStatus))
	case OpPayment:
		return c.validatePayment()
	case OpSetPolicy:
		return c.Policy.validate()
	case OpAdjust:
		return cmp.Or(field("key", CheckName(c.Hold)), field("amount or seconds", unless(c.Amount != 0 || c.Seconds != 0, errRequired)),
			field("amount", optional(c.Amount, CheckAmount)), field("seconds", optional(c.Seconds, checkSeconds)))
	}
	switch err := CheckAmount(c.Amount); {
	case err != nil:
		return field("amount", err)
	case c.Op == OpTransfer:
		return field("to", cmp.Or(CheckName(c.To), unless(c.To != c.Account, errSelf)))
	case c.Op == OpHold:
		return field("seconds", checkSeconds(c.Seconds))
	}
	return nil
}

func checkSeconds(n int64) error { return unless(n >= 1 && n <= MaxHoldSeconds, errSeconds) }

func (c *Command) validateTerms() error {
	if c.Terms == (Terms{}) {
		return nil
	}
	var taken Terms
	switch c.Op {
	case OpTransfer:
		taken, taken.ToAmount = c.Terms, 0
	case OpWithdraw:
		taken = Terms{Reference: c.Reference, Hold: c.Hold, Override: c.Override, Force: c.Force, Partial: c.Partial}
	case OpMove:
		taken = Terms{Reference: c.Reference, Override: c.Override, ToAmount: c.ToAmount}
	case OpAdjust:
		taken = Terms{Hold: c.Hold}
	case OpPayment:
		taken = Terms{Reference: c.Reference, Hold: c.Hold, Partial: c.Partial}
	case OpDeposit, OpHold:
		taken = Terms{Reference: c.Reference}
	}
	return cmp.Or(field("terms", unless(c.Terms == taken, errTerms)), field("reference", optional(c.Reference, CheckName)),
		field("hold", optional(c.Hold, CheckName)), field("final", unless(!c.Partial || c.Hold != "", errNeedsHold)),
		field("to_amount", optional(c.ToAmount, CheckAmount)), c.Fee.validate(c.To, c.Amount))
}

func (f Fee) validate(payee string, amount int64) error {
	if f == (Fee{}) {
		return nil
	}
	return cmp.Or(field("fee/to", cmp.Or(CheckName(f.To), unless(f.To != payee, errFeePayee))),
		field("fee/amount", unless(f.Amount >= 1 && f.Amount <= amount, errFeeAmount)))
}

func (c *Command) validateNonce() error {
	return field("nonce", unless(len(c.Key) <= MaxNameBytes, errNameLength))
}

func (c *Command) validateImport(regions cellgate.Regions) error {
	if len(c.Accounts) == 0 || len(c.Accounts) > MaxImportBatch {
		return field("accounts", errBatchSize)
	}
	id := c.CellIn(regions)
	for i, a := range c.Accounts {
		err := cmp.Or(field("id", CheckName(a.ID)), field("balance", CheckBalance(a.Balance)), field("currency", optional(a.Currency, CheckCurrency)))
		if err != nil {
			return field(fmt.Sprintf("accounts[%d]", i), err)
		}
		if regions.CellOf(a.ID) != id {
			return field("accounts", errBatchCells)
		}
	}
	return nil
}

// optional checks a value that is absent if it is empty or zero.
func optional[T comparable](value T, check func(T) error) error {
	if value == *new(T) {
		return nil
	}
	return check(value)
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
