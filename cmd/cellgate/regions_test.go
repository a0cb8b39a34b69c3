package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ferrowise/cellgate/client"
	"github.com/ferrowise/cellgate/internal/command"
	"github.com/ferrowise/cellgate/internal/tools/lab"
	"github.com/ferrowise/cellgate/internal/tools/lab/labtest"
	"github.com/ferrowise/cellgate/wallet/service"
)

func TestRegionsThroughImportVerifyAndRestore(t *testing.T) {
	t.Parallel()
	shape := lab.Options{Sites: 3, Regions: true, DelayScale: lab.NoDelay}
	l := labtest.Up(t, shape)
	o, archive, file := operator{t, l.Dir()}, "file://"+t.TempDir(), filepath.Join(t.TempDir(), "accounts.csv")
	rows := []byte("id,balance\n")
	for i := range 3000 {
		rows = fmt.Appendf(rows, "%s%d,10\n", []string{"a:", "c:", "z:"}[i%3], i)
	}
	noError(t, os.WriteFile(file, rows, 0o600))
	o.types("import --expect-count 3000 "+file, 2, "pass --expect-count N and --expect-total")
	o.types("import --expect-count 2999 --expect-total 29990 "+file, 1, "10 too many; nothing was imported")
	o.types("import --expect-count 03000 --expect-total 30000 "+file, 0, "3000 opened")
	o.types("locate c:1", 0, `Region +c\nHome +store-c1`)
	o.types("status", 0, `\nc +128 to 191 +c +64 of 64 +any site`)
	payAcross := func(l *lab.Lab, want int64) {
		info, err := l.Info()
		noError(t, err)
		c, err := client.New(client.Config{Gateways: []string{info.Gateways()[1].URL}, Token: info.Token})
		noError(t, err)
		defer c.Close()
		_, _, err = c.TransferAndWait(t.Context(), "a:0", "c:1", 4, client.WithFee("z:2", 1))
		noError(t, err)
		if payee, err := c.Account(t.Context(), "c:1"); err != nil || payee.Balance != want {
			t.Fatalf("the payee has %+v: %v", payee, err)
		}
		operator{t, l.Dir()}.retypes("verify", 0, "sound")
	}
	o.types("backup start --to "+archive, 0, "")
	payAcross(l, 13)
	o.types("backup stop", 0, "")
	noError(t, l.Down())

	plain := labtest.Up(t, lab.Options{Sites: 3, DelayScale: lab.NoDelay})
	operator{t, plain.Dir()}.types("restore --from "+archive, 3, `regions are \[a=64,b=64,c=64\], and this cluster's are \[\]`)
	noError(t, plain.Down())
	next := labtest.Up(t, shape)
	operator{t, next.Dir()}.types("restore --from "+archive, 0, "restored")
	payAcross(next, 16)
}

func TestAnApplicationThatHasNotAdoptedRegionsIsRefusedThem(t *testing.T) {
	app, errs := service.App, new(strings.Builder)
	app.WithRegions = nil
	root := command.Root(app)
	root.SetArgs([]string{"lab", "up", "--regions", "--dir", t.TempDir()})
	root.SetErr(errs)
	if command.Execute(t.Context(), root) == 0 || !strings.Contains(errs.String(), "App.WithRegions") {
		t.Error(errs)
	}
}
