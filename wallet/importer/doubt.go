package importer

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
	"unicode/utf8"

	iso "golang.org/x/text/currency"
)

// A file can be valid CSV and still not mean what it parses to. The checks here
// look at what the import leaves out (lines above the header, and the other
// columns) for an account or part of a balance. The expected figures would show
// that something is missing, but not where.

var (
	// amount is any way to write money, also those that parseBalance refuses:
	// a row with a bad balance must not vanish either.
	amount = regexp.MustCompile(`^[-+(]?(\p{Sc}|[A-Z]{3} )? ?-?\d+([,.'’_\p{Zs}]\d{3})*([.,]\d+)?([Ee][+-]?\d+)?\p{Zs}?(\p{Sc}|[A-Z]{3})?[-)]?$`)
	// amountTail is what can follow a comma within an amount: thousands, or a decimal part.
	amountTail = regexp.MustCompile(`^\d+(\.\d+)?([Ee][+-]?\d+)?\p{Zs}?(\p{Sc}|[A-Z]{3})?-?$`)
	// unit is a short word after a number.
	unit = regexp.MustCompile(`^(.*\d)\p{Zs}?\(?([\p{L}\p{Sc}]{1,5})\.?\)?$`)
)

// withoutUnit drops the unit of an amount, and leaves any other word, as in a postcode or a date.
func withoutUnit(text string) string {
	if text == "" || text[0] > '9' && text[0] < utf8.RuneSelf {
		return text // Most notes begin with a letter.
	}
	if m := unit.FindStringSubmatch(text); m != nil && (moneyWords()[strings.ToLower(m[2])] || len(m[2]) > utf8.RuneCountInString(m[2])) {
		return m[1]
	}
	return text
}

// moneyWords has the codes and symbols of currencies, and the marks of a credit and a debit. Words that are not ASCII all count.
var moneyWords = sync.OnceValue(func() map[string]bool {
	words := map[string]bool{"cr": true, "dr": true, "fr": true, "euro": true, "euros": true}
	for all := iso.Query(); all.Next(); {
		for _, word := range [...]string{all.Unit().String(), fmt.Sprint(iso.NarrowSymbol(all.Unit()))} {
			words[strings.ToLower(word)] = len(word) > 1
		}
	}
	return words
})

// readsAsRow reports whether fields have an id and an amount where the header has them.
func (t *table) readsAsRow(fields []string) bool {
	if len(fields) <= t.last() {
		return false
	}
	bare := func(field string) string { return strings.Trim(strings.TrimFunc(field, invisible), `"`) }
	return bare(fields[t.id]) != "" && amount.MatchString(withoutUnit(bare(fields[t.balance])))
}

// findRowsAbove notes the lines above the header that could explain missing accounts. It reads them as
// CSV, and again with no regard to quotes, in case one is stray.
func (t *table) findRowsAbove(text []byte) {
	lines := strings.Split(string(text), "\n")
	isRow := make([]bool, len(lines))
	for _, delimiter := range delimiters {
		c := newCSV(bytes.NewReader(text), delimiter)
		c.LazyQuotes = true
		for fields, err := c.Read(); err == nil; fields, err = c.Read() {
			if line, _ := c.FieldPos(0); t.readsAsRow(fields) {
				isRow[line-1] = true
			}
		}
		for i, line := range lines {
			isRow[i] = isRow[i] || t.readsAsRow(strings.Split(line, string(delimiter)))
		}
	}
	for i, line := range lines {
		if isRow[i] {
			t.rowsAbove.add(int64(i)+1, "%s reads as an account's row, but is above the header on line %d; if it is one, move the header to the top",
				quote(line), t.above+1)
		}
	}
}

// checkQuoted refuses a record whose quotes have swallowed a row, as two stray
// ones do to all the lines between them. own is the number of accounts that the
// record stands for: one of its outer lines may read as that row.
func (t *table) checkQuoted(fields []string, own int) error {
	if !slices.ContainsFunc(fields, func(f string) bool { return strings.Contains(f, "\n") }) {
		return nil
	}
	delimiter, values := string(t.delimiter), slices.Clone(fields)
	for i, v := range values {
		if !strings.Contains(v, "\n") {
			values[i] = strings.ReplaceAll(v, delimiter, " ") // It stays one column.
		}
	}
	lines := strings.Split(strings.Join(values, delimiter), "\n")
	for i, line := range lines {
		if !t.readsAsRow(strings.Split(line, delimiter)) {
			continue
		}
		if outer := i == 0 || i == len(lines)-1; outer && own > 0 {
			own--
			continue
		}
		return Problem{t.line + int64(i), fmt.Sprintf(
			`%s reads as an account's row, but is inside quotes in the row that begins on line %d; look for a stray ", or put the note on one line`,
			quote(line), t.line)}
	}
	return nil
}

// checkSplit refuses a balance that a comma may have cut in two, as in ann,12,50, where
// the second part has taken the place of a column that was left out. A true column of
// numbers can look just the same in every row, so only the operator can vouch for one.
func (t *table) checkSplit(fields []string) error {
	if t.delimiter != ',' || len(fields) <= t.last()+1 || blank(fields[t.last()+1:]) {
		return nil
	}
	column, next := t.name(t.balance+1), strings.TrimFunc(fields[t.balance+1], invisible)
	_, from := t.csv.FieldPos(t.balance)
	_, to := t.csv.FieldPos(t.balance + 1)
	quoted := to-from > len(fields[t.balance])+1
	if quoted || !amountTail.MatchString(withoutUnit(next)) || strings.EqualFold(column, t.options.NumberColumn) {
		return nil
	}
	return Problem{t.line, fmt.Sprintf(
		"balance %s of id %q is followed by %s, and the two may be one number; write the balance in whole minor units, or pass --number-column %q if that column really holds numbers",
		quote(fields[t.balance]), fields[t.id], quote(next), column)}
}
