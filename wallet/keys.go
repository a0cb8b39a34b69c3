package wallet

import (
	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/codec"
)

// The kinds of request that make no entry. The numbers are stored.
const (
	kindHold Kind = 64 + iota
	kindStatus
)

// The kinds of a Payment, in the order of their modes.
const kindAll, kindEach Kind = 72, 73

// request is the part of a write that its idempotency key stands for.
type request struct {
	kind   Kind
	status AccountStatus
	amount int64 // negative for money going out
	to     string
	Terms
	seconds int64
}

func requestOf(c *Command) request {
	switch c.Op {
	case OpDeposit:
		return request{kind: KindDeposit, amount: c.Amount, Terms: c.Terms}
	case OpWithdraw:
		return request{kind: KindWithdrawal, amount: -c.Amount, Terms: c.Terms}
	case OpHold:
		return request{kind: kindHold, amount: c.Amount, Terms: c.Terms, seconds: c.Seconds}
	case OpPayment:
		return paymentRequest(c)
	case OpSetStatus:
		return request{kind: kindStatus, status: c.Status}
	}
	return request{kind: KindTransferOut, amount: -c.Amount, to: c.To, Terms: c.Terms}
}

// outcome is what became of an idempotency key. A payment that was applied points at its entry, which holds
// the request and the result. Any other outcome holds both itself. A cancelled key
// is stored as a decline with KeyCancelled and no request.
type outcome struct {
	version uint64 // zero if there is no entry
	// returned is set only in a row that was written before there was a tableReturn.
	returned bool

	decline Code
	request request

	// unixMicro and caller say when and for whom a hold or a change of status was applied, and account is as such a change left it.
	unixMicro int64
	caller    string
	account   account
	// currency repeats the account's, as in a line.
	currency string
}

func (o *outcome) code(k *codec.Coder) {
	codec.Uint(k, &o.version)
	if o.version != 0 {
		codec.Bool(k, &o.returned)
		return
	}
	r := &o.request
	codec.Uint(k, &o.decline)
	codeKindAndCaller(k, &r.kind, &o.caller)
	codec.Int(k, &r.amount)
	codec.String(k, &r.to)
	if k.More(r.Terms != Terms{} || r.kind >= kindHold) {
		r.codeTerms(k)
		codec.Int(k, &r.seconds)
		codec.Uint(k, &r.status)
	}
	if o.decline == OK {
		codec.Int(k, &o.unixMicro)
		codec.String(k, &o.currency)
	}
	if o.applied(kindStatus) {
		o.account.code(k)
	}
}

// applied reports whether the key has made a hold, or a change of status.
func (o *outcome) applied(kind Kind) bool { return o.decline == OK && o.request.kind == kind }

func (t *tables) outcome(id, key string) (o outcome, ok bool) {
	ok = t.Get(outcomeKey(t.Key, id, key), o.code)
	return o, ok
}

func (t *tables) putOutcome(c *Command, o *outcome) {
	t.Put(outcomeKey(t.Key, c.Account, c.Key), o.code)
}

// once runs a write, unless its key has a result. Each write is judged in the same order: by
// its key, the account's existence, IfVersion, the account's status, and then by its own rules.
func (m *Machine) once(c *Command, at cellgate.Stamp) Result {
	t := &m.tables
	if o, used := t.outcome(c.Account, c.Key); used {
		return m.repeat(c, &o, at)
	}
	holds, exists := t.holdings(c.Account, at)
	if !exists {
		return Result{Code: AccountNotFound}
	}
	a := &holds.account
	r := Result{Code: a.status.allows(c.Override || c.Op == OpSetStatus)}
	switch {
	case c.IfVersion != nil && *c.IfVersion != a.version:
		r.Code = PreconditionFailed
	case r.Code != OK:
	case c.Op == OpHold:
		r = m.hold(c, &holds, at)
	case c.Op == OpPayment:
		r = m.accept(c, &holds, at)
	case c.Op == OpSetStatus:
		r = m.setStatus(c, a, at)
	default:
		r.Entry, r.Code = m.pay(c, &holds, at)
	}
	if r.Code.Declined() {
		t.putOutcome(c, &outcome{decline: r.Code, request: requestOf(c)})
	}
	return r
}

// repeat is replay, and also sends a transfer again that is in doubt.
func (m *Machine) repeat(c *Command, o *outcome, at cellgate.Stamp) Result {
	r := m.tables.replay(c, o)
	if r.Replayed && (c.Op == OpTransfer || c.Op == OpPayment) {
		m.endDoubts(c.Account, c.Key, sendAgain, at)
	}
	return r
}

// replay answers a write whose key has an outcome.
func (t *tables) replay(c *Command, o *outcome) Result {
	if o.decline == KeyCancelled {
		return Result{Code: KeyCancelled}
	}
	r, was := t.firstResult(c, o), o.request
	if e := &r.Entry; o.version != 0 {
		was = request{kind: e.Kind, amount: e.Amount, to: e.Counterparty, Terms: e.Terms}
	}
	if was != requestOf(c) {
		return Result{Code: KeyReused}
	}
	r.Replayed = true
	return r
}

// firstResult returns the answer to the write that took a command's key.
func (t *tables) firstResult(c *Command, o *outcome) Result {
	switch {
	case o.version != 0:
		return Result{Entry: t.line(c.Account, o.version).Entry}
	case o.applied(kindHold):
		return Result{Hold: Hold{Key: c.Key, Amount: o.request.amount, SecondsLeft: o.request.seconds, Reference: o.request.Reference}}
	case o.isPayment():
		return t.payment(c.Account, c.Key, o).result()
	case o.applied(kindStatus):
		return o.account.result("")
	}
	return Result{Code: o.decline}
}

// inquire returns the result recorded for a write. Whatever else has the key, this write has not.
func (t *tables) inquire(c *Command) Result {
	if o, used := t.outcome(c.Account, c.Key); used {
		if r := t.replay(c, &o); r.Replayed {
			return r
		}
	}
	return Result{Code: KeyUnused}
}

// keyStatus says what is recorded under a key, whether or not the account exists.
func (t *tables) keyStatus(c *Command) Result {
	o, used := t.outcome(c.Account, c.Key)
	if !used {
		return Result{Code: KeyUnused}
	}
	r := t.firstResult(c, &o)
	r.Code, r.Recorded = OK, r.Code
	if o.applied(kindHold) {
		r.RecordedOp = OpHold
	} else if o.applied(kindStatus) {
		r.RecordedOp = OpSetStatus
	} else if o.isPayment() {
		r.RecordedOp = OpPayment
	}
	return r
}

// cancel gives a key's result, and first takes the key if it has none. The log
// orders it with every write of that key, so one that comes later finds the key
// taken. It needs no account, since one could be opened before such a write came.
func (t *tables) cancel(c *Command) Result {
	if r := t.keyStatus(c); r.Code != KeyUnused {
		return r
	}
	t.putOutcome(c, &outcome{decline: KeyCancelled})
	return Result{Recorded: KeyCancelled}
}
