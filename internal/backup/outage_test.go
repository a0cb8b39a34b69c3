package backup_test

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/backup/archive"
	"github.com/ferrowise/cellgate/internal/backup/archive/s3test"
	"github.com/ferrowise/cellgate/internal/node"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/lab"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

// The bucket lists by age, and one call in eight meets a fault on its way.
func TestBackupAndRestoreThroughAFaultyProxy(t *testing.T) {
	long.Test(t)
	mock, faults := s3test.NewMock(t), slices.Collect(maps.Values(s3test.Faults))
	url, c := mock.URL("prefix"), newCluster(t, lab.Options{Stores: 1})
	c.openAccounts()
	c.run("backup", "start", "--to", url, "--no-wait")
	mock.SetProxy(func(w http.ResponseWriter, r *http.Request, storage http.Handler) {
		if rand.IntN(8) == 0 {
			faults[rand.IntN(len(faults))](w, r, storage)
		} else {
			storage.ServeHTTP(w, r)
		}
	})
	stop := c.transferAtRandom(4)
	c.awaitCut()
	done, _ := stop()
	c.awaitCut()
	if b := must(c.Status(t.Context())).Backup; b.Damaged() {
		t.Errorf("a sound archive is called damaged: %+v", b)
	}
	c.destroy()
	c = newCluster(t, lab.Options{Stores: 1})
	c.run("restore", "--from", url)
	c.repeatPending(url)
	c.checkBooks()
	c.checkReplays(done[max(0, len(done)-100):])
}

func TestCommandsThatFailLeaveTheBackupAsItWas(t *testing.T) {
	long.Test(t)
	folder := filepath.Join(t.TempDir(), "archive")
	mock, c := s3test.NewMock(t), newCluster(t, lab.Options{Stores: 1})
	c.run("backup", "start", "--to", "file://"+folder, "--retain", "1h")
	was := must(c.Status(t.Context())).Backup
	unchanged := func() {
		t.Helper()
		if b := must(c.Status(t.Context())).Backup; !b.On || b.URL != was.URL || b.RetainSeconds != time.Hour.Seconds() || !b.Since.Equal(was.Since) {
			t.Fatalf("the backup is %+v, and was %+v", b, was)
		}
	}
	mock.SetProxy(func(w http.ResponseWriter, r *http.Request, storage http.Handler) {
		if strings.Contains(r.URL.Path, "/log/") {
			http.Error(w, "<Error><Code>AccessDenied</Code></Error>", http.StatusForbidden)
		} else {
			storage.ServeHTTP(w, r)
		}
	})
	c.refuses("is back", "backup", "start", "--to", mock.URL("prefix"), "--retain", "10s")
	c.awaitCut()
	unchanged()
	// A second would overrule any longer retention that the members have forgotten.
	if settings := must(filepath.Glob(folder + "/*/retention/[^.]*")); len(settings) != 1 {
		t.Errorf("the archive has the settings %q", settings)
	}

	must(0, os.Rename(folder, folder+".unmounted"))
	c.refuses("still on", "backup", "stop")
	unchanged()
	if out := c.run("backup", "stop", "--force"); !strings.Contains(out, "no last cut") || must(c.Status(t.Context())).Backup.On {
		t.Errorf("a forced stop says %q", out)
	}
}

func TestAStartLetsCutsExpireAfterAllMembersHaveRestarted(t *testing.T) {
	long.Test(t)
	t.Parallel()
	first, second, c := "file://"+t.TempDir(), "file://"+t.TempDir(), newCluster(t, lab.Options{Stores: 1, Gateways: 1})
	c.run("backup", "start", "--to", first, "--retain", "10s")
	c.run("backup", "start", "--to", second)
	c.refuses("give --retain", "backup", "start", "--to", first)
	c.run("backup", "start", "--to", first, "--retain", "10s")
	a, cut := must(archive.Open(t.Context(), first)), must(c.Status(t.Context())).Backup.Cut
	kept := func() bool { _, err := a.Numbered(t.Context(), cut); return err == nil }
	members := slices.DeleteFunc(must(c.Info()).Nodes, func(n lab.Node) bool { return n.Role != cell.RoleController })
	for _, step := range []func(string) error{c.Kill, c.Start} {
		for _, n := range members {
			must(0, step(n.Name))
		}
	}
	await(t, "the status to say that nothing expires", func() bool {
		out, _ := c.try("status")
		return strings.Contains(out, "run `backup start` again")
	})
	if !kept() {
		t.Fatalf("cut %d has expired", cut)
	}
	if out := c.run("backup", "start", "--to", first); strings.Contains(out, "not expiring") {
		t.Error(out)
	}
	await(t, "the cut to expire", func() bool { return !kept() })
}

func TestAFeedThatIsStoppedAsItStartsExitsCleanly(t *testing.T) {
	mock, cursor := s3test.NewMock(t), filepath.Join(t.TempDir(), "cursor")
	a := must(archive.Create(t.Context(), mock.URL("feed"), "wallet"))
	asked := make(chan struct{}, 1)
	mock.SetProxy(func(_ http.ResponseWriter, r *http.Request, _ http.Handler) {
		asked <- struct{}{}
		<-r.Context().Done()
	})
	var said strings.Builder
	feed := command(t.Context(), t, "export", "entries", "--from", a.URL, "--follow", cursor)
	feed.Stderr = &said
	must(0, feed.Start())
	<-asked
	must(0, feed.Process.Signal(syscall.SIGTERM))
	if err := feed.Wait(); err != nil {
		t.Errorf("%v: %s", err, &said)
	}
}

// restoreWithDoubts restores a cut at which so many accounts were paying nobody.
func restoreWithDoubts(t *testing.T, payingAccounts int) (_ *cluster, url string) {
	url, c := "file://"+t.TempDir(), newCluster(t, lab.Options{Stores: 1, Gateways: 1})
	c.openAccounts()
	c.run("backup", "start", "--to", url)
	ctx, stop := context.WithCancel(t.Context())
	var payers sync.WaitGroup
	for i := range 40 {
		payers.Go(func() {
			for ctx.Err() == nil {
				_, _ = c.wallet.Transfer(ctx, account(i%payingAccounts), fmt.Sprint("nobody-", i), 1) // Some are always in flight.
			}
		})
	}
	time.Sleep(time.Second)
	c.awaitCut()
	c.destroy()
	stop()
	payers.Wait()
	c = newCluster(t, lab.Options{Stores: 1, Gateways: 1})
	c.run("restore", "--from", url)
	return c, url
}

func (c *cluster) barredFolders() (folders int) {
	for _, path := range must(filepath.Glob(filepath.Join(c.Dir(), "data", "*", node.StampFile))) {
		folders += strings.Count(string(must(os.ReadFile(path))), `"format":5`)
	}
	return folders
}

// An earlier release would call these books faulty, and any node may be given them later.
func TestNoNodeCanGoBackAfterARestore(t *testing.T) {
	long.Test(t)
	t.Parallel()
	c, url := restoreWithDoubts(t, accounts)
	if n := c.barredFolders(); n != 10 {
		t.Errorf("only %d of 5 stores and 5 members cannot go back", n)
	}
	c.repeatPending(url)
	c.checkBooks()
}
