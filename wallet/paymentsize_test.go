package wallet

import (
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/kv"
)

// sizedTx counts no less than a store does toward cellgate.MaxEntryBytes: each change, the first read of each row, and the index of events.
type sizedTx struct {
	kv.Memory
	seen  map[string]bool
	bytes int
	// reread is the bytes of further reads, which take time and no room.
	reread int
}

func (s *sizedTx) Get(key []byte) ([]byte, error) {
	value, err := s.Memory.Get(key)
	if !s.seen[string(key)] {
		s.seen[string(key)], s.bytes = true, s.bytes+len(key)+len(value)+4
	} else {
		s.reread += len(value)
	}
	return value, err
}

func (s *sizedTx) UsedBytes() int { return s.bytes }

func (s *sizedTx) Delete(key []byte) { s.Put(key, nil) }

func (s *sizedTx) Put(key, value []byte) {
	_, _ = s.Get(key) // A map cannot fail. A new entry needs no read, and has its key in the index instead.
	s.bytes += len(key) + len(value) + 4
	s.Memory.Put(key, value)
}

// largestPayment returns one with as many legs within the cell as it may have, beside those to another. Its names are
// as long as they can be, but for the fields that short lists.
func largestPayment(a, b *home, remote int, short string) Command {
	name := func(field, stem string) string {
		if strings.Contains(short, field) {
			return stem
		}
		return stem + strings.Repeat("x", MaxNameBytes-len(stem))
	}
	tried := 0
	open := func(h *home, field string) (id, pocket string) {
		for ; id == "" || cellgate.CellOf(id) != h.id; tried++ {
			id = name(field, strconv.Itoa(tried))
		}
		h.start(Command{Op: OpOpen, Account: id})
		h.start(openPocket(id, name(field, "p"), ""))
		return id, name(field, "p")
	}
	c := payOut("", name("key", "k"), ModeAll)
	c.Account, c.Pocket = open(a, "payer")
	c.Tenant, c.Caller, c.Hold, c.Reference = name("key", "t"), name("key", "c"), name("key", "h"), name("reference", "r")
	for len(c.Payment.Legs) < MaxLegs {
		l := Leg{Amount: MaxAmount / MaxLegs, Reference: c.Reference}
		if len(c.Payment.Legs) < remote {
			l.To, l.Pocket = open(b, "payee")
		} else {
			l.To, l.Pocket = open(a, "payee")
		}
		c.Payment.Legs = append(c.Payment.Legs, l)
	}
	admitted := c
	admitted.storeKeys()
	admitted.NameLedgers()
	for !a.fits(&admitted, a.at) {
		c.Payment.Legs = c.Payment.Legs[:len(c.Payment.Legs)-1]
	}
	c.Amount = c.Payment.Total()
	return c
}

func TestTheLargestPaymentsFitAnEntryAtEachStep(t *testing.T) {
	t.Parallel()
	for _, shape := range []struct {
		remote int
		short  string
	}{{0, ""}, {1, ""}, {MaxLegs * 3 / 4, ""}, {MaxLegs, ""}, {1, "payer key reference"}, {1, "payee key reference"}, {1, "payer payee key"}} {
		a, b := newHome(t, 1), newHome(t, 2)
		c := largestPayment(a, b, shape.remote, shape.short)
		limit := Command{Op: OpSetPolicy, Account: c.Account, Key: "p", Policy: PolicyChange{Policy{0, MaxAmount, true}, false, true}}
		for _, before := range []Command{deposit(c.Account, "d", MaxAmount), limit, hold(c.Account, c.Hold, MaxAmount, 99)} {
			before.Pocket, before.Tenant = c.Pocket, c.Tenant
			a.do(before, OK)
		}
		if legs := c.Payment.Legs; len(legs) < MaxLegs {
			more := c
			more.Payment = &Payment{Legs: append(slices.Clone(legs), legs[len(legs)-1])}
			more.Amount = more.Payment.Total()
			a.do(more, TooLarge)
			equal(t, len(legs)-shape.remote >= 250, true)
		}
		t.Log(shape)
		a.sized(settleBytes, func(tx kv.Tx) { equal(t, a.result(a.Execute(tx, a.stamp(), c.Encode(nil))).Code, OK) })
		for a.Pending() > 0 {
			ack := b.receive(a, a.batch(b))
			a.sized(settleBytes, func(tx kv.Tx) { must(t, a.Settle(tx, a.stamp(), b.id, ack)) })
		}
		equal(t, a.do(Command{Op: OpPaymentStatus, Account: c.Account, Tenant: c.Tenant, Key: c.Key}, OK).Payment.Status, Completed)
	}
}

// sized commits a write, which must fit an entry of which other messages have used so much before.
func (h *home) sized(before int, write func(kv.Tx)) {
	h.Helper()
	tx := &sizedTx{Memory: h.end, seen: map[string]bool{}, bytes: before}
	write(tx)
	h.commit()
	if tx.bytes > cellgate.MaxEntryBytes-64<<10 { // Calls that share it leave it at 16 KiB.
		h.Errorf("an entry has %d bytes", tx.bytes)
	}
}

// strand leaves messages for a stuck cell, which have no debits. A spill costs most if each is from another sender, as these are.
func (h *home) strand(payer string) {
	payee := largestPayment(h, newHome(h, 3), MaxLegs, "key reference").Payment.Legs[0].ledger()
	h.commit()
	for i := range 12 * MaxLegs {
		h.dispatch(&message{from: LedgerName(payer, longName(i)), to: payee, key: "k", amount: 1}, h.stamp())
	}
}

// Each message that a decision sends also moves older ones to their backlog, if they have waited for long.
func TestADecisionFitsAnEntryWhileABacklogForms(t *testing.T) {
	t.Parallel()
	for _, shape := range []struct {
		mode           Mode
		remote, before int
	}{{ModeAll, MaxLegs * 3 / 4, 0}, {ModeAll, MaxLegs * 3 / 4, settleBytes}, {ModeAll, MaxLegs, 0}, {ModeEach, MaxLegs * 3 / 4, 0}} {
		a, b := newHome(t, 1), newHome(t, 2)
		c := largestPayment(a, b, shape.remote, "")
		limit := Command{Op: OpSetPolicy, Account: c.Account, Key: "p", Policy: PolicyChange{Policy{0, MaxAmount, true}, false, true}}
		for _, before := range []Command{deposit(c.Account, "d", MaxAmount), limit, hold(c.Account, c.Hold, MaxAmount, 99)} {
			before.Pocket, before.Tenant = c.Pocket, c.Tenant
			a.do(before, OK)
		}
		a.strand(c.Account)
		if c.Payment.Mode = shape.mode; shape.mode == ModeEach {
			a.at.UnixMicro += 5e6
		}
		a.sized(0, func(tx kv.Tx) {
			result, err := a.Execute(tx, a.stamp(), c.Encode(nil))
			equal(t, a.result(result, err).Code, OK)
			tx.(*sizedTx).bytes += len(result)
		})
		a.at.UnixMicro += 5e6
		for a.outbox.Len(b.id) > 0 {
			ack := b.receive(a, a.batch(b))
			a.sized(shape.before, func(tx kv.Tx) { must(t, a.Settle(tx, a.stamp(), b.id, ack)) })
		}
		equal(t, a.do(Command{Op: OpPaymentStatus, Account: c.Account, Tenant: c.Tenant, Key: c.Key}, OK).Payment.Status, Completed)
	}
}
