package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/ferrowise/cellgate/wallet"
)

// No look at a file can tell a total from an account, or see that its end is missing. So the system that the
// accounts come from says how many there are and what they hold, and a file that differs is refused.

// maxSuspects bounds the rows that are named as the likely cause of a difference.
const maxSuspects = 10

// Expected is what a file should add up to. A nil field is not compared.
type Expected struct {
	// Count is that of the accounts. A repeated row counts once.
	Count *int64
	// Totals has the sum of each currency's balances. The empty name stands for the rows that name none.
	Totals map[string]wallet.Money
}

// AddTotal takes a total written as [CURRENCY=]AMOUNT, in minor units.
func (e *Expected) AddTotal(text string) error {
	name, amount, named := strings.Cut(text, "=")
	if !named {
		name, amount = "", text
	}
	code, err := parseCurrency(name)
	if err != nil {
		return fmt.Errorf("currency %s %w", quote(name), err)
	}
	var total wallet.Money
	if total.UnmarshalText([]byte(strings.TrimSpace(amount))) != nil || total.Sign() < 0 {
		return errors.New("write [CURRENCY=]AMOUNT in whole minor units, with no separators, such as EUR=123456 for 1,234.56 euros")
	}
	if _, again := e.Totals[code]; again {
		return fmt.Errorf("%s have a total already", rowsIn(code))
	}
	if e.Totals == nil {
		e.Totals = map[string]wallet.Money{}
	}
	e.Totals[code] = total
	return nil
}

func rowsIn(code string) string {
	if code == "" {
		return "the rows with no currency"
	}
	return "the rows in " + code
}

// difference is by how much a file has more than was expected.
type difference struct {
	Expected
	accounts int64
	// totals has the currencies that differ.
	totals map[string]wallet.Money
}

// compare fills in Differences and, if there are any, Suspects. above has the rows that stand above the header.
func (f *File) compare(ctx context.Context, want Expected, above Problems) error {
	d := difference{Expected: want, totals: map[string]wallet.Money{}}
	differs := func(format string, args ...any) { f.Differences = append(f.Differences, fmt.Sprintf(format, args...)) }
	if want.Count != nil && *want.Count != f.Accounts {
		d.accounts = f.Accounts - *want.Count
		differs("the file has %d accounts, not the expected %d: %s", f.Accounts, *want.Count, excess(wallet.MoneyOf(d.accounts)))
		if f.Repeats > 0 && d.accounts < 0 {
			differs("%d repeated rows are not counted or added", f.Repeats)
		}
	}
	for _, code := range f.currenciesToCompare(want) {
		total, has := want.Totals[code]
		got := cmp.Or(f.Currencies[code], new(CurrencyTotal)).Total
		switch surplus := got.Sub(total); {
		case !has:
			d.totals[code] = surplus
			differs("%s add up to %v, and no total is expected for them", rowsIn(code), got)
		case surplus.Sign() != 0:
			d.totals[code] = surplus
			differs("%s add up to %v, not the expected %v: %s", rowsIn(code), got, total, excess(surplus))
		}
	}
	if len(f.Differences) == 0 {
		return nil
	}
	f.Suspects = above.List[:min(len(above.List), maxSuspects)]
	if d.accounts < 0 {
		if len(f.Suspects) == 0 && -d.accounts != f.Repeats {
			f.Suspects = []Problem{{f.lastLine, "the file ends with this row, and may have been cut short"}}
		}
		return nil
	}
	return f.findSuspects(ctx, d)
}

func (f *File) currenciesToCompare(want Expected) []string {
	if want.Totals == nil {
		return nil
	}
	codes := slices.AppendSeq(slices.Collect(maps.Keys(want.Totals)), maps.Keys(f.Currencies))
	slices.Sort(codes)
	return slices.Compact(codes)
}

func excess(surplus wallet.Money) string {
	if surplus.Sign() < 0 {
		return fmt.Sprint(wallet.Money{}.Sub(surplus), " too few")
	}
	return fmt.Sprint(surplus, " too many")
}

// suspect is a row whose balance would explain a difference. A lower rank explains more of it.
type suspect struct {
	row
	rank   int
	reason string
}

// explain returns a suspect with no reason if a row's balance is none of the figures.
func (d difference) explain(r row) suspect {
	surplus, balance := d.totals[r.Currency], wallet.MoneyOf(r.Balance)
	total, expected := d.Totals[r.Currency]
	switch {
	case surplus.Sign() > 0 && balance == surplus && (expected || d.accounts > 0):
		return suspect{r, 0, "is just the amount that is too much"}
	case surplus.Sign() > 0 && r.Balance > 0 && balance == total:
		return suspect{r, 1, "is the expected total"}
	case d.accounts > 0 && surplus.Sign() > 0 && r.Balance == *d.Count:
		return suspect{r, 2, "is the expected count"}
	case d.accounts > 0 && d.Totals != nil && !expected:
		return suspect{r, 3, "is in no currency that has an expected total"}
	case d.accounts > 0 && d.Totals != nil && len(d.totals) == 0 && r.Balance == 0:
		return suspect{r, 4, "would be counted without changing a total"}
	}
	return suspect{}
}

// findSuspects keeps the best. Of equals, it takes those nearest to an end of the file, where totals and trailers stand.
func (f *File) findSuspects(ctx context.Context, d difference) error {
	fromEnds := func(s suspect) int64 { return min(s.line-f.IgnoredLines, f.lastLine-s.line) }
	order := func(a, b suspect) int {
		return cmp.Or(cmp.Compare(a.rank, b.rank), cmp.Compare(fromEnds(a), fromEnds(b)), cmp.Compare(a.line, b.line))
	}
	var best []suspect
	err := f.visit(ctx, f.batches, func(r row) {
		if s := d.explain(r); s.reason != "" {
			at, _ := slices.BinarySearchFunc(best, s, order)
			best = slices.Insert(best, at, s)
			best = best[:min(len(best), maxSuspects)]
		}
	})
	for _, s := range best {
		f.Suspects = append(f.Suspects, Problem{s.line, fmt.Sprintf("id %s has balance %s, which %s; remove the row if it is no account", quote(s.ID), money(s.Opening), s.reason)})
	}
	return err
}
