package backup

import (
	"encoding/csv"
	"encoding/json"
	"strings"
	"testing"
	"time"
)

func TestTimesHaveSixDecimals(t *testing.T) {
	for _, at := range []time.Time{{}, time.Unix(-1, 999), time.Unix(1.8e9, 1000), time.Unix(1.8e9, 999999999).In(time.FixedZone("", 3600)), time.Unix(1e12, 5e8)} {
		if got, want := string(appendTime([]byte("x"), at)), at.UTC().Format("x2006-01-02T15:04:05.000000Z"); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

func TestTextStaysText(t *testing.T) {
	for text, inCSV := range map[string]string{
		"ann": "ann", "": "", `a,"b";c`: `a,"b";c`, "é\u2028x": "é\u2028x", "a=b": "a=b", "x;=1+1": "x;=1+1",
		"=1+1": "'=1+1", "+49": "'+49", "-5": "'-5", "@SUM(A1)": "'@SUM(A1)", " =1": "' =1", "\t=1": "'\t=1", "＝1": "'＝1", "'=1": "''=1",
	} {
		columns, row := []string{"id", "amount"}, []any{text, int64(-5)}
		line, err := CSV.AppendRow(nil, columns, row)
		if err != nil {
			t.Fatal(err)
		}
		if fields, err := csv.NewReader(strings.NewReader(string(line))).Read(); err != nil || fields[0] != inCSV || fields[1] != "-5" || line[0] != '"' {
			t.Errorf("%q is written %q: %v", text, line, err)
		}
		var object struct {
			ID     string
			Amount int64
		}
		line, _ = JSONLines.AppendRow(nil, columns, row)
		if err := json.Unmarshal(line, &object); err != nil || object.ID != text || object.Amount != -5 {
			t.Errorf("%q is written %q: %v", text, line, err)
		}
	}
}
