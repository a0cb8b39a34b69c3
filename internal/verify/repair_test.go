package verify_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	wallets "github.com/ferrowise/cellgate/client"
	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/controller/failover/wait"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/storage"
	"github.com/ferrowise/cellgate/internal/store/storage/state"
	"github.com/ferrowise/cellgate/internal/tools/lab"
	"github.com/ferrowise/cellgate/internal/tools/lab/labtest"
	"github.com/ferrowise/cellgate/internal/tools/long"
	"github.com/ferrowise/cellgate/internal/verify"
	"github.com/ferrowise/cellgate/wallet"
	"github.com/ferrowise/cellgate/wallet/service"
)

const wrongCell = 17

// repair is a seeded lab in which an operator mends wrongCell.
type repair struct {
	*testing.T
	*lab.Lab
	home, standby, spare string
}

func startRepair(t *testing.T) *repair {
	dir, options := labtest.Dir(t), lab.Options{Stores: 1, Gateways: 1, Binary: labtest.Binary(t), Tethered: true, DelayScale: lab.NoDelay}
	must(0, lab.Seed(t.Context(), dir, options, history, nil))
	r := &repair{T: t, Lab: must(lab.Up(t.Context(), dir, options))}
	c := must(r.Status(t.Context())).Cells[wrongCell]
	r.home, r.standby, r.spare = c.HomeStore, c.StandbyStore, c.SpareStore
	return r
}

// newRepair leaves the cell's three stores stopped, and gives each another wrong balance.
func newRepair(t *testing.T) *repair {
	r := startRepair(t)
	r.says("another process is using it", "accept", r.home, "--dry-run")
	r.command("hold", "--failover", "--reason", "a test")
	for i, name := range []string{r.home, r.standby, r.spare} {
		must(0, r.Kill(name))
		r.says("nothing to accept", "accept", name, "--confirm")
		row := state.WrongRow{OnDisk: true, Altered: name == r.home}
		must(0, must(wallet.NewSeeder(history)).Seed(wrongCell, func(key, value []byte) error {
			if row.Key == nil {
				row.Key, row.Value = bytes.Clone(key), append([]byte{value[0] ^ 2<<i}, value[1:]...)
			}
			return nil
		}))
		store, _ := must(r.Config()).Named(name)
		engine := must(storage.Open(store.DataDir, storage.Options{}))
		must(0, errors.Join(engine.States().Current(wrongCell).Plant(row), engine.Close()))
	}
	return r
}

func (r *repair) command(args ...string) string {
	out, _ := exec.CommandContext(r.Context(), labtest.Binary(r), append(args, "--dir", r.Dir())...).CombinedOutput()
	return string(out)
}

func (r *repair) says(want, verb, store, flag string) {
	r.Helper()
	if out := r.command("cell", verb, fmt.Sprint(wrongCell), "--name", store, flag); !strings.Contains(out, want) {
		r.Fatalf("%s on %s should say %q: %s", verb, store, want, out)
	}
}

func (r *repair) startAll() {
	must(0, errors.Join(r.Start(r.home), r.Start(r.standby), r.Start(r.spare)))
	r.command("release")
}

func (r *repair) awaitCell(what string, done func(admin.Cell) bool) {
	r.Helper()
	for limit := time.Now().Add(time.Minute); ; time.Sleep(200 * time.Millisecond) {
		c := must(r.Status(r.Context())).Cells[wrongCell]
		if done(c) {
			return
		} else if time.Now().After(limit) {
			r.Fatalf("the cell is not %s: %+v", what, c)
		}
	}
}

// awaitEqualCopies leaves the books alone, since the balance that is now the truth does not fit its ledger.
func (r *repair) awaitEqualCopies() {
	r.Helper()
	client := must(r.Admin())
	defer client.Close()
	r.awaitCell("open on three equal copies", func(c admin.Cell) bool {
		if c.Closed || !c.Protected {
			return false
		}
		result := must(verify.Run(r.Context(), client, service.App, verify.Options{Share: 1, Only: new(cell.ID(wrongCell))}))
		return result.Copies == 3 && result.Agreed == 1
	})
}

func TestACellWhoseCopiesAreAllWrongOpensOnTheOneThatIsAccepted(t *testing.T) {
	r := newRepair(t)
	r.startAll()
	r.awaitCell("closed", func(c admin.Cell) bool { return c.Stuck && c.Wait == wait.NoCompleteCopy })
	must(0, r.Kill(r.home))
	r.says("fail their checksums: 1\n  \"auser-", "accept", r.home, "--dry-run")
	r.says("Done", "accept", r.home, "--confirm")
	must(0, r.Start(r.home))
	r.awaitEqualCopies()
}

// Two copies with provisional digests that differ are what a migration makes of a wrong one.
func TestADisputeBetweenProvisionalCopiesEndsWhenOneIsDiscarded(t *testing.T) {
	r := newRepair(t)
	r.says("Done", "accept", r.home, "--confirm")
	r.says("table 'a' do not add up", "accept", r.standby, "--confirm")
	r.startAll()
	r.awaitCell("disputed", func(c admin.Cell) bool { return c.Closed && strings.Contains(c.Reason, "different digests") })
	must(0, r.Down())
	if out := r.command("lab", "up"); !strings.Contains(out, "cell 17 is disputed") || !strings.Contains(out, "cell discard") || !r.Running() {
		t.Fatalf("`lab up` should name the dispute and its remedy, and leave the lab up: %s", out)
	}
	discard := func(store string) {
		must(0, r.Kill(store))
		r.says("Done", "discard", store, "--confirm")
		must(0, r.Start(store))
	}
	discard(r.home)
	// The spare may have been filled from the home before the dispute began. The runbook then has it discarded too.
	var spareDiffers bool
	r.awaitCell("open, or disputed by the spare", func(c admin.Cell) bool {
		spareDiffers = c.Wait == wait.Disputed && c.HomeStore != r.home && c.StandbyStore == r.spare
		return !c.Closed || spareDiffers
	})
	if spareDiffers {
		discard(r.spare)
	}
	r.awaitEqualCopies()
}

// The account's next entry would otherwise replace its last, and every copy would then fail its audit again.
func TestACopyWhoseAccountIsBehindItsLedgerIsAcceptedWithTheAccountMended(t *testing.T) {
	long.Test(t)
	r := newRepair(t)
	row := state.WrongRow{OnDisk: true}
	must(0, must(wallet.NewSeeder(history)).Seed(wrongCell, func(key, _ []byte) error {
		if wallet.Schema.IsNumbered(key[0]) {
			row.Key, _ = wallet.Schema.Counters.Number(nil, key)
		}
		return nil
	}))
	store, _ := must(r.Config()).Named(r.home)
	engine := must(storage.Open(store.DataDir, storage.Options{}))
	was := bytes.Clone(must(engine.States().Current(wrongCell).Get(row.Key)))
	must(0, errors.Join(engine.States().Current(wrongCell).Plant(row), engine.Close()))
	r.says("is lost or behind its history", "accept", r.home, "--confirm")
	engine = must(storage.Open(store.DataDir, storage.Options{}))
	if got := must(engine.States().Current(wrongCell).Get(row.Key)); !bytes.Equal(got, was) {
		t.Errorf("the account is %q, and was %q", got, was)
	}
	must(0, engine.Close())
	r.startAll()
	r.awaitEqualCopies()
}

func TestEventsPassALedgersRowThatAnAcceptedCopyLacks(t *testing.T) {
	long.Test(t)
	r := newRepair(t)
	var ledger [][]byte
	must(0, must(wallet.NewSeeder(history)).Seed(wrongCell, func(key, _ []byte) error {
		if wallet.Schema.IsNumbered(key[0]) {
			ledger = append(ledger, bytes.Clone(key))
		}
		return nil
	}))
	store, _ := must(r.Config()).Named(r.home)
	engine := must(storage.Open(store.DataDir, storage.Options{}))
	must(0, errors.Join(engine.States().Current(wrongCell).Plant(state.WrongRow{Key: ledger[len(ledger)/2], OnDisk: true}), engine.Close()))
	r.says("Done", "accept", r.home, "--confirm")
	r.startAll()
	r.awaitEqualCopies()
	info := must(r.Info())
	c := must(wallets.New(wallets.Config{Token: info.Token, Gateways: []string{info.Gateways()[0].URL}}))
	defer c.Close()
	ctx, stop := context.WithTimeout(t.Context(), 30*time.Second)
	defer stop()
	events := 0
	_ = c.Consume(ctx, wallets.EventQuery{After: wallets.Start, Cells: fmt.Sprint(wrongCell)}, func(page wallets.EventPage[wallets.Event]) error {
		if events += len(page.Events); events > 0 && len(page.Events)+len(page.Behind) == 0 {
			stop()
		}
		return nil
	})
	if events != len(ledger)-1 {
		t.Errorf("%d events came, of %d rows", events, len(ledger))
	}
}

// The cell moves to the other two of five stores. All three of its stores are then lost, and the two that it left have erased it.
func TestAForceLosesNoStateThatAStoreHasErasedAndKept(t *testing.T) {
	long.Test(t)
	r, id := startRepair(t), fmt.Sprint(wrongCell)
	left := []string{r.home, r.standby, r.spare}
	var others []string
	for _, site := range r.SiteNames() {
		if name := "store-" + site + "1"; !slices.Contains(left, name) {
			others = append(others, name)
		}
	}
	r.command("cell", "move", id, "--home", others[0], "--standby", others[1])
	r.awaitCell("moved", func(c admin.Cell) bool {
		r.spare = c.SpareStore
		return c.HomeStore == others[0] && c.StandbyStore == others[1] && c.Settled
	})
	left = slices.DeleteFunc(left, func(name string) bool { return name == r.spare })
	r.command("hold", "--failover", "--reason", "a test")
	must(0, errors.Join(r.Kill(others[0]), r.Kill(others[1]), r.Kill(r.spare)))
	r.command("release")
	r.awaitCell("stuck, with the advice to revive", func(c admin.Cell) bool { return c.Stuck && strings.Contains(c.Remedy, "cell revive") })

	force := []string{"cell", "force", id, "--confirm-stopped"}
	if out := r.command(append(force, "--dry-run")...); !strings.Contains(out, "cell revive") {
		t.Fatalf("the dry run does not know of the kept states: %s", out)
	}
	must(0, r.Kill(left[0]))
	r.says("passes its audit", "revive", left[0], "--confirm")
	r.says("no former state", "revive", left[0], "--confirm")
	must(0, r.Start(left[0]))
	var keeps []string
	r.awaitCell("fit to be forced", func(admin.Cell) bool {
		keeps = regexp.MustCompile(`which ends at entry (\d+/\d+)`).FindStringSubmatch(r.command(append(force, "--dry-run")...))
		return keeps != nil
	})
	t.Log(r.command(append(force, "--accept-loss", "--keeps", keeps[1])...))
	r.awaitCell("serving", func(c admin.Cell) bool { return c.State == cell.Serving })

	must(0, r.Kill(left[1]))
	store, _ := must(r.Config()).Named(left[1])
	engine := must(storage.Open(store.DataDir, storage.Options{}))
	defer engine.Close()
	must(0, must(wallet.NewSeeder(history)).Seed(wrongCell, func(key, value []byte) error {
		if got := must(engine.States().Current(wrongCell).Get(key)); !bytes.Equal(got, value) {
			return fmt.Errorf("the new standby has %q for the row %q, which was %q", got, key, value)
		}
		return nil
	}))
}
