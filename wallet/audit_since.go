package wallet

import (
	"maps"
	"slices"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/kv"
)

// An audit can go on from a checkpoint, which has what the rows before it add up to. Its scans then see only some
// of the append-only rows. An account's entries come in runs, each checked as usual. That the runs fit together,
// from nothing up to the account, is one more match. The few rules that reach back further look their rows up.

// checkpointVersion changes with the layout or the rules, so that everything is read again.
const checkpointVersion = 3

// Checkpoint is what AuditSince needs to know of the rows before it. It passes through JSON, and serves only one call.
type Checkpoint struct {
	Version int
	// Totals leaves out what the hot tables add.
	Totals             Totals
	Matches            []match
	Statuses, Policies map[string][][]byte
	Awaited            map[match]bool
}

func (a *auditor) lastingMatches() []*match {
	return []*match{&a.keys, &a.returns, &a.refunds, &a.holds, &a.captures, &a.runs, &a.payments, &a.references, &a.moves}
}

// NextCheckpoint is like AuditSince, and returns what that needs to go on after these rows. It returns nil if it
// finds a problem, or if one of their transfers is not yet settled.
func NextCheckpoint(regions cellgate.Regions, id cellgate.Cell, earlier *Checkpoint, state kv.Reader) (*Checkpoint, error) {
	a := resumeAudit(regions, id, earlier, state)
	if a == nil {
		return nil, nil
	}
	a.readAccountsAndKeys()
	unsettled := len(a.outbox)
	a.readHistory()
	if err := a.err(); err != nil || len(a.Problems) > 0 || len(a.outbox) < unsettled {
		return nil, err
	}
	c := &Checkpoint{Version: checkpointVersion, Totals: a.Totals, Awaited: a.awaited, Statuses: a.encodeChanges(a.statuses), Policies: a.encodeChanges(a.policies)}
	for _, sums := range a.Currencies {
		sums.Sums = Sums{Entries: sums.Entries, In: sums.In, Out: sums.Out, Bought: sums.Bought, Sold: sums.Sold}
	}
	for _, out := range a.Sent {
		for _, q := range out.queues {
			q.Unsettled = nil
		}
	}
	for _, in := range a.Received {
		*in = Inflow{Credited: in.Credited, Rejected: in.Rejected}
	}
	for _, m := range a.lastingMatches() {
		c.Matches = append(c.Matches, *m)
	}
	return c, nil
}

func (a *auditor) encodeChanges(of map[string][]account) map[string][][]byte {
	encoded := map[string][][]byte{}
	for id, changes := range of {
		for _, change := range changes {
			encoded[id] = append(encoded[id], slices.Clone(a.tables.Encode(change.code)))
		}
	}
	return encoded
}

// decodeChanges reports whether it could read them all.
func (a *auditor) decodeChanges(encoded map[string][][]byte, into map[string][]account) bool {
	for id, changes := range encoded {
		into[id] = make([]account, len(changes))
		for i, change := range changes {
			if !a.tables.Parse(change, into[id][i].code) {
				return false
			}
		}
	}
	return true
}

// AuditSince is like AuditIn, for a state whose scans leave out the rows of a Checkpoint, which may be nil. Its lookups see them.
// A problem that it finds may be only that the checkpoint does not fit.
func AuditSince(regions cellgate.Regions, id cellgate.Cell, earlier *Checkpoint, state kv.Reader) (Totals, error) {
	a := resumeAudit(regions, id, earlier, state)
	if a == nil {
		return Totals{Cell: id, Problems: Problems{"the checkpoint is malformed or of another version"}}, nil
	}
	totals, err := a.readAll(state)
	for _, changes := range []map[string][]account{a.statuses, a.policies} {
		for id := range changes {
			delete(a.awaited, member(id, "", a.accounts[id].version+1))
		}
	}
	if len(a.awaited) > 0 {
		totals.Problems.add("a change of status or policy comes after entries that should follow it")
	}
	return totals, err
}

// resumeAudit returns nil if it cannot use the checkpoint.
func resumeAudit(regions cellgate.Regions, id cellgate.Cell, c *Checkpoint, state kv.Reader) *auditor {
	a := newAuditor(regions, id, state)
	a.older = new(tables)
	a.older.Reading(state)
	a.recent.Reading(recentRows{state})
	if c == nil {
		return a
	}
	matches := a.lastingMatches()
	if c.Version != checkpointVersion || len(c.Matches) != len(matches) {
		return nil
	}
	a.Totals, a.awaited = c.Totals, c.Awaited
	for i, m := range matches {
		*m = c.Matches[i]
	}
	if !a.decodeChanges(c.Statuses, a.statuses) || !a.decodeChanges(c.Policies, a.policies) {
		return nil
	}
	return a
}

// standing is an account as one of its entries left it. One with no entries counts for nothing.
func standing(id string, a account) match {
	if a.version == 0 && a.balance == 0 {
		return 0
	}
	return member(id, a.currency, a.version, uint64(a.balance))
}

// beginRun takes the newest entry of a run for granted. A newer run, or the account, must lead to it.
func (g *ledgerAudit) beginRun(l *line) {
	g.next.version, g.next.balance = l.Version, l.Balance
	g.runs += standing(g.id, g.next)
}

// endRun checks the older entries that the run's own refer to.
func (g *ledgerAudit) endRun() {
	g.runs -= standing(g.id, g.next)
	if g.next.version > 0 {
		// Most accounts ask this, so the date of a cold entry is left to an audit that reads it anyway.
		before := line{Entry: Entry{Version: g.next.version}}
		if g.recent.Get(ledgerKey(g.recent.Key, g.id, before.Version), before.code) && !g.next.mayFollow(&before) {
			g.Problem("entry %d of account %q does not lead to what follows it", before.Version, g.id)
		}
	}
	sound := g.newer.Kind != KindTransferOut || g.newer.FeeOf == 0
	for _, version := range slices.Collect(maps.Keys(g.undone)) {
		debit, found := g.olderLine(version)
		sound = sound && found && debit.Kind == KindTransferOut && g.noteReturn(&debit)
	}
	for version, paid := range g.refunded {
		credit, found := g.olderLine(version)
		sound = sound && found && credit.Kind == KindTransferIn && paid.to == credit.Counterparty &&
			g.older.refunds(g.id, version).total <= credit.Amount
	}
	if !sound {
		g.Problem("account %q has a fee, a return or a refund that does not fit its earlier entries", g.id)
	}
	clear(g.undone)
	clear(g.refunded)
}

func (g *ledgerAudit) olderLine(version uint64) (l line, found bool) {
	found = g.older.Get(ledgerKey(g.older.Key, g.id, version), l.code)
	l.Version = version
	return l, found
}

// refundsBefore returns the row of tableRefunded before one, or none.
func (a *auditor) refundsBefore(r refunds) refunds {
	r.rows--
	if !a.older.Get(refundedKey(a.older.Key, r.id, r.credit, r.rows), r.code) {
		return refunds{}
	}
	return r
}

// recentRows is a state whose lookups may miss cold entries.
type recentRows struct{ kv.Reader }

func (r recentRows) Get(key []byte) ([]byte, error) {
	if tiered, ok := r.Reader.(kv.Tiered); ok {
		return tiered.GetRecent(key)
	}
	return r.Reader.Get(key)
}
