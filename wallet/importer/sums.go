package importer

import (
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/ferrowise/cellgate/wallet"
)

// A spreadsheet's sum would open as an account, and double the money. Its label may be in any
// language, so it is known by its balance. A few round balances often add up by chance, so that alone is
// enough only at either end of the file, or after many rows.

// A sum has at least leastTerms balances that are not zero. With manyTerms it is no chance, wherever it stands.
const leastTerms, manyTerms = 2, 4

// tally adds up balances, as far as one could equal their sum.
type tally struct {
	sum   int64
	terms int
}

func (t *tally) add(r row) {
	const limit = wallet.MaxBalance + 1
	t.sum, t.terms = max(min(t.sum+max(min(r.Balance, limit), -limit), limit), -limit), t.terms+1
}

func (t tally) without(r row) tally { return tally{t.sum - r.Balance, t.terms - 1} }

// matches reports whether r could be the sum, given the id of a row beside it.
func (t tally) matches(r row, beside string) bool {
	return r.Balance == t.sum && (namesSum(r.ID) || t.terms >= leastTerms && !alike(r.ID, beside))
}

// sums finds the rows of a file that add up others.
type sums struct {
	first, last   row
	second, third row
	// rows counts all, with or without a balance.
	rows int64
	// labelled has rows whose id names a sum, and unlabelled adds up all that do not. Of the first,
	// unlike adds up those that do not look like the row before.
	labelled           []row
	unlabelled, unlike tally
	// Subtotals may stand above their groups, from the first row or from beneath a grand total.
	headed [2]headedGroups
	// all has every row, rest all but the first, plain all but the subtotals, and group those since the last subtotal.
	all, rest, plain, group tally
	// subtotals has the rows that each add up a group. The first sure of them are no chance.
	subtotals []row
	sure      int
	// endsInSum says that the last row adds up a group, or all of them.
	endsInSum bool
	// sumAbove says that the row above the last does.
	sumAbove bool
	// count is the last row with a balance, if that is the number of the rows above it, and countAbove the one before, likewise.
	count, countAbove row
	frame             frame
}

func (s *sums) add(r row) {
	s.rows++
	if r.Balance == 0 {
		return
	}
	s.frame.add(r)
	s.countAbove, s.count = s.count, row{}
	if r.Balance == s.rows-1 && r.Balance != s.last.Balance && !alike(r.ID, s.last.ID) {
		s.count = r
	}
	labelled := namesSum(r.ID)
	if !labelled {
		s.unlabelled.add(r)
	} else if len(s.labelled) < maxProblems {
		s.labelled = append(s.labelled, r)
	}
	if labelled && !strings.Contains(r.ID, "@") && !alike(r.ID, s.last.ID) {
		s.unlike.add(r)
	}
	for i := range min(s.all.terms+1, len(s.headed)) {
		s.headed[i].add(r)
	}
	if s.all.terms == 0 {
		s.first = r
	} else {
		s.rest.add(r)
	}
	switch s.all.terms {
	case 1:
		s.second = r
	case 2:
		s.third = r
	}
	terms := 0
	for _, t := range [...]tally{s.group, s.plain, s.all} {
		if t.matches(r, s.last.ID) {
			terms = t.terms
		}
	}
	if s.all.matches(r, s.last.ID) {
		s.subtotals = s.subtotals[:s.sure] // It counts the others as accounts.
	}
	s.all.add(r)
	s.last, s.sumAbove, s.endsInSum = r, s.endsInSum, terms > 0
	if !s.endsInSum {
		s.plain.add(r)
		s.group.add(r)
		return
	}
	if len(s.subtotals) < maxProblems {
		s.subtotals = append(s.subtotals, r)
	}
	if terms >= manyTerms || labelled {
		s.sure = len(s.subtotals)
	}
	s.group = tally{}
}

func (s *sums) refuse(bad *Problems, hasBadRows bool) {
	found, verdict := s.found(), "is the sum of"
	var counts []row
	if len(found) == 0 {
		found, counts = s.frame.found(s.rows)
	}
	if len(found) == 0 {
		found, verdict = s.suspects(), "may be the sum of"
	}
	if len(found) == 0 && s.count.Balance >= manyTerms {
		counts = []row{s.count}
	}
	// A bad row may be what makes a few add up.
	few := hasBadRows && s.all.terms <= manyTerms
	for i, r := range slices.Concat(found, counts) {
		if i == len(found) {
			verdict = "is the count of the"
		}
		if !few || namesSum(r.ID) {
			refuseSum(bad, r, verdict)
		}
	}
}

func refuseSum(bad *Problems, r row, verdict string) {
	const advice = "if it is a total, remove it, and if it is an account, pass --verbatim-ids"
	if !slices.ContainsFunc(bad.List, func(p Problem) bool { return p.Line == r.line }) {
		bad.add(r.line, "id %s has balance %d, which %s other rows; %s", quote(r.ID), r.Balance, verdict, advice)
	}
}

// suspects returns the rows that name a sum and do not add up, as after an edit or under a filter. A firm
// may have such a name too, so they must also name a currency, count the others, or hold half as much as those.
func (s *sums) suspects() []row {
	if s.unlabelled.terms >= leastTerms && s.unlike.sum > max(s.unlabelled.sum/2, 0) {
		return s.labelled
	}
	others := s.rows - int64(len(s.labelled))
	return slices.DeleteFunc(s.labelled, func(r row) bool { return r.Balance != others && !namesOnlyMoney(r.ID) })
}

// found returns the sums, once every row has been added.
func (s *sums) found() []row {
	switch lone := s.loneSum(); {
	case s.headed[0].fit(0):
		return s.headed[0].heads
	case s.headed[1].fit(s.first.Balance):
		return append(s.headed[1].heads, s.first)
	case s.endsInSum || s.sumAbove && s.countsAccounts(s.last):
		return s.subtotals
	case lone != nil:
		return lone
	case s.sure == 0:
		return slices.DeleteFunc(slices.Clone(s.labelled), func(r row) bool { return r.Balance != s.unlabelled.sum })
	}
	return s.subtotals[:s.sure]
}

// loneSum returns a row that adds up all the accounts from above them, or from beneath their count.
func (s *sums) loneSum() []row {
	for _, place := range []struct {
		possible    bool
		sum, beside row
		accounts    tally
	}{
		{s.countAbove.Balance > 0, s.last, s.countAbove, s.all.without(s.last).without(s.countAbove)},
		{s.rest.terms > 0, s.first, s.second, s.rest},
		{s.countsAccounts(s.second), s.first, s.third, s.rest.without(s.second)},
		{s.countsAccounts(s.first), s.second, s.third, s.rest.without(s.second)},
	} {
		if place.possible && place.accounts.matches(place.sum, place.beside.ID) {
			return []row{place.sum}
		}
	}
	return nil
}

// countsAccounts reports whether a row counts all but itself and a sum.
func (s *sums) countsAccounts(r row) bool { return r.Balance == s.rows-2 }

// namesSum reports whether an id has a word for a sum among others, as "Total EUR" does.
func namesSum(id string) bool {
	for word := range strings.FieldsFuncSeq(id, func(r rune) bool { return !unicode.IsLetter(r) }) {
		if isFooter(word) {
			return true
		}
	}
	return false
}

// namesOnlyMoney reports whether an id has nothing but words for a sum and for a currency.
func namesOnlyMoney(id string) bool {
	return !slices.ContainsFunc(strings.Fields(id), func(word string) bool {
		return !isFooter(word) && !moneyWords()[strings.ToLower(strings.TrimSuffix(word, ":"))]
	})
}

var digits = regexp.MustCompile(`\d+`)

// alike reports whether two ids look numbered by one system, or are both addresses, which a label would not be.
func alike(a, b string) bool {
	if strings.Contains(a, "@") && strings.Contains(b, "@") {
		return true
	}
	if !strings.ContainsAny(a, "0123456789") || !strings.ContainsAny(b, "0123456789") {
		return false
	}
	if isTrailer(a, b) {
		return false
	}
	if len(a) == len(b) && !strings.Contains(a, " ") {
		return true
	}
	shape := digits.ReplaceAllString(a, "0")
	return shape != "0" && shape == digits.ReplaceAllString(b, "0")
}

// isTrailer reports whether an id is all nines, as a bank numbers a file's last record, and far from the one beside it.
func isTrailer(id, beside string) bool {
	return len(id) > 1 && strings.Trim(id, "9") == "" && !strings.HasPrefix(beside, "9")
}
