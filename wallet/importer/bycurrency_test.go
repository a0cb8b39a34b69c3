package importer

import (
	"strings"
	"testing"
)

func TestATotalOfEachCurrencyIsRefused(t *testing.T) {
	for _, rows := range []string{
		"ann,100,EUR / bob,7,USD / cy,250,EUR / dee,9,USD / Gesamtsumme EUR,350,EUR / Gesamtsumme USD,16,USD",
		"ann,100,EUR / cy,250,EUR / EUR,350,EUR / bob,7,USD / dee,9,USD / USD,16,USD",
		"All EUR,350,EUR / All USD,16,USD / ann,100,EUR / bob,7,USD / cy,250,EUR / dee,9,USD",
	} {
		if p := read(t, lines("id,balance,currency / "+rows), Options{}).BadRows; p.Count != 2 || !strings.Contains(p.List[0].Cause, "sum of") {
			t.Errorf("%s gave %+v", rows, p)
		}
	}
}

func TestATotalIsRefusedWhereCurrenciesAreLeftEmpty(t *testing.T) {
	const accounts = "ann,100,EUR / bob,7,USD / cy,250,EUR / dee,9,USD"
	for rows, want := range map[string]int{
		accounts + " / Razem EUR,350, / Razem USD,16,":                          2,
		"EUR,350, / USD,16, / " + accounts:                                      2,
		"ann,100,EUR / cy,250,EUR / EUR,350, / bob,7,USD / dee,9,USD / USD,16,": 2,
		accounts + " / eve,40, / fay,11,USD / Razem,390,EUR":                    1,
		accounts + " / eve,351, / fay,17,":                                      0,
	} {
		if p := read(t, lines("id,balance,currency / "+rows), Options{}).BadRows; len(p.List) != want {
			t.Errorf("%s gave %+v", rows, p)
		}
	}
}

func TestNewerCurrenciesAreGivenCapitals(t *testing.T) {
	for _, code := range strings.Fields("ves mru ved uyw sle zwg xcg") {
		if got, err := parseCurrency(code); got != strings.ToUpper(code) {
			t.Errorf("%s gave %q, %v", code, got, err)
		}
	}
}
