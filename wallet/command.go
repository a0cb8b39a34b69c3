package wallet

import (
	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/codec"
)

// wireVersion begins each result, and each command that has no caller. callerVersion begins the others,
// but for those that name a pocket.
const wireVersion, callerVersion, pocketVersion = 2, 3, 4

// inquiryPrefix stands before the command in an Inquiry, and is never a version.
const inquiryPrefix = "\x00"

// Inquiry turns an encoded write that has an idempotency key into one that
// changes nothing. Its result is the one recorded for that write, or KeyUnused.
func Inquiry(command []byte) []byte { return append([]byte(inquiryPrefix), command...) }

// Op is what a Command asks for.
type Op uint8

// The operations, each with the fields of Command that it uses. Those in brackets are optional.
// All but OpPockets and OpArrival that have an Account may also have a Pocket.
const (
	OpOpen           Op = iota + 1 // Account, [Key, Currency]
	OpDeposit                      // Account, Key, Amount, [IfVersion, Reference]
	OpWithdraw                     // as OpDeposit, and [Hold, Partial, Override, Force]
	OpTransfer                     // as OpWithdraw, and To, [ToPocket, Fee, RefundOf, Wait]
	OpImport                       // Accounts, [Key]
	OpAccount                      // Account
	OpEntries                      // Account, Limit, [Before, After]
	OpTransferStatus               // Account, Key, [Wait]
	OpKeyStatus                    // Account, Key
	OpCancel                       // Account, Key
	OpHold                         // Account, Key, Amount, Seconds, [IfVersion, Reference]
	OpRelease                      // Account, Key (the hold's)
	OpHoldStatus                   // Account, Key (the hold's)
	OpHolds                        // Account
	OpSetStatus                    // Account, Key, Status, [IfVersion]
	OpStatement                    // Account, From, Until
	OpNameCurrency                 // Currency
	OpCurrency                     // [Wait]
	OpArrival                      // Account (the payee), Watch, [Wait]
	OpSetPolicy                    // Account, Key, Policy, [IfVersion]
	OpAdjust                       // Account, Key, Hold, Amount or Seconds or both, [IfVersion]
	OpMove                         // Account, Key, Amount, Pocket or ToPocket or both, [ToAmount, IfVersion, Reference, Override]
	OpPockets                      // Account
)

// The operations on a Payment, and the search by reference.
const (
	OpPayment       Op = iota + 30 // Account, Key, Payment, Amount (its Total), [IfVersion, Reference, Hold, Wait]
	OpPaymentStatus                // Account, Key, [Wait]
	OpSearch                       // as OpEntries, and Reference
)

// Writes reports whether the operation goes through the log.
func (op Op) Writes() bool {
	return op.Keyed() || op == OpOpen || op == OpImport || op == OpCancel || op == OpRelease || op == OpNameCurrency
}

// Keyed reports whether the operation takes effect once for each idempotency key.
func (op Op) Keyed() bool {
	return op >= OpDeposit && op <= OpTransfer || op == OpHold || op == OpSetStatus || op >= OpSetPolicy && op <= OpMove || op == OpPayment
}

// UsesKey reports whether the command's Key is a caller's, and so belongs to a tenant.
func (op Op) UsesKey() bool {
	return op.Keyed() || op == OpTransferStatus || op == OpKeyStatus || op == OpCancel || op == OpRelease || op == OpHoldStatus || op == OpPaymentStatus
}

// Command is a client's request. Running one twice has the effect of running it
// once, so a gateway may always send it again.
type Command struct {
	Op Op
	// Tenant owns Key and Hold, and is empty for the main one. Caller is the name of the token, for the entries that a
	// write makes. It is no part of what the key stands for. Both must be empty before cellgate.V2.
	Tenant, Caller string
	Account        string
	// Pocket is one of Account's, and ToPocket one of To's, or in a move of Account's.
	Pocket, ToPocket string
	// Key is the idempotency key. For OpOpen and OpImport it is a nonce that the gateway
	// makes for each HTTP request, so that its own resend gets the first result.
	Key    string
	To     string
	Amount int64
	Terms
	// IfVersion, if set, declines the write unless the account has this version.
	// It is no part of what the key stands for: a recorded result comes first.
	IfVersion *uint64
	// Seconds is how long a hold lasts.
	Seconds int64
	Status  AccountStatus
	Policy  PolicyChange
	// Wait has a query give an empty result, which means "not yet", in place of one that says pending.
	// In an OpTransfer or an OpPayment it says that the caller will wait. It is no part of what the key stands for, and must be unset before cellgate.V2.
	Wait  bool
	Watch Watch
	// Currency is empty in an OpOpen that fits any account, and opens one in the default currency.
	Currency string
	// Limit is the most entries to return, from 1 to MaxPage.
	Limit int
	// Before selects the versions below it. Zero selects all of them, so a
	// client's before=0, which selects none, is passed as 1.
	Before uint64
	// After, if set, selects the versions above it, and puts the oldest first.
	After *uint64
	// From and Until are the ends of a statement, in microseconds since 1970.
	From, Until int64
	// Accounts all belong to one cell.
	Accounts []Opening
	Payment  *Payment
}

// Terms is the optional parts of a payment. A part that is absent is zero.
type Terms struct {
	// Reference is the caller's own name for the payment, such as an order's number.
	Reference string
	// Hold is the key of the hold that a debit captures.
	Hold string
	// Override lets a debit leave a frozen account.
	Override bool
	// Force has a debit made whatever is available, and Partial has a capture leave the rest held.
	Force, Partial bool
	Fee            Fee
	// RefundOf is the version of the credit that a transfer pays back, in the sender's own ledger.
	RefundOf uint64
	// ToAmount is what a move between currencies credits.
	ToAmount int64
}

// The flags of stored Terms.
const (
	flagOverride uint8 = 1 << iota
	flagForce
	flagPartial
	flagToAmount
)

func flagIf(set bool, flag uint8) uint8 {
	if set {
		return flag
	}
	return 0
}

func (t *Terms) codeTerms(k *codec.Coder) {
	codec.String(k, &t.Reference)
	codec.String(k, &t.Hold)
	flags := flagIf(t.Override, flagOverride) | flagIf(t.Force, flagForce) | flagIf(t.Partial, flagPartial) | flagIf(t.ToAmount != 0, flagToAmount)
	codec.Uint(k, &flags)
	if k.Reading() {
		t.Override, t.Force, t.Partial = flags&flagOverride != 0, flags&flagForce != 0, flags&flagPartial != 0
	}
	if flags&flagToAmount != 0 {
		codec.Int(k, &t.ToAmount)
	}
	t.Fee.code(k)
	codec.Uint(k, &t.RefundOf)
}

// Fee is the part of a transfer that its payee passes on, as it arrives.
type Fee struct {
	To     string
	Amount int64
}

func (f *Fee) code(k *codec.Coder) {
	codec.String(k, &f.To)
	codec.Int(k, &f.Amount)
}

// Opening is an account with its opening balance. An empty Currency is the default one.
type Opening struct {
	ID       string `json:"id"`
	Balance  int64  `json:"balance"`
	Currency string `json:"currency,omitempty"`
}

// Cell is CellIn for a cluster without regions.
func (c *Command) Cell() cellgate.Cell { return c.CellIn(nil) }

// CellIn returns the cell that runs a valid command.
func (c *Command) CellIn(regions cellgate.Regions) cellgate.Cell {
	if c.Op == OpNameCurrency || c.Op == OpCurrency {
		return namingCell
	}
	return regions.CellOf(c.ID())
}

// ID returns the account whose cell runs a valid command. One about the default currency has none.
func (c *Command) ID() string {
	if c.Op == OpImport && len(c.Accounts) > 0 {
		return c.Accounts[0].ID
	}
	return c.Account
}

// Encode appends the command to buf. Equal requests have equal encodings.
func (c *Command) Encode(buf []byte) []byte {
	w := codec.Writer(buf)
	c.code(&w)
	return w.Buffer()
}

// Decode replaces c with the command in buf, or returns codec.ErrMalformed. It
// keeps no pointer into buf, and does not Validate.
func (c *Command) Decode(buf []byte) error {
	*c = Command{}
	r := codec.Reader(buf)
	c.code(&r)
	return r.Done()
}

// Subject returns the Account of an encoded command, and any Tenant and Key. Unlike
// Decode it allocates nothing: they point into command.
func Subject(command []byte) (account, tenant, key []byte) {
	k := codec.Skimmer(command)
	version := codeCommandVersion(&k, wireVersion)
	if version >= callerVersion {
		codec.Bytes(&k, &tenant)
		codeCaller(&k, new(string))
	}
	if version >= pocketVersion {
		codec.String(&k, new(string))
		codec.String(&k, new(string))
	}
	codec.Uint(&k, new(Op))
	codec.Bytes(&k, &account)
	codec.Bytes(&k, &key)
	return account, tenant, key
}

func (c *Command) code(k *codec.Coder) {
	version := codeCommandVersion(k, c.version())
	if version >= callerVersion {
		codec.String(k, &c.Tenant)
		codeCaller(k, &c.Caller)
	}
	if version >= pocketVersion {
		codec.String(k, &c.Pocket)
		codec.String(k, &c.ToPocket)
	}
	codec.Uint(k, &c.Op)
	codec.String(k, &c.Account)
	codec.String(k, &c.Key)
	switch c.Op {
	case OpDeposit, OpWithdraw, OpMove:
		codec.Int(k, &c.Amount)
	case OpTransfer:
		codec.Int(k, &c.Amount)
		codec.String(k, &c.To)
	case OpSetPolicy:
		c.Policy.code(k)
	case OpHold, OpAdjust:
		codec.Int(k, &c.Amount)
		codec.Int(k, &c.Seconds)
	case OpSetStatus:
		codec.Uint(k, &c.Status)
	case OpOpen, OpNameCurrency:
		codec.String(k, &c.Currency)
	case OpImport:
		for item := range codec.Items(k, &c.Accounts, MaxImportBatch) {
			codeOpening(k, item)
		}
	case OpPayment:
		codec.Int(k, &c.Amount)
		codec.Bool(k, &c.Wait)
		made(&c.Payment).codeRequest(k)
	case OpTransferStatus, OpCurrency, OpPaymentStatus:
		codec.Bool(k, &c.Wait)
	case OpArrival:
		codec.Bool(k, &c.Wait)
		c.Watch.code(k)
	case OpSearch:
		codec.String(k, &c.Reference)
		fallthrough
	case OpEntries:
		codec.Int(k, &c.Limit)
		codec.Uint(k, &c.Before)
		codec.Optional(k, &c.After, codec.Uint)
	case OpStatement:
		codec.Int(k, &c.From)
		codec.Int(k, &c.Until)
	}
	if c.Op.Keyed() {
		codec.Optional(k, &c.IfVersion, codec.Uint)
		waits := c.Op == OpTransfer && c.Wait
		if k.More(c.Terms != Terms{} || waits) {
			c.codeTerms(k)
		}
		if c.Op == OpTransfer && k.More(waits) {
			codec.Bool(k, &c.Wait)
		}
	}
}

func codeOpening(k *codec.Coder, o *Opening) {
	codec.String(k, &o.ID)
	codec.Int(k, &o.Balance)
	codec.String(k, &o.Currency)
}

func (c *Command) version() uint8 {
	switch {
	case c.Pocket != "" || c.ToPocket != "":
		return pocketVersion
	case c.Tenant != "" || c.Caller != "":
		return callerVersion
	}
	return wireVersion
}

// codeCommandVersion returns the version that it has written or read.
func codeCommandVersion(k *codec.Coder, version uint8) uint8 {
	codec.Uint(k, &version)
	if version < wireVersion || version > pocketVersion {
		k.Fail()
	}
	return version
}

func codeVersion(k *codec.Coder) {
	version := uint8(wireVersion)
	codec.Uint(k, &version)
	if version != wireVersion {
		k.Fail()
	}
}
