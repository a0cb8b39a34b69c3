package audit

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/kv"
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

// keep sets aside one entry for each set of changes. The table has the keys that begin with r.
func keep(t *testing.T, changes ...kv.Changes) (*Losses, Loss) {
	row := func(key, value []byte) ([]any, error) {
		if key[0] < kv.FirstKeyByte {
			t.Errorf("the application is given Cellgate's key %q", key)
		}
		if key[0] != 'r' {
			return nil, nil
		}
		return []any{string(key), string(value)}, nil
	}
	table := cellgate.Table{Columns: []string{"key", "value"}, Row: row, Deleted: func(key []byte) ([]any, error) { return row(key, nil) }}
	table.Omits = func(_, value []byte) bool { return string(value) == "0" }
	losses := OpenLosses(t.TempDir(), []cellgate.Table{table}, nil)
	loss, err := losses.Keep(replica.Lost{Last: cell.Mark{Epoch: 5, Position: cell.Position(len(changes))}, Entries: func(yield func(cell.Mark, cell.Entry) bool) {
		for i, c := range changes {
			yield(cell.Mark{Epoch: 5, Position: cell.Position(i + 1)}, cell.Entry{Changes: c})
		}
	}})
	if err != nil {
		t.Fatal(err)
	}
	return losses, loss
}

func TestALostDeleteIsListedAndAChangeOfNoRowIsCounted(t *testing.T) {
	_, loss := keep(t, kv.Changes{}.Add([]byte("r1"), nil), kv.Changes{}.Add([]byte("outbox"), []byte("x")), replica.Meta{Cut: 1}.Changes(), nil)
	if got := fmt.Sprintf("%s %v %d", loss.Writes, loss.Rowless, loss.Unlisted); got != `[map[key:"r1" mark:{"epoch":5,"position":1} value:""]] [{1 2}] 0` {
		t.Errorf("got the writes, rowless entries and count of unlisted ones %s", got)
	}
}

func TestLargeLostWritesComeInPagesThatAMessageCanCarry(t *testing.T) {
	var changes []kv.Changes
	for i := range 40 {
		changes = append(changes, kv.Changes{}.Add(fmt.Append(nil, "r", i), []byte(strings.Repeat("x", 256<<10))))
	}
	losses, _ := keep(t, changes...)
	n := 0
	for loss, next := losses.page(Page{}); loss != nil; loss, next = losses.page(next) {
		n += len(loss.Writes)
		if len(loss.Writes)*(256<<10) > cellgate.MaxEntryBytes {
			t.Errorf("a page has %d writes", len(loss.Writes))
		}
	}
	if n != len(changes) {
		t.Errorf("%d of %d writes are listed", n, len(changes))
	}
}

// An import is one entry, and gives no row to an account that it opens with 0.
func TestOneRowDoesNotVouchForAWholeImport(t *testing.T) {
	_, loss := keep(t, kv.Changes{}.Add([]byte("account1"), []byte("700")).Add([]byte("r1"), []byte("opening")).Add([]byte("account2"), []byte("0")))
	if len(loss.Writes) < 2 && loss.Rowless == nil {
		t.Errorf("the list %s passes for whole", loss.Writes)
	}
}

func TestAListSaysWhereAFailedPlansEntriesBegin(t *testing.T) {
	log := cell.Span{Beneath: cell.Mark{Epoch: 2, Position: 1}, Ends: []cell.Mark{{Epoch: 5, Position: 3}, {Epoch: 9, Position: 5}}}
	entries := func(yield func(cell.Mark, cell.Entry) bool) {
		for i, changes := range []kv.Changes{kv.Changes{}.Add([]byte("r"), []byte("1")), nil, nil, nil} {
			mark, _ := log.At(cell.Position(i + 2))
			yield(mark, cell.Entry{Changes: changes})
		}
	}
	for closed, want := range map[bool]cell.Position{true: 4, false: 0} {
		if got := new(Losses).list(replica.Lost{Log: log, Last: log.Last(), Pair: 2, Closed: closed, Entries: entries}).PlanFrom; got != want {
			t.Errorf("with the cell closed %t, they begin at %d", closed, got)
		}
	}
}
