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
}

func (s *sizedTx) Get(key []byte) ([]byte, error) {
	value, err := s.Memory.Get(key)
	if !s.seen[string(key)] {
		s.seen[string(key)], s.bytes = true, s.bytes+len(key)+len(value)+4
	}
	return value, err
}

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
	for !a.fits(&admitted) {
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
	}{{0, ""}, {1, ""}, {MaxLegs, ""}, {1, "payer key reference"}, {1, "payee key reference"}, {1, "payer payee key"}} {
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
			equal(t, len(legs) >= 250 && shape.remote < MaxLegs, true)
		}
		t.Log(shape)
		a.sized(func(tx kv.Tx) { equal(t, a.result(a.Execute(tx, a.stamp(), c.Encode(nil))).Code, OK) })
		for a.Pending() > 0 {
			ack := b.receive(a, a.batch(b))
			a.sized(func(tx kv.Tx) { must(t, a.Settle(tx, a.stamp(), b.id, ack)) })
		}
		equal(t, a.do(Command{Op: OpPaymentStatus, Account: c.Account, Tenant: c.Tenant, Key: c.Key}, OK).Payment.Status, Completed)
	}
}

// sized commits a write, which must fit an entry.
func (h *home) sized(write func(kv.Tx)) {
	h.Helper()
	tx := &sizedTx{Memory: h.end, seen: map[string]bool{}}
	write(tx)
	h.commit()
	if tx.bytes > cellgate.MaxEntryBytes-1<<20 { // An acknowledgement may have used that much before.
		h.Errorf("an entry has %d bytes", tx.bytes)
	}
}

// Each message that a decision sends also moves older ones to their backlog, if they have waited for long.
func TestADecisionFitsAnEntryWhileABacklogForms(t *testing.T) {
	t.Parallel()
	a, b, stuck := newHome(t, 1), newHome(t, 2), newHome(t, 3)
	c, wages := largestPayment(a, b, MaxLegs, ""), largestPayment(a, stuck, MaxLegs, "key reference")
	funds := deposit(c.Account, "d", MaxAmount)
	funds.Pocket = c.Pocket
	a.do(funds, OK)
	c.Hold, wages.Hold, wages.Payment.Mode = "", "", ModeEach
	for i := range wages.Payment.Legs {
		c.Payment.Legs[i].Amount = 1
		wages.Payment.Legs[i] = Leg{To: wages.Payment.Legs[0].To, Pocket: wages.Payment.Legs[0].Pocket, Amount: 1}
	}
	c.Amount, wages.Amount = MaxLegs, MaxLegs
	for i := range 12 {
		wages.Key = strconv.Itoa(i)
		equal(t, a.start(wages).Code, OK)
	}
	a.do(c, OK)
	a.at.UnixMicro += 5e6
	for a.outbox.Len(b.id) > 0 {
		ack := b.receive(a, a.batch(b))
		a.sized(func(tx kv.Tx) { must(t, a.Settle(tx, a.stamp(), b.id, ack)) })
	}
	equal(t, a.do(Command{Op: OpPaymentStatus, Account: c.Account, Tenant: c.Tenant, Key: c.Key}, OK).Payment.Status, Completed)
}
