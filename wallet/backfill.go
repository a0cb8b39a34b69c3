package wallet

import (
	"time"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/codec"
)

// Entries from before cellgate.V2 have no rows of tableReference. A ledger's first search has a timer go through them, so
// one that nobody searches costs nothing. They end at the first entry that has a caller, since only V2 writes one.

// backfillKey names that timer, in place of a key. It is a control character, which no caller's key may have.
const backfillKey = "\x1c"

// backfillStep is how many entries one firing reads.
const backfillStep = 2048

// backfill is kept for each older ledger that has been searched.
type backfill struct {
	// The entries above done and through last are left. The timer is set for due until none is.
	done, last uint64
	due        time.Duration
}

func (b *backfill) code(k *codec.Coder) {
	codec.Uint(k, &b.done)
	codec.Uint(k, &b.last)
	codec.Int(k, &b.due)
}

// unindexed returns the timer that a search of a ledger waits for, or nil.
func (t *tables) unindexed(id string, a *account) cellgate.Unfired {
	var b backfill
	switch begun := t.Get(nameKey(t.Key, tableBackfill, id), b.code); {
	case begun && b.done < b.last:
		return cellgate.Unfired{{Due: b.due, Name: timerName(id, backfillKey)}}
	case begun, a.version == 0, t.line(id, 1).Caller != "":
		return nil
	}
	return cellgate.Unfired{{Name: timerName(id, backfillKey), Unset: true}}
}

// backfill takes a step. The first reads no entry, since nothing would try it again if one were cold.
func (t *tables) backfill(id string, at cellgate.Stamp) {
	var b backfill
	switch begun := t.Get(nameKey(t.Key, tableBackfill, id), b.code); {
	case at.Version < cellgate.V2:
		return
	case !begun:
		a, _ := t.account(id)
		b.last = a.version
	default:
		t.Fail(t.Key, cellgate.CancelTimer(t.Tx(), at, b.due, timerName(id, backfillKey))) // It is still set if a search has asked for this.
		t.indexSome(id, &b)
	}
	if b.done < b.last {
		b.due = at.Age
		t.Fail(t.Key, cellgate.SetTimer(t.Tx(), at, b.due, timerName(id, backfillKey)))
	}
	t.Put(nameKey(t.Key, tableBackfill, id), b.code)
}

func (t *tables) indexSome(id string, b *backfill) {
	versions := versionsAbove(b.done, min(b.last-b.done, backfillStep))
	b.done += uint64(len(versions))
	for l := range t.lines(id, versions) {
		switch {
		case l.Caller != "":
			b.done = b.last
		case l.Reference != "" && !t.Has(referenceKey(t.Key, id, l.Reference, l.Version)):
			t.index(id, &l.Entry)
		}
	}
}
