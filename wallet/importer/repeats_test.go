package importer

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/wallet"
)

func TestARepeatedRowHidesNoSum(t *testing.T) {
	for rows, line := range map[string]int64{
		`ann,100, / bob,250, / ann,100, / cy,33, / All,383,`:                         6,
		`ann,100, / bob,250, / ann,100, / cy,33, / All,483,`:                         6,
		`All,383, / ann,100, / bob,250, / cy,33, / cy,33,`:                           2,
		`ann,1, / bob,5, / bob,5, / North,6, / cy,2, / cy,2, / dee,9, / South,11,`:   5,
		`ann,10,EUR / ann,10,EUR / bob,25,EUR / Euro,35,EUR / cy,4,USD / dee,90,USD`: 5,
		`ann,100, / bob,250, / bob,250, / cy,33,`:                                    0,
		`ann,100, / bob,250, / cy,33, / ann,100, / bob,250, / cy,33, / dee,7, / ,,`:  0,
	} {
		if got, p := outcome(t, lines("id,balance,currency / "+rows), Options{}); p.Line != line || line > 0 && !strings.Contains(p.Cause, "sum of") {
			t.Errorf("%s gave %v and %q, want line %d", rows, got, p, line)
		}
	}
}

func TestRowsComeBackInOrderFromManyBatches(t *testing.T) {
	const rows = (wallet.MaxImportBatch + 20) * cell.Count
	var text strings.Builder
	text.WriteString("id,balance\n")
	for i := range rows {
		fmt.Fprintf(&text, "u%d,7\n", i)
	}
	f, err := Read(t.Context(), strings.NewReader(text.String()), Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	line := int64(1)
	err = f.inOrder(t.Context(), func(r row) {
		if line++; r.line != line {
			t.Fatalf("line %d came in place of %d", r.line, line)
		}
	})
	if err != nil || line != rows+1 || len(f.batches) <= cell.Count {
		t.Errorf("%d batches ended at line %d of %d: %v", len(f.batches), line, rows+1, err)
	}
}
