package importer

import (
	"slices"
	"strings"
	"testing"
)

func expecting(t *testing.T, count int64, totals string) Options {
	t.Helper()
	want := Expected{Count: &count}
	for total := range strings.FieldsSeq(totals) {
		if err := want.AddTotal(total); err != nil {
			t.Fatal(err)
		}
	}
	return Options{Expected: want}
}

func TestAFileThatDiffersOpensNothingAndItsLikelyRowsAreNamed(t *testing.T) {
	const three, mixed = "ann,100 / bob,250 / cy,33", "ann,100,EUR / bob,7,USD / cy,250,EUR"
	for _, c := range []struct {
		rows, totals string
		lines        []int64
	}{
		{three + " / Gesamtergebnis,383", "383", []int64{5}},
		{"ann,100 / u7,383 / bob,250 / cy,33", "383", []int64{3}},
		{"1001,100 / 1002,250 / 1003,33 / 1004,383", "383", []int64{5}},
		{three + " / Average,128", "383", []int64{5}},
		{three + " / Rows,3 / 合計,383", "383", []int64{6, 5}},
		{"All,383 / ann,100 / bob,250 / North,350 / cy,33 / South,33", "383", []int64{2}},
		{three + " / ann,100 / All,483", "383", []int64{6}},
		{three + " / END,0", "383", []int64{5}},
		{"ann,100 / bob,283 / Total,383", "383", []int64{4}},
		{mixed + " / Euro,350,EUR / Dollar,7,USD", "EUR=350 USD=7", []int64{6, 5, 3}},
		{mixed + " / Euro,350, / Dollar,7,", "EUR=350 USD=7", []int64{6, 5}},
		{mixed + " / All,357,", "EUR=350 USD=7", []int64{5}},
		{"ann,100 / bob,250", "383", []int64{3}},
		{"ann,100 / bob,250 / cy,3", "383", nil},
		{"ann,100 / bob,283 / bob,283", "383", nil},
		{mixed, "357", nil},
		{mixed, "EUR=7 USD=350", nil},
		{mixed, "EUR=350 USD=7 KES=1", nil},
		{"ann,100,EUR / bob,0,USD / cy,250,EUR", "EUR=350", nil},
	} {
		f := read(t, lines("id,balance,currency / "+c.rows), expecting(t, 3, c.totals))
		var named []int64
		for _, p := range f.Suspects {
			named = append(named, p.Line)
		}
		if len(f.Differences) == 0 || !slices.Equal(named, c.lines) {
			t.Errorf("%s gave %q and %q, want the lines %v", c.rows, f.Differences, f.Suspects, c.lines)
		}
		if _, err := f.Send(t.Context(), Target{}, nil); err == nil || len(f.Differences) == 0 || !strings.Contains(err.Error(), f.Differences[0]) {
			t.Errorf("sending %s gave %v", c.rows, err)
		}
	}
}

func TestAFileThatAgreesIsTakenWhateverItsRowsLookLike(t *testing.T) {
	for text, totals := range map[string]string{
		"id,balance / ann,100 / bob,200 / Total,300":                         "600",
		"Total,6 / id,balance / ann,1 / bob,2 / ann,1 / 9999,3":              "6",
		"id,balance,currency / ann,1,EUR / bob,2, / cy,0,USD":                "eur=1 2 USD=0 KES=0",
		"id,balance / a,9007199254740991 / b,9007199254740991 / c,000000001": "18014398509481983",
	} {
		if f := read(t, lines(text), expecting(t, 3, totals)); f.BadRows.Count > 0 || f.Differences != nil || f.Suspects != nil {
			t.Errorf("%s gave %+v", text, f)
		}
	}
}

func TestAnAccountAboveTheHeaderIsNamed(t *testing.T) {
	for above, line := range map[string]int64{
		`ann,100 / bob,200 / id,balance`:          1,
		`Accounts / 100;ann / balance;id`:         2,
		`ann;100 kr / id,balance`:                 1,
		`ann,"1,234.50" / id,balance`:             1,
		`ann,-5 / id,balance`:                     1,
		`"Title / ann,100 / id,balance`:           2,
		`ann,"two / lines",100 / id,note,balance`: 1,
	} {
		header := above[strings.LastIndex(above, " / "):]
		row := strings.NewReplacer("id", "zed", "balance", "400").Replace(header)
		f := read(t, lines(above+row), expecting(t, 2, "500"))
		if len(f.Suspects) == 0 || f.Suspects[0].Line != line || !strings.Contains(f.Suspects[0].Cause, "above the header") {
			t.Errorf("%s gave %+v", above, f)
		}
	}
}

func TestOfManyLikeRowsThoseAtTheEndsAreNamed(t *testing.T) {
	text := strings.ReplaceAll(manyRows(1000), "\n", ",0\n")
	f := read(t, strings.Replace(text, "balance,0", "note,balance", 1)+"END,,0\n", expecting(t, 1000, "0"))
	if len(f.Suspects) != maxSuspects || f.Suspects[0].Line != 1002 {
		t.Errorf("got %q", f.Suspects)
	}
}

func TestAnUnclearTotalIsRefused(t *testing.T) {
	for _, text := range []string{"", "EUR=", "12.34", "1,234", "-5", "1e3", "€=5", "Euro=5", "5=EUR", "USD=1=2", "usd=2", strings.Repeat("9", 40)} {
		if want := expecting(t, 0, "USD=1").Expected; want.AddTotal(text) == nil {
			t.Errorf("%q is taken as %v", text, want.Totals)
		}
	}
}

func FuzzTotal(f *testing.F) {
	f.Add("eur=125000")
	f.Fuzz(func(t *testing.T, text string) {
		var first, again Expected
		if first.AddTotal(text) != nil {
			return
		}
		for code, total := range first.Totals {
			if err := again.AddTotal(code + "=" + total.String()); err != nil || again.Totals[code] != total {
				t.Errorf("%q gave %v, and then %v and %v", text, first.Totals, again.Totals, err)
			}
		}
	})
}
