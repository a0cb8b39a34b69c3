package wallet

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate"
)

// batchTime is about how long a batch takes between far sites.
const batchTime = 300 * time.Millisecond

// oneBatch lets that time pass, in which a cell settles a batch to another.
func (h *home) oneBatch(to *home) {
	h.commit()
	if batch := h.batch(to); batch != nil {
		ack := to.receive(h, batch)
		h.cost(func(tx *sizedTx) { must(h, h.Settle(tx, h.stamp(), to.id, ack)) })
	}
	h.at.UnixMicro += batchTime.Microseconds()
	h.wait(batchTime)
}

// longNames returns ids of a cell that have about so many bytes.
func (h *home) longNames(n, size int) (ids []string) {
	for i := 0; len(ids) < n; i++ {
		if id := strings.Repeat("x", size-6) + strconv.Itoa(i); cellgate.CellOf(id) == h.id {
			ids = append(ids, id)
		}
	}
	return ids
}

func TestReturnedPayrollsFailNoPaymentThatWasAccepted(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ size, payers int }{{8, 1}, {36, 1}, {MaxNameBytes, 1}, {36, 4}, {MaxNameBytes, 4}} {
		a, b := newHome(t, 1), newHome(t, 2)
		firms, missing, mate, bob := a.longNames(c.payers, c.size), b.longNames(20, c.size), a.fund(0, 1000), b.fund(0, 0)
		for _, firm := range firms {
			a.do(Command{Op: OpImport, Accounts: []Opening{{ID: firm, Balance: MaxAmount}}}, OK)
		}
		var accepted [][2]string
		for round := range 30 {
			key := strconv.Itoa(round)
			for _, firm := range firms {
				wages := payroll(firm, key+strings.Repeat("k", c.size-4), ModeEach, MaxLegs, missing...)
				wages.Reference = wages.Key
				a.start(wages)
			}
			for _, payer := range []string{firms[0], mate} {
				if a.start(payOut(payer, key, ModeAll, leg(bob, 1))).Code == OK {
					accepted = append(accepted, [2]string{payer, key})
				} else if payer == mate && c.payers == 1 {
					t.Fatalf("%+v: a cell-mate is refused, with %d messages pending", c, a.Pending())
				}
			}
			a.oneBatch(b)
		}
		for a.Pending() > 0 {
			a.oneBatch(b)
		}
		for _, p := range accepted {
			if end := a.endings(p[0], p[1])[0]; end != "completed" {
				t.Fatalf("%+v: payment %s of %.8s is %s", c, p[1], p[0], end)
			}
		}
	}
}

func TestLegsCountForAsLongAsTheirQueueMoves(t *testing.T) {
	t.Parallel()
	a, b := newHome(t, 1), newHome(t, 2)
	firm, payees := a.fund(0, MaxAmount), b.longNames(20, 8)
	a.fill(firm, ModeEach, payees...)
	for range 2 {
		a.at.UnixMicro += (2 * time.Second).Microseconds()
		a.oneBatch(b)
		a.fill(firm, ModeEach, payees...)
		if a.outbox.Load(firm) != a.Pending() || a.Pending() > MaxPayerLegs {
			t.Fatalf("%d of %d legs count", a.outbox.Load(firm), a.Pending())
		}
	}
	drain(a, b)
	equal(t, a.outbox.Load(firm), 0)
}

func TestAPollIsRefusedForWhatItsPayeesLaneWaitsBehind(t *testing.T) {
	t.Parallel()
	a, b := newHome(t, 1), newHome(t, 2)
	firm, mate, shop := a.fund(0, MaxAmount), a.fund(1, 9), b.fund(0, 0)
	for others := b.longNames(20, 8); a.Pending() <= maxAheadOfPoll; a.at.UnixMicro += pollTime.Microseconds() {
		a.fill(firm, ModeEach, others...)
	}
	a.do(payOut(firm, "lane", ModeEach, slices.Repeat([]Leg{leg(shop, 1)}, 100)...), OK)
	equal(t, a.outbox.LaneOf(b.id, shop) != 0, true)
	a.do(payOut(mate, "k", ModeAll, leg(shop, 1)), Overloaded)
}

func TestANewHomeLetsNoPollInBehindASlowBacklog(t *testing.T) {
	t.Parallel()
	a, b := newHome(t, 1), newHome(t, 2)
	firm, mate, bob, missing := a.fund(0, MaxAmount), a.fund(1, 9), b.fund(0, 0), b.longNames(20, MaxNameBytes)
	for ; a.Pending() < maxAheadOfPoll-2*MaxLegs; a.at.UnixMicro += pollTime.Microseconds() {
		wages := payroll(firm, strconv.Itoa(a.Pending())+strings.Repeat("k", MaxNameBytes-6), ModeEach, MaxLegs, missing...)
		wages.Reference = wages.Key
		a.do(wages, OK)
	}
	a.failOver()
	for a.start(payOut(mate, "k", ModeAll, leg(bob, 1))).Code != OK {
		a.oneBatch(b)
	}
	for a.Pending() > 0 {
		a.oneBatch(b)
	}
	equal(t, a.endings(mate, "k")[0], "completed")
}
