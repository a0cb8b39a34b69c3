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

// flood starts n transfers of 1, to each recipient in turn.
func (h *home) flood(from string, n int, to ...string) {
	h.Helper()
	for i := range n {
		h.at.UnixMicro += 3000 // So those that RecentMessages overtake are no longer young.
		key := strconv.Itoa(int(h.at.Mark.Epoch)) + "/" + strconv.Itoa(int(h.at.Mark.Position))
		equal(h, h.start(transfer(from, key, to[i%len(to)], 1)).Code, OK)
	}
	h.commit()
}

// counted counts the records that are read.
type counted struct {
	kv.Memory
	reads int
}

func (c *counted) Get(key []byte) ([]byte, error) { c.reads++; return c.Memory.Get(key) }

func (c *counted) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	return c.Memory.Scan(from, to, func(key, value []byte) bool { c.reads++; return visit(key, value) })
}

// checkBounded checks what the home's successor reads, which is all that the home holds in memory.
func (h *home) checkBounded() {
	h.Helper()
	state := &counted{Memory: h.applied}
	next, err := Open(h.id, state)
	must(h, err)
	equal(h, next.Pending(), h.Pending())
	if state.reads > outbox.RecentMessages+outbox.LowWaterEvery+cellgate.Cells {
		h.Fatalf("%d pending transfers: %d reads to open", h.Pending(), state.reads)
	}
}

func TestPendingTransfersCostNeitherMemoryNorReadsAtAFailover(t *testing.T) {
	a, b, c := newHome(t, 1), newHome(t, 2), newHome(t, 255)
	ann, bob, nobody := a.fund(0, 20_000), b.fund(0, 0), c.name(0)
	for range 4 {
		a.flood(ann, 3000, bob, nobody)
		a.checkBounded()
		a.failOver()
	}
	equal(t, a.Pending(), 12_000)
	equal(t, balanced(a, b, c).InFlight, MoneyOf(12_000))

	// A settlement that is lost is made again, and a late acknowledgement changes nothing.
	ack := c.receive(a, a.batch(c))
	a.settle(c, ack)
	a.failOver()
	a.deliver(b)
	a.deliver(c)
	a.settle(c, ack)
	a.commit()
	equal(t, [...]int64{a.balance(ann), b.balance(bob), int64(a.Pending())}, [...]int64{14_000, 6000, 0})
	equal(t, balanced(a, b, c).InFlight, Money{})
	for key := range a.applied {
		if t := key[0]; t == tableOutbox || t == tableLink || t == tableOutbox+1 || t == tableDebt {
			a.Fatalf("%q is left behind", key)
		}
	}
}

func TestOneStuckTransferDoesNotHoldTheLowWater(t *testing.T) {
	a, b, stuck := newHome(t, 1), newHome(t, 2), newHome(t, 3)
	ann, bob := a.fund(0, 10_000), b.fund(0, 0)
	a.do(transfer(ann, "stuck", stuck.name(0), 1), OK)
	oldest := a.at.Mark
	for range 4 {
		a.flood(ann, outbox.RecentMessages/2, bob)
		a.deliver(b)
	}
	a.failOver()
	equal(t, oldest.Less(a.lowWater()), true)
	equal(t, a.destinations(), []cellgate.Cell{3})
	equal(t, a.status(ann, "stuck"), Pending)
}

func TestBackloggedDebitKeepsRoomForItsReturn(t *testing.T) {
	a, b := newHome(t, 1), newHome(t, 2)
	ann, cy := a.fund(0, MaxBalance), a.fund(1, 10_000)
	a.do(transfer(ann, "lost", b.name(9), 10), OK)
	a.do(withdraw(ann, "room", 3), OK)
	a.flood(cy, 2*outbox.RecentMessages, b.name(9))
	a.failOver()
	a.do(deposit(ann, "too much", 4), BalanceLimit)
	a.do(deposit(ann, "just fits", 3), OK)
	a.deliver(b)
	equal(t, a.balance(ann), MaxBalance)
}

func TestBatchThatRunsOutOfReadsLeavesNoGap(t *testing.T) {
	a, b := newHome(t, 1), newHome(t, 2)
	ann, bob := a.fund(0, 10_000), b.fund(0, 0)
	a.at.Version = cellgate.V1 // which has one lane
	a.flood(ann, outbox.RecentMessages+5, bob)
	for maxRead, want := range []int64{0, 1, 2, 3, 4, outbox.MaxBatchMessages} {
		body, read, err := a.OutboxBatch(a.end, b.id, a.committed, maxRead)
		must(t, err)
		b.receive(a, body)
		equal(t, [...]int64{int64(read), b.balance(bob)}, [...]int64{int64(maxRead), want})
	}
}

func TestAuditCatchesABrokenBacklog(t *testing.T) {
	for lost, want := range map[table]string{tableLink: "does not list", tableOutbox + 1: "in no backlog", tableDebt: "the debt of"} {
		a, b := newHome(t, 1), newHome(t, 2)
		a.flood(a.fund(0, 10_000), 2*outbox.RecentMessages, b.name(0))
		must(t, a.applied.Scan([]byte{lost}, []byte{lost + 1}, func(key, _ []byte) bool { a.applied.Delete(key); return false }))
		if got := strings.Join(a.audit().Problems, "\n"); !strings.Contains(got, want) {
			t.Errorf("with a record of table %c lost, the problems are %q", lost, got)
		}
	}
}

func TestLargeOutboxIsAuditedInShort(t *testing.T) {
	long.Test(t)
	a, b, c, d := newHome(t, 1), newHome(t, 2), newHome(t, 3), newHome(t, 4)
	const each = maxListed/3 + 500
	ann, bob := a.fund(0, MaxAmount), b.fund(0, 0)
	a.at.Version = cellgate.V1 // which has one lane
	a.flood(ann, 3*each, bob, c.name(0), d.name(0))
	sender := a.audit()
	equal(t, sender.Sent[b.id].Unlisted, Tally{500, MoneyOf(500)})
	receivers := []Totals{c.audit(), d.audit()}
	// The receiver's state is before, among and after the unlisted messages.
	for _, stage := range []struct{ handled, skewed int }{{0, 0}, {each - each%outbox.MaxBatchMessages, 1}, {each, 0}} {
		for b.balance(bob) < int64(stage.handled) {
			body, _, err := a.OutboxBatch(a.end, b.id, a.committed, outbox.MaxBatchMessages)
			must(t, err)
			a.settle(b, b.receive(a, body))
		}
		books := Reconcile(append(receivers, sender, b.audit()))
		equal(t, books.Problems, nil)
		equal(t, books.Skewed, stage.skewed)
		equal(t, books.Balances.Add(books.InFlight) == books.In, stage.skewed == 0)
	}
}
