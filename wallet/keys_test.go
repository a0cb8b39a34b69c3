package wallet

import (
	"errors"
	"fmt"
	"maps"
	"testing"

	"github.com/ferrowise/cellgate"

	"github.com/ferrowise/cellgate/kv"
)

func ifVersion(c Command, version uint64) Command {
	c.IfVersion = &version
	return c
}

func lookUp(id, key string) Command { return Command{Op: OpKeyStatus, Account: id, Key: key} }
func cancel(id, key string) Command { return Command{Op: OpCancel, Account: id, Key: key} }

func TestCancelReportsAResultAndChangesNothing(t *testing.T) {
	a, b := newHome(t, 1), newHome(t, 2)
	ann, bob := a.fund(0, 100), b.fund(0, 0)
	want := map[string]Result{
		"d": {Entry: a.do(deposit(ann, "d", 5), OK).Entry},
		"t": {Entry: a.do(transfer(ann, "t", b.name(1), 7), OK).Entry},
		"w": {Recorded: a.do(withdraw(ann, "w", 500), InsufficientFunds).Code},
		"v": {Recorded: a.do(ifVersion(transfer(ann, "v", bob, 1), 1), PreconditionFailed).Code},
	}
	a.deliver(b) // The transfer is returned, and its key still gives the debit.
	before := maps.Clone(a.applied)
	for key, r := range want {
		for _, c := range []Command{lookUp(ann, key), cancel(ann, key)} {
			r.Op = c.Op
			equal(t, a.do(c, OK), r)
		}
	}
	equal(t, a.applied, before)
	balanced(a, b)
}

func TestCancelledKeyIsNeverApplied(t *testing.T) {
	h := newHome(t, 1)
	ann := h.name(0)
	h.do(lookUp(ann, "k"), KeyUnused)
	equal(t, h.do(cancel(ann, "k"), OK).Recorded, KeyCancelled)
	h.do(deposit(ann, "k", 1), KeyCancelled)
	h.do(Command{Op: OpAccount, Account: ann}, AccountNotFound)

	h.fund(0, 100)
	h.failOver()
	for _, c := range []Command{deposit(ann, "k", 1), withdraw(ann, "k", 2), ifVersion(transfer(ann, "k", "bob", 3), 1)} {
		h.do(c, KeyCancelled)
		equal(t, h.result(h.Execute(h.end, h.stamp(), Inquiry(c.Encode(nil)))).Code, KeyUnused)
	}
	equal(t, h.do(lookUp(ann, "k"), OK).Recorded, KeyCancelled)
	equal(t, h.do(cancel(ann, "k"), OK).Recorded, KeyCancelled)
	equal(t, h.balance(ann), 100)
	h.do(deposit(h.fund(1, 0), "k", 1), OK)
	balanced(h)
}

// A write that is in the log and not yet committed may still be, so a cancel
// behind it must report it, while a lookup must not.
func TestCancelFollowsTheLogAndALookupTheAppliedState(t *testing.T) {
	h := newHome(t, 1)
	ann := h.fund(0, 100)
	paid := h.start(withdraw(ann, "k", 1))
	equal(t, h.start(lookUp(ann, "k")).Code, KeyUnused)
	equal(t, h.start(cancel(ann, "k")), Result{Op: OpCancel, Entry: paid.Entry})
	h.failOver()
	equal(t, h.do(cancel(ann, "k"), OK).Recorded, KeyCancelled)
}

func TestIfVersion(t *testing.T) {
	h := newHome(t, 1)
	ann := h.fund(0, 100)
	h.do(ifVersion(deposit(h.name(1), "a", 1), 0), AccountNotFound)
	h.do(ifVersion(withdraw(ann, "early", 1), 2), PreconditionFailed)
	h.do(ifVersion(withdraw(ann, "both", 500), 0), PreconditionFailed)
	first := h.start(ifVersion(withdraw(ann, "a", 1), 1))
	equal(t, first.Code, OK)
	h.do(ifVersion(withdraw(ann, "rival", 1), 1), PreconditionFailed)

	// The account is at version 2 now, and each key keeps its first result.
	equal(t, h.do(ifVersion(withdraw(ann, "a", 1), 1), OK).Entry, first.Entry)
	equal(t, h.do(ifVersion(withdraw(ann, "early", 1), 2), PreconditionFailed).Replayed, true)
	h.do(withdraw(ann, "early", 1), PreconditionFailed)
	h.do(withdraw(ann, "early", 2), KeyReused)
	equal(t, h.balance(ann), 99)
}

// twoLayers has the top of a ledger among its newer changes.
type twoLayers struct {
	kv.Memory
	newer kv.Memory
}

func (s twoLayers) GetNewer(key []byte) []byte { return s.newer[string(key)] }

func (s twoLayers) ScanOlder(from, to []byte, visit func(key, value []byte) bool) error {
	return s.Scan(from, to, visit)
}

func TestPageWithAGapIsNotServed(t *testing.T) {
	const entries = 5
	h := newHome(t, 1)
	ann := h.fund(0, 0)
	for i := range entries {
		h.do(deposit(ann, fmt.Sprint(i), 1), OK)
	}
	for lost := uint64(1); lost <= entries; lost++ {
		state := maps.Clone(h.applied)
		state.Delete(ledgerKey(nil, ann, lost))
		layered := twoLayers{maps.Clone(state), kv.Memory{}}
		for _, version := range []uint64{entries, entries - 1} {
			key := string(ledgerKey(nil, ann, version))
			layered.newer[key] = state[key]
			if version > lost {
				delete(layered.Memory, key)
			}
		}
		for top := uint64(1); top <= entries; top++ {
			for limit := 1; limit <= entries+1; limit++ {
				page := Command{Op: OpEntries, Account: ann, Limit: limit, Before: top + 1}
				hasGap := lost <= top && int(top-lost) < limit
				for _, reader := range []kv.Reader{state, layered} {
					if _, err := h.Query(reader, page.Encode(nil)); errors.Is(err, cellgate.ErrMachine) != hasGap {
						t.Errorf("without entry %d, %d entries from version %d of %T gave the error %v", lost, limit, top, reader, err)
					}
				}
			}
		}
	}
}
