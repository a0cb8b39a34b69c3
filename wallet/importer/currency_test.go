package importer

import (
	"encoding/json"
	"reflect"
	"strings"
	"testing"
)

func TestCurrenciesAreAddedUpApart(t *testing.T) {
	const want = `{"":{"accounts":1,"total":"9"},"KES":{"accounts":2,"total":"507"},"POINTS2":{"accounts":1,"total":"40"}}`
	for _, text := range []string{
		"id,balance,currency / ann,500,KES / bob,7, kes , / cy,40,POINTS2 / dee,9",
		"Currency Code;id;balance;ccy / KES;ann;500;KES / ;bob;7;KES / POINTS2;cy;40; / ;dee;9;",
	} {
		f := read(t, lines(text), Options{})
		if got, _ := json.Marshal(f.Currencies); string(got) != want || f.BadRows.Count > 0 || f.IgnoredColumns != nil {
			t.Errorf("%s gave %s in %+v", text, got, f)
		}
	}
	if f := read(t, plain, Options{}); len(f.Currencies) > 0 {
		t.Errorf("a file with no currency has %v", f.Currencies)
	}
}

func TestDoubtfulCurrencyIsRefused(t *testing.T) {
	for text, cause := range map[string]string{
		"id,balance,currency / ann,5,Euro":            `currency "Euro" of id "ann"`,
		"id,balance,currency / ann,5,€":               "such as EUR",
		"id,balance,currency / ann,5,KSh":             "such as EUR",
		"id,balance,currency / ann,5,NULL":            "missing value",
		"id,balance,currency / ann,1,234":             "may be one number",
		"id,balance,name,currency / ann,5,KES":        "has 3 columns",
		"id,balance,currency,ccy / ann,5,KES,USD":     "in another column",
		"id,balance,currency / ann,5,KES / ann,5,USD": "5 USD here, but 5 KES on line 2",
	} {
		if p := read(t, lines(text), Options{}).BadRows; p.Count != 1 || !strings.Contains(p.List[0].Cause, cause) {
			t.Errorf("%s gave %+v, want %s", text, p, cause)
		}
	}
}

func TestAnotherCurrencyIsAConflict(t *testing.T) {
	_, target := startGateway(t, 0)
	conflict := Problems{1, []Problem{{2, `account "ann" was opened earlier with balance 5 KES, not 5 USD`}}}
	for i, want := range []Summary{{Opened: 1}, {Existing: 1}, {Conflicts: conflict}} {
		text := "id,balance,currency\nann,5," + []string{"KES", "kes", "USD"}[i]
		if got, err := read(t, text, Options{}).Send(t.Context(), target, nil); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%q gave %+v, %v", text, got, err)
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
