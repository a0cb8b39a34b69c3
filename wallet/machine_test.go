package wallet

import (
	"errors"
	"maps"
	"reflect"
	"strconv"
	"strings"
	"testing"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/kv"
)

func TestOpenIsCreatedOnlyForItsOwnResend(t *testing.T) {
	h := newHome(t, 1)
	open := func(nonce string) Result { return h.do(Command{Op: OpOpen, Account: h.name(0), Key: nonce}, OK) }
	equal(t, open("\x00first"), Result{Op: OpOpen, Created: true})
	h.do(deposit(h.name(0), "k", 5), OK)
	equal(t, open("\x00first"), Result{Op: OpOpen, Created: true})
	equal(t, open("second"), Result{Op: OpOpen, Ledger: Ledger{Balance: 5, Version: 1}})
	equal(t, open("").Created, false)
}

func TestKeyGivesItsFirstResultForEver(t *testing.T) {
	h := newHome(t, 1)
	ann, bob := h.fund(0, 0), h.fund(1, 0)
	h.do(withdraw(ann, "declined", 7), InsufficientFunds)
	first := h.do(deposit(ann, "paid", 10), OK)
	equal(t, first.Entry, Entry{Version: 1, Kind: KindDeposit, Amount: 10, Balance: 10, Key: "paid", UnixMicro: h.at.UnixMicro})
	equal(t, first.Replayed, false)
	h.do(withdraw(ann, "later", 1), OK)
	h.failOver()

	first.Replayed = true
	equal(t, h.do(deposit(ann, "paid", 10), OK), first)
	equal(t, h.do(withdraw(ann, "declined", 7), InsufficientFunds).Replayed, true)
	h.do(transfer(ann, "sent", bob, 2), OK)
	for _, other := range []Command{
		deposit(ann, "paid", 11), withdraw(ann, "paid", 10), withdraw(ann, "declined", 6), transfer(ann, "declined", bob, 7),
		transfer(ann, "sent", "someone else", 2), withdraw(ann, "sent", 2),
	} {
		equal(t, h.do(other, KeyReused).Replayed, false)
	}
	equal(t, h.balance(ann), 7)

	// Neither another account's key nor a credit's is used up.
	equal(t, h.do(deposit(bob, "paid", 10), OK).Replayed, false)
	equal(t, h.do(deposit(bob, "sent", 2), OK).Replayed, false)
	balanced(h)
}

func TestMissingAccountLeavesTheKeyUnused(t *testing.T) {
	h := newHome(t, 1)
	ann := h.name(0)
	for _, c := range []Command{
		deposit(ann, "k", 1), withdraw(ann, "k", 1), transfer(ann, "k", "bob", 1), {Op: OpAccount, Account: ann},
		{Op: OpEntries, Account: ann, Limit: 1}, {Op: OpEntries, Account: ann, Limit: 1, Before: 1}, {Op: OpTransferStatus, Account: ann, Key: "k"},
	} {
		h.do(c, AccountNotFound)
	}
	equal(t, len(h.applied), 0)
	h.fund(0, 0)
	h.do(deposit(ann, "k", 3), OK)
}

func TestInquiryChangesNothing(t *testing.T) {
	h := newHome(t, 1)
	ann := h.fund(0, 0)
	c := deposit(ann, "k", 3)
	inquire := func() Result { return h.result(h.Execute(h.end, h.stamp(), Inquiry(c.Encode(nil)))) }
	equal(t, inquire().Code, KeyUnused)
	equal(t, KeyUnused.Final(), false)
	first := h.do(c, OK)
	equal(t, first.Replayed, false)
	equal(t, inquire().Entry, first.Entry)
	c.Amount++
	equal(t, inquire().Code, KeyUnused) // A gateway would pass KeyReused off as an answer of the old epoch.
	equal(t, h.balance(ann), 3)
}

func TestBalanceStaysWithinItsLimits(t *testing.T) {
	h := newHome(t, 1)
	rich, poor := h.fund(0, MaxBalance-MaxAmount), h.fund(1, 5)
	h.do(deposit(rich, "a", MaxAmount), OK)
	h.do(deposit(rich, "b", 1), BalanceLimit)
	h.do(withdraw(rich, "c", 1), OK)
	equal(t, h.do(deposit(rich, "b", 1), BalanceLimit).Replayed, true)
	h.do(withdraw(poor, "a", 6), InsufficientFunds)
	equal(t, h.do(withdraw(poor, "b", 5), OK).Entry.Amount, -5)
	equal(t, h.balance(poor), 0)
}

func TestPagesOfALedger(t *testing.T) {
	h := newHome(t, 1)
	ann, empty := h.fund(0, 0), h.fund(1, 0)
	// An id that begins with ann's must not leak into her pages.
	for i := 0; h.start(Command{Op: OpImport, Accounts: []Opening{{ID: ann + strconv.Itoa(i), Balance: 9}}}).Code != OK; i++ {
	}
	for i := range 1300 {
		h.start(deposit(ann, strconv.Itoa(i), 1))
	}
	h.commit()
	for _, c := range []struct {
		before, first uint64
		limit, count  int
	}{{0, 1300, 20, 20}, {0, 1300, 1000, 1000}, {1 << 63, 1300, 1, 1}, {260, 259, 10, 10}, {4, 3, 20, 3}, {1, 0, 20, 0}} {
		page := h.do(Command{Op: OpEntries, Account: ann, Limit: c.limit, Before: c.before}, OK).Entries
		equal(t, len(page), c.count)
		for i, e := range page {
			equal(t, e.Version, c.first-uint64(i))
			equal(t, e.Key, strconv.Itoa(int(e.Version)-1))
		}
	}
	equal(t, len(h.do(Command{Op: OpEntries, Account: empty, Limit: 20}, OK).Entries), 0)
}

func TestEntryTimeNeverFalls(t *testing.T) {
	h := newHome(t, 1)
	ann := h.fund(0, 0)
	h.at.UnixMicro = 1000
	first := h.do(deposit(ann, "a", 1), OK).Entry
	h.at.UnixMicro = -1000
	equal(t, h.do(deposit(ann, "b", 1), OK).Entry.UnixMicro, first.UnixMicro)
}

func TestImportNeverChangesAnAccount(t *testing.T) {
	h := newHome(t, 1)
	ann, bob, cat := h.name(0), h.name(1), h.name(2)
	run := func(accounts ...Opening) Imported {
		return h.do(Command{Op: OpImport, Accounts: accounts}, OK).Imported
	}
	equal(t, run(Opening{ID: ann, Balance: 50}, Opening{ID: bob, Balance: 0}, Opening{ID: ann, Balance: 50}), Imported{Opened: 2, Existing: 1})
	equal(t, h.do(Command{Op: OpAccount, Account: bob}, OK).Version, 0)
	equal(t, h.do(Command{Op: OpEntries, Account: ann, Limit: 9}, OK).Entries,
		[]Entry{{Version: 1, Kind: KindOpening, Amount: 50, Balance: 50, UnixMicro: 1}})
	h.do(withdraw(ann, "k", 20), OK)
	h.do(deposit(bob, "k", 7), OK)
	equal(t, run(Opening{ID: ann, Balance: 50}, Opening{ID: bob, Balance: 0}), Imported{Existing: 2})
	equal(t, run(Opening{ID: ann, Balance: 30}, Opening{ID: bob, Balance: 7}, Opening{ID: cat, Balance: 1}), Imported{Opened: 1, Conflicts: []Opening{{ID: ann, Balance: 50}, {ID: bob, Balance: 0}}})
	equal(t, balanced(h).Balances, MoneyOf(38))
}

func TestInvalidCommandsChangeNothing(t *testing.T) {
	h := newHome(t, 1)
	ann, foreign := h.fund(0, 9), newHome(t, 2).name(0)
	before := maps.Clone(h.end)
	for detail, c := range map[string]Command{
		"id must be 1 to 128":              deposit("", "k", 1),
		"id must be valid UTF-8":           deposit("\xff", "k", 1),
		"id must not contain control":      deposit("a\x00b", "k", 1),
		"Idempotency-Key must be 1 to 128": deposit(ann, strings.Repeat("é", 65), 1),
		"Idempotency-Key must not contain": deposit(ann, "k\u0085", 1),
		"key must not contain":             {Op: OpTransferStatus, Account: ann, Key: "\x7f"},
		"amount must":                      deposit(ann, "k", 0),
		"amount must be":                   withdraw(ann, "k", -1),
		"amount must be an":                deposit(ann, "k", MaxAmount+1),
		"to must not be the sending":       transfer(ann, "k", ann, 1),
		"to must be 1 to 128":              transfer(ann, "k", "", 1),
		"limit must":                       {Op: OpEntries, Account: ann},
		"limit must be":                    {Op: OpEntries, Account: ann, Limit: MaxPage + 1},
		"operation is not known":           {Op: 99, Account: ann},
		"the account belongs to another":   {Op: OpOpen, Account: foreign},
		"accounts must list":               {Op: OpImport},
		"accounts must all belong":         {Op: OpImport, Accounts: []Opening{{ID: h.name(1), Balance: 1}, {ID: foreign, Balance: 1}}},
		"accounts[1] balance must":         {Op: OpImport, Accounts: []Opening{{ID: h.name(1), Balance: 1}, {ID: h.name(2), Balance: MaxBalance + 1}}},
	} {
		if got := h.do(c, Invalid).Detail; !strings.HasPrefix(got, detail) {
			t.Errorf("detail is %q, want %q...", got, detail)
		}
	}
	write, read := deposit(ann, "k", 1), Command{Op: OpAccount, Account: ann}
	equal(t, h.result(h.Query(h.applied, write.Encode(nil))).Code, Invalid)
	equal(t, h.result(h.Execute(h.end, h.stamp(), read.Encode(nil))).Code, Invalid)
	equal(t, h.end, before)
	must(t, CheckName(strings.Repeat("é", 64)))
}

type brokenDisk struct{ kv.Memory }

var errDisk = errors.New("bad block")

func (brokenDisk) Get([]byte) ([]byte, error) { return nil, errDisk }

func TestUnreadableStateIsAnErrorAndNoAnswer(t *testing.T) {
	h := newHome(t, 1)
	ann := h.fund(0, 9)
	write, read := deposit(ann, "k", 1), Command{Op: OpAccount, Account: ann}
	_, err := h.Execute(brokenDisk{h.end}, h.stamp(), write.Encode(nil))
	equal(t, errors.Is(err, errDisk), true)
	equal(t, errors.Is(err, cellgate.ErrMachine), false)
	_, err = Open(h.id, brokenDisk{h.end})
	equal(t, errors.Is(err, errDisk), true)
	h.applied.Put(accountKey(nil, ann), []byte{1})
	_, err = h.Query(h.applied, read.Encode(nil))
	equal(t, errors.Is(err, codec.ErrMalformed) && errors.Is(err, cellgate.ErrMachine), true)
}

// layers is a kv.Layered whose older layer is an earlier state.
type layers struct {
	kv.Memory
	older kv.Memory
}

func (l layers) GetNewer(key []byte) []byte {
	if l.older[string(key)] != nil {
		return nil
	}
	return l.Memory[string(key)]
}

func (l layers) ScanOlder(from, to []byte, visit func(key, value []byte) bool) error {
	return l.older.Scan(from, to, visit)
}

func TestPagesAreTheSameWhereverTheLayersMeet(t *testing.T) {
	const entries = 6
	h := newHome(t, cellgate.CellOf("ann"))
	h.do(Command{Op: OpOpen, Account: "ann"}, OK)
	states := []kv.Memory{h.applied}
	for i := range entries {
		h.do(Command{Op: OpDeposit, Account: "ann", Key: strconv.Itoa(i), Amount: 1}, OK)
		states = append(states, h.applied)
	}
	// A restore loads the newest entries first, and writes follow it. So the older layer may lack those at both ends.
	for lacking := range 1 << entries {
		older := maps.Clone(h.applied)
		for version := range uint64(entries) {
			if lacking>>version&1 == 1 {
				older.Delete(ledgerKey(nil, "ann", version+1))
			}
		}
		states = append(states, older)
	}
	for before := range uint64(entries + 3) {
		for limit := 1; limit <= entries+1; limit++ {
			for _, after := range []*uint64{nil, new(uint64(0)), new(uint64(entries / 2))} {
				c := Command{Op: OpEntries, Account: "ann", Limit: limit, Before: before, After: after}
				want := h.start(c)
				for split, older := range states {
					if got := h.result(h.Query(layers{h.applied, older}, c.Encode(nil))); !reflect.DeepEqual(got, want) {
						t.Fatalf("with older layer %d, %+v gave %+v, want %+v", split, c, got, want)
					}
				}
			}
		}
	}
}
