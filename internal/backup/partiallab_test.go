package backup_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/client"
	"github.com/ferrowise/cellgate/internal/backup/archive"
	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/knownbug"
	"github.com/ferrowise/cellgate/internal/tools/lab"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

var smallLab = lab.Options{DelayScale: lab.NoDelay, Stores: 1, Gateways: 1}

// accountBeside returns one whose cell has neither store of a pair.
func accountBeside(pair admin.Cell, cells []admin.Cell) string {
	for i := 0; ; i++ {
		id := fmt.Sprint("bob", i)
		at, stores := cells[cell.Of(id)], []string{pair.HomeStore, pair.StandbyStore}
		if !slices.Contains(stores, at.HomeStore) && !slices.Contains(stores, at.StandbyStore) {
			return id
		}
	}
}

// exitStatus is that of the command which gave an error.
func exitStatus(err error) int {
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		return exit.ExitCode()
	}
	return 0
}

// tearTransfer leaves an archive whose newest partial cut has the credit of Ann's transfer of 60, and not its debit.
func tearTransfer(t *testing.T) (url string, records *callersRecords) {
	folder, c := filepath.Join(t.TempDir(), "archive"), &payers{cluster: newCluster(t, smallLab)}
	url = "file://" + folder
	c.open("ann")
	c.pay("ann", "", 100)
	c.run("backup", "start", "--to", url)
	cells := c.holdAtRest()
	bob := accountBeside(cells[cell.Of("ann")], cells)
	c.open(bob)
	must(0, os.Rename(folder, folder+".away"))
	torn := c.pay("ann", bob, -60)
	c.checkLanded(bob, torn.key)
	c.losePair(cells[cell.Of("ann")])
	must(0, os.Rename(folder+".away", folder))
	await(t, "a partial cut with the credit", func() bool {
		out, _ := try(t, "export", "entries", "--from", url, "--partial")
		return strings.Count(out, torn.key) == 1
	})
	c.destroy()
	return url, &c.callersRecords
}

func TestResendPaysOnceAfterARestoreOfARestoredPartialCut(t *testing.T) {
	long.Test(t)
	t.Parallel()
	first, records := tearTransfer(t)
	c, second := newCluster(t, smallLab), "file://"+t.TempDir()
	c.run("restore", "--from", first, "--partial")
	c.run("backup", "start", "--to", second)
	c.destroy()

	c = newCluster(t, smallLab)
	c.run("restore", "--from", second)
	c.sendLostWritesAgain(records, time.Time{})
	if got := c.describe(records.opened); got[0].Balance != 40 || got[1].Balance != 60 {
		t.Errorf("after one transfer of 60 from 100, the accounts are %+v", got)
	}
}

func TestAPartialRestoreListsItsTornTransfers(t *testing.T) {
	long.Test(t)
	t.Parallel()
	if knownbug.Shows(t, "does not name the torn transfer") {
		return
	}
	url, records := tearTransfer(t)
	torn := records.records[len(records.records)-1]
	if out := newCluster(t, smallLab).run("restore", "--from", url, "--partial"); !strings.Contains(out, torn.key) {
		t.Errorf("the restore does not name the torn transfer %s: %s", torn.key, out)
	}
}

// The pair is lost before the backup begins, so the archive never has anything of its cells.
func TestACellThatTheArchiveLacksStaysClosedUntilItIsGivenUp(t *testing.T) {
	long.Test(t)
	t.Parallel()
	ctx, url, c := t.Context(), "file://"+t.TempDir(), newCluster(t, smallLab)
	cells := c.holdAtRest()
	bob := accountBeside(cells[cell.Of("ann")], cells)
	must(c.wallet.Open(ctx, "ann"))
	must(c.wallet.Open(ctx, bob))
	must(c.wallet.Deposit(ctx, "ann", 100))
	c.checkLanded(bob, must(c.wallet.Transfer(ctx, "ann", bob, 60)).Key)
	events := client.EventQuery{After: client.Now, Cells: fmt.Sprint(cell.Of("ann"))}
	events.After = must(c.wallet.Events(ctx, events)).Cursor
	c.losePair(cells[cell.Of("ann")])
	c.run("backup", "start", "--to", url, "--no-wait")
	late := must(c.wallet.Deposit(ctx, bob, 7))
	await(t, "a partial cut with the deposit", func() bool {
		out, err := try(t, "export", "entries", "--from", url, "--partial")
		return strings.Contains(out, late.Key) && exitStatus(err) == 4
	})
	await(t, "the status to name those cells", func() bool {
		out, err := c.try("backup", "status")
		return err != nil && strings.Contains(out, "nothing of the cells")
	})
	c.destroy()
	absent := must(must(archive.Open(ctx, url)).NewestOfAll(ctx)).Absent()
	list := strings.ReplaceAll(strings.Trim(fmt.Sprint(absent), "[]"), " ", ",")
	if _, err := try(t, "export", "totals", "--from", url, "--partial"); exitStatus(err) != 4 {
		t.Error("the totals pass for whole:", err)
	}

	c = newCluster(t, smallLab)
	c.refuses("--partial", "restore", "--from", url)
	c.refuses("nothing was changed", "restore", "--from", url, "--partial", "--give-up", fmt.Sprint(cell.Of(bob)))
	for _, flags := range [][]string{{"--partial"}, nil} {
		if _, err := c.try(append([]string{"restore", "--from", url}, flags...)...); exitStatus(err) != 4 || !strings.Contains(err.Error(), "--give-up "+list) {
			t.Fatal("the restore passes for whole:", err)
		}
	}
	brief, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	if a, err := c.wallet.Account(brief, "ann"); err == nil || errors.Is(err, client.ErrAccountNotFound) {
		t.Errorf("a cell that the archive lacks answers %+v, %v", a, err)
	}
	if e := must(c.wallet.Deposit(ctx, bob, 1)); e.Balance != 68 {
		t.Errorf("beside it, a deposit makes %+v", e)
	}

	c.run("restore", "--from", url, "--partial", "--give-up", list)
	if _, err := c.wallet.Events(ctx, events); err == nil {
		t.Error("a cursor goes on in the emptied cell")
	} else if _, withdrawn := client.WithdrawalOf(err); !withdrawn {
		t.Error(err)
	}
	must(c.wallet.Open(ctx, "ann"))
	c.checkLanded("ann", must(c.wallet.Transfer(ctx, bob, "ann", 5)).Key)
	c.checkLanded(bob, must(c.wallet.Transfer(ctx, "ann", bob, 5)).Key)
}
