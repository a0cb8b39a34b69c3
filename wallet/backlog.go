package wallet

import (
	"cmp"
	"maps"
	"slices"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/kv"
)

// backlog is the ends of a linked list of the older messages for one cell. The
// messages stay in tableOutbox, and the links are in tableLink. A list is read by
// key, where a range of keys would need a scan, which a write cannot afford.
type backlog struct {
	first, last cellgate.Mark
	count       int
	sum         Money
}

func (b *backlog) code(k *codec.Coder) {
	cellgate.CodeMark(k, &b.first)
	cellgate.CodeMark(k, &b.last)
	codec.Int(k, &b.count)
	codec.Uint(k, &b.sum.high)
	codec.Uint(k, &b.sum.low)
}

func (b *backlog) push(t *tables, m message) {
	if b.count == 0 {
		b.first = m.id
	} else {
		t.putMark(linkKey(t.key, b.last), m.id)
	}
	b.last, b.count, b.sum = m.id, b.count+1, b.sum.Add(MoneyOf(m.amount))
	t.addBacklogDebt(m.from, m.amount)
}

// next reads the first message, and shortens b in memory alone.
func (b *backlog) next(t *tables) message {
	m := message{id: b.first}
	if !t.get(outboxKey(t.key, m.id), m.code) {
		t.fail(t.key, errMissing)
	}
	if b.count == 1 {
		*b = backlog{}
		return m
	}
	b.first, b.count, b.sum = t.mark(linkKey(t.key, m.id)), b.count-1, b.sum.Sub(MoneyOf(m.amount))
	if !m.id.Less(b.first) {
		t.fail(t.key, errMissing)
	}
	return m
}

func (b *backlog) pop(t *tables) message {
	m := b.next(t)
	if b.count > 0 {
		t.delete(linkKey(t.key, m.id))
	}
	t.addBacklogDebt(m.from, -m.amount)
	return m
}

// save must follow push and pop in the same entry.
func (b *backlog) save(t *tables, to cellgate.Cell) {
	if b.count == 0 {
		t.delete(backlogKey(t.key, to))
	} else {
		t.put(backlogKey(t.key, to), b.code)
	}
}

func (t *tables) delete(key []byte) {
	t.key = key
	t.tx.Delete(key)
}

// lowWater returns an id beneath which every message is settled or in a backlog.
func (t *tables) lowWater() cellgate.Mark {
	if lowWater := t.mark(tableLowWater.key(t.key)); lowWater != (cellgate.Mark{}) {
		return lowWater
	}
	return t.mark(tableOldLowWater.key(t.key))
}

// scannedBacklog decodes a pair from tableBacklog.
func (t *tables) scannedBacklog(key, value []byte) (to cellgate.Cell, b backlog) {
	if len(key) != 2 || !t.decode(key, value, b.code) || b.count <= 0 {
		t.fail(key, errMalformed)
		return 0, backlog{}
	}
	return cellgate.Cell(key[1]), b
}

// backlogDebt returns the sum of an account's messages in backlogs.
func (t *tables) backlogDebt(id string) (debt int64) {
	t.get(debtKey(t.key, id), func(k *codec.Coder) { codec.Int(k, &debt) })
	return debt
}

func (t *tables) addBacklogDebt(id string, amount int64) {
	debt := t.backlogDebt(id) + amount
	if debt == 0 {
		t.delete(debtKey(t.key, id))
	} else {
		t.put(debtKey(t.key, id), func(k *codec.Coder) { codec.Int(k, &debt) })
	}
}

// backlogs checks that a home would find every message in the outbox: each
// backlog lists the oldest for its cell, and the rest are above the low-water mark.
func (a *auditor) backlogs(state kv.Reader) {
	t := &a.tables
	var all [cellgate.Cells]backlog
	t.scan(state, tableBacklog.key(nil), tableBacklog.end(), func(key, value []byte) bool {
		to, b := t.scannedBacklog(key, value)
		all[to] = b
		return true
	})
	lowWater, debts := t.lowWater(), map[string]int64{}
	for i, b := range all {
		unsettled := orZero(a.Sent[cellgate.Cell(i)]).Unsettled
		listed := unsettled[:min(b.count, len(unsettled))]
		var want backlog
		linked := true
		for _, m := range listed {
			linked = linked && (want.count == 0 || t.mark(linkKey(t.key, want.last)) == m.ID)
			want = backlog{cmp.Or(want.first, m.ID), m.ID, want.count + 1, want.sum.Add(MoneyOf(m.Amount))}
			debts[a.outbox[m.ID].from] += m.Amount
		}
		if b != want || !linked {
			a.Problems.add("the backlog for cell %d does not list its oldest messages", i)
		}
		if rest := unsettled[len(listed):]; len(rest) > 0 && rest[0].ID.Less(lowWater) {
			a.Problems.add("message %v is beneath the outbox's low-water mark, %v, and in no backlog", rest[0].ID, lowWater)
		}
	}
	t.scan(state, tableDebt.key(nil), tableDebt.end(), func(key, value []byte) bool {
		var debt int64
		t.decode(key, value, func(k *codec.Coder) { codec.Int(k, &debt) })
		debts[string(key[1:])] -= debt
		return true
	})
	for _, id := range slices.Sorted(maps.Keys(debts)) {
		if debts[id] != 0 {
			a.Problems.add("the debt of account %q does not match the backlogs", id)
		}
	}
}
