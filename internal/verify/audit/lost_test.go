package audit

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

func TestLostWritesComeInPagesAndABadFileIsNamed(t *testing.T) {
	dir := t.TempDir()
	writes := `{"key":"0"}`
	for i := 1; i <= 2*maxLostWrites; i++ {
		writes += fmt.Sprintf(`,{"key":"%d"}`, i)
	}
	if err := os.Mkdir(filepath.Join(dir, lostFolder), 0o700); err != nil {
		t.Fatal(err)
	}
	for name, text := range map[string]string{"001-9.aside": `{"cell":1,"writes":[` + writes + `]}`, "002-9.aside": `{"cell":2`, "003-9.aside": `{"cell":3}`} {
		if err := os.WriteFile(filepath.Join(dir, lostFolder, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	var skipped []string
	losses := OpenLosses(dir, nil, func(path string, _ error) { skipped = append(skipped, filepath.Base(path)) })
	var cells []cell.ID
	n := 0
	for loss, next := losses.page(Page{}); loss != nil; loss, next = losses.page(next) {
		cells = append(cells, loss.Cell)
		for _, w := range loss.Writes {
			if string(w["key"]) != fmt.Sprintf(`"%d"`, n) {
				t.Fatalf("write %d has key %s", n, w["key"])
			}
			n++
		}
	}
	if got := fmt.Sprintf("%d %d %s", cells, n, skipped); got != "[1 1 1 3] 513 [002-9.aside]" {
		t.Errorf("got the pages, writes and skipped files %s", got)
	}
}
