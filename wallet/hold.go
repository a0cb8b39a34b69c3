package wallet

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/kv"
)

// A hold is made under an idempotency key, and is then in its account's row of tableHolds, with a timer.
// It ends by leaving that row for one of tableHoldEnd. A query goes by those rows alone, so that no store, of
// any release, shows an expired hold as open again. It first has the account's overdue timers fired.

// openHold is a hold that has not ended.
type openHold struct {
	key, reference string
	// amount includes what has been captured so far.
	amount, captured int64
	// claimed is the part of the rest that polls need. Nothing else may take it, and it stays held if the hold ends first [claim-stays].
	claimed int64
	// deadline is the cell's age at which it expires.
	deadline time.Duration
}

// rest is what it still sets aside.
func (h *openHold) rest() int64 { return h.amount - h.captured }

// code leaves out the key, and what is captured or claimed.
func (h *openHold) code(k *codec.Coder) {
	codec.String(k, &h.reference)
	codec.Int(k, &h.amount)
	codec.Int(k, &h.deadline)
}

// at describes the hold at an age.
func (h *openHold) at(age time.Duration) Hold {
	left := (max(h.deadline-age, 0) + time.Second - 1) / time.Second
	return Hold{Key: h.key, Amount: h.amount, Captured: h.captured, SecondsLeft: int64(left), Reference: h.reference}
}

// openHolds is an account's, oldest first. They share a row, since a write cannot scan.
type openHolds []openHold

func (s *openHolds) code(k *codec.Coder) {
	codec.Slice(k, (*[]openHold)(s), MaxHolds, func(k *codec.Coder, h *openHold) {
		codec.String(k, &h.key)
		h.code(k)
	})
	if k.More(slices.ContainsFunc(*s, func(h openHold) bool { return h.captured != 0 || h.claimed != 0 })) {
		for i := range *s {
			codec.Int(k, &(*s)[i].captured)
			codec.Int(k, &(*s)[i].claimed)
		}
	}
}

func (s openHolds) index(key string) int {
	return slices.IndexFunc(s, func(h openHold) bool { return h.key == key })
}

// holdEnd is a hold that has ended.
type holdEnd struct {
	openHold
	status HoldStatus
	// age and unixMicro are those of the entry that ended it.
	age       time.Duration
	unixMicro int64
	// currency repeats the account's, as in a line.
	currency string
}

func (e *holdEnd) code(k *codec.Coder) {
	e.openHold.code(k)
	codec.Uint(k, &e.status)
	codec.Int(k, &e.captured)
	codec.Int(k, &e.age)
	codec.Int(k, &e.unixMicro)
	codec.String(k, &e.currency)
}

// holdings is an account and its open holds, while a write changes them.
type holdings struct {
	id      string
	account account
	open    openHolds
}

func timerName(id, key string) []byte { return []byte(id + "\x00" + key) }

func splitTimerName(name []byte) (id, key string) {
	before, after, _ := bytes.Cut(name, []byte{0})
	return string(before), string(after)
}

func (t *tables) openHolds(id string, a *account) (s openHolds) {
	if a.held != a.paying {
		t.Need(holdsKey(t.Key, id), s.code)
	}
	return s
}

// holdings reads an account and its open holds, and ends those that are past their deadline.
// So a write is judged alike whether or not their timers have fired.
func (t *tables) holdings(id string, at cellgate.Stamp) (h holdings, exists bool) {
	h.account, exists = t.account(id)
	h.id, h.open = id, t.openHolds(id, &h.account)
	wereOpen := len(h.open)
	for i := len(h.open) - 1; i >= 0; i-- {
		if h.open[i].deadline <= at.Age {
			t.endHold(&h, i, HoldExpired, at)
		}
	}
	if len(h.open) != wereOpen {
		t.saveHolds(&h)
	}
	return h, exists
}

// endHold ends the ith open hold. saveHolds must follow.
func (t *tables) endHold(h *holdings, i int, status HoldStatus, at cellgate.Stamp) {
	end := holdEnd{h.open[i], status, at.Age, at.UnixMicro, h.account.currency}
	h.open = slices.Delete(h.open, i, i+1)
	h.account.held -= end.rest() - end.claimed
	h.account.paying += end.claimed
	t.Put(holdEndKey(t.Key, h.id, end.key), end.code)
	t.Fail(t.Key, cellgate.CancelTimer(t.Tx(), at, end.deadline, timerName(h.id, end.key)))
}

func (t *tables) saveHolds(h *holdings) {
	t.putAccount(h.id, &h.account)
	if len(h.open) == 0 {
		t.Delete(holdsKey(t.Key, h.id))
	} else {
		t.Put(holdsKey(t.Key, h.id), h.open.code)
	}
}

// hold sets money aside.
func (m *Machine) hold(c *Command, h *holdings, at cellgate.Stamp) Result {
	t := &m.tables
	if len(h.open) >= MaxHolds {
		return Result{Code: HoldLimit}
	}
	if code := m.mayHold(h, c.Amount, at); code != OK {
		return Result{Code: code}
	}
	deadline := at.Age + time.Duration(c.Seconds)*time.Second
	h.open = append(h.open, openHold{key: c.Key, reference: c.Reference, amount: c.Amount, deadline: deadline})
	h.account.held += c.Amount
	t.saveHolds(h)
	t.Fail(t.Key, cellgate.SetTimer(t.Tx(), at, deadline, timerName(c.Account, c.Key)))
	o := outcome{request: requestOf(c), unixMicro: at.UnixMicro, caller: c.Caller, currency: h.account.currency}
	t.putOutcome(c, &o)
	return t.firstResult(c, &o)
}

// mayHold says whether a ledger may set a further amount aside.
func (m *Machine) mayHold(h *holdings, amount int64, at cellgate.Stamp) Code {
	return cmp.Or(m.mayDebit(h.id, &h.account, amount, at), h.account.roomToHold(amount))
}

// roomToHold keeps held within MaxBalance. Only credit could take it further.
func (a *account) roomToHold(amount int64) Code {
	if a.held+amount > MaxBalance {
		return BalanceLimit
	}
	return OK
}

// findHold finds the open hold that a command names.
func (t *tables) findHold(c *Command, h *holdings) (int, Code) {
	switch i := h.open.index(c.Hold); {
	case i >= 0:
		return i, OK
	case t.madeHold(c.Account, c.Hold):
		return i, HoldNotOpen
	default:
		return i, HoldNotFound
	}
}

// capturable is findHold, and says whether an amount may be taken from that hold.
func (t *tables) capturable(c *Command, h *holdings, amount int64) (int, Code) {
	i, code := t.findHold(c, h)
	if code == OK && amount > h.open[i].rest()-h.open[i].claimed {
		return i, OverCapture
	}
	return i, code
}

// capture frees an amount of the ith open hold, for a debit that follows. The hold ends unless the capture is partial, and leaves some.
func (t *tables) capture(h *holdings, i int, amount int64, partial bool, at cellgate.Stamp) {
	h.open[i].captured += amount
	h.account.held -= amount
	if !partial || h.open[i].rest() == 0 {
		t.endHold(h, i, HoldCaptured, at)
	}
	t.saveHolds(h)
}

// madeHold reports whether a key has ever made a hold.
func (t *tables) madeHold(id, key string) bool {
	o, _ := t.outcome(id, key)
	return o.applied(kindHold) && o.request.pocket == pocketOf(id)
}

// release ends a hold if it is open, and says how it ended.
func (t *tables) release(c *Command, at cellgate.Stamp) Result {
	h, exists := t.holdings(c.Account, at)
	if !exists {
		return Result{Code: AccountNotFound}
	}
	if i := h.open.index(c.Key); i >= 0 {
		t.endHold(&h, i, HoldReleased, at)
		t.saveHolds(&h)
	}
	return t.endedHold(c)
}

// endedHold describes a hold that is not open.
func (t *tables) endedHold(c *Command) Result {
	var e holdEnd
	if !t.Get(holdEndKey(t.Key, c.Account, c.Key), e.code) {
		return Result{Code: HoldNotFound}
	}
	return Result{Hold: Hold{Key: c.Key, Amount: e.amount, Captured: e.captured, Status: e.status, Reference: e.reference}}
}

// overdue returns the timer of a hold that has expired, and is still in its account's row. That ends all the others too.
func (t *tables) overdue(id string, a *account) cellgate.Unfired {
	if a.held == 0 {
		return nil
	}
	age, err := cellgate.Overdue(rowGetter{t})
	t.Fail(t.Key, err)
	if age == 0 {
		return nil
	}
	for _, h := range t.openHolds(id, a) {
		if h.deadline <= age {
			return cellgate.Unfired{{Due: h.deadline, Name: timerName(id, h.key)}}
		}
	}
	return nil
}

// rowGetter reads the state of the present call, and leaves failures there.
type rowGetter struct{ t *tables }

func (g rowGetter) Get(key []byte) ([]byte, error) {
	return g.t.Value(append(g.t.Key[:0], key...)), nil
}

func (t *tables) holdStatus(c *Command, a *account, age time.Duration) Result {
	open := t.openHolds(c.Account, a)
	i := open.index(c.Key)
	if i < 0 {
		return t.endedHold(c)
	}
	return Result{Hold: open[i].at(age)}
}

func (t *tables) listHolds(c *Command, a *account, age time.Duration) (r Result) {
	for _, h := range t.openHolds(c.Account, a) {
		r.Holds = append(r.Holds, h.at(age))
	}
	return r
}

// Fire implements cellgate.TimedMachine. A timer is a day's, a doubt's, a poll's, a promise's, or else a hold's, which ends as its account is read.
func (m *Machine) Fire(tx kv.Tx, at cellgate.Stamp, _ time.Duration, name []byte) error {
	t := &m.tables
	t.Writing(tx)
	id, key := splitTimerName(name)
	switch key {
	case backfillKey:
		t.backfill(id, at)
	case sweepKey:
		t.sweep(id, at)
	default:
		m.endDoubt(id, key, sendBack, at)
		m.expirePoll(id, key, at)
		m.inquire(name, at)
		t.holdings(id, at)
	}
	return t.Err()
}
