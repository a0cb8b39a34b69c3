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

func TestNewerCurrenciesAreGivenCapitals(t *testing.T) {
	for _, code := range strings.Fields("ves mru ved uyw sle zwg xcg") {
		if got, err := parseCurrency(code); got != strings.ToUpper(code) {
			t.Errorf("%s gave %q, %v", code, got, err)
		}
	}
}
