package importer

import (
	"slices"
	"strings"
	"testing"
)

func TestSumsAndCountsAtBothEndsDoNotHideEachOther(t *testing.T) {
	const north, south = "ann,1001 / bob,2030 / cy,0", "dee,4500 / eve,8007"
	ends := [][]string{nil, {"Kopa,15538"}, {"Skaits,5"}, {"Kopa,15538", "Skaits,5"}, {"Skaits,5", "Kopa,15538"}}
	for i, body := range [][]string{
		{north, south},
		{north, "Riga,3031", south, "Cesis,12507"},
		{"Riga,3031", north, "Cesis,12507", south},
	} {
		for _, top := range ends {
			for _, bottom := range ends {
				// Accounts alone must pass, and a count above them is not told from one.
				want := i > 0 || len(bottom) > 0 || slices.Contains(top, "Kopa,15538")
				rows := strings.Join(slices.Concat(top, body, bottom), " / ")
				bad := read(t, lines("id,balance / "+rows), Options{}).BadRows
				if bad.Count > 0 != want {
					t.Errorf("%s gave %+v", rows, bad)
				}
				for _, p := range bad.List {
					if !strings.ContainsAny(p.Cause, "KSRC") {
						t.Errorf("%s has an account refused: %q", rows, p)
					}
				}
			}
		}
	}
}
