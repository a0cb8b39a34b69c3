package importer

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/ferrowise/cellgate/internal/tools/long"
	"github.com/ferrowise/cellgate/wallet"
)

func read(tb testing.TB, text string, options Options) *File {
	tb.Helper()
	f, err := Read(tb.Context(), strings.NewReader(text), options)
	if err != nil {
		tb.Fatal(err)
	}
	tb.Cleanup(func() { _ = f.Close() })
	return f
}

func balances(t *testing.T, f *File) map[string]int64 {
	all := map[string]int64{}
	for _, e := range f.batches {
		rows, err := f.load(e)
		if err != nil {
			t.Fatal(err)
		}
		for _, r := range rows {
			all[r.ID] = r.Balance
		}
	}
	return all
}

func utf16(text string, order unicode.Endianness, bom unicode.BOMPolicy) string {
	text, _ = unicode.UTF16(order, bom).NewEncoder().String(text)
	return text
}

const plain = "id,balance\nzoë,1234567\n007,0\n"

var goodFiles = map[string]string{
	"plain":              plain,
	"BOM and CRLF":       "\ufeff" + strings.ReplaceAll(plain, "\n", "\r\n"),
	"CR alone":           strings.ReplaceAll(plain, "\n", "\r"),
	"UTF-16 with tabs":   utf16(strings.ReplaceAll(plain, ",", "\t"), unicode.LittleEndian, unicode.UseBOM),
	"UTF-16 big-endian":  utf16(plain, unicode.BigEndian, unicode.UseBOM),
	"semicolons":         "sep=;\nName, full; BALANCE ;Id\nA, B; 1234567 ;zoë\n;0;007",
	"quotes":             "\ufeff\"id\",\"note\",\"balance\"\n\"zoë\",\"two\n\"\"lines\"\"\",\"1234567\"\n007,caf\xe9,0\n",
	"title, empty rows":  "Accounts,\n,\n\nid,balance\n\nzoë,1234567\n , \n007,0\n,\n",
	"trailing delimiter": "id,balance\nzoë,1234567,\n007,0,,\n",
	"short rows":         "id,balance,note\nzoë,1234567\n007,0,x\n",
	"spaced thousands":   "id;balance\nzoë;1\u00a0234\u00a0567\n007;0\n",
	"a repeated row":     plain + "007,0\n",
}

func TestFilesAsSpreadsheetsSaveThem(t *testing.T) {
	for name, text := range goodFiles {
		t.Run(name, func(t *testing.T) {
			f := read(t, text, Options{})
			got := balances(t, f)
			if !maps.Equal(got, map[string]int64{"zoë": 1234567, "007": 0}) || f.BadRows.Count > 0 || f.Accounts != 2 || f.Total != wallet.MoneyOf(1234567) {
				t.Errorf("read %v as %+v", got, f)
			}
		})
	}
}

var badRows = map[string]string{
	"bob,1.234":                     `balance "1.234" of id "bob" has a point or a comma`,
	`bob,"1,234"`:                   "has a point or a comma",
	"bob,12.00":                     "has a point or a comma",
	"bob,1,234":                     `"bob,1,234" has 3 columns, but the header has 2`,
	"bob":                           "has 1 columns",
	"bob,1E+15":                     "scientific notation",
	"bob,":                          "is empty",
	"bob,-5":                        "from 0 to 2^53 - 1",
	"bob,9007199254740992":          "from 0 to 2^53 - 1",
	"bob,99999999999999999999":      "from 0 to 2^53 - 1",
	"bob,$5":                        "not a whole number",
	"bob,12 34":                     "not a whole number",
	"id,balance":                    "not a whole number",
	"ann,2":                         `id "ann" has balance 2 here, but 1 on line 4`,
	",5":                            "1 to 128 bytes",
	strings.Repeat("x", 129) + ",5": "1 to 128 bytes",
	"a\x1b[2Jb,5":                   `id "a\x1b[2Jb" must not contain control characters`,
	"zo\xeb,5":                      "is not UTF-8",
	"zo\ufffd,5":                    "wrong encoding",
	"bob ,5":                        "ends with a space",
	"1.23457E+15,5":                 "has rounded",
	"#REF!,5":                       "formula or error",
	`#NV,5`:                         "formula or error",
	`#¿NOMBRE?,5`:                   "formula or error",
	`####,5`:                        "formula or error",
	`Err:502,5`:                     "formula or error",
	`NaN,5`:                         "missing value",
	`\N,5`:                          "missing value",
	`b"ob,5`:                        `bare "`,
}

func TestBadRowIsNamed(t *testing.T) {
	for row, cause := range badRows {
		f := read(t, "\ufeffTitle\nid,balance\n\nann,1\n"+row+"\ncat,3\n", Options{})
		if p := f.BadRows; p.Count != 1 || p.List[0].Line != 5 || !strings.Contains(p.List[0].Cause, cause) {
			t.Errorf("%q gave %+v, want line 5: %s", row, p, cause)
		}
	}
}

func TestSplitBalanceDoesNotHideInAnEmptyColumn(t *testing.T) {
	if f := read(t, "id,balance,note\nann,1,234,\n", Options{}); f.BadRows.Count != 1 {
		t.Errorf("read %v", balances(t, f))
	}
}

func TestOptionsSettleDoubts(t *testing.T) {
	f := read(t, "id;balance\n ann;1.234\nTotal;5\nbob;12.34\ncat;1,234\ndan;0.123\n", Options{Thousands: ".", VerbatimIDs: true})
	if got := balances(t, f); !maps.Equal(got, map[string]int64{" ann": 1234, "Total": 5}) || f.BadRows.Count != 3 {
		t.Errorf("read %v, with %+v", got, f.BadRows)
	}
}

func TestUnreadableFileIsRefused(t *testing.T) {
	for text, cause := range map[string]string{
		"\ufeff\n":             "empty",
		"ann,5\n":              `the file begins "ann,5"`,
		"id,balance,Balance\n": "two columns",
		"PK\x03\x04\x14\x00":   "not CSV text",
		utf16(plain, unicode.LittleEndian, unicode.IgnoreBOM): "UTF-16 with no byte order mark",
		plain + `"` + strings.Repeat("bob,1\n", maxRowBytes):  "after line 3: a row is over 1 MiB",
	} {
		if _, err := Read(t.Context(), strings.NewReader(text), Options{}); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%s gave %v, want %s", quote(text), err, cause)
		}
	}
}

func TestRepeatIsFoundAcrossBatches(t *testing.T) {
	long.Test(t)
	const rows = 300_000
	f := read(t, manyRows(rows)+"user-1,1\nuser-2,0\n", Options{})
	want := Problem{rows + 3, `id "user-2" has balance 0 here, but 2 on line 4`}
	if f.Accounts != rows || f.Total != wallet.MoneyOf(rows*(rows-1)/2) || f.Repeats != 1 || f.BadRows.Count != 1 || f.BadRows.List[0] != want {
		t.Errorf("got %d accounts with %v, %d repeats and %+v", f.Accounts, f.Total, f.Repeats, f.BadRows)
	}
}

func TestProblemsAreCountedPastTheListsLimit(t *testing.T) {
	p := read(t, "id,balance\n"+strings.Repeat("ann,x\n", 2*maxProblems), Options{}).BadRows
	if p.Count != 2*maxProblems || len(p.List) != maxProblems {
		t.Errorf("counted %d and listed %d", p.Count, len(p.List))
	}
}

func FuzzTable(f *testing.F) {
	for _, text := range goodFiles {
		f.Add([]byte(text), false)
	}
	for row := range badRows {
		f.Add([]byte(plain+row), true)
	}
	f.Fuzz(func(t *testing.T, text []byte, lenient bool) {
		var options Options
		if lenient {
			options = Options{Thousands: ",", VerbatimIDs: true}
		}
		table, err := openTable(bytes.NewReader(text), options)
		if err != nil {
			return
		}
		for line := int64(1); ; line = table.line {
			r, err := table.next()
			if p, bad := errors.AsType[Problem](err); bad && strings.ContainsAny(p.Cause, "\r\n\x1b") {
				t.Fatalf("unsafe message %q", p.Cause)
			} else if err != nil && !bad {
				return
			}
			if table.line <= line || err == nil && (wallet.CheckName(r.ID) != nil || wallet.CheckBalance(r.Balance) != nil) {
				t.Fatalf("read %+v after line %d", r, line)
			}
		}
	})
}

func manyRows(n int) string {
	var b strings.Builder
	b.WriteString("id,balance\n")
	for i := range n {
		fmt.Fprintf(&b, "user-%d,%d\n", i, i)
	}
	return b.String()
}

func BenchmarkReadMillionRows(b *testing.B) {
	text := manyRows(1_000_000)
	b.SetBytes(int64(len(text)))
	for b.Loop() {
		read(b, text, Options{})
	}
}
