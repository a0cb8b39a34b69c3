package service

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/kv"
	"github.com/ferrowise/cellgate/wallet"
)

func checkpoint(id cellgate.Cell, earlier []byte, state kv.Reader) ([]byte, error) {
	regions, err := cellgate.RegionsOf(state)
	if err != nil {
		return nil, err
	}
	next, err := wallet.NextCheckpoint(regions, id, parseCheckpoint(earlier), state)
	if next == nil {
		return nil, err
	}
	return json.Marshal(next)
}

func summarizeSince(id cellgate.Cell, earlier []byte, state kv.Reader) ([]byte, error) {
	regions, err := cellgate.RegionsOf(state)
	if err != nil {
		return nil, err
	}
	totals, err := wallet.AuditSince(regions, id, parseCheckpoint(earlier), state)
	if err != nil || len(totals.Problems) > 0 { // Only a whole audit can say what is wrong.
		return nil, err
	}
	return json.Marshal(totals)
}

// parseCheckpoint gives one of no version if the data is malformed.
func parseCheckpoint(data []byte) (c *wallet.Checkpoint) {
	if data != nil && json.Unmarshal(data, &c) != nil {
		return new(wallet.Checkpoint)
	}
	return c
}

func summarize(id cellgate.Cell, state kv.Reader) ([]byte, error) {
	totals, err := wallet.Audit(id, state)
	if err != nil {
		return nil, err
	}
	return json.Marshal(totals)
}

// reconcile adds up the money. Its Figures are a wallet.Books.
func reconcile(summaries []cellgate.Summary) cellgate.Books {
	var cells []wallet.Totals
	problems := wallet.Problems{}
	for _, s := range summaries {
		var totals wallet.Totals
		err := json.Unmarshal(s.JSON, &totals)
		if err == nil && s.Later != nil {
			err = json.Unmarshal(s.Later, &totals.Later)
		}
		if err != nil {
			problems = append(problems, fmt.Sprintf("cell %d: its totals cannot be read: %v", s.Cell, err))
			continue
		}
		totals.At = s.At
		cells = append(cells, totals)
	}
	b := wallet.Reconcile(cells)
	b.Problems = append(problems, b.Problems...)
	exact := len(cells) == cellgate.Cells && b.Skewed == 0
	if held, owed := b.Held(), b.In.Sub(b.Out); exact && held != owed {
		b.Problems = append(b.Problems, fmt.Sprintf("accounts and transfers hold %v, but what was paid in and not out is %v", held, owed))
	}
	return cellgate.Books{Problems: b.Problems, Exact: exact && b.Currencies != nil, Reread: b.Behind, Figures: b, Text: func(exact bool) []string { return describe(b, cells, exact) }}
}

func describe(b wallet.Books, cells []wallet.Totals, exact bool) []string {
	accounts := fmt.Sprintf("Accounts\t%d, with %d entries, in %d cells", b.Accounts, b.Entries, len(cells))
	if len(cells) == 1 {
		return []string{accounts,
			fmt.Sprintf("Money\t%v in the accounts of cell %d; its transfers with other cells were not checked", b.Balances, cells[0].Cell)}
	}
	if b.Currencies == nil {
		return []string{accounts, fmt.Sprintf("Money\tNOT EXACT: %v in all currencies together; a cell has too many to check one by one", b.Balances)}
	}
	if !exact {
		return []string{accounts,
			fmt.Sprintf("Money\tNOT EXACT: %v in the accounts of %d cells; transfers between %d pairs of cells were only bounded", b.Balances, len(cells), b.Skewed)}
	}
	lines := []string{accounts}
	if len(b.Currencies) == 0 {
		return append(lines, describeBook("", &b.Book)...)
	}
	for _, currency := range slices.Sorted(maps.Keys(b.Currencies)) {
		lines = append(lines, describeBook(currency, b.Currencies[currency])...)
	}
	return lines
}

func describeBook(currency string, b *wallet.Book) []string {
	if currency != "" {
		currency = " " + currency
	}
	held := fmt.Sprintf("Held\t%v%s = %v in accounts + %v in transit", b.Held(), currency, b.Balances, b.InFlight)
	if b.InDoubt != (wallet.Money{}) {
		held += fmt.Sprintf(` + %v in doubt: see "Sending lost writes again" in docs/backup.md`, b.InDoubt)
	}
	owed := fmt.Sprintf("Owed\t%v%s = %v paid in - %v paid out", b.In.Sub(b.Out), currency, b.In.Sub(b.Bought), b.Out.Sub(b.Sold))
	if b.Bought != (wallet.Money{}) || b.Sold != (wallet.Money{}) {
		owed += fmt.Sprintf(" + %v bought - %v sold in exchanges", b.Bought, b.Sold)
	}
	return []string{held, owed}
}
