package wallet

import (
	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/codec"
)

// The kinds of request that make no entry. The numbers are stored.
const (
	kindHold Kind = 64 + iota
	kindStatus
	kindPolicy
	kindAdjust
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
	policy  PolicyChange
	// pocket is the ledger that it was sent to. An outcome has it even if it has an entry.
	pocket string
}

func requestOf(c *Command) request {
	r := request{amount: c.Amount, Terms: c.Terms, pocket: c.Pocket}
	switch c.Op {
	case OpHold:
		r.kind, r.seconds = kindHold, c.Seconds
	case OpAdjust:
		r.kind, r.seconds = kindAdjust, c.Seconds
	case OpPayment:
		return paymentRequest(c)
	case OpSetStatus:
		r.kind, r.status = kindStatus, c.Status
	case OpSetPolicy:
		r.kind, r.policy = kindPolicy, c.Policy
	default:
		r.kind, r.amount = c.entry()
		r.to = c.To
	}
	return r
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

	// unixMicro and caller say when and for whom it was applied, and account is as a change of status or policy left it.
	unixMicro int64
	caller    string
	account   account
	// currency repeats the account's, as in a line.
	currency string
	// others is for a change of status, and adjustment for that of a hold.
	others     []otherLedger
	adjustment adjustment
}

func (o *outcome) code(k *codec.Coder) {
	pocketed := o.request.pocket != "" || len(o.others) > 0
	codec.Uint(k, &o.version)
	if o.version != 0 {
		codec.Bool(k, &o.returned)
	} else {
		o.codeWithoutEntry(k, pocketed)
	}
	if k.More(pocketed) {
		codec.String(k, &o.request.pocket)
		codec.Slice(k, &o.others, MaxPockets, codeOtherLedger)
	}
}

// codeWithoutEntry writes all the optional parts if more follows.
func (o *outcome) codeWithoutEntry(k *codec.Coder, more bool) {
	r := &o.request
	codec.Uint(k, &o.decline)
	codeKindAndCaller(k, &r.kind, &o.caller)
	codec.Int(k, &r.amount)
	codec.String(k, &r.to)
	if k.More(r.Terms != Terms{} || r.kind >= kindHold || more) {
		r.codeTerms(k)
		codec.Int(k, &r.seconds)
		codec.Uint(k, &r.status)
	}
	if r.kind == kindPolicy {
		r.policy.code(k)
	}
	if o.decline == OK {
		codec.Int(k, &o.unixMicro)
		codec.String(k, &o.currency)
	}
	if o.applied(kindAdjust) {
		o.adjustment.code(k)
	}
	if o.showsAccount() {
		o.account.codeThen(k, more)
	}
}

// applied reports whether the key has made a write of a kind that has no entry.
func (o *outcome) applied(kind Kind) bool { return o.decline == OK && o.request.kind == kind }

func (o *outcome) showsAccount() bool { return o.applied(kindStatus) || o.applied(kindPolicy) }

func (t *tables) outcome(id, key string) (o outcome, ok bool) {
	ok = t.Get(outcomeKey(t.Key, ownerOf(id), key), o.code)
	return o, ok
}

func (t *tables) putOutcome(c *Command, o *outcome) {
	o.request.pocket = c.Pocket
	t.Put(outcomeKey(t.Key, ownerOf(c.Account), c.Key), o.code)
}

// once runs a write, unless its key has a result. Each write is judged in the same order: by
// its key, the account's existence, IfVersion, the account's status, and then by its own rules.
func (m *Machine) once(c *Command, at cellgate.Stamp) Result {
	t := &m.tables
	var o outcome
	if t.Get(outcomeKey(t.Key, ownerOf(c.Account), c.Key), o.code) { // t.outcome would copy it.
		return m.repeat(c, &o, at)
	}
	holds, exists := t.holdings(c.Account, at)
	if !exists {
		return Result{Code: AccountNotFound}
	}
	a := &holds.account
	r := Result{Code: a.status.allows(c.Override || c.Op == OpSetStatus || c.Op == OpSetPolicy)}
	switch {
	case c.IfVersion != nil && *c.IfVersion != a.version:
		r.Code = PreconditionFailed
	case r.Code != OK:
	case c.Op == OpHold:
		r = m.hold(c, &holds, at)
	case c.Op == OpPayment:
		r = m.accept(c, &holds, at)
	case c.Op == OpSetStatus:
		r = m.setStatus(c, &holds, at)
	case c.Op == OpSetPolicy:
		r = m.setPolicy(c, a, at)
	case c.Op == OpAdjust:
		r = m.adjust(c, &holds, at)
	case c.Op == OpMove:
		r.Entry, r.Code = m.move(c, &holds, at)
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
	if r.Replayed && (c.Op == OpTransfer || c.Op == OpPayment) && !m.endDoubts(c.Account, c.Key, sendAgain, at) {
		return Result{Code: Overloaded}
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
		was = request{kind: e.Kind, amount: e.Amount, to: e.Counterparty, Terms: e.Terms, pocket: was.pocket}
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
		return Result{Entry: t.line(sibling(c.Account, o.request.pocket), o.version).Entry}
	case o.applied(kindHold):
		return Result{Hold: Hold{Key: c.Key, Amount: o.request.amount, SecondsLeft: o.request.seconds, Reference: o.request.Reference}}
	case o.isPayment():
		return t.payment(sibling(c.Account, o.request.pocket), c.Key, o).result()
	case o.applied(kindAdjust):
		return Result{Hold: o.adjustment.now}
	case o.showsAccount():
		l := o.account.shown(sibling(c.Account, o.request.pocket), "")
		l.SinceV2 = o.caller != ""
		return Result{Ledger: l}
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
	r.Code, r.Recorded, r.Pocket = OK, r.Code, o.request.pocket
	if o.applied(kindHold) || o.applied(kindAdjust) {
		r.RecordedOp = OpHold
	} else if o.showsAccount() {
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
