package wallet

import (
	"maps"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/tools/long"
	"github.com/ferrowise/cellgate/kv"
	"github.com/ferrowise/cellgate/outbox"
)

func (h *home) newest(id string) Entry {
	e := h.do(Command{Op: OpEntries, Account: id, Limit: 1}, OK).Entries[0]
	e.UnixMicro = 0
	return e
}

func (h *home) destinations() (to []cellgate.Cell) {
	h.Destinations(h.committed, func(id cellgate.Cell) { to = append(to, id) })
	return to
}

func TestTransferIsCreditedOrReturned(t *testing.T) {
	for name, to := range map[string]cellgate.Cell{"within a cell": 1, "between cells": 200} {
		t.Run(name, func(t *testing.T) {
			a := newHome(t, 1)
			b := a
			if to != a.id {
				b = newHome(t, to)
			}
			ann, bob, full, nobody := a.fund(0, 100), b.fund(1, 0), b.fund(2, MaxBalance), b.name(3)

			debit := a.do(transfer(ann, "k", bob, 30), OK).Entry
			equal(t, debit, Entry{Version: 2, Kind: KindTransferOut, Amount: -30, Balance: 70, Key: "k", Counterparty: bob, UnixMicro: debit.UnixMicro})
			equal(t, a.status(ann, "k") == Pending, a != b)
			a.deliver(b)
			equal(t, b.newest(bob), Entry{Version: 1, Kind: KindTransferIn, Amount: 30, Balance: 30, Key: "k", Counterparty: ann})
			equal(t, a.do(Command{Op: OpTransferStatus, Account: ann, Key: "k"}, OK).Transfer, Transfer{To: bob, Amount: 30, Status: Completed})

			for to, reason := range map[string]Code{full: BalanceLimit, nobody: AccountNotFound} {
				debit := a.do(transfer(ann, to, to, 5), OK).Entry
				a.deliver(b)
				equal(t, a.status(ann, to), Returned)
				equal(t, a.newest(ann), Entry{Version: debit.Version + 1, Kind: KindTransferReturn, Reason: reason, Amount: 5, Balance: 70, Key: to, Counterparty: to})
				equal(t, a.do(transfer(ann, to, to, 5), OK).Entry, debit)
			}
			if a == b {
				balanced(a)
			} else {
				balanced(a, b)
			}
		})
	}
}

func TestOnlyADebitedTransferHasAStatus(t *testing.T) {
	h := newHome(t, 1)
	ann := h.fund(0, 0)
	h.do(transfer(ann, "declined", "bob", 1), InsufficientFunds)
	h.do(deposit(ann, "deposit", 1), OK)
	for _, key := range []string{"declined", "deposit", "unused"} {
		h.do(Command{Op: OpTransferStatus, Account: ann, Key: key}, TransferNotFound)
	}
}

func TestUncommittedWorkIsNeitherSentNorSeen(t *testing.T) {
	a, b := newHome(t, 1), newHome(t, 2)
	ann, bob := a.fund(0, 100), b.fund(0, 0)
	a.start(transfer(ann, "k", bob, 1))
	equal(t, a.destinations(), nil)
	equal(t, a.batch(b), nil)
	a.commit()
	a.start(transfer(ann, "next", bob, 2))
	equal(t, a.destinations(), []cellgate.Cell{2})
	a.settle(b, b.receive(a, a.batch(b)))
	equal(t, b.balance(bob), 1)
	equal(t, a.status(ann, "k"), Pending)
}

func TestUnsettledDebitKeepsRoomForItsReturn(t *testing.T) {
	a, b := newHome(t, 1), newHome(t, 2)
	ann, bob := a.fund(0, MaxBalance), b.fund(0, 50)
	a.do(transfer(ann, "lost", b.name(9), 10), OK)
	a.failOver()
	a.do(deposit(ann, "no room", 1), BalanceLimit)
	b.do(transfer(bob, "no room", ann, 1), OK)
	b.deliver(a)
	equal(t, b.status(bob, "no room"), Returned)
	a.deliver(b)
	equal(t, a.balance(ann), MaxBalance)

	a.do(transfer(ann, "paid", bob, 10), OK)
	a.deliver(b)
	a.do(deposit(ann, "room", 10), OK)
}

func TestRejectionStandsAfterTheRecipientOpens(t *testing.T) {
	a, b := newHome(t, 1), newHome(t, 2)
	a.do(transfer(a.fund(0, 9), "k", b.name(0), 9), OK)
	first := b.receive(a, a.batch(b))
	bob := b.fund(0, 0)
	b.failOver()
	equal(t, b.receive(a, a.batch(b)), first)
	equal(t, b.balance(bob), 0)
}

func TestLateAckDoesNotCoverALostSettlement(t *testing.T) {
	a, b := newHome(t, 1), newHome(t, 2)
	ann, bob := a.fund(0, 100), b.fund(0, 0)
	a.do(transfer(ann, "rejected", b.name(9), 1), OK)
	first := b.receive(a, a.batch(b))
	a.do(transfer(ann, "paid", bob, 2), OK)
	a.settle(b, first)
	second := b.receive(a, a.batch(b))
	a.failOver()

	a.settle(b, second)
	a.commit()
	equal(t, a.status(ann, "rejected"), Pending)
	balanced(a, b)
	a.deliver(b)
	equal(t, a.status(ann, "rejected"), Returned)
	equal(t, a.balance(ann), 98)
}

func TestForcedPromotionReusesNoID(t *testing.T) {
	a, b := newHome(t, 1), newHome(t, 2)
	ann, bob := a.fund(0, 100), b.fund(0, 0)
	old, position := a.applied, a.committed
	a.do(transfer(ann, "lost", bob, 1), OK)
	stale := b.receive(a, a.batch(b))
	a.applied, a.committed = old, position
	a.failOver()

	a.do(transfer(ann, "new", bob, 10), OK)
	a.settle(b, stale)
	a.deliver(b)
	equal(t, b.balance(bob), 11)
	equal(t, len(Reconcile([]Totals{a.audit(), b.audit()}).Problems), 1)
}

// A second force picks the copy that the first one gave up. Its outbox holds a
// transfer that was credited, and two that never left.
func TestRevivedTransfersAreReturned(t *testing.T) {
	a, b := newHome(t, 1), newHome(t, 2)
	ann, bob := a.fund(0, 100), b.fund(0, 0)
	first, firstPosition := a.applied, a.committed
	a.do(transfer(ann, "credited", bob, 1), OK)
	b.receive(a, a.batch(b))
	a.do(transfer(ann, "same epoch", bob, 2), OK)
	a.failOver()
	a.do(transfer(ann, "next epoch", bob, 4), OK)
	second, secondPosition, late := a.applied, a.committed, a.batch(b)

	a.applied, a.committed = first, firstPosition
	for _, key := range []string{"lost", "lost too"} {
		a.failOver()
		a.do(transfer(ann, key, bob, 8), OK)
		a.deliver(b)
	}
	// The home that was given up may still be sending, and its debits are lost.
	b.receive(a, late)
	equal(t, b.balance(bob), 17)

	a.applied, a.committed = second, secondPosition
	a.failOver()
	b.failOver()
	a.do(transfer(ann, "new", bob, 32), OK)
	a.deliver(b)
	for key, want := range map[string]Status{"credited": Completed, "same epoch": Returned, "next epoch": Returned, "new": Completed} {
		equal(t, a.status(ann, key), want)
	}
	equal(t, a.balance(ann), 100-1-32)
	equal(t, b.balance(bob), 17+32)
}

// A state from before tableEarlier cannot show that it never handled a message.
func TestRepeatIsNotReturnedByAnOlderState(t *testing.T) {
	a, b := newHome(t, 1), newHome(t, 2)
	ann, bob := a.fund(0, 100), b.fund(0, 0)
	for _, key := range []string{"first", "second"} {
		a.do(transfer(ann, key, bob, 1), OK)
		a.failOver()
	}
	b.receive(a, a.batch(b))
	maps.DeleteFunc(b.applied, func(key string, _ []byte) bool { return key[0] == tableEarlier })
	b.failOver()
	a.deliver(b)
	equal(t, balanced(a, b).Balances, MoneyOf(100))
	equal(t, a.status(ann, "first"), Completed)
}

func TestCreditOfALostDebitIsAProblemAtOnce(t *testing.T) {
	a, b := newHome(t, 1), newHome(t, 2)
	ann, bob := a.fund(0, 100), b.fund(0, 0)
	old, position := a.applied, a.committed
	a.do(transfer(ann, "lost", bob, 1), OK)
	a.deliver(b)
	a.applied, a.committed = old, position
	a.failOver()
	a.do(deposit(ann, "marker", 1), OK)
	equal(t, len(Reconcile([]Totals{a.audit(), b.audit()}).Problems), 1)
}

func TestFullQueueRefusesOnlyItsOwnCellWithoutUsingTheKey(t *testing.T) {
	long.Test(t)
	a, b := newHome(t, 1), newHome(t, 2)
	ann, bob := a.fund(0, MaxAmount), b.fund(0, 0)
	a.at.Version = cellgate.V1 // which has one lane
	fill := func(to string) {
		for i := range outbox.MaxQueueMessages {
			if r := a.start(transfer(ann, to+"/"+strconv.Itoa(i), to, 1)); r.Code != OK {
				t.Fatalf("transfer %d: %v", i, r.Code)
			}
		}
	}
	fill(bob)
	a.do(transfer(ann, "k", bob, 1), Overloaded)
	for i := range cellgate.Cell(4) {
		fill(newHome(t, 3+i).name(0))
	}
	a.do(transfer(ann, "to a cell that serves", newHome(t, 99).name(0), 1), OK)
	a.settle(b, b.receive(a, a.batch(b)))
	equal(t, b.balance(bob), outbox.MaxBatchMessages)
	equal(t, a.do(transfer(ann, "k", bob, 1), OK).Replayed, false)
}

// scanStart notes where the last scan began.
type scanStart struct {
	kv.Memory
	from []byte
}

func (s *scanStart) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	s.from = from
	return s.Memory.Scan(from, to, visit)
}

func TestOpenSkipsSettledMessagesButNoOthers(t *testing.T) {
	a, b, stuck := newHome(t, 1), newHome(t, 2), newHome(t, 3)
	ann, bob := a.fund(0, 1000), b.fund(0, 0)
	var oldest cellgate.Mark
	for i := range 2 * outbox.LowWaterEvery {
		if i == outbox.LowWaterEvery/2 {
			a.start(transfer(ann, "stuck", stuck.name(0), 1))
			oldest = a.at.Mark
		}
		a.start(transfer(ann, strconv.Itoa(i), bob, 1))
	}
	a.deliver(b)
	state := &scanStart{Memory: a.applied}
	_, err := Open(a.id, state)
	must(t, err)
	equal(t, state.from, outboxKey(oldest))
	a.failOver()
	equal(t, a.destinations(), []cellgate.Cell{3})
}

func TestMisaddressedBatchChangesNothing(t *testing.T) {
	a, b, c := newHome(t, 1), newHome(t, 2), newHome(t, 3)
	a.do(transfer(a.fund(0, 9), "k", b.fund(0, 0), 9), OK)
	before := maps.Clone(b.end)
	a.settle(b, c.receive(a, a.batch(b)))
	a.settle(b, b.receive(c, a.batch(b)))
	equal(t, b.end, before)
	equal(t, len(c.end), 0)
	equal(t, a.destinations(), []cellgate.Cell{2})
}

// world is a few cells joined by a network that keeps every batch and acknowledgement,
// and delivers any of them at any time.
type world struct {
	*rand.Rand
	homes    []*home
	names    [][]string
	packets  []packet
	sent     []Command
	snapshot []Totals
}

type packet struct {
	from, to *home
	ack      bool
	body     []byte
}

func newWorld(t *testing.T, seed uint64) *world {
	w := &world{Rand: rand.New(rand.NewPCG(seed, 0))}
	for _, id := range []cellgate.Cell{0, 64, 255} {
		h := newHome(t, id)
		w.homes = append(w.homes, h)
		w.names = append(w.names, []string{h.fund(0, 100), h.fund(1, MaxBalance-20), h.name(2)})
		w.snapshot = append(w.snapshot, h.audit())
	}
	return w
}

func (w *world) step() {
	i, j := w.IntN(len(w.homes)), w.IntN(len(w.homes))
	h, id, key, amount := w.homes[i], w.names[i][w.IntN(3)], strconv.Itoa(w.IntN(200)), 1+w.Int64N(30)
	switch n := w.IntN(100); {
	case n < 25:
		c := transfer(id, key, w.names[j][w.IntN(3)], amount)
		w.sent = append(w.sent, c)
		h.start(c)
	case n < 33:
		h.start([]Command{deposit(id, key, amount), withdraw(id, key, amount)}[n%2])
	case n < 34:
		h.start(Command{Op: OpOpen, Account: id})
	case n < 42:
		h.failOver()
	case n < 55:
		h.commit()
	case n < 72:
		for _, to := range w.homes {
			if body := h.batch(to); body != nil {
				w.packets = append(w.packets, packet{h, to, false, body})
			}
		}
	case len(w.packets) > 0:
		// Mostly a recent packet, and now and then a very late one.
		p := w.packets[len(w.packets)-1-int(w.ExpFloat64()*8)%len(w.packets)]
		if p.ack {
			p.to.settle(p.from, p.body)
		} else {
			w.packets = append(w.packets, packet{p.to, p.from, true, p.to.receive(p.from, p.body)})
		}
	}
}

// checkEnds checks that each debit ended once, and as its status says.
func (w *world) checkEnds(t *testing.T) (ends [Returned + 1]int) {
	type end struct {
		kind      Kind
		from, key string
	}
	count := map[end]int{}
	for i, h := range w.homes {
		for _, id := range w.names[i] {
			for _, e := range h.start(Command{Op: OpEntries, Account: id, Limit: MaxPage}).Entries {
				count[end{e.Kind, map[bool]string{true: e.Counterparty, false: id}[e.Kind == KindTransferIn], e.Key}]++
			}
		}
	}
	for _, c := range w.sent {
		for _, h := range w.homes {
			r := h.start(Command{Op: OpTransferStatus, Account: c.Account, Key: c.Key})
			if r.Code != OK {
				continue
			}
			got := [2]int{count[end{KindTransferIn, c.Account, c.Key}], count[end{KindTransferReturn, c.Account, c.Key}]}
			equal(t, got, map[Status][2]int{Completed: {1, 0}, Returned: {0, 1}, Pending: {-1, -1}}[r.Transfer.Status])
			ends[r.Transfer.Status]++
		}
	}
	return ends
}

func TestMoneyIsConservedOverALossyNetwork(t *testing.T) {
	long.Test(t)
	var completed, returned int
	for seed := range uint64(40) {
		t.Run("seed "+strconv.FormatUint(seed, 10), func(t *testing.T) {
			w := newWorld(t, seed)
			for i := range 1000 {
				if w.step(); i%20 == 0 {
					balanced(w.homes...)
					// States from different moments must raise no false alarm.
					n := w.IntN(len(w.homes))
					w.snapshot[n] = w.homes[n].audit()
					equal(t, Reconcile(w.snapshot).Problems, nil)
				}
			}
			for _, from := range w.homes {
				for _, to := range w.homes {
					from.deliver(to)
				}
			}
			equal(t, balanced(w.homes...).InFlight, Money{})
			ends := w.checkEnds(t)
			completed, returned = completed+ends[Completed], returned+ends[Returned]
		})
	}
	if completed == 0 || returned == 0 {
		t.Errorf("the runs completed %d transfers and returned %d; both paths must be tried", completed, returned)
	}
}
