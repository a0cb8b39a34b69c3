package wallet

import (
	"bytes"
	"compress/gzip"
	"io"
	"os"
	"strconv"
	"strings"
	"testing"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/tools/long"
	"github.com/ferrowise/cellgate/kv"
)

// flood starts n transfers of 1, to each recipient in turn.
func (h *home) flood(from string, n int, to ...string) {
	h.Helper()
	for i := range n {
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

// checkBounded checks what the home holds in memory, and what its successor reads.
func (h *home) checkBounded() {
	h.Helper()
	held := 0
	for _, q := range h.outbox.busyQueues {
		held += len(q.recent)
	}
	state := &counted{Memory: h.applied}
	next, err := Open(h.id, state)
	must(h, err)
	equal(h, next.Pending(), h.Pending())
	if held > recentMessages || state.reads > recentMessages+lowWaterEvery+cellgate.Cells {
		h.Fatalf("%d pending transfers: %d in memory, and %d reads to open", h.Pending(), held, state.reads)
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
		if t := table(key[0]); t == tableOutbox || t == tableLink || t == tableBacklog || t == tableDebt {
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
		a.flood(ann, recentMessages/2, bob)
		a.deliver(b)
	}
	a.failOver()
	equal(t, oldest.Less(a.tables.lowWater()), true)
	equal(t, a.destinations(), []cellgate.Cell{3})
	equal(t, a.status(ann, "stuck"), Pending)
}

func TestBackloggedDebitKeepsRoomForItsReturn(t *testing.T) {
	a, b := newHome(t, 1), newHome(t, 2)
	ann, cy := a.fund(0, MaxBalance), a.fund(1, 10_000)
	a.do(transfer(ann, "lost", b.name(9), 10), OK)
	a.do(withdraw(ann, "room", 3), OK)
	a.flood(cy, 2*recentMessages, b.name(9))
	a.failOver()
	a.do(deposit(ann, "too much", 4), BalanceLimit)
	a.do(deposit(ann, "just fits", 3), OK)
	a.deliver(b)
	equal(t, a.balance(ann), MaxBalance)
}

func TestBatchThatRunsOutOfReadsLeavesNoGap(t *testing.T) {
	a, b := newHome(t, 1), newHome(t, 2)
	ann, bob := a.fund(0, 10_000), b.fund(0, 0)
	a.flood(ann, recentMessages+5, bob)
	for maxRead, want := range []int64{0, 1, 2, 3, 4, maxBatchMessages} {
		body, read, err := a.OutboxBatch(a.end, b.id, a.committed, maxRead)
		must(t, err)
		b.receive(a, body)
		equal(t, [...]int64{int64(read), b.balance(bob)}, [...]int64{int64(maxRead), want})
	}
}

func TestAuditCatchesABrokenBacklog(t *testing.T) {
	for lost, want := range map[table]string{tableLink: "does not list", tableBacklog: "in no backlog", tableDebt: "debt of account"} {
		a, b := newHome(t, 1), newHome(t, 2)
		a.flood(a.fund(0, 10_000), 2*recentMessages, b.name(0))
		must(t, a.applied.Scan(lost.key(nil), lost.end(), func(key, _ []byte) bool { a.applied.Delete(key); return false }))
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
	a.flood(ann, 3*each, bob, c.name(0), d.name(0))
	sender := a.audit()
	equal(t, sender.Sent[b.id].Unlisted, Tally{500, MoneyOf(500)})
	receivers := []Totals{c.audit(), d.audit()}
	// The receiver's state is before, among and after the unlisted messages.
	for _, stage := range []struct{ handled, skewed int }{{0, 0}, {each - 345, 1}, {each, 0}} {
		for b.balance(bob) < int64(stage.handled) {
			body, _, err := a.OutboxBatch(a.end, b.id, a.committed, maxBatchMessages)
			must(t, err)
			a.settle(b, b.receive(a, body))
		}
		books := Reconcile(append(receivers, sender, b.audit()))
		equal(t, books.Problems, nil)
		equal(t, books.Skewed, stage.skewed)
		equal(t, books.Balances.Add(books.InFlight) == books.In, stage.skewed == 0)
	}
}

// The first release wrote these states. An account in cell 1 had 10,000, and has sent 1 to
// cell 2 in 1,500 transfers: 300 are settled, and 1,000 more credited without an acknowledgement.
func TestFirstReleasesPendingTransfersAreDeliveredOnce(t *testing.T) {
	a, b := newHome(t, 1), newHome(t, 2)
	for i, h := range []*home{a, b} {
		text, err := os.ReadFile("testdata/pending-v1-" + strconv.Itoa(i+1) + ".gz")
		must(t, err)
		must(t, h.applied.Apply(gunzip(t, text)))
		h.committed = 2000
		h.failOver()
	}
	ann, bob := a.name(0), b.name(0)
	equal(t, [...]int64{int64(a.Pending()), b.balance(bob)}, [...]int64{1200, 1300})
	a.flood(ann, 100, bob)
	a.checkBounded()
	a.failOver()
	a.deliver(b)
	equal(t, [...]int64{a.balance(ann), b.balance(bob)}, [...]int64{8400, 1600})
	equal(t, balanced(a, b).InFlight, Money{})
}

func gunzip(t *testing.T, packed []byte) []byte {
	r, err := gzip.NewReader(bytes.NewReader(packed))
	must(t, err)
	data, err := io.ReadAll(r)
	must(t, err)
	return data
}
