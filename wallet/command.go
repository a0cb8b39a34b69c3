package wallet

import (
	"cmp"
	"fmt"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/codec"
)

// wireVersion begins each command, result, batch and acknowledgement.
const wireVersion = 1

// inquiryPrefix stands before the command in an Inquiry, and is never a wireVersion.
const inquiryPrefix = "\x00"

// Inquiry turns an encoded write that has an idempotency key into one that
// changes nothing. Its result is the one recorded for that write, or KeyUnused.
func Inquiry(command []byte) []byte { return append([]byte(inquiryPrefix), command...) }

// Op is what a Command asks for. The numbers are stored, so add new ones at the end.
type Op uint8

// The operations, each with the fields of Command that it uses.
const (
	OpOpen           Op = iota + 1 // Account, Key (optional)
	OpDeposit                      // Account, Key, Amount, IfVersion (optional)
	OpWithdraw                     // as OpDeposit
	OpTransfer                     // as OpDeposit, and To
	OpImport                       // Accounts, Key (optional)
	OpAccount                      // Account
	OpEntries                      // Account, Limit, Before
	OpTransferStatus               // Account, Key
	OpKeyStatus                    // Account, Key
	OpCancel                       // Account, Key
)

// Writes reports whether the operation goes through the log.
func (op Op) Writes() bool { return op >= OpOpen && op <= OpImport || op == OpCancel }

// Keyed reports whether the operation moves money, once for each idempotency key.
func (op Op) Keyed() bool { return op >= OpDeposit && op <= OpTransfer }

// Command is a client's request. Running one twice has the effect of running it
// once, so a gateway may always send it again.
type Command struct {
	Op      Op
	Account string
	// Key is the idempotency key. For OpOpen and OpImport it is a nonce that the gateway
	// makes for each HTTP request, so that its own resend gets the first result.
	Key    string
	To     string
	Amount int64
	// IfVersion, if set, declines the write unless the account has this version.
	// It is no part of what the key stands for: a recorded result comes first.
	IfVersion *uint64
	// Limit is the most entries to return, from 1 to MaxPage.
	Limit int
	// Before selects the versions below it. Zero selects all of them, so a
	// client's before=0, which selects none, is passed as 1.
	Before uint64
	// Accounts all belong to one cell.
	Accounts []Opening
}

// Opening is an account with its opening balance.
type Opening struct {
	ID      string `json:"id"`
	Balance int64  `json:"balance"`
}

// Cell returns the cell that runs a valid command.
func (c *Command) Cell() cellgate.Cell {
	if c.Op == OpImport && len(c.Accounts) > 0 {
		return cellgate.CellOf(c.Accounts[0].ID)
	}
	return cellgate.CellOf(c.Account)
}

// Validate returns a *FieldError if the command breaks a rule of the API.
func (c *Command) Validate() error {
	if c.Op == OpImport {
		return cmp.Or(c.validateImport(), c.validateNonce())
	}
	return cmp.Or(field("id", CheckName(c.Account)), c.validateArguments())
}

func (c *Command) validateArguments() error {
	switch c.Op {
	case OpAccount:
		return nil
	case OpOpen:
		return c.validateNonce()
	case OpEntries:
		return field("limit", unless(c.Limit >= 1 && c.Limit <= MaxPage, errLimit))
	case OpTransferStatus, OpKeyStatus, OpCancel:
		return field("key", CheckName(c.Key))
	case OpDeposit, OpWithdraw, OpTransfer:
		err := cmp.Or(field("Idempotency-Key", CheckName(c.Key)), field("amount", CheckAmount(c.Amount)))
		if err != nil || c.Op != OpTransfer {
			return err
		}
		return field("to", cmp.Or(CheckName(c.To), unless(c.To != c.Account, errSelf)))
	}
	return field("operation", errOp)
}

func (c *Command) validateNonce() error {
	return field("nonce", unless(len(c.Key) <= MaxNameBytes, errNameLength))
}

func (c *Command) validateImport() error {
	if len(c.Accounts) == 0 || len(c.Accounts) > MaxImportBatch {
		return field("accounts", errBatchSize)
	}
	id := c.Cell()
	for i, a := range c.Accounts {
		if err := cmp.Or(field("id", CheckName(a.ID)), field("balance", CheckBalance(a.Balance))); err != nil {
			return field(fmt.Sprintf("accounts[%d]", i), err)
		}
		if cellgate.CellOf(a.ID) != id {
			return field("accounts", errBatchCells)
		}
	}
	return nil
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

// Subject returns the Account of an encoded command, and its Key if it has one. Unlike
// Decode it allocates nothing: both point into command.
func Subject(command []byte) (account, key []byte) {
	k := codec.Reader(command)
	codeVersion(&k)
	codec.Uint(&k, new(Op))
	codec.Bytes(&k, &account)
	codec.Bytes(&k, &key)
	return account, key
}

func (c *Command) code(k *codec.Coder) {
	codeVersion(k)
	codec.Uint(k, &c.Op)
	if c.Op == OpImport {
		codec.Slice(k, &c.Accounts, MaxImportBatch, codeOpening)
		codec.String(k, &c.Key)
		return
	}
	codec.String(k, &c.Account)
	switch c.Op {
	case OpOpen, OpTransferStatus, OpKeyStatus, OpCancel:
		codec.String(k, &c.Key)
	case OpEntries:
		codec.Int(k, &c.Limit)
		codec.Uint(k, &c.Before)
	case OpDeposit, OpWithdraw, OpTransfer:
		codec.String(k, &c.Key)
		codec.Int(k, &c.Amount)
		if c.Op == OpTransfer {
			codec.String(k, &c.To)
		}
		codec.Optional(k, &c.IfVersion, codec.Uint)
	}
}

func codeOpening(k *codec.Coder, o *Opening) {
	codec.String(k, &o.ID)
	codec.Int(k, &o.Balance)
}

func codeVersion(k *codec.Coder) {
	version := uint8(wireVersion)
	codec.Uint(k, &version)
	if version != wireVersion {
		k.Fail()
	}
}
