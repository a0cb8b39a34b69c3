package backup_test

import (
	"context"
	"encoding/csv"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowise/cellgate/client"
	"github.com/ferrowise/cellgate/internal/backup/archive/s3test"
	"github.com/ferrowise/cellgate/internal/tools/lab"
)

var (
	disasters = flag.Int("disasters", 1, "how often to destroy the cluster and restore it")
	callers   = flag.Int("callers", 32, "the callers that make transfers meanwhile")
)

// TestDisasters destroys a busy cluster at a random instant, perhaps in a failover. Each
// restored cluster is the next to be destroyed. Every second archive is in S3, if there is a server.
func TestDisasters(t *testing.T) {
	dir := t.TempDir()
	folder := func(name string) string { return "file://" + filepath.Join(dir, name) }
	places := []func(string) string{folder, folder}
	if *disasters > 1 && s3test.Installed() {
		places[1] = s3test.Start(t)
	}
	c := newCluster(t, lab.Options{})
	c.openAccounts()
	for round := range *disasters {
		url := places[round%2](fmt.Sprint(round))
		c.run("backup", "start", "--to", url)
		stop := c.transferAtRandom(*callers)
		time.Sleep(2 * time.Second)
		must(0, c.Cut(string(rune('a'+rand.IntN(5)))))
		if time.Sleep(rand.N(5 * time.Second)); rand.IntN(2) == 0 {
			must(0, c.Heal())
			time.Sleep(rand.N(2 * time.Second))
		}
		end := time.Now()
		c.destroy()
		done, _ := stop()
		must(0, os.RemoveAll(c.Dir()))

		archived := ledgers(t, exportEntries(t, url))
		var kept []transfer
		var lost time.Duration
		for _, tr := range done {
			if tr.in(archived) {
				kept = append(kept, tr)
			} else {
				lost = max(lost, end.Sub(tr.at))
			}
		}
		if lost > 5*time.Second || len(kept) == 0 {
			t.Errorf("round %d: a write of %v before the end is lost, and %d are kept", round, lost, len(kept))
		}
		c = newCluster(t, lab.Options{Stores: 2 - round%2})
		c.run("restore", "--from", url)
		c.repeatPending(url)
		c.checkBooks()
		c.checkReplays(kept[max(0, len(kept)-200):])
		c.refuses("not this cluster's", "backup", "start", "--to", url)
		t.Logf("round %d: %d of %d transfers kept, %d of them in flight; the oldest lost was %v old", round, len(kept), len(done), inFlight(archived), lost)
	}
	// New transfers must not be taken for ones that the recipients have already had.
	stop := c.transferAtRandom(*callers)
	time.Sleep(time.Second)
	done, _ := stop()
	c.checkBooks()
	c.checkReplays(done[:min(len(done), 200)])
}

func inFlight(ledgers map[string][]client.Entry) (n int) {
	for _, ledger := range ledgers {
		for _, e := range ledger {
			n += map[client.Kind]int{"transfer_out": 1, "transfer_in": -1, "transfer_return": -1}[e.Kind]
		}
	}
	return n
}

// checkReplays demands that each transfer's key gives its first result, and that it has landed once.
func (c *cluster) checkReplays(done []transfer) {
	ctx := c.t.Context()
	var all errgroup.Group
	for _, tr := range done {
		all.Go(func() error {
			again, err := c.wallet.Transfer(ctx, tr.from, tr.to, -tr.debit.Amount, client.WithKey(tr.debit.Key))
			if err != nil || again.Version != tr.debit.Version || !again.Time.Equal(tr.debit.Time) {
				return fmt.Errorf("%+v is replayed as %+v, %w", tr, again, err)
			}
			payee, payouts := tr.to, 0
			if _, err := c.wallet.Account(ctx, payee); errors.Is(err, client.ErrAccountNotFound) {
				payee = tr.from
			}
			for e, err := range c.wallet.History(ctx, payee) {
				if err == nil && e.Key == tr.debit.Key && e.Amount > 0 {
					payouts++
				}
			}
			if payouts != 1 {
				return fmt.Errorf("%+v is paid to %s %d times", tr, payee, payouts)
			}
			return nil
		})
	}
	if err := all.Wait(); err != nil {
		c.t.Fatal(err)
	}
}

// TestFaultsOfTheArchive takes the archive away under load, follows it with a feed, and restores it damaged.
func TestFaultsOfTheArchive(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	folder := filepath.Join(dir, "archive")
	url, c := "file://"+folder, newCluster(t, lab.Options{})
	c.openAccounts()
	c.refuses("not being backed up", "backup", "status")
	c.refuses("no command", "backup", "begin")
	c.run("backup", "start", "--to", url)
	untouched := time.Now()

	feed := filepath.Join(dir, "feed")
	follow := func(until []transfer) {
		out := must(os.OpenFile(feed, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600))
		defer out.Close()
		cmd := command(t.Context(), t, "export", "entries", "--format", "jsonl", "--from", url, "--follow", feed+".cursor")
		cmd.Stdout = struct{ io.Writer }{out} // That takes a pipe.
		must(0, cmd.Start())
		want := ledgers(t, exportEntries(t, url))
		await(t, "the feed", func() bool { return reflect.DeepEqual(ledgers(t, readRows(t, string(must(os.ReadFile(feed))))), want) })
		must(0, cmd.Process.Signal(os.Interrupt))
		must(0, cmd.Wait())
		for _, tr := range until {
			if !tr.in(want) {
				t.Fatalf("the archive lacks %+v", tr)
			}
		}
	}
	follow(nil)
	stop := c.transferAtRandom(*callers)
	must(0, os.Rename(folder, folder+".away"))
	await(t, "status to name the fault", func() bool { return strings.Contains(c.run("backup", "status"), "cannot use the archive") })
	must(0, os.Rename(folder+".away", folder))
	done, failed := stop()
	if failed > 0 {
		t.Errorf("%d transfers failed while the archive was away", failed)
	}
	c.checkBooks()
	c.awaitCut()
	follow(done)

	table := must(csv.NewReader(strings.NewReader(must(try(t, "export", "accounts", "--from", url)))).ReadAll())
	sample := must(c.wallet.Account(t.Context(), strings.TrimPrefix(table[1][0], "'")))
	if len(table) != 1+accounts || table[1][0][0] != '\'' || fmt.Sprint(table[1][1:]) != fmt.Sprint([]any{sample.Balance, sample.Version}) {
		t.Errorf("%d rows, of which %q is %+v", len(table), table[1], sample)
	}
	if early := exportEntries(t, url, "--at", untouched.Format(time.RFC3339Nano)); len(early) != accounts {
		t.Errorf("before the first transfer there were %d entries", len(early))
	}
	c.run("backup", "stop")
	c.refuses("already holds data", "restore", "--from", url)
	c.destroy()
	restoreDamaged(t, folder, untouched)
}

func restoreDamaged(t *testing.T, folder string, untouched time.Time) {
	url, c := "file://"+folder, newCluster(t, lab.Options{})
	bundles := must(filepath.Glob(folder + "/*/log/*/*"))
	bundle, part := bundles[len(bundles)/2], must(filepath.Glob(folder + "/*/snapshots/200/*/*"))[0]
	must(0, os.Rename(bundle, folder+".bundle"))
	c.refuses(bundle+": missing", "restore", "--from", url)
	must(0, os.Rename(folder+".bundle", bundle))

	sound := must(os.ReadFile(part))
	must(0, os.WriteFile(part, sound[1:], 0o600))
	c.refuses(part+": damaged", "restore", "--from", url)
	// A restore to another time has to undo that one's work.
	early := []string{"restore", "--from", url, "--at", untouched.Format(time.RFC3339Nano)}
	c.refuses(part+": damaged", early...)
	c.servesNothing()
	c.refuses("restore", "status", "--check")
	must(0, c.Kill("a"))
	must(0, os.WriteFile(part, sound, 0o600))
	c.run("restore", "--from", url) // It goes on with the earlier cut.
	must(0, c.Start("a"))
	for i := range 20 {
		if a := must(c.wallet.Account(t.Context(), account(i))); a.Balance != opening || a.Version != 1 {
			t.Errorf("%+v is not as it was opened", a)
		}
	}
	c.checkBooks()
}

// servesNothing demands that no account is shown, or said not to exist.
func (c *cluster) servesNothing() {
	ctx, cancel := context.WithTimeout(c.t.Context(), time.Second)
	defer cancel()
	var all errgroup.Group
	for i := range 50 {
		all.Go(func() error {
			if a, err := c.wallet.Account(ctx, account(i)); err == nil || errors.Is(err, client.ErrAccountNotFound) {
				return fmt.Errorf("a cluster that is half restored answers %+v, %w", a, err)
			}
			return nil
		})
	}
	if err := all.Wait(); err != nil {
		c.t.Error(err)
	}
}
