package wallet

import (
	"cmp"
	"fmt"
	"strconv"
	"testing"

	"github.com/ferrowise/cellgate/kv"
	"github.com/ferrowise/cellgate/outbox"
)

// meter counts what a write asks of storage. It keeps only the records that the
// benchmarks read again, so that the time is the wallet's and not a map's.
type meter struct {
	kv.Memory
	gets, puts, bytes int
}

func (m *meter) Get(key []byte) ([]byte, error) { m.gets++; return m.Memory.Get(key) }
func (m *meter) Delete(key []byte)              { m.Put(key, nil) }

func (m *meter) Put(key, value []byte) {
	m.puts++
	m.bytes += len(key) + len(value)
}

func (m *meter) report(b *testing.B) {
	b.ReportMetric(float64(m.gets)/float64(b.N), "gets/op")
	b.ReportMetric(float64(m.puts)/float64(b.N), "puts/op")
	b.ReportMetric(float64(m.bytes)/float64(b.N), "written-B/op")
}

const uuid = "3f2b8c1e-9d4a-4c7b-a1e5-6b0f2d9c8e71"

func BenchmarkDeposit(b *testing.B) {
	h := newHome(b, 1)
	h.at.UnixMicro = seedStartMicro
	c := deposit(h.fund(0, SeedBalance), uuid, 2500)
	command, tx := c.Encode(nil), &meter{Memory: h.end}
	for b.Loop() {
		if _, err := h.Execute(tx, h.stamp(), command); err != nil {
			b.Fatal(err)
		}
	}
	tx.report(b)
}

// BenchmarkTransfer covers both cells, with one message to a batch.
func BenchmarkTransfer(b *testing.B) {
	for _, who := range []Command{{}, {Caller: mainCaller}, {Caller: "checkout"}, {Caller: "checkout", Tenant: "shop"}} {
		b.Run(fmt.Sprintf("caller=%s,tenant=%s", who.Caller, who.Tenant), func(b *testing.B) { benchmarkTransfer(b, who.Caller, who.Tenant) })
	}
}

func benchmarkTransfer(b *testing.B, caller, tenant string) {
	from, to := newHome(b, 1), newHome(b, 2)
	from.at.UnixMicro, to.at.UnixMicro = seedStartMicro, seedStartMicro
	c := transfer(from.fund(0, SeedBalance), uuid, to.fund(0, SeedBalance), 2500)
	c.Caller, c.Tenant = caller, tenant
	command, tx := c.Encode(nil), &meter{Memory: from.end}
	tx.Memory.Put(accountKey(nil, c.To), to.end[string(accountKey(nil, c.To))])
	for b.Loop() {
		_, sendErr := from.Execute(tx, from.stamp(), command)
		body, _, batchErr := from.OutboxBatch(tx, to.id, from.at.Mark.Position, 0)
		ack, err := to.Receive(tx, to.stamp(), from.id, body)
		if err = cmp.Or(sendErr, batchErr, err, from.Settle(tx, from.stamp(), to.id, ack)); err != nil {
			b.Fatal(err)
		}
	}
	tx.report(b)
}

func BenchmarkBalance(b *testing.B) {
	h := newHome(b, 1)
	c := Command{Op: OpAccount, Account: h.fund(0, SeedBalance)}
	query := c.Encode(nil)
	for b.Loop() {
		if _, err := h.Query(h.applied, query); err != nil {
			b.Fatal(err)
		}
	}
}

// listed is a state whose scans all give the same pairs, without sorting a map.
type listed struct {
	kv.Memory
	pairs [][2][]byte
}

func (l listed) Scan(_, _ []byte, visit func(key, value []byte) bool) error {
	for i := 0; i < len(l.pairs) && visit(l.pairs[i][0], l.pairs[i][1]); i++ {
	}
	return nil
}

func BenchmarkOpen(b *testing.B) {
	for _, unsettled := range []int{20, outbox.RecentMessages} {
		b.Run(fmt.Sprint(unsettled, " unsettled"), func(b *testing.B) {
			h := newHome(b, 1)
			ann, bob := h.fund(0, MaxAmount), newHome(b, 2).name(0)
			state := listed{Memory: h.end}
			for i := range unsettled {
				h.start(transfer(ann, uuid+strconv.Itoa(i), bob, 1))
				key := outboxKey(h.at.Mark)
				state.pairs = append(state.pairs, [2][]byte{key, h.end[string(key)]})
			}
			for b.Loop() {
				_, err := Open(h.id, state)
				must(b, err)
			}
		})
	}
}

func BenchmarkSeedFullSizeCell(b *testing.B) {
	var tx meter
	for b.Loop() {
		must(b, seed(0, SeedSpec{Users: 40_000_000, Entries: 400_000_000}, func(key, value []byte) error {
			tx.Put(key, value)
			return nil
		}))
	}
	tx.report(b)
}

// BenchmarkLimitedWithdrawal has each debit let the oldest of the day drop out.
func BenchmarkLimitedWithdrawal(b *testing.B) {
	for _, debits := range []int64{10, 100_000} {
		b.Run(fmt.Sprint(debits, " a day"), func(b *testing.B) {
			h := newHome(b, 1)
			ann := h.fund(0, MaxAmount)
			h.do(daily(ann, "limit", MaxAmount), OK)
			n, calls := 0, 0
			debit := func() {
				n, h.at.UnixMicro = n+1, h.at.UnixMicro+dayMicros/debits
				c := withdraw(ann, strconv.Itoa(n), 1)
				if _, err := h.Execute(countingTx{h.end, &calls}, h.stamp(), c.Encode(nil)); err != nil {
					b.Fatal(err)
				}
			}
			for range debits {
				debit()
			}
			calls = 0
			for b.Loop() {
				debit()
			}
			b.ReportMetric(float64(calls)/float64(b.N), "rows/op")
		})
	}
}
