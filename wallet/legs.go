package wallet

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/ferrowise/cellgate/codec"
)

// MaxLegs bounds the legs of a Payment.
const MaxLegs = 1000

// Mode says how the legs of a Payment depend on each other. The numbers are stored.
type Mode uint8

// The modes.
const (
	// ModeAll credits every leg or none.
	ModeAll Mode = iota
	// ModeEach debits all legs together, and then credits or returns each as a transfer.
	ModeEach
)

// String gives the mode's name in the HTTP API.
func (m Mode) String() string { return name(m, "all", "each") }

// Payment pays several accounts under one key.
type Payment struct {
	Mode Mode
	Legs []Leg

	// The rest is set only in a Result. The Status is Pending until no leg is, and then Completed, or Failed for a Reason.
	Status    Status
	Reason    Code
	Reference string
	// Version is the account's, as the request left it.
	Version uint64
}

// Leg is one payee's part of a Payment.
type Leg struct {
	To string
	// Pocket, if set, is the payee's that is paid.
	Pocket string
	Amount int64
	// Reference, if set, stands in the leg's entries in place of the payment's.
	Reference string

	// These are set only in a Result. Reason says why the leg came back, or failed its payment.
	Status Status
	Reason Code
}

func (l *Leg) ledger() string { return LedgerName(l.To, l.Pocket) }

// Total adds up the legs. It is the Amount of the payment's Command.
func (p *Payment) Total() (sum int64) {
	for i := range p.Legs {
		sum += p.Legs[i].Amount
	}
	return sum
}

// codeRequest leaves out what only a Result has.
func (p *Payment) codeRequest(k *codec.Coder) {
	codec.Uint(k, &p.Mode)
	for leg := range codec.Items(k, &p.Legs, MaxLegs) {
		codec.String(k, &leg.To)
		codec.Int(k, &leg.Amount)
		codec.String(k, &leg.Reference)
		codec.String(k, &leg.Pocket)
	}
}

func (p *Payment) codeResult(k *codec.Coder) {
	p.codeRequest(k)
	codec.Uint(k, &p.Status)
	codec.Uint(k, &p.Reason)
	codec.String(k, &p.Reference)
	codec.Uint(k, &p.Version)
	for i := range p.Legs {
		codec.Uint(k, &p.Legs[i].Status)
		codec.Uint(k, &p.Legs[i].Reason)
	}
}

// made returns *p, which it first makes if there is none.
func made[T any](p **T) *T {
	if *p == nil {
		*p = new(T)
	}
	return *p
}

// paymentRequest has a digest of the legs in place of a payee, so that a key's row is small, whatever was declined under it.
func paymentRequest(c *Command) request {
	w := codec.Writer(nil)
	c.Payment.codeRequest(&w)
	digest := sha256.Sum256(w.Buffer())
	return request{kind: kindAll + Kind(c.Payment.Mode), amount: c.Amount, to: string(digest[:]), Terms: c.Terms, pocket: c.Pocket}
}

var (
	errLegs  = errors.New("must list 1 to 1000 payees")
	errMode  = errors.New(`must be "all" or "each"`)
	errTotal = errors.New("must add up to at most 10^15")
)

func (c *Command) validatePayment() error {
	p := c.Payment
	if p == nil || len(p.Legs) == 0 || len(p.Legs) > MaxLegs {
		return field("legs", errLegs)
	}
	for i, leg := range p.Legs {
		err := cmp.Or(field("to", cmp.Or(CheckName(leg.To), unless(leg.To != c.Account, errSelf))),
			field("amount", CheckAmount(leg.Amount)), field("reference", optional(leg.Reference, CheckName)), field("pocket", optional(leg.Pocket, CheckPocket)))
		if wrong, ok := errors.AsType[*FieldError](err); ok {
			return field(fmt.Sprintf("legs/%d/%s", i, wrong.Field), wrong.Err)
		}
	}
	return cmp.Or(field("mode", unless(p.Mode <= ModeEach, errMode)), field("legs", unless(c.Amount == p.Total() && c.Amount <= MaxAmount, errTotal)))
}

// A leg is an ordinary transfer, whose key is its payment's, then legMark, the mode's digit and the leg's number. So its entries,
// messages, returns and doubts need no format of their own. legMark is a control character, which no caller's key may have.
const legMark = '\x1d'

// legKey returns the key of the leg with an index. Numbers count from 1.
func legKey(key string, mode Mode, i int) string {
	return key + string([]byte{legMark, '0' + byte(mode)}) + strconv.Itoa(i+1)
}

// SplitLeg returns the caller's part of an Entry's Key, and the number of the leg that caused the entry, or zero.
func SplitLeg(stored string) (key string, leg int) {
	at := strings.IndexByte(stored, legMark)
	if at < 0 || at+2 > len(stored) {
		return stored, 0
	}
	leg, err := strconv.Atoi(stored[at+2:])
	if err != nil || leg < 1 || leg > MaxLegs {
		return stored, 0
	}
	return stored[:at], leg
}

func isLeg(key string) bool { return strings.IndexByte(key, legMark) >= 0 }

// isPromised reports whether a key is that of a leg in ModeAll, which its payee has promised to take.
func isPromised(key string) bool {
	at := strings.IndexByte(key, legMark)
	return at >= 0 && at+1 < len(key) && key[at+1] == '0'+byte(ModeAll)
}
