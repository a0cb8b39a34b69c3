package backup_test

import (
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowise/cellgate/client"
	"github.com/ferrowise/cellgate/internal/backup/archive"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/lab"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

// losePair kills a cell's home and standby, and then ends the hold under which no other takes their place.
func (c *cluster) losePair(id cell.ID) (stores []string) {
	at := must(c.Status(c.t.Context())).Cells[id]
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
	c.run("hold", "--failover", "--reason", "a test")
	cells, pair := must(c.Status(ctx)).Cells, c.losePair(0)
	stop()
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
	out, _ := c.try("verify")
	t.Log(out)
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
	spare := must(c.Status(ctx)).Cells[id].SpareStore
	c.run("hold", "--failover", "--reason", "a test")
	must(0, c.Kill(spare))
	query := client.EventQuery{After: client.Now, Cells: fmt.Sprint(id)}
	must(c.wallet.Deposit(ctx, "ann", 2))
	query.After = must(c.wallet.Events(ctx, query)).Cursor
	pair := c.losePair(id)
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
