package lab_test

import (
	"archive/zip"
	"context"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/client"
	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/node"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/lab"
	"github.com/ferrowise/cellgate/internal/tools/lab/labtest"
)

var keepData = flag.String("keep-data", "", "write the data folders of a small cluster to this new archive")

const keptOperator = "an earlier release"

// keptLedgers is each account's entries in every archive, newest first.
var keptLedgers = map[string][]string{
	"ada": {
		"5 withdrawal -7 693 logged ",
		"4 transfer_return 50 700 astray nobody",
		"3 transfer_out -50 650 astray nobody",
		"2 transfer_out -300 700 rent bob",
		"1 deposit 1000 1000 pay ",
	},
	"bob": {"1 transfer_in 300 300 rent ada"},
}

// Each archive in testdata has the data folders of five stores and five members.
// Every later version must serve from them, so none is ever rewritten: a new
// format adds one, with TestKeepData.
func TestServesFromTheDataOfEarlierVersions(t *testing.T) {
	archives := got(filepath.Glob("testdata/data-*.zip"))
	if len(archives) == 0 {
		t.Fatal("testdata has no archive")
	}
	for _, archive := range archives {
		t.Run(filepath.Base(archive), func(t *testing.T) {
			l := upOn(t, archive)
			ctx, wallet := t.Context(), walletOf(t, l)
			if e, err := wallet.Deposit(ctx, "ada", 1000, client.WithKey("pay")); err != nil || e.Version != 1 {
				t.Errorf("a repeated deposit gave %+v, %v", e, err)
			}
			if _, err := wallet.Withdraw(ctx, "ada", 1, client.WithKey("early")); !errors.Is(err, client.ErrInsufficientFunds) {
				t.Errorf("a repeated decline gave %v", err)
			}
			if transfer, err := wallet.TransferStatus(ctx, "ada", "astray"); err != nil || transfer.Status != client.Returned {
				t.Errorf("a returned transfer is %+v, %v", transfer, err)
			}
			for id, want := range keptLedgers {
				if ledger := ledgerOf(t, wallet, id); !slices.Equal(ledger, want) {
					t.Errorf("the ledger of %s is %q, want %q", id, ledger, want)
				}
			}
			if e, err := wallet.Deposit(ctx, "bob", 1); err != nil || e.Balance != 301 {
				t.Errorf("a new deposit gave %+v, %v", e, err)
			}
			if !slices.Contains(withoutPending, filepath.Base(archive)) {
				expectPendingSettled(t, wallet)
			}
			events := got(adminOf(t, l).Events(ctx, 0))
			if !slices.ContainsFunc(events, func(e admin.Event) bool { return e.By == keptOperator }) {
				t.Errorf("the operator's change is not among the members' %d events", len(events))
			}
		})
	}
}

// withoutPending has the archives from before leavePending was written.
var withoutPending = []string{"data-v1.zip", "data-ee73f9b.zip"}

// leavePending has cy pay an account whose cell has lost its pair, and an unopened id of the same cell.
func leavePending(t *testing.T, l *lab.Lab, wallet *client.Client) {
	ctx := t.Context()
	cells := got(l.Status(ctx)).Cells
	pairOf := func(id string) []string {
		return []string{cells[cell.Of(id)].HomeStore, cells[cell.Of(id)].StandbyStore}
	}
	find := func(prefix string, fits func(id string) bool) string {
		for i := 0; ; i++ {
			if id := fmt.Sprint(prefix, i); fits(id) {
				return id
			}
		}
	}
	payee := find("payee", func(id string) bool {
		return !slices.Contains(pairOf("cy"), pairOf(id)[0]) && !slices.Contains(pairOf("cy"), pairOf(id)[1])
	})
	unopened := find("unopened", func(id string) bool { return cell.Of(id) == cell.Of(payee) })
	got(wallet.Open(ctx, "cy"))
	got(wallet.Open(ctx, payee))
	got(wallet.Deposit(ctx, "cy", 100, client.WithKey("pay")))
	for _, store := range pairOf(payee) {
		done(t, l.Kill(store))
	}
	for key, to := range map[string]string{"waiting": payee, "waiting-astray": unopened} {
		got(wallet.Transfer(ctx, "cy", to, 20, client.WithKey(key)))
		if transfer := got(wallet.TransferStatus(ctx, "cy", key)); transfer.Status != client.Pending {
			t.Fatalf("a transfer to a closed cell is %+v", transfer)
		}
	}
}

func expectPendingSettled(t *testing.T, wallet *client.Client) {
	paid, astray := settled(t, wallet, "cy", "waiting"), settled(t, wallet, "cy", "waiting-astray")
	if paid.Status != client.Completed || astray.Status != client.Returned {
		t.Errorf("the pending transfers became %+v and %+v", paid, astray)
	}
	if ledger := ledgerOf(t, wallet, paid.To); !slices.Equal(ledger, []string{"1 transfer_in 20 20 waiting cy"}) {
		t.Errorf("the payee's ledger is %q", ledger)
	}
	if ledger := ledgerOf(t, wallet, "cy"); ledger[0] != "4 transfer_return 20 80 waiting-astray "+astray.To {
		t.Errorf("the payer's ledger is %q", ledger)
	}
}

func settled(t *testing.T, wallet *client.Client, id, key string) client.Transfer {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for ; ; time.Sleep(10 * time.Millisecond) {
		if transfer := got(wallet.TransferStatus(ctx, id, key)); transfer.Status != client.Pending {
			return transfer
		}
	}
}

// upOn starts a lab on an archive's folders. Certificates expire, so the archive
// has none, and its folders are stamped again for a new cluster.
func upOn(t *testing.T, archive string) *lab.Lab {
	l := labtest.Up(t, lab.Options{DelayScale: lab.NoDelay})
	data, files := filepath.Join(l.Dir(), "data"), got(zip.OpenReader(archive))
	defer files.Close()
	done(t, errors.Join(l.Down(), os.RemoveAll(data), os.CopyFS(data, files)))
	cluster := []byte(`"cluster":"` + got(l.Config()).ID + `"`)
	for _, stamp := range got(filepath.Glob(filepath.Join(data, "*", node.StampFile))) {
		done(t, os.WriteFile(stamp, regexp.MustCompile(`"cluster": ?"\w+"`).ReplaceAll(got(os.ReadFile(stamp)), cluster), 0o600))
		done(t, os.RemoveAll(filepath.Join(filepath.Dir(stamp), node.FollowedFile)))
	}
	return got(lab.Up(t.Context(), l.Dir(), lab.Options{Binary: labtest.Binary(t), Tethered: true}))
}

// TestKeepData leaves some of the wallet's data in flushed states, and some only in logs.
func TestKeepData(t *testing.T) {
	if *keepData == "" {
		t.Skip("runs only with -keep-data")
	}
	l := labtest.Up(t, lab.Options{DelayScale: lab.NoDelay})
	ctx, wallet := t.Context(), walletOf(t, l)
	got(wallet.Open(ctx, "ada"))
	got(wallet.Open(ctx, "bob"))
	if _, err := wallet.Withdraw(ctx, "ada", 1, client.WithKey("early")); !errors.Is(err, client.ErrInsufficientFunds) {
		t.Fatal(err)
	}
	got(wallet.Deposit(ctx, "ada", 1000, client.WithKey("pay")))
	got(wallet.Transfer(ctx, "ada", "bob", 300, client.WithKey("rent")))
	got(wallet.Transfer(ctx, "ada", "nobody", 50, client.WithKey("astray")))
	for _, key := range []string{"rent", "astray"} {
		settled(t, wallet, "ada", key)
	}
	ada := got(l.Status(ctx)).Cells[cell.Of("ada")]
	for _, store := range []string{ada.HomeStore, ada.StandbyStore, ada.SpareStore} {
		done(t, l.Stop(store))
		got(lab.Up(ctx, l.Dir(), lab.Options{Binary: labtest.Binary(t), Tethered: true}))
	}
	got(wallet.Withdraw(ctx, "ada", 7, client.WithKey("logged")))
	got(adminOf(t, l).Change(ctx, admin.Change{Request: failover.Request{Op: failover.OpHold, By: keptOperator, Reason: "kept", For: time.Minute}}))
	leavePending(t, l, wallet)
	done(t, l.Down())

	data := filepath.Join(l.Dir(), "data")
	for _, spare := range got(filepath.Glob(filepath.Join(data, "*", "log", "*.spare"))) {
		done(t, os.Remove(spare))
	}
	if len(got(fs.Glob(os.DirFS(data), "*/state/*.live"))) == 0 {
		t.Fatal("no state was flushed")
	}
	file := got(os.OpenFile(*keepData, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644))
	archive := zip.NewWriter(file)
	done(t, errors.Join(archive.AddFS(os.DirFS(data)), archive.Close(), file.Close()))
}

func ledgerOf(t *testing.T, wallet *client.Client, id string) (lines []string) {
	for _, e := range got(wallet.Entries(t.Context(), id, client.Page{})) {
		lines = append(lines, fmt.Sprintf("%d %s %d %d %s %s", e.Version, e.Kind, e.Amount, e.Balance, e.Key, e.Counterparty))
	}
	return lines
}

func walletOf(t *testing.T, l *lab.Lab) *client.Client {
	info := got(l.Info())
	c := got(client.New(client.Config{Gateways: []string{info.Gateways()[0].URL}, Token: info.Token}))
	t.Cleanup(c.Close)
	return c
}

func adminOf(t *testing.T, l *lab.Lab) *admin.Client {
	c := got(l.Admin())
	t.Cleanup(c.Close)
	return c
}

func got[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func done(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
