package backup_test

import (
	"errors"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/client"
	"github.com/ferrowise/cellgate/internal/backup/archive"
	"github.com/ferrowise/cellgate/internal/tools/lab"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

// The archive that 37f6551 wrote has a completed, a returned and a declined transfer in its snapshots, under keys that
// end in 1, and the same in its log. Its last cut was taken while the cell of "cat" was closed, with three transfers to it pending.

// unpack returns the URL of a copy of the archive that a release wrote.
func unpack(t *testing.T, release string) string {
	folder := t.TempDir()
	must(exec.CommandContext(t.Context(), "tar", "xzf", "testdata/"+release+".tar.gz", "-C", folder).Output())
	return "file://" + folder
}

// wantExport compares an export with the sorted one that the release itself gave.
func wantExport(t *testing.T, file string, args ...string) {
	t.Helper()
	lines := slices.Sorted(strings.Lines(must(try(t, append([]string{"export"}, args...)...))))
	if got := strings.Join(lines, ""); got != string(must(os.ReadFile("testdata/"+file))) {
		t.Errorf("the export differs from %s:\n%s", file, got)
	}
}

func TestArchiveOf37f6551Exports(t *testing.T) {
	url := unpack(t, "37f6551")
	if m := must(must(archive.Open(t.Context(), url)).Newest(t.Context(), time.Time{})); len(m.Standstills) == 0 {
		t.Error("the last cut has no closed cell")
	}
	wantExport(t, "37f6551-accounts.csv", "accounts", "--from", url)
	wantExport(t, "37f6551-entries.csv", "entries", "--from", url)
	wantExport(t, "37f6551-earlier-entries.csv", "entries", "--from", url, "--at", "2027-01-08T07:41:42Z")
}

func TestArchiveOf37f6551Restores(t *testing.T) {
	t.Parallel()
	long.Test(t)
	ctx, url, c := t.Context(), unpack(t, "37f6551"), newCluster(t, lab.Options{Stores: 1})
	c.run("restore", "--from", url)
	c.repeatPending(url)
	for _, tr := range []struct{ from, key, status string }{
		{"ann", "paid-1", "completed"},
		{"ann", "returned-1", "returned"},
		{"bob", "paid-2", "completed"},
		{"bob", "returned-2", "returned"},
		{"ann", "pending-1", "completed"},
		{"bob", "pending-2", "completed"},
		{"dan", "pending-return", "returned"},
	} {
		await(t, tr.key+" to be "+tr.status, func() bool { return string(must(c.wallet.TransferStatus(ctx, tr.from, tr.key)).Status) == tr.status })
	}
	for _, r := range exportEntries(t, url) {
		if got := must(c.wallet.Entries(ctx, r.Account, client.Page{Before: r.Version + 1, Limit: 1})); got[0] != r.Entry {
			t.Errorf("%+v is restored as %+v", r, got)
		}
		if r.Kind != client.KindTransferOut {
			continue
		}
		if again := must(c.wallet.Transfer(ctx, r.Account, r.Counterparty, -r.Amount, client.WithKey(r.Key))); again != r.Entry {
			t.Errorf("%+v is replayed as %+v", r, again)
		}
	}
	// The account could pay it by now.
	if _, err := c.wallet.Transfer(ctx, "dan", "bob", 5000, client.WithKey("declined-1")); !errors.Is(err, client.ErrInsufficientFunds) {
		t.Errorf("a declined transfer is replayed with %v", err)
	}
	for id, balance := range map[string]int64{"ann": 940, "bob": 920, "cat": 1135, "dan": 8000, "eve": 7000} {
		if a := must(c.wallet.Account(ctx, id)); a.Balance != balance {
			t.Errorf("%+v should have %d", a, balance)
		}
	}
	c.run("verify", "--cpu", "100")
}
