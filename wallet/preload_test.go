package wallet

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"slices"
	"testing"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/kv"
	"github.com/ferrowise/cellgate/outbox"
)

func TestTheKeysOfATransferAreGuessedAtBothEnds(t *testing.T) {
	a, b := newHome(t, 1), newHome(t, 2)
	payer, payee := a.fund(0, 100), b.fund(0, 100)
	c := transfer(payer, "k", payee, 1)
	a.do(c, OK)
	got := slices.Concat(AccessHints.Keys.OfCommand(nil, c.Encode(nil)), AccessHints.Keys.OfBatch(nil, a.batch(b)))
	var want kv.Changes
	for _, key := range [][]byte{accountKey(nil, payer), outcomeKey(nil, payer, "k"), {tableCursor, 1}, accountKey(nil, payee)} {
		want = want.Add(key, nil)
	}
	if !bytes.Equal(got, want) {
		t.Errorf("guessed %q, want %q", got, want)
	}
}

func FuzzKeysAreGuessedFromAnyBytes(f *testing.F) {
	f.Add(new(deposit("ann", "k", 1)).Encode(nil))
	f.Add([]byte("\x02\x01\x02\xff\xff\x03\x01\x01\x00\x04\x01a\x01b"))
	f.Fuzz(func(t *testing.T, body []byte) {
		must(t, AccessHints.Keys.OfBatch(AccessHints.Keys.OfCommand(nil, body), body).Each(func(_, _ []byte) {}))
	})
}

func FuzzALineThatIsCopiedReadsAsIfDecoded(f *testing.F) {
	for _, l := range []line{
		{Entry: Entry{Kind: KindDeposit, Amount: 5, Key: "k"}},
		{Entry: Entry{Kind: KindTransferOut, Counterparty: "bob"}, currency: "EUR"},
		{Entry: Entry{Kind: KindTransferIn, Terms: Terms{Reference: "r"}}},
	} {
		f.Add(new(tables).Encode(l.code))
	}
	f.Fuzz(func(t *testing.T, stored []byte) {
		var p page
		if !p.copyPlain(7, stored) {
			return
		}
		var rows tables
		var got Result
		want := rows.scannedLine(ledgerKey(nil, "ann", 7), stored).Entry
		must(t, rows.Err())
		must(t, got.Decode((&Result{Op: OpEntries, page: p.entries}).Encode(nil)))
		equal(t, got.Entries, []Entry{want})
	})
}

// dryTx keeps its changes to itself, and notes the rows that are looked up. A store looks up what is put too.
type dryTx struct {
	state kv.Memory
	rows  map[string][]byte
	// left counts the reads until all fail.
	left int
}

func (d *dryTx) Get(key []byte) ([]byte, error) {
	if d.left--; d.left < 0 {
		return nil, errors.New("not in memory")
	}
	if _, seen := d.rows[string(key)]; !seen {
		d.rows[string(key)] = d.state[string(key)]
	}
	return d.rows[string(key)], nil
}

func (d *dryTx) Put(key, value []byte) { d.rows[string(key)] = bytes.Clone(value) }
func (d *dryTx) Delete(key []byte)     { d.rows[string(key)] = nil }

// partlyCold is a dryTx in which so many of each three append-only rows are cold. A write must end, however it goes on without those.
type partlyCold struct {
	*dryTx
	share uint32
}

func (p partlyCold) Get(key []byte) ([]byte, error) {
	if _, own := p.rows[string(key)]; !own && Schema.IsAppendOnly(key[0]) && crc32.ChecksumIEEE(key)%3 < p.share {
		return nil, new(coldMiss)
	}
	return p.dryTx.Get(key)
}

// preloadedTx fails a test whose write reaches a row that was not preloaded.
type preloadedTx struct {
	strictTx
	rows map[string][]byte
}

func (p preloadedTx) reach(key []byte) {
	if _, ok := p.rows[string(key)]; !ok {
		p.home.Fatalf("a write reaches %q, which was not preloaded", key)
	}
}

func (p preloadedTx) Get(key []byte) ([]byte, error) { p.reach(key); return p.strictTx.Get(key) }
func (p preloadedTx) Put(key, value []byte)          { p.reach(key); p.strictTx.Put(key, value) }
func (p preloadedTx) Delete(key []byte)              { p.reach(key); p.strictTx.Delete(key) }

// preloaded comes before the writes of all the tests, and returns their Tx. It has a write preloaded
// three times, the first two with misses on the way. So a test also fails if that leaves a trace in the Machine.
func (h *home) preloaded(preload func(kv.Tx)) kv.Tx {
	preload(&dryTx{h.end, map[string][]byte{}, int(h.at.Mark.Position % 5)})
	preload(partlyCold{&dryTx{h.end, map[string][]byte{}, math.MaxInt}, 1 + uint32(h.at.Mark.Position%3)})
	whole := &dryTx{h.end, map[string][]byte{}, math.MaxInt}
	preload(whole)
	return preloadedTx{strictTx{h.end, h}, whole.rows}
}

func TestAPreloadThatMissesAtAnyReadLeavesTheMachineAsItWas(t *testing.T) {
	a, b := newHome(t, namingCell), newHome(t, 2)
	payer, payee := a.fund(0, 1e6), b.fund(0, 100)
	try := func(h *home, preload func(tx kv.Tx, at cellgate.Stamp)) {
		memory := func() string {
			m := *h.Machine
			m.tables = tables{} // It keeps nothing from one call to the next.
			return fmt.Sprint(m, *h.outbox)
		}
		for before, reads, at := memory(), 0, h.stamp(); ; reads += 1 + reads/4 {
			tx := &dryTx{h.end, map[string][]byte{}, reads}
			if preload(tx, at); memory() != before {
				t.Fatalf("a preload of %d reads has changed the machine", reads)
			} else if tx.left >= 0 {
				return
			}
		}
	}
	withFee := with(transfer(payer, "fee", payee, 9), Terms{Fee: Fee{payer, 1}})
	for i, c := range []Command{withFee, transfer(payer, "returned", b.name(1), 1), nameCurrency("KES"), transfer(payer, "spills", payee, 1)} {
		a.failOver()
		b.failOver()
		if i == 3 {
			a.flood(payer, outbox.RecentMessages+2, b.name(1), payee)
		}
		try(a, func(tx kv.Tx, at cellgate.Stamp) { a.Preload(tx, at, c.Encode(nil)) })
		a.do(c, OK)
		batch := a.batch(b)
		try(b, func(tx kv.Tx, at cellgate.Stamp) { b.PreloadBatch(tx, at, a.id, batch) })
		ack := b.receive(a, batch)
		try(a, func(tx kv.Tx, at cellgate.Stamp) { a.PreloadAck(tx, at, b.id, ack) })
		a.settle(b, b.receive(a, batch)) // It has been sent again.
		a.commit()
	}
	equal(t, b.balance(payee) > 100, true)
	balanced(a, b)
}
