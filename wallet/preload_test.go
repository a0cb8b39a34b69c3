package wallet

import (
	"bytes"
	"slices"
	"strconv"
	"testing"

	"github.com/ferrowise/cellgate/kv"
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

// readsOf notes the append-only rows that are looked up, which may be only on disk. A store looks up what is put too.
type readsOf struct {
	kv.Memory
	keys map[string]bool
}

func (r readsOf) note(key []byte) {
	if Schema.IsAppendOnly(key[0]) && !Schema.IsNumbered(key[0]) {
		r.keys[string(key)] = true
	}
}

func (r readsOf) Get(key []byte) ([]byte, error) { r.note(key); return r.Memory.Get(key) }
func (r readsOf) Put(key, value []byte)          { r.note(key); r.Memory.Put(key, value) }

func TestABatchPreloadsTheHistoryThatItReads(t *testing.T) {
	a, b := newHome(t, 1), newHome(t, 2)
	payer, payee := a.fund(0, 100), b.fund(0, 100)
	for i, to := range []string{payee, b.name(1), payee} { // The second is rejected, and each is sent again.
		a.failOver()
		a.do(transfer(payer, strconv.Itoa(i), to, 1), OK)
		preloaded, read := readsOf{b.end, map[string]bool{}}, readsOf{b.end, map[string]bool{}}
		b.PreloadBatch(preloaded, a.id, a.batch(b))
		_, err := b.Receive(read, b.stamp(), a.id, a.batch(b))
		must(t, err)
		if len(read.keys) == 0 {
			t.Fatal("a batch of a new epoch reads no history")
		}
		for key := range read.keys {
			if !preloaded.keys[key] {
				t.Errorf("batch %d reads %q, which was not preloaded", i, key)
			}
		}
	}
}
