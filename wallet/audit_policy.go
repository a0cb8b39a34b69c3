package wallet

import (
	"maps"
	"math"
	"slices"

	"github.com/ferrowise/cellgate/kv/record"
)

// checkPolicies checks that each ledger's changes lead to its policy.
func (a *auditor) checkPolicies() {
	for id, acct := range a.accounts {
		if (acct.policyChanges != 0 || acct.policy != Policy{}) && a.policies[id] == nil {
			a.policies[id] = []account{}
		}
	}
	for _, id := range slices.Sorted(maps.Keys(a.policies)) {
		last, sound := account{}, true
		for _, next := range a.policies[id] {
			sound = sound && next.policyChanges == last.policyChanges+1 && next.version >= last.version
			last = next
		}
		if now := a.accounts[id]; !sound || now.policy != last.policy || now.policyChanges != last.policyChanges {
			a.Problem("the changes of policy of account %q do not lead to its policy", id)
		}
	}
}

// countedDay is a dayHead with its spends.
type countedDay struct {
	dayHead
	spends []spend
}

// readDays checks that each day has all its spends, in order, and its timer.
func (a *auditor) readDays() {
	t := &a.tables
	t.ScanTable(tableDay, func(key, value []byte) {
		id, rest := splitKey(key)
		d := slot(a.days, string(id))
		n, _ := record.Ascending.Cut(rest)
		if n == 0 {
			t.Decode(key, value, d.code)
			a.timers += member(string(id), sweepKey, uint64(d.sweep))
			return
		}
		var s spend
		t.Decode(key, value, s.code)
		i := len(d.spends)
		if n != d.first+uint64(i) || i > 0 && (s.version <= d.spends[i-1].version || s.time < d.spends[i-1].time) {
			a.Problem("the debits that account %q has counted are out of order", id)
		}
		d.spends = append(d.spends, s)
	})
	for _, id := range slices.Sorted(maps.Keys(a.days)) {
		if d := a.days[id]; d.first+uint64(len(d.spends)) != d.next || d.live < d.first || d.live > d.next {
			a.Problem("account %q has lost some of the debits that it has counted", id)
		}
	}
}

// counted returns the amount that was counted for an entry, and whether there is one.
func (d *countedDay) counted(version uint64) (Money, bool) {
	i, found := slices.BinarySearchFunc(d.spends, version, func(s spend, v uint64) int { return int(s.version - v) })
	switch {
	case !found:
		return Money{}, false
	case i+1 < len(d.spends):
		return d.spends[i+1].before.Sub(d.spends[i].before), true
	}
	return d.total.Sub(d.spends[i].before), true
}

// limitAudit checks a ledger's entries against its policies, from the newest down.
type limitAudit struct {
	// policies has the changes that came before the entry which was read last.
	policies []account
	// spent adds up the debits so far, and windows has those of them whose 24 hours reach further back.
	spent   Money
	windows []window
}

// window is the 24 hours that end with a debit which a daily limit has let pass.
type window struct {
	version uint64
	from    int64
	// ceiling is the most that limitAudit.spent may be once they are read.
	ceiling Money
}

func (g *ledgerAudit) beginLimits() {
	g.limits = limitAudit{policies: g.policies[g.id], windows: g.limits.windows[:0]}
}

// policyAt returns the policy under which the ledger got an entry.
func (g *ledgerAudit) policyAt(version uint64) Policy {
	for p := &g.limits.policies; len(*p) > 0; *p = (*p)[:len(*p)-1] {
		if last := &(*p)[len(*p)-1]; last.version < version {
			return last.policy
		}
	}
	return Policy{}
}

// judged reports whether an entry is a debit that had to pass mayDebit as it was made.
func (l *line) judged() bool { return l.spends() && !l.Force && l.Hold == "" && !isPromised(l.Key) }

func (g *ledgerAudit) withinCredit(l *line) bool {
	return l.Balance >= 0 || !l.judged() || l.Balance >= -g.policyAt(l.Version).CreditLimit
}

// noteSpend adds an entry to the windows that it falls in, and reports whether its ledger's day has it as it should.
// A run of entries that stops short of a window's start checks what it has.
func (g *ledgerAudit) noteSpend(l *line) bool {
	if g.next.policyChanges == 0 {
		return true
	}
	limits := &g.limits
	if l.UnixMicro > g.next.unixMicro { // The time fell after it.
		g.closeWindows(math.MinInt64)
	}
	g.closeWindows(l.UnixMicro)
	if !l.spends() {
		return true
	}
	p := g.policyAt(l.Version)
	if p.Limited && l.judged() {
		limits.windows = append(limits.windows, window{l.Version, l.UnixMicro - dayMicros, limits.spent.Add(MoneyOf(p.DailyLimit))})
	}
	limits.spent.note(-l.Amount)
	d := g.days[g.id]
	if d == nil {
		return true
	}
	amount, found := d.counted(l.Version)
	swept := len(d.spends) == 0 || l.Version < d.spends[0].version
	return found && amount == MoneyOf(-l.Amount) || !found && (swept || !p.Limited)
}

// closeWindows checks those that an entry with this time lies before.
func (g *ledgerAudit) closeWindows(unixMicro int64) {
	for w := &g.limits.windows; len(*w) > 0 && (*w)[0].from >= unixMicro; *w = (*w)[1:] {
		if (*w)[0].ceiling.Sub(g.limits.spent).Sign() < 0 {
			g.Problem("entry %d of account %q passes its daily limit", (*w)[0].version, g.id)
		}
	}
}
