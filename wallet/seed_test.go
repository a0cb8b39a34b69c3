package wallet

import (
	"bytes"
	"errors"
	"maps"
	"math"
	"testing"

	"github.com/cespare/xxhash/v2"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

func seed(id cellgate.Cell, spec SeedSpec, put func(key, value []byte) error) error {
	s, err := NewSeeder(spec)
	if err != nil {
		return err
	}
	return s.Seed(id, put)
}

func seededHome(tb testing.TB, id cellgate.Cell, spec SeedSpec) *home {
	h := newHome(tb, id)
	var last []byte
	must(tb, seed(id, spec, func(key, value []byte) error {
		if bytes.Compare(last, key) >= 0 {
			tb.Fatalf("key %q follows %q", key, last)
		}
		last = append(last[:0], key...)
		h.applied.Put(key, value)
		return nil
	}))
	h.failOver()
	return h
}

func TestSeedIsAHistoryThatTheAPICouldHaveMade(t *testing.T) {
	long.Test(t)
	for _, spec := range []SeedSpec{{Users: 3000, Entries: 30_000, Seed: 7}, {Users: 1, Entries: 300}, {Users: 100}, {}, {Users: 900, AgedCells: 3, AgedEntries: 300}} {
		var homes []*home
		for id := range cellgate.Cells {
			homes = append(homes, seededHome(t, cellgate.Cell(id), spec))
		}
		books := balanced(homes...)
		equal(t, books.Accounts, int64(spec.Users))
		entries := max(spec.Users, spec.Entries)
		for i := range spec.Users {
			id := SeedAccount(i)
			if int(cellgate.CellOf(id)) < spec.AgedCells {
				entries += spec.AgedEntries
				continue
			}
			got := homes[cellgate.CellOf(id)].start(Command{Op: OpAccount, Account: id})
			equal(t, got, Result{Op: OpAccount, Ledger: Ledger{Balance: spec.Balance(i), Version: spec.Version(i)}})
			equal(t, got.Balance >= SeedBalance, true)
		}
		equal(t, books.Entries, int64(entries))
	}
}

func TestSeededKeysReplay(t *testing.T) {
	id := SeedAccount(0)
	h := seededHome(t, cellgate.CellOf(id), SeedSpec{Users: 100, Entries: 2000})
	for _, e := range h.do(Command{Op: OpEntries, Account: id, Limit: 20}, OK).Entries {
		c := deposit(id, e.Key, e.Amount)
		if e.Amount < 0 {
			c = withdraw(id, e.Key, -e.Amount)
		}
		equal(t, h.do(c, OK), Result{Op: c.Op, Replayed: true, Entry: e})
	}
}

func TestFullSizeSeedIsUneven(t *testing.T) {
	spec := SeedSpec{Users: 40_000_000, Entries: 400_000_000}
	equal(t, spec.Version(15)/100_000, 10)
	equal(t, spec.Version(spec.Users/2) <= 2, true)
}

// Copies that were seeded by different builds must hold the same bytes.
func TestSeedAndLayoutDoNotChange(t *testing.T) {
	sum := xxhash.New()
	must(t, seed(cellgate.CellOf(SeedAccount(0)), SeedSpec{Users: 5000, Entries: 50_000, Seed: 1}, func(key, value []byte) error {
		_, err := sum.Write(append(bytes.Clone(key), value...))
		return err
	}))
	equal(t, sum.Sum64(), 17431735551876236359)
}

func TestSeedStopsAtTheFirstError(t *testing.T) {
	puts := 0
	err := seed(0, SeedSpec{Users: 5000}, func(_, _ []byte) error { puts++; return errDisk })
	equal(t, errors.Is(err, errDisk), true)
	equal(t, puts, 1)
}

func TestASeederOfSomeCellsWritesThemWholeAndRefusesOthers(t *testing.T) {
	spec := SeedSpec{Users: 5000, Entries: 10_000}
	some, err := spec.Records(nil, []cellgate.Cell{7})
	must(t, err)
	var got, want []byte
	must(t, some(7, math.MinInt64, math.MaxInt64, 0, func(key, value []byte, _ int64) error { got = append(append(got, key...), value...); return nil }))
	must(t, seed(7, spec, func(key, value []byte) error { want = append(append(want, key...), value...); return nil }))
	equal(t, len(got) > 0 && bytes.Equal(got, want), true)
	equal(t, some(8, math.MinInt64, math.MaxInt64, 0, func(_, _ []byte, _ int64) error { return nil }) != nil, true)
}

func TestStretchesOfASeedHaveEachRecordOnce(t *testing.T) {
	spec := SeedSpec{Users: 3000, Entries: 100_000, Days: 100, UntilMicro: seedStartMicro}
	id := cellgate.CellOf(SeedAccount(0))
	want, got := map[string]string{}, map[string]string{}
	must(t, seed(id, spec, func(key, value []byte) error { want[string(key)] = string(value); return nil }))
	between, err := spec.Records(nil, []cellgate.Cell{id})
	must(t, err)
	from, until := spec.Dates()
	ends := []int64{math.MinInt64, from + 1, from + 30*dayMicro, until - dayMicro, math.MaxInt64}
	for i, through := range ends[1:] {
		must(t, between(id, ends[i], through, 3, func(key, value []byte, unixMicro int64) error {
			_, seen := got[string(key)]
			equal(t, seen, unixMicro <= ends[i])
			equal(t, from <= unixMicro && unixMicro <= min(through, until) || key[0] == tableAccount, true)
			got[string(key)] = string(value)
			return nil
		}))
	}
	equal(t, len(want) > 1000 && maps.Equal(got, want), true)
}
