package verify_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/lab"
	"github.com/ferrowise/cellgate/internal/tools/lab/labtest"
	"github.com/ferrowise/cellgate/internal/tools/long"
	"github.com/ferrowise/cellgate/internal/verify"
	"github.com/ferrowise/cellgate/wallet"
	"github.com/ferrowise/cellgate/wallet/service"
)

func TestColdHistoryIsReadOnceAndItsFaultsAreToldFromTheCopies(t *testing.T) {
	long.Test(t)
	dir, places := labtest.Dir(t), []string{t.TempDir(), t.TempDir()}
	options := lab.Options{Stores: 1, Gateways: 1, Binary: labtest.Binary(t), Tethered: true, HistoryAt: []string{"file://" + places[0], "file://" + places[1]}}
	history := wallet.SeedSpec{Users: 2000, Entries: 50_000, Days: 110, UntilMicro: time.Now().UnixMicro()}
	if err := lab.Seed(t.Context(), dir, options, history, nil); err != nil {
		t.Fatal(err)
	}
	l := must(lab.Up(t.Context(), dir, options))
	client := must(l.Admin())
	defer client.Close()
	id := cell.Of(wallet.SeedAccount(0))
	run := func(only *cell.ID, all bool) *verify.Result {
		return must(verify.Run(t.Context(), client, service.App, verify.Options{Share: 1, Only: only, All: all}))
	}
	do := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	var stored int64
	for _, path := range must(filepath.Glob(filepath.Join(places[0], "*", "*", "*"))) {
		stored += must(os.Stat(path)).Size()
	}
	first := run(nil, false)
	if first.Verdict != verify.Sound || first.Books.Figures.(wallet.Books).Entries != int64(history.Entries) || first.ColdBytes == 0 || first.ColdBytes != stored {
		t.Fatalf("of %d cold bytes: %+v", stored, first)
	}

	for _, place := range places {
		do(os.Rename(place, place+".away"))
	}
	if r := run(nil, false); r.Verdict != verify.Sound || r.ColdBytes != 0 || r.Unread < stored {
		t.Errorf("a second routine run, with no place: %+v", r)
	}
	if r := run(&id, true); r.Verdict != verify.Partial || r.Agreed != 1 || len(r.Skipped) != 1 {
		t.Errorf("a whole run with no place: %+v", r)
	}
	for _, place := range places {
		do(os.Rename(place+".away", place))
	}

	object := must(filepath.Glob(filepath.Join(places[1], fmt.Sprintf("%03d", id), "*", "000001-*")))[0]
	whole := must(os.ReadFile(object))
	do(os.Truncate(object, 100))
	if r := run(&id, true); r.Verdict != verify.Sound || !bytes.Equal(must(os.ReadFile(object)), whole) {
		t.Errorf("an object that one place had cut short is not mended: %+v", r)
	}
	for _, place := range places {
		do(os.Remove(filepath.Join(place, must(filepath.Rel(places[1], object)))))
	}
	if r := run(&id, true); r.Verdict != verify.Faulty || len(r.ColdDamage) != 1 || r.Agreed != 1 {
		t.Errorf("with an object that no place has: %+v", r)
	}
}
