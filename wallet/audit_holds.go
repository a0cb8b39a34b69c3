package wallet

import (
	"maps"
	"slices"
	"time"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/kv"
)

// readHolds checks that each account's held is the sum of its open holds.
func (a *auditor) readHolds(state kv.Reader) {
	t, unexplained := &a.tables, map[string]int64{}
	for id, acct := range a.accounts {
		if acct.held != acct.paying {
			unexplained[id] = acct.held - acct.paying
		}
	}
	t.ScanTable(tableHolds, func(key, value []byte) {
		var open openHolds
		t.Decode(key, value, open.code)
		id := string(key[1:])
		for _, h := range open {
			unexplained[id] -= h.rest()
			a.captures -= member(id, h.key) * match(h.captured)
			a.holds -= member(id, h.key, uint64(h.amount))
			a.timers += member(id, h.key, uint64(h.deadline))
		}
	})
	for _, id := range slices.Sorted(maps.Keys(unexplained)) {
		if unexplained[id] != 0 {
			a.Problem("what account %q holds is not the sum of its open holds", id)
		}
	}
	t.Fail(nil, cellgate.ScanTimers(state, func(due time.Duration, name []byte) bool {
		id, key := splitTimerName(name)
		a.timers -= member(id, key, uint64(due))
		return true
	}))
}

// holdEnd checks that a hold did not end early, and was not captured late.
func (a *auditor) holdEnd(key, value []byte) {
	var e holdEnd
	a.tables.Decode(key, value, e.code)
	id, name := splitKey(key)
	a.holds -= member(string(id), string(name), uint64(e.amount))
	a.captures -= member(string(id), string(name)) * match(e.captured)
	switch {
	case (e.status == HoldExpired) != (e.age >= e.deadline):
		a.Problem("hold %q of account %q was %v at the age of %v, and its deadline was %v", name, id, e.status, e.age, e.deadline)
	case e.captured > e.amount:
		a.Problem("hold %q of account %q was captured for more than it held", name, id)
	}
}
