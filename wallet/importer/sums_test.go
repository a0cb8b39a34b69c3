package importer

import (
	"strings"
	"testing"
)

func TestARowIsRefusedForWhatItIsWhateverItsLabel(t *testing.T) {
	const sum, failed, split = "sum of", "formula or error", "may be one number"
	for rows, want := range map[string]Problem{
		`ann,100 / bob,200 / Gesamtergebnis,300`:                       {4, sum},
		`ann,100 / bob,200 / , / 合計,300 / cy,0`:                        {5, sum},
		`u1,100 / u2,200 / Yhteensä 2026,300`:                          {4, sum},
		`1001,100 / 1002,250 / 1003,77 / 9999,427`:                     {5, sum},
		`Razem,300 / ann,100 / bob,200`:                                {2, sum},
		`ann,100 / Total EUR,100 / bob,7`:                              {3, sum},
		`ann,1 / bob,1 / cy,2 / dee,9 / All,13`:                        {6, sum},
		`ann,1 / bob,5 / cy,2 / dee,9 / All,17 / Rows,4`:               {6, sum},
		`ann,1 / bob,5 / North,6 / cy,2 / dee,9 / South,11`:            {4, sum},
		`ann,1 / bob,5 / North,6 / cy,2 / dee,9 / South,11 / Both,17`:  {4, sum},
		`Total EUR,383 / Total accounts,9 / ann,100 / bob,250 / cy,33`: {2, sum},
		`Razem,383 / Konta,3 / ann,100 / bob,250 / cy,33`:              {2, sum},
		`Konta,3 / Razem,383 / ann,100 / bob,250 / cy,33`:              {3, sum},
		`ann,100 / bob,250 / cy,33 / Summa,383 / Antal,3`:              {5, sum},
		`ann,100 / Total EUR,383 / bob,250 / cy,33`:                    {3, sum},
		`ann,100 / bob,250 / cy,33 / Total of the year,368`:            {5, sum},
		`Berlin Total,900 / ann,100 / bob,250 / cy,33`:                 {2, sum},
		`ann,1000 / bob,10 / Total EUR,110`:                            {4, sum},
		`ann,100 / bob,250 / cy,33 / Total accounts,3`:                 {5, sum},
		`Nord,6 / ann,1 / bob,5 / Süd,11 / cy,2 / dee,9`:               {2, sum},
		`Nord,6 / ann,1 / bob,5 / Süd,11 / cy,2 / dee,9 / Alle,17`:     {2, sum},
		`Alle,17 / Nord,6 / ann,1 / bob,5 / Süd,11 / cy,2 / dee,9`:     {2, sum},
		`ann,100 / bob,250 / cy,33 / dee,0 / Zeilen,4`:                 {6, "count of"},
		`ann,100 / NaN,7`: {3, "missing value"},
		`ann,100 / \N,7`:  {3, "missing value"},
		`ann,100 / bob,250 / cy,33 / Records,3 / Amount,383`:       {6, sum},
		`ann,100 / bob,250 / cy,33 / dee,8 / Records,4 / Errors,0`: {6, "count of"},
		`ann,100 / #NAME?,7`:    {3, failed},
		`ann,100 / #NV,7`:       {3, failed},
		`ann,100 / #¿NOMBRE?,7`: {3, failed},
		`ann,100 / ####,7`:      {3, failed},
		`ann,100 / Err:502,7`:   {3, failed},
		`ann,12,50 kr`:          {2, split},
		`ann,12,50zł`:           {2, split},
		`ann,12,5 руб.`:         {2, split},
		`ann,1,234.50 eur`:      {2, split},
		`ann,12,50 CR`:          {2, split},
	} {
		text := lines("id,balance,note / " + rows)
		if got, p := outcome(t, text, Options{}); p.Line != want.Line || !strings.Contains(p.Cause, want.Cause) {
			t.Errorf("%s gave %v and %q, want %q", rows, got, p, want)
		}
		if _, p := outcome(t, text, Options{VerbatimIDs: true, NumberColumn: "note"}); p.Line != 0 {
			t.Errorf("%s, once vouched for, gave %q", rows, p)
		}
	}
	if got, p := outcome(t, lines("ann;100 kr / id;balance / bob;1"), Options{}); p.Line != 1 {
		t.Errorf("an account above the header gave %v and %q", got, p)
	}
}

func TestRowsThatOnlyHappenToAddUpStillImport(t *testing.T) {
	for _, rows := range []string{
		`ann,100 / bob,100`,
		`ann,7 / Nan,1`,
		`6,4 / 7,4 / 8,4 / 9,4 / 10,4`,
		`u1,9 / u2,9 / u3,9 / u4,9 / u5,4`,
		`ann,0 / bob,0 / cy,0`,
		`ann,100 / bob,0 / cy,100`,
		`ann,100 / bob,200 / cy,300 / dee,400`,
		`ann,100 / bob,100 / cy,200 / dee,50 / eve,100`,
		`9997,1 / 9998,2 / 9999,3`,
		`user8,1 / user9,2 / user10,3`,
		`7f3a9c,300 / b81d02,100 / 55e0aa,200`,
		`#1001,5 / #A17,6 / #blue,7 / Total Energies,8`,
		`a@x.org,5 / b@x.org,5 / c@y.org,5 / d@x.org,10 / e@x.org,25 / f@x.org,10`,
		`ann,5,1012 AB / bob,6,30 days / cy,7,5GB / dee,9,12B / eve,4,2FA / fay,8,1st / gus,3,4471fe / hal,2,3 Mai`,
		`Total Energies,700 / ann,900 / Sum Li,120 / bob,450 / cy,610`,
		`ann@x.org,5 / bob@x.org,7 / total@x.org,900`,
		`sum-1,500 / sum-2,70 / sum-3,90`,
		`u1,6 / u2,1 / u3,5 / u4,11 / u5,2 / u6,9`,
		`ann,100 / bob,100 / cy,50 / dee,50`,
		`ann,5,12 months / bob,6,3 June / cy,7,10 High Street`,
	} {
		if got, p := outcome(t, lines("id,balance,note / "+rows), Options{}); len(got) != strings.Count(rows, " / ")+1 {
			t.Errorf("%s gave %v and %q", rows, got, p)
		}
	}
}

// It would no longer add up in the next run.
func TestASumIsNamedAlongWithTheRowsThatAreBad(t *testing.T) {
	for bad, total := range map[string]string{"cy,-15,EUR": "468", "cy,,EUR": "483", "cy,15,US$": "498", "ann,15,EUR": "498"} {
		text := lines("id,balance,currency / ann,100,EUR / bob,250,EUR / " + bad + " / dee,33,EUR / eve,100,EUR / Razem," + total + ",EUR")
		if p := read(t, text, Options{}).BadRows; p.Count != 2 || p.List[1].Line != 7 {
			t.Errorf("with %s, got %+v", bad, p)
		}
	}
}
