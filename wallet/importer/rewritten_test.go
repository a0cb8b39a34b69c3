package importer

import (
	"encoding/csv"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
)

// withIDs writes a file of these accounts.
func withIDs(ids ...string) string {
	var b strings.Builder
	rows := [][]string{{"id", "balance"}}
	for _, id := range ids {
		rows = append(rows, []string{id, "77777"})
	}
	_ = csv.NewWriter(&b).WriteAll(rows)
	return b.String()
}

func TestRewrittenIDIsRefused(t *testing.T) {
	for cause, ids := range map[string][]string{
		"thousands separators": {"1,001", "1.001", "1 001", "1\u00a0001", "1\u202f234\u202f567", "1'001", "1’001", "1,00,001", "1,001.00", "1.001,00"},
		"decimal places":       {"20001.0", "20001,00", "7.000000", "20001."},
		"has rounded":          {"1.0E7", "1.23457e15", "1e+05", "12.3E+3", "1,2E+11"},
		"money or a percent":   {"$1,001.00", "1.001,00 €", "£7", "100100%", "700.00%", "50%", "7 %"},
		"parentheses":          {"(1001)", "(1,001)", "($7.00)"},
		"suffix":               {"1001L", "1001UL", "1001n"},
		"for a date":           {"1-Mar", "Mar-01", "02-Jan-24", "01. Mrz", "1/2/2024", "1/2/24", "02.01.2024", "2024-01-02", "2024-01-02 00:00:00", "12:30:00", "1:02:00 PM"},
		"mark text":            {"'00123", "'+254700", "'ann'", `"ann"`},
		"wrapped":              {"b'ann'", `ObjectId("65a1")`, "np.int64(5)", "(5,)"},
		"missing value":        {"nan", "None", "null", "NA", "undefined"},
		"true or false":        {"TRUE"},
		"escaped":              {"a&amp;b", "ann_x000D_", "ann%40example.com"},
		"masked or cut":        {"****1234", "3f2a9c…", "3f2a9c..."},
		"invisible":            {"\u202a+254700\u202c", "ann\u00a0lee", "an\u200bn"},
		"Windows-1252":         {"zoÃ«", "ï»¿ann"},
		"lost a letter":        {"zo?", "???"},
	} {
		for _, id := range ids {
			text := withIDs("998", id, "999")
			if p := read(t, text, Options{Thousands: ","}).BadRows; p.Count != 1 || p.List[0].Line != 3 || !strings.Contains(p.List[0].Cause, cause) {
				t.Errorf("%q gave %+v, want line 3: %s", id, p, cause)
			}
			if f := read(t, text, Options{VerbatimIDs: true}); f.BadRows.Count > 0 || balances(t, f)[id] == 0 {
				t.Errorf("%q was not taken verbatim: %+v", id, f.BadRows)
			}
		}
	}
}

func TestSoundIDsAreTaken(t *testing.T) {
	for _, ids := range [][]string{
		{"1", "007", "1001", "-5", "+254700000001", "12e3", "1E5", "1_001", "1000000000000000"},
		{"o'brien", "ann.lee@example.com", "Lee, Ann", "zoë", "São", "Ñ", "李雷", "AT&T", "eu:ann", "$ann", "'t Hooft", "می\u200cرود"},
		{"123.456.789-09", "12-34-56", "550e8400-e29b-41d4-a716-446655440000", "DE89 3704 0044", "0712 345 678", "2024-0001", "MAR-01"},
		{"10.0.0.1", "192.168.100.200"},
		{"4010.00", "4010.01", "4010.10"},
		{"Jan-01", "Bob-02"},
		{"nan", "ann"},
		{"12345678L", "12345679Z"},
		{"(254) 700", "50%off"},
		{"TRUE", "AAPL"},
	} {
		if f := read(t, withIDs(ids...), Options{}); f.BadRows.Count > 0 || f.Accounts != int64(len(ids)) {
			t.Errorf("%q gave %+v", ids, f.BadRows)
		}
	}
}

func TestLongNumbersThatLostDigitsAreRefused(t *testing.T) {
	const rows = 2 * maxProblems
	for name, c := range map[string]struct {
		least int64
		write func(int64) string
		bad   int64
	}{
		"cards":             {4e15, func(n int64) string { return fmt.Sprint(n) }, 0},
		"just above 2^53":   {1e16, func(n int64) string { return fmt.Sprint(n) }, 0},
		"snowflakes":        {1e18, func(n int64) string { return fmt.Sprint(n) }, 0},
		"by a spreadsheet":  {4e15, func(n int64) string { return fmt.Sprint(n / 10 * 10) }, rows},
		"by printf":         {1e18, func(n int64) string { return fmt.Sprintf("%.0f", float64(n)) }, rows},
		"by a JSON library": {1e18, func(n int64) string { b, _ := json.Marshal(float64(n)); return string(b) }, rows},
	} {
		random, ids := rand.New(rand.NewPCG(1, 2)), make([]string, rows)
		for i := range ids {
			ids[i] = c.write(c.least + random.Int64N(c.least/2))
		}
		if p := read(t, withIDs(ids...), Options{}).BadRows; p.Count != c.bad {
			t.Errorf("%s: %d bad rows, want %d", name, p.Count, c.bad)
		}
	}
}
