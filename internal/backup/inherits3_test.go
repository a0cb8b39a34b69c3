package backup_test

import (
	"context"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/client"
	"github.com/ferrowise/cellgate/internal/backup/archive/s3test"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/tools/lab"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

// farStorage stands before an S3 server. It delays each call, and throttles one in twenty.
type farStorage struct {
	// refuses, if set, picks the calls that fail as in an outage.
	refuses atomic.Pointer[func(*http.Request) bool]
}

// reach returns an archive's URL through it.
func (f *farStorage) reach(t *testing.T, archive string) string {
	endpoint := must(url.Parse(archive)).Query().Get("endpoint")
	storage := httputil.NewSingleHostReverseProxy(must(url.Parse(endpoint)))
	storage.ErrorHandler = func(http.ResponseWriter, *http.Request, error) {} // A killed node has hung up.
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		time.Sleep(30 * time.Millisecond)
		if refuses := f.refuses.Load(); refuses != nil && (*refuses)(r) {
			s3test.Faults["HTML 502"](w, r, storage)
		} else if rand.IntN(20) == 0 {
			http.Error(w, "<Error><Code>SlowDown</Code></Error>", http.StatusServiceUnavailable)
		} else {
			storage.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(server.Close)
	return strings.Replace(archive, endpoint, server.URL, 1)
}

// refuseRanges fails the stores' reads of one object of each volume. The command reads only whole ones.
func (f *farStorage) refuseRanges(object string) {
	f.refuses.Store(new(func(r *http.Request) bool {
		return r.Header.Get("Range") != "" && strings.HasSuffix(r.URL.Path, object)
	}))
}

func TestARestoreThatInheritsFromARealS3Server(t *testing.T) {
	long.Test(t)
	t.Parallel()
	var far farStorage
	direct := s3test.Start(t)("archive")
	c := newCluster(t, lab.Options{DelayScale: lab.NoDelay})
	c.openAccounts()
	done := c.payBusily(6000)
	c.checkBooks()
	c.run("backup", "start", "--to", direct)
	between := time.Now()
	must(c.wallet.Open(t.Context(), "later"))
	c.run("backup", "stop")
	c.destroy()
	from := far.reach(t, direct)
	want := ledgers(t, exportEntries(t, from))

	// The stores cannot read the fingerprints, and the command is interrupted as it waits for them.
	c = newCluster(t, lab.Options{DelayScale: lab.NoDelay})
	far.refuseRanges("/000001")
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	restore := command(ctx, t, "restore", "--from", from, "--dir", c.Dir())
	must(0, restore.Start())
	await(t, "a cell to inherit", func() bool { return c.step(msg.Restore{Cell: cell.Of(account(0))}).Bound })
	interrupt()
	_ = restore.Wait() // It was killed.
	c.servesNothing()
	c.refuses("needs a new cluster", "restore", "--from", from, "--at", between.Format(time.RFC3339Nano))
	c.refuses("needs a new cluster", "restore", "--from", from, "--whole")
	must(0, c.Kill("a"))
	must(0, c.Start("a"))

	// They can index the history, and not fetch it.
	far.refuses.Store(new(func(r *http.Request) bool {
		return strings.HasPrefix(r.Header.Get("Range"), "bytes=19-") && strings.HasSuffix(r.URL.Path, "/000001")
	}))
	c.run("restore", "--from", from)
	await(t, "the finding", func() bool {
		t.Log(c.run("status")[:900])
		return strings.Contains(c.run("status"), "status 502") && c.finds("history_borrowed")
	})
	c.checkHistory(want, done[:100])
	far.refuses.Store(new(func(*http.Request) bool { return true }))
	c.payBusily(30)
	brief, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	unread := done[len(done)/2+1]
	if e, err := c.wallet.Transfer(brief, unread.from, unread.to, 1, client.WithKey(unread.debit.Key), client.WithReference(unread.debit.Reference)); err == nil && e.Version != unread.debit.Version {
		t.Errorf("with the archive down, %+v is paid again as %+v", unread, e)
	}
	far.refuses.Store(nil)
	await(t, "the history to be fetched", func() bool { return !c.finds("history_borrowed") })
	far.refuses.Store(new(func(*http.Request) bool { return true }))
	c.checkHistory(want, done)
	c.checkBooks()
	c.destroy()

	// Stores that cannot read the archive at all are given every row.
	c = newCluster(t, lab.Options{DelayScale: lab.NoDelay})
	far.refuseRanges("/000000")
	if out := c.run("restore", "--from", from); strings.Contains(out, "history_borrowed") {
		t.Error("it has inherited:", out)
	}
	c.checkHistory(want, done)
}
