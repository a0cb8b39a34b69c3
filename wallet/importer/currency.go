package importer

import (
	"cmp"
	"errors"
	"fmt"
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

// money shows a balance with its currency, if it has one.
func money(o client.Opening) string { return strings.TrimSpace(fmt.Sprint(o.Balance, " ", o.Currency)) }
