package wallet

import (
	"strconv"
	"strings"
	"testing"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/tools/long"
	"github.com/ferrowise/cellgate/kv"
	"github.com/ferrowise/cellgate/outbox"
)

func (h *home) deliverBatchIn(lane cellgate.Lane, to *home) {
	h.commit()
	h.settle(to, to.receive(h, h.batchIn(lane, to)))
	h.commit()
}

func TestAMerchantsBacklogNeitherDelaysNorShutsOutItsCellMates(t *testing.T) {
	long.Test(t)
	a, b := newHome(t, 1), newHome(t, 2)
	ann, shop, friend := a.fund(0, MaxAmount), b.fund(0, 0), b.fund(1, 0)
	a.flood(ann, 100, shop)
	sent := outbox.MaxQueueMessages + a.outbox.Ahead(b.id, friend)
	a.flood(ann, sent-100, shop)
	a.failOver()
	a.do(transfer(ann, "one too many", shop, 1), Overloaded)
	a.do(transfer(ann, "lunch", friend, 7), OK)
	a.deliverBatchIn(0, b)
	equal(t, b.balance(friend), 7)
	equal(t, a.status(ann, "lunch"), Completed)
	equal(t, balanced(a, b).InFlight, MoneyOf(outbox.MaxQueueMessages))
	a.deliver(b)
	equal(t, b.balance(shop), int64(sent))
	equal(t, balanced(a, b).InFlight, Money{})
}

// Lane 0 runs ahead of the merchant's, so no one id divides the messages that are due from the others.
func TestStatesOfAnyTwoMomentsReconcileAcrossLanes(t *testing.T) {
	a, b := newHome(t, 1), newHome(t, 2)
	ann, shop, friend, nobody := a.fund(0, MaxAmount), b.fund(0, 0), b.fund(1, 0), b.name(2)
	var senders, receivers []Totals
	for _, step := range []func(){
		func() { a.flood(ann, 300, shop, nobody); a.flood(ann, 3, friend) },
		func() { a.deliverBatchIn(0, b) },
		func() { a.flood(ann, 3, friend); a.deliverBatchIn(0, b) },
		func() { a.deliverBatchIn(1, b) },
		func() { a.deliverBatchIn(2, b) },
	} {
		step()
		senders, receivers = append(senders, a.audit()), append(receivers, b.audit())
	}
	equal(t, [...]int{a.Pending(), len(receivers[4].Received[a.id].Lanes)}, [...]int{0, 2})
	for i, sender := range senders {
		for j, receiver := range receivers {
			books := Reconcile([]Totals{sender, receiver})
			if len(books.Problems) > 0 || i == j && books.Skewed > 0 || j < i && books.Skewed == 0 {
				t.Errorf("the sender at step %d and the receiver at step %d: %d skewed, %q", i, j, books.Skewed, books.Problems)
			}
		}
	}

	// A receiver that has lost only the merchant's credits is found out.
	receivers[2].Later = &receivers[2]
	if problems := Reconcile([]Totals{senders[3], receivers[2]}).Problems; !strings.Contains(strings.Join(problems, ""), "has lost transfers") {
		t.Errorf("the problems are %q", problems)
	}
}

// countedPuts counts the changes to each table.
type countedPuts struct {
	kv.Tx
	puts [256]int
}

func (c *countedPuts) Put(key, value []byte) { c.puts[key[0]]++; c.Tx.Put(key, value) }

func TestCreditsInARowChangeTheirAccountOnce(t *testing.T) {
	a, b := newHome(t, 1), newHome(t, 2)
	ann, shop, platform := a.fund(0, 1000), b.fund(0, 0), b.fund(1, 0)
	a.flood(ann, 10, shop)
	a.do(with(transfer(ann, "order", shop, 5), Terms{Fee: Fee{platform, 2}}), OK)
	a.flood(ann, 10, shop)
	tx := &countedPuts{Tx: b.tx()}
	_, err := b.Receive(tx, b.stamp(), a.id, a.batch(b))
	must(t, err)
	b.commit()
	// The fee leaves the shop and reaches the platform between the two runs.
	equal(t, [...]int{tx.puts[tableAccount], tx.puts[tableLedger]}, [...]int{4, 23})
	equal(t, [...]int64{b.balance(shop), b.balance(platform)}, [...]int64{23, 2})
	equal(t, balanced(a, b).InFlight, Money{})
}

func TestLanesThatAreAuditedInShortReconcile(t *testing.T) {
	long.Test(t)
	a, b := newHome(t, 1), newHome(t, 2)
	const each = maxListed/3 + 500
	ann, shop, stall, nobody := a.fund(0, MaxAmount), b.fund(0, 0), b.fund(1, 0), b.name(2)
	a.flood(ann, 3*each, shop, stall, nobody)
	a.commit()
	senders, receivers := []Totals{a.audit()}, []Totals{b.audit()}
	// The receiver stops among each lane's unlisted messages, and then gets past them.
	a.deliverBatchIn(0, b)
	for _, batches := range [][3]int{{15, 0, 0}, {3, 15, 1}, {0, 3, 17}} {
		for i, n := range batches {
			for ; n > 0 && a.batchIn(cellgate.Lane(i+1), b) != nil; n-- {
				a.settle(b, b.receive(a, a.batchIn(cellgate.Lane(i+1), b)))
			}
		}
		a.commit()
		senders, receivers = append(senders, a.audit()), append(receivers, b.audit())
	}
	equal(t, [...]bool{senders[0].Sent[b.id].Lanes[1].Unlisted.Count > 0, a.Pending() == 0}, [...]bool{true, true})
	for i, sender := range senders {
		for j, receiver := range receivers {
			books := Reconcile([]Totals{sender, receiver})
			if exact := books.Held() == books.In; len(books.Problems) > 0 || !exact && books.Skewed == 0 || i == j && books.Skewed > 0 {
				t.Errorf("the sender at step %d and the receiver at step %d: %d skewed, exact %v, %q", i, j, books.Skewed, exact, books.Problems)
			}
		}
	}

	// More credits than there were debits are found out, even among unlisted messages.
	receivers[1].Received[a.id].Credited.note(MaxAmount)
	equal(t, len(Reconcile([]Totals{senders[0], receivers[1]}).Problems) > 0, true)
}

func TestAPayeesPocketsShareItsLane(t *testing.T) {
	a, b := newHome(t, 1), newHome(t, 2)
	ann, shop, friend := a.fund(0, MaxAmount), b.fund(0, 0), b.fund(1, 0)
	wages := payroll(ann, "k", ModeEach, MaxLegs, shop)
	for i := range wages.Payment.Legs {
		wages.Payment.Legs[i].Pocket = strconv.Itoa(i % 20)
	}
	a.do(wages, OK)
	a.failOver()
	if ahead := a.outbox.Ahead(b.id, friend); ahead > 100 || a.outbox.Ahead(b.id, shop) != MaxLegs-ahead {
		t.Errorf("a cell-mate waits behind %d messages, and the shop behind %d", ahead, a.outbox.Ahead(b.id, shop))
	}
	balanced(a, b)
}

func TestInquiriesHaveALaneFromV3On(t *testing.T) {
	for v, laned := range map[cellgate.Version]bool{cellgate.V2: false, cellgate.V3: true} {
		a, b := newHome(t, 1), newHome(t, 2)
		firm, mate, bob := a.fund(0, MaxAmount), a.name(1), b.fund(0, 0)
		a.do(payOut(firm, "k", ModeAll, append(payroll(firm, "", ModeAll, 200, bob).Payment.Legs, leg(newHome(t, 3).name(0), 1))...), OK)
		a.deliver(b)
		b.at.Version = v
		b.wait(promiseTime)
		equal(t, []any{b.Pending(), b.outbox.Ahead(a.id, mate) < 100}, []any{200, laned})
		b.deliver(a)
		balanced(a, b)
	}
}
