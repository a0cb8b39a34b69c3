package wallet

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/kv"
)

func searchFor(id, reference string, limit int) Command {
	return Command{Op: OpSearch, Account: id, Limit: limit, Terms: Terms{Reference: reference}}
}

func (h *home) found(c Command) (versions []uint64) {
	h.Helper()
	r := h.start(c)
	equal(h, r.Code, OK)
	for _, e := range r.Entries {
		versions = append(versions, e.Version)
	}
	return versions
}

func signed(c Command, reference string) Command {
	c.Caller, c.Reference = mainCaller, reference
	return c
}

func TestASearchFindsEachEntryThatAPaymentCauses(t *testing.T) {
	inEachLayout(t, func(t *testing.T, a, b, c *home) {
		ann, bob, cy := a.fund(0, 100), b.fund(1, 0), c.fund(2, 0)
		a.do(signed(transfer(ann, "longer", bob, 1), "order 10"), OK)
		order := signed(transfer(ann, "k", bob, 10), "order 1")
		order.Fee = Fee{cy, 1}
		a.do(order, OK)
		a.do(signed(transfer(ann, "back", c.name(9), 1), "order 1"), OK)
		drain(a, b, c)
		equal(t, a.found(searchFor(ann, "order 1", 9)), []uint64{5, 4, 3})
		equal(t, b.found(searchFor(bob, "order 1", 9)), []uint64{3, 2})
		equal(t, c.found(searchFor(cy, "order 1", 9)), []uint64{1})
		equal(t, a.found(searchFor(ann, "order", 9)), nil)
		a.do(searchFor(a.name(9), "order", 9), AccountNotFound)
		a.do(searchFor(ann, "", 9), Invalid)
	})
}

// longLedger makes one whose first entries are from before V2, and returns the versions with the reference "r".
func longLedger(t *testing.T, older, entries int) (h *home, id string, want []uint64) {
	h = newHome(t, 1)
	id, random := h.fund(0, 0), rand.New(rand.NewPCG(1, 2))
	for i := range entries {
		h.at.Version = cellgate.V2
		if i < older {
			h.at.Version = cellgate.V1
		}
		c := signed(deposit(id, strconv.Itoa(i), 1), []string{"r", "r", "", "other"}[random.IntN(4)])
		if version := h.start(c).Entry.Version; c.Reference == "r" {
			want = append(want, version)
		}
	}
	h.at.Version = cellgate.V2
	h.commit()
	return h, id, want
}

func TestASearchPagesBothWaysOverEntriesFromBeforeTheUpgrade(t *testing.T) {
	h, id, want := longLedger(t, 2*backfillStep+5, 3*backfillStep)
	var newest, oldest []uint64
	for c := searchFor(id, "r", MaxPage); len(newest) < len(want); c.Before = newest[len(newest)-1] {
		newest = append(newest, h.found(c)...)
	}
	slices.Reverse(newest)
	equal(t, newest, want)
	c := searchFor(id, "r", MaxPage)
	for c.After = new(uint64); len(oldest) < len(want); *c.After = oldest[len(oldest)-1] {
		oldest = append(oldest, h.found(c)...)
	}
	equal(t, oldest, want)
	equal(t, h.found(c), nil)
	c.After, c.Before = &want[3], want[6]
	equal(t, h.found(c), want[4:6])
	balanced(h)
}

func TestASearchIsRefusedUntilItsBackfillEnds(t *testing.T) {
	h, id, want := longLedger(t, backfillStep+1, backfillStep+9)
	c := searchFor(id, "r", 1)
	c.After = new(uint64)
	refused := func() cellgate.Unfired {
		result, err := h.QueryAt(h.applied, h.at.Age, c.Encode(nil))
		timers, _ := errors.AsType[cellgate.Unfired](err)
		equal(t, h.result(result, nil).Code == NotIndexed, timers != nil)
		return timers
	}
	for range 2 {
		timer := refused()[0]
		h.fireOne(timer.Due, timer.Name)
		h.commit()
		balanced(h)
	}
	equal(t, len(refused()), 1)
	h.failOver()
	h.wait(0) // It goes on with no caller.
	equal(t, refused(), nil)
	equal(t, h.found(c), want[:1])
}

// countedReads counts the rows that a query reads.
type countedReads struct {
	kv.Memory
	rows int
}

func (c *countedReads) Get(key []byte) ([]byte, error) { c.rows++; return c.Memory.Get(key) }

func (c *countedReads) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	return c.Memory.Scan(from, to, func(key, value []byte) bool { c.rows++; return visit(key, value) })
}

func TestASearchReadsNoMoreOfALongerLedger(t *testing.T) {
	reads := func(entries int) int {
		h, id, _ := longLedger(t, 0, entries)
		state := &countedReads{Memory: h.applied}
		equal(t, len(h.result(h.Query(state, new(searchFor(id, "r", 5)).Encode(nil))).Entries), 5)
		return state.rows
	}
	equal(t, reads(1000), reads(30))
}

func TestOnlyAReferenceAtV2CostsARow(t *testing.T) {
	h, id, _ := longLedger(t, 9, 9)
	h.do(signed(deposit(id, "plain", 1), ""), OK)
	h.do(signed(deposit(id, "named", 1), "r"), OK)
	rows := slices.DeleteFunc(slices.Collect(maps.Keys(h.applied)), func(key string) bool { return key[0] != tableReference })
	equal(t, rows, []string{string(referenceKey(nil, id, "r", 11))})
	delete(h.applied, rows[0])
	totals, err := Audit(h.id, h.applied)
	must(t, err)
	equal(t, totals.Problems, Problems{"the index of references does not match the ledgers"})
}
