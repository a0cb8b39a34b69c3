package importer

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	iso "golang.org/x/text/currency"

	"github.com/ferrowise/cellgate/client"
	"github.com/ferrowise/cellgate/wallet"
)

// maxCurrencies bounds the totals that are kept. A column with more holds something else.
const maxCurrencies = 10_000

// newerCodes are those of ISO 4217 that package iso lacks, since its table is CLDR 32's.
var newerCodes = []string{"MRU", "SLE", "UYW", "VED", "VES", "XCG", "ZWG"}

// CurrencyTotal is a file's accounts in one currency.
type CurrencyTotal struct {
	Accounts int64        `json:"accounts"`
	Total    wallet.Money `json:"total"`
}

// currencyColumns finds the columns that name each row's currency.
func currencyColumns(names []string) (columns []int) {
	separators := strings.NewReplacer(" ", "", "_", "", "-", "")
	for i, name := range names {
		if slices.Contains([]string{"currency", "currencycode", "ccy"}, separators.Replace(strings.ToLower(name))) {
			columns = append(columns, i)
		}
	}
	return columns
}

// currency returns a row's currency, which is empty for the cluster's default.
func (t *table) currency(fields []string) (code string, _ error) {
	for _, column := range t.currencies {
		if column >= len(fields) {
			continue
		}
		named, err := parseCurrency(fields[column])
		if err == nil && named != "" && code != "" && named != code {
			err = fmt.Errorf("differs from the %s in another column; rename the column that is not the account's", code)
		}
		if err != nil {
			return "", Problem{t.line, fmt.Sprintf("currency %s of id %q %v", quote(fields[column]), fields[t.id], err)}
		}
		code = cmp.Or(code, named)
	}
	return code, nil
}

// parseCurrency returns an error that reads on from the currency. Only a code of ISO 4217 is given
// capitals, or "Euro" would become a currency of its own.
func parseCurrency(text string) (string, error) {
	text = strings.TrimFunc(text, invisible)
	if slices.Contains(missing, text) || text == "NONE" || text == "NAN" {
		return "", errors.New("is how a program writes a missing value; leave it empty for the cluster's default")
	}
	err := wallet.CheckCurrency(text)
	if text == "" || err == nil {
		return text, nil
	}
	if unit, unknown := iso.ParseISO(text); unknown == nil && strings.EqualFold(unit.String(), text) {
		return unit.String(), nil
	}
	if i := slices.IndexFunc(newerCodes, func(code string) bool { return strings.EqualFold(code, text) }); i >= 0 {
		return newerCodes[i], nil
	}
	return "", fmt.Errorf("%w; write its code, such as EUR", err)
}

// addToCurrency counts a new account.
func (f *File) addToCurrency(r row) {
	sum := f.Currencies[r.Currency]
	if sum == nil {
		if len(f.Currencies) == maxCurrencies {
			f.BadRows.add(r.line, "currency %q of id %q is one too many; a file may have %d", r.Currency, r.ID, maxCurrencies)
			return
		}
		sum = new(CurrencyTotal)
		f.Currencies[r.Currency] = sum
	}
	sum.Accounts, sum.Total = sum.Accounts+1, sum.Total.Add(wallet.MoneyOf(r.Balance))
}

// sumsByCurrency looks for sums among all of a file's rows, and among each currency's as if those were a file.
type sumsByCurrency struct {
	all  sums
	each map[string]*sums
	// A total may leave its currency empty. Of the rows that do, above has the first few that stand
	// before all the others, and beneath the last few since latest was added to.
	above, beneath []row
	latest         *sums
}

func (s *sumsByCurrency) add(r row) {
	s.all.add(r)
	if s.each == nil {
		s.each = map[string]*sums{}
	}
	if s.each[r.Currency] == nil {
		if len(s.each) == maxCurrencies {
			return // The file is refused for that.
		}
		s.each[r.Currency] = new(sums)
	}
	s.each[r.Currency].add(r)
	switch {
	case r.Currency != "":
		s.latest, s.beneath = s.each[r.Currency], s.beneath[:0]
	case s.latest == nil:
		s.above = append(s.above[:min(len(s.above), maxProblems)], r)
	case len(s.beneath) == 0 && s.latest.group.matches(r, s.latest.last.ID):
		s.latest.add(r) // It is a subtotal.
	default:
		s.beneath = append(s.beneath[max(len(s.beneath)-maxProblems, 0):], r)
	}
}

// acrossEmpty returns a currency's totals that leave it empty, or that include the rows which do.
func (s *sumsByCurrency) acrossEmpty(code string) (found []row) {
	named, empty := s.each[code], s.each[""]
	if code == "" || empty == nil || named.all.terms == 0 {
		return nil
	}
	for _, r := range slices.Concat(s.above, s.beneath) {
		if named.all.matches(r, named.last.ID) {
			found = append(found, r)
		}
	}
	both := tally{named.all.sum + empty.all.sum, named.all.terms + empty.all.terms}
	for _, r := range [...]row{named.first, named.last} {
		if empty.all.terms > 0 && both.without(r).matches(r, empty.last.ID) {
			found = append(found, r)
		}
	}
	return found
}

func (s *sumsByCurrency) refuse(bad *Problems) {
	hasBadRows := bad.Count > 0
	s.all.refuse(bad, hasBadRows)
	if len(s.each) > 1 {
		for _, code := range slices.Sorted(maps.Keys(s.each)) {
			s.each[code].refuse(bad, hasBadRows)
			for _, r := range s.acrossEmpty(code) {
				refuseSum(bad, r, "is the sum of")
			}
		}
	}
}

// money shows a balance with its currency, if it has one.
func money(o client.Opening) string { return strings.TrimSpace(fmt.Sprint(o.Balance, " ", o.Currency)) }
