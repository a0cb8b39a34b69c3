package backup_test

import (
	"cmp"
	"fmt"
	"maps"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowise/cellgate/client"
	"github.com/ferrowise/cellgate/internal/backup/archive"
	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/lab"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

// holdAtRest stops all moves, at a moment when every cell is whole on three stores. A busy machine fails some over with no fault.
func (c *cluster) holdAtRest() (cells []admin.Cell) {
	await(c.t, "every cell to be at rest", func() bool {
		c.run("hold", "--failover", "--reason", "a test")
		s, err := c.Status(c.t.Context())
		if err == nil && s.FromLeader() && !slices.ContainsFunc(s.Cells, func(at admin.Cell) bool { return !at.State.Active() || at.Closed || at.SpareStore == "" }) {
			cells = s.Cells
		} else {
			c.run("release")
			time.Sleep(time.Second)
		}
		return cells != nil
	})
	return cells
}

// losePair kills a cell's home and standby, and then ends the hold under which no other takes their place.
func (c *cluster) losePair(at admin.Cell) (stores []string) {
	stores = []string{at.HomeStore, at.StandbyStore}
	for _, store := range stores {
		must(0, c.Kill(store))
	}
	c.run("release")
	return stores
}

// The pair is lost under load, so some of its cells' transfers are in other cells and not in the archive.
func TestWritesBesideALostPairAreRestoredFromAPartialCut(t *testing.T) {
	long.Test(t)
	t.Parallel()
	ctx, options := t.Context(), lab.Options{DelayScale: lab.NoDelay, Stores: 1, Gateways: 1}
	url, c := "file://"+filepath.Join(t.TempDir(), "archive"), newCluster(t, options)
	c.openAccounts()
	c.run("backup", "start", "--to", url)
	stop := c.transferAtRandom(8)
	c.awaitCut()
	cells := c.holdAtRest()
	pair := c.losePair(cells[0])
	done, _ := stop()
	var lost []int
	for id, at := range cells {
		if slices.Contains(pair, at.HomeStore) && slices.Contains(pair, at.StandbyStore) {
			lost = append(lost, id)
		}
	}
	await(t, "a partial cut of all but that pair's cells", func() bool {
		s, err := c.Status(ctx)
		return err == nil && s.Backup.Partial != nil && slices.Equal(s.Backup.Partial.Lost, lost)
	})
	var inLost, elsewhere []string
	for i := range accounts {
		if slices.Contains(lost, int(cell.Of(account(i)))) {
			inLost = append(inLost, account(i))
		} else {
			elsewhere = append(elsewhere, account(i))
		}
	}
	late := must(c.wallet.Deposit(ctx, elsewhere[0], 7))
	await(t, "the deposit to be in one", func() bool {
		out, _ := try(t, "export", "entries", "--from", url, "--partial")
		return strings.Contains(out, late.Key)
	})
	c.destroy()
	if strings.Contains(must(try(t, "export", "entries", "--from", url)), late.Key) {
		t.Fatal("a sound cut has the deposit")
	}

	c = newCluster(t, options)
	named := must(must(archive.Open(ctx, url)).NewestOfAll(ctx)).LostCells() // A busy machine may have let others fall behind.
	unnamed := func(id int) bool { return !slices.Contains(named, id) }
	if out := c.run("restore", "--from", url, "--partial"); !strings.Contains(out, fmt.Sprint(named)) || slices.ContainsFunc(lost, unnamed) {
		t.Error(out)
	}
	if again := must(c.wallet.Deposit(ctx, elsewhere[0], 7, client.WithKey(late.Key))); !again.Time.Equal(late.Time) {
		t.Errorf("%+v is replayed as %+v", late, again)
	}
	// No new transfer of a lost cell may be taken for one that its payee has had, nor one to it be held up.
	var all errgroup.Group
	for i, id := range inLost {
		for _, pair := range [][2]string{{id, elsewhere[i]}, {elsewhere[i], id}} {
			all.Go(func() error {
				debit, err := c.wallet.Transfer(ctx, pair[0], pair[1], 1)
				if err == nil {
					c.checkLanded(pair[1], debit.Key)
				}
				return err
			})
		}
	}
	must(0, all.Wait())
	c.checkPaidOnce(slices.DeleteFunc(done, func(tr transfer) bool {
		return !slices.Contains(inLost, tr.to) && (!slices.Contains(inLost, tr.from) || !slices.Contains(elsewhere, tr.to))
	}))
}

// checkPaidOnce gives some transfers to `resend`. Each payee must then have its amount once, with the corrections that name its key.
func (c *cluster) checkPaidOnce(done []transfer) {
	var sent callersRecords
	lacking := map[string]map[string]int64{}
	for _, tr := range done {
		sent.records = append(sent.records, &payment{account: tr.from, to: tr.to, key: tr.debit.Key, amount: tr.debit.Amount, entry: tr.debit, answeredAt: tr.at})
		if lacking[tr.to] == nil {
			lacking[tr.to] = map[string]int64{}
		}
		lacking[tr.to][tr.debit.Key] = -tr.debit.Amount
	}
	c.sendLostWritesAgain(&sent, time.Time{})
	corrections := 0
	for payee, amounts := range lacking {
		for e, err := range c.wallet.History(c.t.Context(), payee) {
			must(0, err)
			key := cmp.Or(e.Reference, e.Key)
			if _, ours := amounts[key]; ours {
				amounts[key] -= e.Amount
				corrections += min(len(e.Reference), 1)
			}
		}
		if maps.DeleteFunc(amounts, func(_ string, amount int64) bool { return amount == 0 }); len(amounts) > 0 {
			c.t.Errorf("%s lacks %v", payee, amounts)
		}
	}
	c.t.Logf("%d of %d transfers were torn", corrections, len(done))
}

func (c *cluster) checkLanded(payee, key string) {
	for limit := time.Now().Add(time.Minute); time.Now().Before(limit); time.Sleep(100 * time.Millisecond) {
		for e, err := range c.wallet.History(c.t.Context(), payee) {
			if err == nil && e.Key == key {
				return
			}
		}
	}
	c.t.Errorf("%s has not had %s", payee, key)
}

// A force may have revived entries anywhere before it, so only the cell's start is known to be shared.
func TestACursorGoesBackToTheStartOfARestoredCellThatWasForced(t *testing.T) {
	long.Test(t)
	t.Parallel()
	ctx, id, options := t.Context(), cell.Of("ann"), lab.Options{DelayScale: lab.NoDelay, Stores: 1, Gateways: 1}
	url, c := "file://"+filepath.Join(t.TempDir(), "archive"), newCluster(t, options)
	must(c.wallet.Open(ctx, "ann"))
	first := must(c.wallet.Deposit(ctx, "ann", 1))
	c.run("backup", "start", "--to", url)
	at := c.holdAtRest()[id]
	spare := at.SpareStore
	must(0, c.Kill(spare))
	query := client.EventQuery{After: client.Now, Cells: fmt.Sprint(id)}
	must(c.wallet.Deposit(ctx, "ann", 2))
	query.After = must(c.wallet.Events(ctx, query)).Cursor
	pair := c.losePair(at)
	must(0, c.Start(spare))
	force := []string{"cell", "force", fmt.Sprint(id), "--confirm-stopped"}
	await(t, "the force", func() bool {
		out, _ := c.try(append(force, "--dry-run")...)
		keeps := regexp.MustCompile(`which ends at entry (\d+/\d+)`).FindStringSubmatch(out)
		if keeps == nil {
			return false
		}
		_, err := c.try(append(force, "--accept-loss", "--keeps", keeps[1])...)
		return err == nil
	})
	await(t, "the cell to serve", func() bool { _, err := c.wallet.Account(ctx, "ann"); return err == nil })
	for _, store := range pair {
		must(0, c.Start(store))
	}
	c.awaitCut()
	c.destroy()

	c = newCluster(t, options)
	c.run("restore", "--from", url)
	_, err := c.wallet.Events(ctx, query)
	withdrawal, ok := client.WithdrawalOf(err)
	if !ok {
		t.Fatal("the cursor is not withdrawn:", err)
	}
	query.After = withdrawal.Cursor
	if again := must(c.wallet.Events(ctx, query)).Events; len(again) == 0 || again[len(again)-1].Key != first.Key {
		t.Errorf("after the withdrawal come %+v", again)
	}
}
