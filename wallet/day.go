package wallet

import (
	"sort"
	"time"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/codec"
)

// A ledger with a daily limit numbers its debits, and keeps a row for each with its time and the total of those before it.
// What the last 24 hours come to is then the present total less that in one row: the first that is recent enough. That row
// is remembered, so a check reads two, and about two more for each doubling of the debits that have dropped out since the last.
// The rows are hot, because a payment must not need cold history. A timer clears the old ones away.

const (
	dayMicros = int64(24 * time.Hour / time.Microsecond)
	// sweepMargin keeps a row for longer than it counts, in case the next entry is dated by a clock that is behind.
	sweepMargin = time.Hour
	// sweepRows bounds the rows that one timer deletes.
	sweepRows = 256
)

// dayHead is the first of a ledger's rows of tableDay. The others are its spends, from first up to but not including next.
type dayHead struct {
	// No spend before live counts any longer.
	first, live, next uint64
	// total is of all spends so far.
	total Money
	// version and unixMicro are those of the last entry that was counted.
	version   uint64
	unixMicro int64
	// fallen is how far the entries' dates have fallen, in all. A spend's time has it added, and so never falls.
	fallen int64
	// sweep is the cell's age at which its timer is due.
	sweep time.Duration
	// fellTo is zero, or the first date seen since the last spend that is earlier than that. The day goes on from there.
	fellTo int64
}

func (d *dayHead) code(k *codec.Coder) {
	codec.Uint(k, &d.first)
	codec.Uint(k, &d.live)
	codec.Uint(k, &d.next)
	d.total.code(k)
	codec.Uint(k, &d.version)
	codec.Int(k, &d.unixMicro)
	codec.Int(k, &d.fallen)
	codec.Int(k, &d.sweep)
	if k.More(d.fellTo != 0) {
		codec.Int(k, &d.fellTo)
	}
}

// timeOf gives a date as a spend would have it.
func (d *dayHead) timeOf(unixMicro int64) int64 {
	if d.fellTo != 0 && unixMicro < d.unixMicro {
		return d.unixMicro + d.fallen + max(unixMicro-d.fellTo, 0)
	}
	return max(unixMicro, d.unixMicro) + d.fallen
}

// spend is a debit that counts toward a daily limit.
type spend struct {
	version uint64
	time    int64
	before  Money
}

func (s *spend) code(k *codec.Coder) {
	codec.Uint(k, &s.version)
	codec.Int(k, &s.time)
	s.before.code(k)
}

// spends reports whether an entry counts toward a daily limit. A fee does not: it was never its payee's to spend.
func (e *Entry) spends() bool { return e.Amount < 0 && e.FeeOf == 0 }

func (t *tables) day(id string) (d dayHead, found bool) {
	if t.Get(dayKey(t.Key, id, 0), d.code) {
		return d, true
	}
	return dayHead{first: 1, live: 1, next: 1}, false
}

// dayAt reads a ledger's day, and notes if the date has fallen. A debit could not, while misdated ones have used the limit up.
func (t *tables) dayAt(id string, unixMicro int64) dayHead {
	d, _ := t.day(id)
	if unixMicro < d.unixMicro && d.fellTo == 0 {
		d.fellTo = unixMicro
		t.Put(dayKey(t.Key, id, 0), d.code)
	}
	return d
}

func (t *tables) spend(id string, n uint64) (s spend) {
	t.Need(dayKey(t.Key, id, n), s.code)
	return s
}

// firstAfter finds the first spend, from the nth on, that is later than a time. It doubles its steps, and then halves them.
func (t *tables) firstAfter(id string, d *dayHead, n uint64, time int64) uint64 {
	later := func(n uint64) bool { return n >= d.next || t.spend(id, n).time > time || t.Err() != nil }
	step := uint64(1)
	for ; !later(n + step - 1); step *= 2 {
		n += step
	}
	return n + uint64(sort.Search(int(step-1), func(i int) bool { return later(n + uint64(i)) }))
}

// withinDay reports whether a ledger's debits of the last 24 hours come to no more than room.
func (t *tables) withinDay(id string, a *account, room int64, at cellgate.Stamp) bool {
	now := a.nextDate(at)
	d := t.dayAt(id, now)
	var spent Money
	if n := t.firstAfter(id, &d, d.live, d.timeOf(now)-dayMicros); n < d.next {
		spent = d.total.Sub(t.spend(id, n).before)
	}
	return MoneyOf(room).Sub(spent).Sign() >= 0
}

// count adds debits, the oldest first, to a ledger's day.
func (t *tables) count(id string, at cellgate.Stamp, debits ...Entry) {
	d, found := t.day(id)
	for _, e := range debits {
		s := spend{e.Version, d.timeOf(e.UnixMicro), d.total}
		t.Put(dayKey(t.Key, id, d.next), s.code)
		d.next, d.total = d.next+1, d.total.Sub(MoneyOf(e.Amount))
		d.version, d.unixMicro, d.fallen, d.fellTo = e.Version, e.UnixMicro, s.time-e.UnixMicro, 0
	}
	d.live = t.firstAfter(id, &d, d.live, d.timeOf(d.unixMicro)-dayMicros)
	if !found {
		t.setSweep(id, &d, 24*time.Hour+sweepMargin, at)
	}
	t.Put(dayKey(t.Key, id, 0), d.code)
}

// countEarlierDebits counts the last 24 hours' debits of a ledger that has had no limit, or reports false if it has too many entries to read.
func (t *tables) countEarlierDebits(id string, a *account, at cellgate.Stamp) bool {
	d, _ := t.day(id)
	now := a.nextDate(at)
	after := max(d.version, t.statement(id, a, now-dayMicros+1, now-dayMicros+1).Opening.Version)
	if t.Err() != nil || a.version-after > MaxEarlierEntries {
		return false
	}
	var debits []Entry
	for l := range t.lines(id, versionsAbove(after, a.version-after)) {
		if l.spends() {
			l.UnixMicro = min(l.UnixMicro, now)
			debits = append(debits, l.Entry)
		}
	}
	if len(debits) > 0 {
		t.count(id, at, debits...)
	}
	return true
}

// sweepKey stands for the key in the name of a day's timer. No caller's key is empty.
const sweepKey = ""

func (t *tables) setSweep(id string, d *dayHead, after time.Duration, at cellgate.Stamp) {
	d.sweep = at.Age + after
	t.Fail(t.Key, cellgate.SetTimer(t.Tx(), at, d.sweep, timerName(id, sweepKey)))
}

// sweep deletes a ledger's spends that count no longer, and with the last of them its day.
func (t *tables) sweep(id string, at cellgate.Stamp) {
	a, _ := t.account(id)
	d := t.dayAt(id, a.nextDate(at))
	now := max(a.nextDate(at), d.unixMicro) // Until a debit has the right date, the next may have the wrong one again.
	old := t.firstAfter(id, &d, d.first, d.timeOf(now)-dayMicros-sweepMargin.Microseconds())
	for end := min(old, d.first+sweepRows); d.first < end; d.first++ {
		t.Delete(dayKey(t.Key, id, d.first))
	}
	d.live = max(d.live, d.first)
	switch {
	case d.first == d.next:
		t.Delete(dayKey(t.Key, id, 0))
		return
	case d.first < old:
		t.setSweep(id, &d, time.Millisecond, at)
	default:
		t.setSweep(id, &d, 24*time.Hour+sweepMargin, at)
	}
	t.Put(dayKey(t.Key, id, 0), d.code)
}
