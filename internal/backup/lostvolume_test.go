package backup_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowise/cellgate/client"
	"github.com/ferrowise/cellgate/internal/tools/lab"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

func TestACellThatHasLostItsColdHistoryIsRestoredAndPaysNothingTwice(t *testing.T) {
	long.Test(t)
	t.Parallel()
	dir, ctx := t.TempDir(), t.Context()
	url, options := "file://"+filepath.Join(dir, "archive"), lab.Options{DelayScale: lab.NoDelay, Stores: 1, Gateways: 1}
	cold := options
	cold.HistoryAt, cold.HistoryLocal = []string{"file://" + dir + "/near", "file://" + dir + "/far"}, time.Second
	c := newCluster(t, cold)
	must(c.wallet.Open(ctx, "ann"))
	var keys []string
	var objects []string
	await(t, "history to go cold", func() bool {
		keys = append(keys, must(c.wallet.Deposit(ctx, "ann", 1)).Key)
		objects = must(filepath.Glob(dir + "/near/*/*/000000-*"))
		return len(objects) > 2 && must(c.Status(ctx)).ColdBytes > 0
	})
	for _, object := range objects {
		must(0, os.RemoveAll(filepath.Dir(object)))
		must(0, os.RemoveAll(strings.Replace(filepath.Dir(object), "/near/", "/far/", 1)))
	}
	if out := c.run("backup", "start", "--to", url); !strings.Contains(out, "lacking") || !c.finds("backup_incomplete") {
		t.Error("nothing tells of the stubs:", out)
	}
	stubbed := fmt.Sprint(must(c.Status(ctx)).Backup.Stubbed[0])
	c.refuses("--accept-loss "+stubbed, "backup", "status")
	c.run("backup", "status", "--accept-loss", stubbed)
	c.destroy()

	c = newCluster(t, options)
	c.refuses("nothing was changed", "restore", "--from", url, "--whole")
	c.run("restore", "--from", url)
	replaying, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	var replays errgroup.Group
	for _, key := range keys {
		replays.Go(func() error {
			_, err := c.wallet.Deposit(replaying, "ann", 1, client.WithKey(key))
			return err
		})
	}
	if replays.Wait() == nil {
		t.Error("no row is lost")
	}
	if entry := must(c.wallet.Deposit(ctx, "ann", 1)); entry.Balance != int64(len(keys))+1 {
		t.Errorf("after %d deposits and their replays, the next is %+v", len(keys), entry)
	}
	await(t, "the rest to be fetched", func() bool { return !c.finds("history_borrowed") })
	c.run("backup", "start", "--to", url+"-next")
}
