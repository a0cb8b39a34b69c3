package backup_test

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowise/cellgate/client"
	"github.com/ferrowise/cellgate/internal/backup/archive"
	"github.com/ferrowise/cellgate/internal/backup/archive/s3test"
	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/sys/keyring"
	"github.com/ferrowise/cellgate/internal/tools/lab"
	"github.com/ferrowise/cellgate/internal/tools/long"
	"github.com/ferrowise/cellgate/kv"
)

// busyAccounts have so much history that their cells inherit it.
const busyAccounts = 3

// payBusily makes transfers among them, with references that do not compress.
func (c *cluster) payBusily(count int) (done []transfer) {
	var all errgroup.Group
	var mu sync.Mutex
	all.SetLimit(128)
	for i := range count {
		all.Go(func() error {
			from, to := account(i%busyAccounts), account((i+1)%busyAccounts)
			debit, err := c.wallet.Transfer(c.t.Context(), from, to, 1, client.WithReference(rand.Text()+rand.Text()+rand.Text()+rand.Text()))
			mu.Lock()
			defer mu.Unlock()
			done = append(done, transfer{from, to, debit, time.Now()})
			return err
		})
	}
	must(0, all.Wait())
	return done
}

// checkHistory demands that the busy accounts' pages are as exported, and that some old keys give their first results.
func (c *cluster) checkHistory(want map[string][]client.Entry, done []transfer) {
	c.t.Helper()
	ctx := c.t.Context()
	for i := 0; i < len(done); i += len(done) / 20 {
		tr := done[i]
		again, err := c.wallet.Transfer(ctx, tr.from, tr.to, 1, client.WithKey(tr.debit.Key), client.WithReference(tr.debit.Reference))
		if err != nil || again.Version != tr.debit.Version {
			c.t.Fatalf("%+v is replayed as %+v, %v", tr, again, err)
		}
	}
	for i := range busyAccounts {
		var keys, wanted []string
		for e, err := range c.wallet.History(ctx, account(i)) {
			keys = append(keys, must(e, err).Key)
		}
		for _, e := range slices.Backward(want[account(i)]) {
			wanted = append(wanted, e.Key)
		}
		if len(keys) < len(wanted) || !slices.Equal(keys[len(keys)-len(wanted):], wanted) {
			c.t.Fatalf("account %d has %d entries, the export %d, or they differ", i, len(keys), len(wanted))
		}
	}
}

// loseAndRegain removes from every place the largest volume that the backup has, and waits until the stores have put it back.
func (c *cluster) loseAndRegain(folder string, places ...string) {
	c.t.Helper()
	largest := slices.MaxFunc(must(filepath.Glob(folder+"/*/segments/*/*/*-0-0-*/000001")), bySize)
	id := strings.Split(filepath.Base(filepath.Dir(largest)), "_")[1]
	var lost []string
	for _, place := range places {
		lost = append(lost, must(filepath.Glob(place+"/*/"+id+"/*"))...)
	}
	for _, object := range lost {
		must(0, os.Remove(object))
	}
	await(c.t, "the places to be mended", func() bool {
		return len(lost) > 0 && !slices.ContainsFunc(lost, func(object string) bool { _, err := os.Stat(object); return err != nil })
	})
}

func bySize(a, b string) int { return int(must(os.Stat(a)).Size() - must(os.Stat(b)).Size()) }

func (c *cluster) finds(code string) bool {
	return slices.ContainsFunc(must(c.Status(c.t.Context())).Findings, func(f admin.Finding) bool { return f.Code == code })
}

// restoreFirst restores an archive, which is away for a time once the cells serve, and is removed once status allows.
func (c *cluster) restoreFirst(folder string, want map[string][]client.Entry, done []transfer) {
	c.t.Helper()
	out := c.run("restore", "--from", "file://"+folder)
	pin := strings.TrimSpace(must(try(c.t, "backup", "unpin", "--from", "file://"+folder)))
	if !strings.Contains(out, "history_borrowed") || pin == "" || !strings.Contains(out, pin) {
		c.t.Fatalf("it has loaded everything, or its pin is not %q: %s", pin, out)
	}
	must(0, os.Rename(folder, folder+".away"))
	c.payBusily(30)
	must(0, os.Rename(folder+".away", folder))
	c.checkHistory(want, done)
	await(c.t, "the history to be fetched", func() bool { return !c.finds("history_borrowed") })
	must(try(c.t, "backup", "unpin", "--from", "file://"+folder, pin))
	must(0, os.RemoveAll(folder))
}

func TestARestoreThatCannotWriteBorrowsOnlyIfToldTo(t *testing.T) {
	long.Test(t)
	mock, options := s3test.NewMock(t), lab.Options{DelayScale: lab.NoDelay, Stores: 1, Gateways: 1}
	url, c := mock.URL("prefix"), newCluster(t, options)
	c.openAccounts()
	done := c.payBusily(6000)
	c.checkBooks()
	c.run("backup", "start", "--to", url)
	c.destroy()
	want := ledgers(t, exportEntries(t, url))
	mock.SetProxy(func(w http.ResponseWriter, r *http.Request, storage http.Handler) {
		if r.Method != http.MethodGet {
			http.Error(w, "<Error><Code>AccessDenied</Code></Error>", http.StatusForbidden)
		} else {
			storage.ServeHTTP(w, r)
		}
	})
	for _, unpinned := range []bool{false, true} {
		c = newCluster(t, options)
		if out := c.run("restore", "--from", url, fmt.Sprint("--unpinned=", unpinned)); strings.Contains(out, "history_borrowed") != unpinned {
			t.Errorf("with --unpinned=%t: %s", unpinned, out)
		}
		c.checkHistory(want, done)
		c.destroy()
	}
}

// TestColdHistoryOutlivesItsPlacesAndItsArchives restores into a cluster without places, and from that into one with new ones.
func TestColdHistoryOutlivesItsPlacesAndItsArchives(t *testing.T) {
	long.Test(t)
	t.Parallel()
	dir := t.TempDir()
	path := func(name string) string { return filepath.Join(dir, name) }
	must(0, os.WriteFile(path("keys"), []byte(strings.Repeat("a", 64)), 0o600))
	start := func(places ...string) *cluster {
		options := lab.Options{DelayScale: lab.NoDelay, ArchiveKey: path("keys")}
		for _, place := range places {
			options.HistoryAt, options.HistoryLocal = append(options.HistoryAt, "file://"+path(place)), time.Second
		}
		return newCluster(t, options)
	}
	export := func(name string) map[string][]client.Entry {
		return ledgers(t, exportEntries(t, "file://"+path(name), "--archive-key", path("keys")))
	}

	c := start("near", "far")
	c.openAccounts()
	done := c.payBusily(6000)
	c.checkBooks()
	await(t, "history to go cold", func() bool { return must(c.Status(t.Context())).ColdBytes > 1<<20 })
	c.run("backup", "start", "--to", "file://"+path("first"))
	c.loseAndRegain(path("first"), path("near"), path("far"))
	done = append(done, c.payBusily(300)...)
	c.checkBooks()
	c.run("backup", "stop")
	c.destroy()
	must(0, os.RemoveAll(path("near")))
	must(0, os.RemoveAll(path("far")))
	if _, err := try(t, "export", "entries", "--from", "file://"+path("first")); err == nil || !strings.Contains(err.Error(), "--archive-key") {
		t.Error("an export without the key gives", err)
	}
	want := export("first")
	if i := slices.IndexFunc(done, func(tr transfer) bool { return !tr.in(want) }); i >= 0 {
		t.Fatalf("the archive lacks %+v", done[i])
	}

	c = start()
	c.restoreFirst(path("first"), want, done)
	c.loseKeptObjects(account(0), 1)
	c.loseKeptObjects(account(1), 3)
	c.missTheFetch(account(2))
	c.checkHistory(want, done)
	c.checkBooks()
	c.run("backup", "start", "--to", "file://"+path("second"))
	c.destroy()
	again := export("second")
	for id, ledger := range want {
		if len(again[id]) < len(ledger) || !reflect.DeepEqual(again[id][:len(ledger)], ledger) {
			t.Fatalf("the second archive has another ledger of %s", id)
		}
	}

	c = start("new near", "new far")
	c.abandonRestore(path("second"), path("keys"), cell.Of(account(0)))
	c.restoreFirst(path("second"), again, done)
	must(0, os.Rename(path("new near"), path("lost")))
	must(0, c.Kill("a"))
	must(0, c.Start("a"))
	c.checkHistory(again, done)
	c.checkBooks()
}

// abandonRestore leaves a cell as a restore with --whole of another cut does, if that is interrupted.
func (c *cluster) abandonRestore(folder, keys string, id cell.ID) {
	ctx := c.t.Context()
	a := must(archive.Open(ctx, "file://"+folder))
	a.Keys = func() (*keyring.Ring, error) { return keyring.Load(keys) }
	reader := must(a.Read(must(a.Newest(ctx, time.Time{}))))
	defer reader.Close()
	step := msg.Restore{Cell: id, Step: msg.RestoreClose, Source: "another/1"}
	c.step(step)
	step.Step = msg.RestoreLoad
	must(0, reader.Changes(ctx, id, 0, func(key, value []byte) error {
		step.Changes = kv.Changes(step.Changes).Add(key, value)
		if len(step.Changes) > 128<<10 {
			step.Loaded, step.Changes = c.step(step).Loaded, nil
		}
		return nil
	}))
	if step.Loaded == 0 {
		c.t.Fatal("nothing was loaded")
	}
}

// kept returns the files with a name in the copies of an account's cell, in some data folders.
func (c *cluster) kept(id string) func(dataDir, name string) []string {
	var at struct{ Cell int }
	must(0, json.Unmarshal([]byte(c.run("locate", "--json", id)), &at))
	return func(dataDir, name string) []string {
		return must(filepath.Glob(fmt.Sprintf("%s/state/%03d-*/%s", dataDir, at.Cell, name)))
	}
}

func (c *cluster) holders(kept func(dataDir, name string) []string) []lab.Node {
	return slices.DeleteFunc(must(c.Info()).Nodes, func(n lab.Node) bool { return len(kept(n.DataDir, "inherited-*")) == 0 })
}

// missTheFetch leaves a copy as if its store had been down from the restore until the archive was removed.
func (c *cluster) missTheFetch(id string) {
	c.t.Helper()
	kept := c.kept(id)
	holders := c.holders(kept)
	for _, n := range holders {
		must(0, c.Pause(n.Name)) // No copy is to be made elsewhere meanwhile.
	}
	late := holders[0]
	must(0, c.Kill(late.Name))
	files := kept(late.DataDir, "inherited-*")
	for _, file := range files {
		must(0, os.Remove(file))
	}
	must(0, c.Start(late.Name))
	for _, n := range holders[1:] {
		must(0, c.Resume(n.Name))
	}
	await(c.t, "the late copy to have its history", func() bool {
		whole := slices.DeleteFunc(c.holders(kept), func(n lab.Node) bool { return len(kept(n.DataDir, "inherited-*")) < len(files) })
		return len(whole) >= 3 && !c.finds("history_borrowed")
	})
}

// loseKeptObjects takes an inherited object from so many copies of an account's cell, and not the same from all. One copy is refilled. All three must borrow.
func (c *cluster) loseKeptObjects(id string, copies int) {
	c.t.Helper()
	kept := c.kept(id)
	holders := c.holders(kept)[:copies]
	for _, n := range holders {
		must(0, c.Pause(n.Name)) // No copy is to be made elsewhere meanwhile.
	}
	var lost []string
	for i, n := range holders {
		objects := slices.SortedFunc(slices.Values(kept(n.DataDir, "inherited-*")), bySize)
		object := objects[len(objects)-1-i%2]
		lost = append(lost, filepath.Base(object))
		must(0, errors.Join(c.Kill(n.Name), os.Remove(object)))
	}
	for _, n := range holders {
		must(0, c.Start(n.Name))
	}
	for _, name := range lost {
		await(c.t, "three copies of "+name, func() bool { return len(kept(filepath.Join(filepath.Dir(holders[0].DataDir), "*"), name)) >= 3 })
	}
	await(c.t, "every cell to be protected", func() bool {
		s, err := c.Status(c.t.Context())
		if err == nil && slices.ContainsFunc(s.Nodes, func(n admin.Node) bool { return n.History.BorrowedBytes > 0 }) {
			c.t.Error("a store asks for the archive again")
		}
		return err == nil && s.FromLeader() && !c.finds("cells_unprotected") && !c.finds("cells_closed") && !c.finds("store_down") && !c.finds("history_borrowed")
	})
}
