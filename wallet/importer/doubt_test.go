package importer

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/iotest"

	"golang.org/x/text/encoding/unicode"
)

// lines writes a file with " / " for each line end.
func lines(text string) string { return strings.ReplaceAll(text, " / ", "\n") + "\n" }

// outcome returns a file's accounts, or else the first problem.
func outcome(t *testing.T, text string, options Options) (map[string]int64, Problem) {
	t.Helper()
	f, err := Read(t.Context(), iotest.OneByteReader(strings.NewReader(text)), options)
	if p, ok := errors.AsType[Problem](err); ok {
		return nil, p
	} else if err != nil {
		t.Fatalf("%q: %v", text, err)
	}
	defer f.Close()
	if f.BadRows.Count > 0 {
		return nil, f.BadRows.List[0]
	}
	if len(f.Differences) > 0 {
		return nil, Problem{Cause: f.Differences[0]}
	}
	return balances(t, f), Problem{}
}

func TestFileThatWouldBeMisreadIsRefusedAtItsLine(t *testing.T) {
	const quoted, split = "inside quotes", "may be one number"
	loneSurrogate := strings.Replace(utf16("id,balance\na#,1\n", unicode.LittleEndian, unicode.UseBOM), "#\x00", "\x00\xd8", 1)
	for text, want := range map[string]Problem{
		lines(`id,balance,note / ann,100,"gold / bob,200,new / cy,300,screen 32" / dee,400,new`): {3, quoted},
		lines(`id,balance,note / ann,100,"gold / bob,200,32"`):                                   {3, quoted},
		lines(`id,note,balance / ann,"gold,100 / bob,32",200`):                                   {3, quoted},
		lines(`note,id,balance / "gold,ann,100 / 32",bob,200`):                                   {3, quoted},
		lines(`id,balance,"note / ann,100,32" / bob,200,x`):                                      {2, quoted},
		"id,balance,note\rann,100,\"gold\rbob,200,32\"\r":                                        {3, quoted},
		lines(`id,balance,currency,note / ann,1,234`):                                            {2, split},
		lines(`id,balance,currency,note / ann,1,234 / bob,200,EUR,x`):                            {2, split},
		lines(`id,balance,note / ann,1,234 / bob,200`):                                           {2, split},
		lines(`id,balance,note / ann,12,50 / bob,200`):                                           {2, split},
		lines(`id,balance,note / bob,200,new / ann,1,234`):                                       {3, split},
		lines(`id,balance,note / ann,1,234 / bob,200,`):                                          {2, split},
		lines(`id,balance,note / ann,12,50`):                                                     {2, split},
		lines(`id,balance,note / ann,12,50 / bob,7,5`):                                           {2, split},
		lines(`id,balance,note / bob,200,new / ann,12,50`):                                       {3, split},
		lines(`id,balance,note / bob,200, / ann,1234,500000`):                                    {3, split},
		lines(`id,balance,note / ann,12,50 €`):                                                   {2, split},
		lines(`id,balance,note / ann,12,50 kr`):                                                  {2, split},
		lines(`id,balance,note / ann,12,50zł`):                                                   {2, split},
		lines(`id,balance,note / ann,12,5 руб.`):                                                 {2, split},
		lines(`id,balance,note / ann,1,234.50 eur`):                                              {2, split},
		lines(`id,balance,note / ann,12,50 CR`):                                                  {2, split},
		lines(`id,balance,note / ann,12,50-`):                                                    {2, split},
		lines(`id,balance,currency,note / ann,12,50,EUR`):                                        {2, split},
		lines(`id,balance,branch / ann,1,234 / bob,200,17`):                                      {2, `pass --number-column "branch"`},
		lines(`id,balance, / ann,1,234`):                                                         {2, split},
		lines(`balance,id,note / 1,234,ann / 200,bob`):                                           {2, split},
		lines(`Title / id,balance / ,`):                                                          {2, "no accounts"},
		"id,balance,note\u2028ann,1,x\u2028":                                                     {1, "no accounts"},
		"id,balance\ra\xe9,1\ra\xe8,1\r":                                                         {2, "not UTF-8"},
		"\ufeffid,balance\ra\xe9,1\ra\xe8,1\r":                                                   {2, "not UTF-8"},
		loneSurrogate:                                                                            {2, "valid UTF-16"},
	} {
		got, p := outcome(t, text, Options{VerbatimIDs: true})
		if p.Line != want.Line || !strings.Contains(p.Cause, want.Cause) {
			t.Errorf("%q gave %v and %q, want %q", text, got, p, want)
		}
	}
}

func TestTitlesNotesAndColumnsOfNumbersStillImport(t *testing.T) {
	for _, text := range []string{
		lines(`"Accounts, 6, January 2027", / Exported,06.01.2027 / Total,300 / 2027 / id,balance / ann,100 / bob,200`),
		lines(`id,balance,note / ann,100,"called twice, / no answer, try 3 more / times" / bob,200,x`),
		lines(`id,note,balance / ann,"Flat 3 / High Street, Leeds",100 / bob,,200`),
		lines(`name,id,balance,"a long / note" / "Lee, Ann",ann,100,"a / b" / ,bob,200,`),
		lines(`id,balance,note / ann,100,1012 AB / bob,200,30 days`),
		lines(`id,balance,note / ann,100,5GB / bob,200,3 June`),
		lines(`id;balance;branch / ann;100;234 / bob;200;17`),
		lines(`id,balance,opened,branch / ann,100,2027-01-06,234 / bob,200,12 May,17`),
		lines(`id,balance,note / ann,"100",234 / bob,200`),
		lines(`id,balance,currency / ann,100,EUR / bob,200, eur`),
		"id,balance,note\rann,100,x\rbob,200,y\n",
		"id,balance,note\nann,100,x\rbob,200,y\r\n",
		"id,balance,note\r\r\nann,100,\"a\nb\"\rbob,200,y",
	} {
		if got, p := outcome(t, text, Options{}); !maps.Equal(got, map[string]int64{"ann": 100, "bob": 200}) {
			t.Errorf("%q gave %v and %q", text, got, p)
		}
	}
}

func TestColumnOfNumbersImportsOnceItIsNamed(t *testing.T) {
	for header, name := range map[string]string{"id,balance,Branch": "branch", "id,balance,": "column 3"} {
		text := lines(header + " / ann,100,234 / bob,200,17")
		if got, p := outcome(t, text, Options{NumberColumn: name}); !maps.Equal(got, map[string]int64{"ann": 100, "bob": 200}) {
			t.Errorf("%q gave %v and %q", text, got, p)
		}
		if got, p := outcome(t, text, Options{NumberColumn: "note"}); p.Line != 2 {
			t.Errorf("%q, with another column named, gave %v and %q", text, got, p)
		}
	}
}

func TestWhatIsIgnoredIsListed(t *testing.T) {
	f := read(t, lines("Title / id,Currency,balance,,status / ann,EUR,500,x,frozen"), Options{})
	if !slices.Equal(f.IgnoredColumns, []string{"column 4", "status"}) || f.IgnoredLines != 1 {
		t.Errorf("got %+v", f)
	}
}

// The files are written by a caller that knows nothing of CSV's rules: it moves
// the header, leaves quotes unescaped, and mixes line ends.
func TestCarelessFileIsReadExactlyOrRefused(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	notes := []string{"", "new", "gold", `"gold`, `screen 32"`, `""`, "\"two\nlines\"", `"a, b"`}
	imported := 0
	for range 1000 {
		order, want := r.Perm(3), map[string]int64{}
		row := func(fields ...string) string {
			return strings.Join([]string{fields[order[0]], fields[order[1]], fields[order[2]]}, ",")
		}
		var rows []string
		var total int64
		for i := range 1 + r.IntN(4) {
			id := "user" + strconv.Itoa(i)
			want[id] = r.Int64N(2000)
			total += want[id]
			rows = append(rows, row(id, strconv.FormatInt(want[id], 10), notes[r.IntN(len(notes))]))
		}
		var text string
		for _, line := range slices.Insert(rows, r.IntN(2)*r.IntN(len(rows)+1), row("id", "balance", "note")) {
			text += line + []string{"\n", "\r", "\r\n"}[r.IntN(3)]
		}
		if got, p := outcome(t, text, expecting(t, int64(len(want)), strconv.FormatInt(total, 10))); p == (Problem{}) && !maps.Equal(got, want) {
			t.Errorf("%q gave %v", text, got)
		} else if p == (Problem{}) {
			imported++
		}
	}
	if imported < 200 {
		t.Errorf("only %d files were imported", imported)
	}
}
