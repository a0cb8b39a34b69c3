package wallet

import (
	"bytes"
	"maps"
	"math/bits"
	"strconv"
	"testing"

	"github.com/ferrowise/cellgate"
)

func TestAnImportThatIsRunAgainFetchesItsOpeningsTogether(t *testing.T) {
	a, c := newHome(t, 1), Command{Op: OpImport, Key: "nonce"}
	for i := 0; len(c.Accounts) < 1000; i++ {
		if id := strconv.Itoa(i); cellgate.CellOf(id) == a.id {
			c.Accounts = append(c.Accounts, Opening{ID: id, Balance: 5})
		}
	}
	a.do(c, OK)
	equal(t, a.coldFetches(func(state *coldRows) { a.Preload(state, a.stamp(), c.Encode(nil)) }), 1)
}

// coldRanges is a coldRows in which a scan must be fetched too, and then serves any range that it covers.
type coldRanges struct {
	coldRows
	fetched [][2][]byte
}

func (s *coldRanges) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	end := to
	_ = s.Memory.Scan(from, to, func(key, value []byte) bool {
		more := visit(key, value)
		if !more {
			end = bytes.Clone(key)
		}
		return more
	})
	for _, r := range s.fetched {
		if bytes.Compare(r[0], from) <= 0 && bytes.Compare(end, r[1]) <= 0 {
			return nil
		}
	}
	s.fetched, s.miss = append(s.fetched, [2][]byte{bytes.Clone(from), bytes.Clone(end)}), new(coldMiss)
	return s.miss
}

func TestReadsOfAColdAccountEndThoughItIsPaidDuringEachFetch(t *testing.T) {
	const entries = 5000
	a := newHome(t, 1)
	ann := a.name(0)
	a.do(Command{Op: OpOpen, Account: ann}, OK)
	paid := 0
	pay := func(count int, reference string) {
		for range count {
			paid++
			c := signed(deposit(ann, strconv.Itoa(paid), 1), reference)
			a.result(a.Execute(a.end, a.stamp(), c.Encode(nil)))
		}
	}
	pay(entries, "old")
	cold := map[string]bool{}
	for key := range a.end {
		cold[key] = Schema.IsAppendOnly(key[0])
	}
	oldest := searchFor(ann, "old", MaxPage)
	oldest.After = new(uint64(7))
	for name, tc := range map[string]struct {
		query Command
		most  int
	}{
		"a statement":          {Command{Op: OpStatement, Account: ann, From: 1234, Until: 4321}, (bits.Len(entries) + 3) / searchAhead},
		"a search":             {searchFor(ann, "old", MaxPage), 3}, // Entry 1, the index, and the entries.
		"a search for no row":  {searchFor(ann, "other", MaxPage), 2},
		"a search from an end": {oldest, 5},
	} {
		state, fetches := &coldRanges{coldRows: coldRows{Memory: a.end, cold: maps.Clone(cold)}}, 0
		got, err := a.Query(state, tc.query.Encode(nil))
		for ; state.miss != nil && fetches <= tc.most; fetches++ {
			state.fetch()
			pay(37, "new")
			got, err = a.Query(state, tc.query.Encode(nil))
		}
		got = bytes.Clone(got)
		if want, _ := a.Query(a.end, tc.query.Encode(nil)); err != nil || fetches > tc.most || !bytes.Equal(got, want) {
			t.Errorf("%s took %d fetches, and gave %.50q: %v", name, fetches, got, err)
		}
	}
}
