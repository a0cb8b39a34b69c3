package check

import (
	"cmp"
	"slices"

	"github.com/ferrowise/cellgate/internal/tools/history"
)

// maxBalance is the API's limit on a balance.
const maxBalance = 1<<53 - 1

// write is all that is known about one key.
type write struct {
	// first is the first attempt, which says what was asked.
	first *history.Attempt
	// earliest is the index of the first attempt that may have taken effect, or -1.
	earliest int
	// result is the first answer that decided the write.
	result *history.Attempt
	// cancel is the first cancel that may have taken effect, and known the first
	// answer of any kind to arrive with the key's result.
	cancel, known *history.Attempt
	// original says that an answer so far was not marked as a replay.
	original bool
	// entry and refund are what the ledger has under the key.
	entry, refund *history.Entry
}

// mayAnswer reports whether an attempt that was sent after the result's is rightly marked, or not, as a replay.
// Only one that overlaps it, as the Go client's hedge does, can have been applied first.
func (w *write) mayAnswer(at *history.Attempt) bool {
	return at.Replayed || !w.original && at.Sent < w.result.Received
}

// gatherWrites groups the attempts by key, and checks that their answers agree.
func (a *account) gatherWrites() (writes map[history.Key]*write) {
	for i, at := range a.attempts {
		if writes == nil && !at.Op.Reads() {
			writes = map[history.Key]*write{}
		}
		if !at.Op.Writes() {
			continue
		}
		w := writes[at.Key]
		if w == nil {
			w = &write{first: at, earliest: -1}
			writes[at.Key] = w
		}
		if at.Code.Served() && (at.Code == history.KeyReused) != (at.Purpose == history.Reuse) {
			a.violate(SameResult, "%s, and its key was first used by %s", a.describe(at), a.describe(w.first))
		}
		if at.Purpose == history.Reuse {
			continue
		}
		if w.earliest < 0 && (at.Code.Decided() || at.Code.Unknown()) {
			w.earliest = i
		}
		switch {
		case !at.Code.Decided():
		case w.result == nil:
			w.result, w.known = at, at
		case at.Code != w.result.Code || at.Digest != w.result.Digest || at.Code != history.KeyCancelled && !w.mayAnswer(at):
			a.violate(SameResult, "%s (replayed: %t) does not replay %s", a.describe(at), at.Replayed, a.describe(w.result))
		}
		w.original = w.original || at.Code.Decided() && !at.Replayed
	}
	return writes
}

// checkKeyAnswers holds the lookups and cancels to their keys' results, or takes
// the result from them. They may overlap the write's attempts, but come from the
// same client, so their times compare exactly.
func (a *account) checkKeyAnswers(writes map[history.Key]*write) {
	for _, at := range a.attempts {
		if !at.Op.OfKey() {
			continue
		}
		w := writes[at.Key]
		if w == nil {
			w = &write{first: at, earliest: -1}
			writes[at.Key] = w
		}
		if w.cancel == nil && at.Op == history.Cancel && (at.Code.Decided() || at.Code.Unknown()) {
			w.cancel = at
		}
		if at.Code == history.KeyNotFound && w.known != nil && w.known.Received < at.Sent {
			a.violate(ReadsSeeWrites, "%s was sent after %s", a.describe(at), a.describe(w.known))
		}
		if !at.Code.Decided() {
			continue
		}
		if w.known == nil || at.Received < w.known.Received {
			w.known = at
		}
		w.result = cmp.Or(w.result, at)
		if at.Code != w.result.Code || at.Digest != w.result.Digest {
			a.violate(SameResult, "%s contradicts %s", a.describe(at), a.describe(w.result))
		}
	}
}

var entryKinds = [...]history.Kind{
	history.Deposit: history.KindDeposit, history.Withdraw: history.KindWithdrawal, history.Transfer: history.KindTransferOut,
}

// asked reports whether an entry is the one that a request asks for.
func asked(r history.Request, e *history.Entry) bool {
	return r.Op.Writes() && e.Kind == entryKinds[r.Op] && max(e.Amount, -e.Amount) == r.Amount && e.Counterparty == r.Other
}

// entriesOfRun returns the part of the ledger that was written during the run:
// whatever has one of its keys, or is newer than a version that it saw.
func (a *account) entriesOfRun() []history.Entry {
	first := slices.IndexFunc(a.ledger, func(e history.Entry) bool { return e.Key != 0 })
	if first < 0 {
		first = len(a.ledger)
	}
	for _, at := range a.attempts {
		for at.Code == history.OK && first > 0 && a.ledger[first-1].Version > at.Version {
			first--
		}
	}
	return a.ledger[first:]
}

// checkEntries finds the request behind each of the run's entries.
func (a *account) checkEntries(writes map[history.Key]*write) {
	entries := a.entriesOfRun()
	a.books.count(a.ledger, entries)
	for i := range entries {
		e, w := &entries[i], writes[entries[i].Key]
		switch {
		case e.Kind == history.KindTransferIn:
			a.checkCredit(e)
		case e.Kind == history.KindTransferReturn:
			a.checkRefund(w, e)
		case w == nil || !asked(w.first.Request, e):
			a.violate(NothingInvented, "%s has %s, which nobody sent", a.id, a.show(*e))
		case w.entry != nil:
			a.violate(WriteOnce, "%s has both %s and %s", a.id, a.show(*w.entry), a.show(*e))
		default:
			w.entry = e
		}
	}
}

// checkOutcome compares what a key's caller was told with what the ledger has.
func (a *account) checkOutcome(w *write) {
	acknowledged := w.result != nil && w.result.Code == history.OK
	switch {
	case acknowledged && w.entry == nil:
		a.violate(WriteKept, "%s is not in the ledger", a.describe(w.result))
	case acknowledged && w.result.Digest != history.Fold(0, *w.entry):
		a.violate(WriteKept, "%s has changed to %s", a.describe(w.result), a.show(*w.entry))
	case w.entry != nil && w.earliest < 0:
		a.violate(RefusalFinal, "%s was never let in, yet the ledger has %s", a.describe(w.first), a.show(*w.entry))
	case w.entry != nil && w.result != nil && !acknowledged:
		a.violate(RefusalFinal, "%s, yet the ledger has %s", a.describe(w.result), a.show(*w.entry))
	case w.entry != nil:
		if lowerBound := a.lowerBound[w.earliest]; lowerBound != nil && w.entry.Version <= lowerBound.Version {
			a.violate(WritesInOrder, "%s made %s, but was sent after %s",
				a.describe(a.attempts[w.earliest]), a.show(*w.entry), a.describe(lowerBound))
		}
	case w.result == nil:
	case w.result.Code == history.KeyCancelled:
		if w.cancel == nil || w.cancel.Sent > w.known.Received {
			a.violate(FairDecline, "%s, but no cancel had been let in", a.describe(w.known))
		}
	case w.earliest < 0:
		a.violate(RefusalFinal, "%s, but %s was never let in", a.describe(w.result), a.describe(w.first))
	case !a.fairDecline(w):
		a.violate(FairDecline, "%s, but no balance of that time calls for it", a.describe(w.result))
	}
	if w.entry != nil && w.first.Op == history.Transfer {
		a.checkDebit(w)
	}
}

// fairDecline looks for a balance that explains a decline, from the version
// known before the write was sent to the first one read after its answer.
func (a *account) fairDecline(w *write) bool {
	if len(a.ledger) == 0 {
		return w.result.Code == history.InsufficientFunds && w.first.Op != history.Deposit
	}
	from, to := a.ledger[0].Version, a.ledger[len(a.ledger)-1].Version
	if a.ledger[0].Key != 0 {
		from = 0 // The run made the account's first entry.
	}
	if lowerBound := a.lowerBound[w.earliest]; lowerBound != nil {
		from = max(from, lowerBound.Version)
	}
	for _, later := range a.attempts[w.earliest:] {
		if later.Code == history.OK && later.Op.Reads() && later.Sent > w.result.Received+a.skew {
			to = min(to, later.Version)
			break
		}
	}
	for version := from; version <= to; version++ {
		e, _ := a.entry(version)
		short := w.first.Op != history.Deposit && e.Balance < w.first.Amount
		// Pending debits count toward the limit, and cannot be seen from here.
		full := w.first.Op == history.Deposit && e.Balance > maxBalance/2
		if short && w.result.Code == history.InsufficientFunds || full && w.result.Code == history.BalanceLimit {
			return true
		}
	}
	return false
}
