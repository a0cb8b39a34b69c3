package backup_test

import (
	"fmt"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/ferrowise/cellgate/client"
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
