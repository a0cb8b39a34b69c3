package wallet

import (
	"cmp"
	"slices"
)

// pocket checks a pocket's row against its account's, which a scan has come to first.
func (a *auditor) pocket(owner, name string, p *account) {
	a.pockets += member(owner, name)
	if acct := a.accounts[owner]; acct.status != p.status || acct.statusChanges != p.statusChanges {
		a.Problem("pocket %q has another status than its account %q", name, owner)
	}
}

// checkPockets checks that the accounts list just those that there are.
func (a *auditor) checkPockets() {
	t := &a.tables
	t.ScanTable(tablePockets, func(key, value []byte) {
		var names pocketNames
		t.Decode(key, value, names.code)
		for _, name := range names {
			a.pockets -= member(string(key[1:]), name)
		}
	})
	if a.pockets != 0 {
		a.Problem("the lists of pockets do not match the pockets")
	}
}

// changesOfStatus returns a ledger's, in order. A pocket was empty at those of its account that came before it.
func (a *auditor) changesOfStatus(id string) []account {
	own, owner := a.statuses[id], ownerOf(id)
	if owner == id {
		return own
	}
	all := a.statuses[owner]
	before := slices.Clone(all[:max(len(all)-len(own), 0)])
	for i := range before {
		before[i].version = 0
	}
	return append(before, own...)
}

// countMove matches one side of a move with the other. Each side of one between currencies is booked in its own.
func (g *ledgerAudit) countMove(l *line, sums *Sums) {
	if l.Kind == KindMoveOut {
		g.moves += member(g.id+"\x00"+l.Counterparty, l.Key, uint64(cmp.Or(l.ToAmount, -l.Amount)), uint64(l.ToAmount))
	} else {
		g.moves -= member(l.Counterparty+"\x00"+g.id, l.Key, uint64(l.Amount), uint64(l.ToAmount))
	}
	switch {
	case ownerOf(l.Counterparty) != ownerOf(g.id):
		g.Problem("entry %d of account %q is a move with another account", l.Version, g.id)
	case l.ToAmount == 0:
	case l.Kind == KindMoveOut:
		sums.Out.note(-l.Amount)
		sums.Sold.note(-l.Amount)
	default:
		sums.In.note(l.Amount)
		sums.Bought.note(l.Amount)
	}
}
