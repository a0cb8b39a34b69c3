package backup_test

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowise/cellgate/internal/backup/archive"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/lab"
)

// emptyBucket serves as much of S3 as `backup start` needs to make and abandon an archive, and returns its URL.
func emptyBucket(t *testing.T) string {
	var objects sync.Map
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Last-Modified", "Thu, 01 Jan 2026 00:00:00 GMT")
		data, found := objects.Load(r.URL.Path)
		switch {
		case r.Method == http.MethodPut:
			objects.Store(r.URL.Path, must(io.ReadAll(r.Body)))
		case r.Method == http.MethodPost:
			must(io.WriteString(w, "<DeleteResult></DeleteResult>"))
		case r.URL.Query().Has("list-type"):
			must(io.WriteString(w, "<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>"))
		case found:
			must(w.Write(data.([]byte)))
		default:
			http.Error(w, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
		}
	}))
	t.Cleanup(server.Close)
	return "s3://bucket/prefix?endpoint=" + server.URL
}

// TestOperatorsMistakes ends with a restore into the same nodes, emptied, behind gateways and routers that run on.
func TestOperatorsMistakes(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "")
	t.Setenv("AWS_ACCESS_KEY", "")
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", filepath.Join(t.TempDir(), "none"))
	folder := filepath.Join(t.TempDir(), "archive")
	url, c := "file://"+folder, newCluster(t, lab.Options{Stores: 1, Routers: 1})
	c.openAccounts()
	c.run("backup", "start", "--to", url)

	// The command has keys for the new place, and the nodes have none.
	t.Setenv("AWS_ACCESS_KEY_ID", "key")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	c.refuses("is back", "backup", "start", "--to", emptyBucket(t))
	c.awaitCut()
	if s := must(c.Status(t.Context())); s.Backup.URL != url || !s.Backup.On {
		t.Errorf("after a start that failed, the backup is %+v", s.Backup)
	}
	must(0, os.Rename(folder, folder+".unmounted"))
	c.refuses("mount it", "backup", "start", "--to", url)
	must(0, os.Rename(folder+".unmounted", folder))

	must(0, c.Kill("store-a1")) // Its cells go on in higher epochs than a new cluster's.
	c.depositToMany()
	c.run("backup", "stop")
	if rows := exportEntries(t, url); len(rows) != accounts+many {
		t.Errorf("the archive lacks %d entries from before the stop", accounts+many-len(rows))
	}
	emptied := slices.DeleteFunc(must(c.Info()).Nodes, func(n lab.Node) bool { return n.Role != cell.RoleStore && n.Role != cell.RoleController })
	for _, n := range emptied {
		must(0, c.Kill(n.Name))
		must(0, os.RemoveAll(n.DataDir))
	}
	for _, n := range emptied {
		must(0, c.Start(n.Name))
	}
	await(t, "the new cluster", func() bool { _, err := c.try("status", "--check"); return err == nil })
	c.run("restore", "--from", url)
	c.depositToMany()
}

func TestBackupGoesBackToTheArchiveThatAMistypedStartEnded(t *testing.T) {
	url, c := "file://"+t.TempDir(), newCluster(t, lab.Options{Stores: 1})
	mistyped, others := "file://"+t.TempDir(), must(archive.Create(t.Context(), "file://"+t.TempDir(), "wallet")).URL
	c.openAccounts()
	c.run("backup", "start", "--to", url)
	first := must(c.Status(t.Context())).Backup
	c.run("backup", "start", "--to", mistyped)
	c.depositToMany()
	c.refuses("not this cluster's last", "backup", "start", "--to", others)
	c.refuses("give --retain", "backup", "start", "--to", url)
	c.run("backup", "start", "--to", url, "--retain", "72h")
	if rows := exportEntries(t, url); len(rows) != accounts+many {
		t.Errorf("the archive lacks %d entries", accounts+many-len(rows))
	}
	if rows := exportEntries(t, url, "--at", first.Time.Add(time.Second).Format(time.RFC3339Nano)); len(rows) < accounts {
		t.Errorf("its first cuts have %d entries", len(rows))
	}
}

func TestGoingBackFromACopyTakesNoShorterRetentionUnasked(t *testing.T) {
	folder, copied, c := t.TempDir(), t.TempDir(), newCluster(t, lab.Options{Stores: 1})
	c.run("backup", "start", "--to", "file://"+folder, "--retain", "168h")
	c.run("backup", "stop")
	must(0, os.CopyFS(copied, os.DirFS(folder)))
	c.run("backup", "start", "--to", "file://"+copied)
	c.run("backup", "start", "--to", "file://"+copied, "--retain", "10s")
	c.refuses("give --retain", "backup", "start", "--to", "file://"+folder)
	c.run("backup", "start", "--to", "file://"+folder, "--retain", "168h")

	// A member that has restarted knows of no backup until it has a leader.
	members := slices.DeleteFunc(must(c.Info()).Nodes, func(n lab.Node) bool { return n.Role != cell.RoleController })
	for _, n := range members {
		must(0, c.Kill(n.Name))
	}
	must(0, c.Start(members[0].Name))
	await(t, "the member", func() bool { _, err := c.Status(t.Context()); return err == nil })
	c.refuses("cannot tell whether", "restore", "--from", "file://"+copied)
}

const many = 100

func (c *cluster) depositToMany() {
	c.t.Helper()
	var all errgroup.Group
	for i := range many {
		all.Go(func() error { _, err := c.wallet.Deposit(c.t.Context(), account(i), 1); return err })
	}
	if err := all.Wait(); err != nil {
		c.t.Fatal(err)
	}
}

func TestArchiveOfEe73f9bRestores(t *testing.T) {
	folder := t.TempDir()
	must(exec.CommandContext(t.Context(), "tar", "xzf", "testdata/ee73f9b.tar.gz", "-C", folder).Output())
	url := "file://" + folder
	lines := slices.Sorted(strings.Lines(must(try(t, "export", "entries", "--from", url))))
	if got := strings.Join(lines, ""); got != string(must(os.ReadFile("testdata/ee73f9b-entries.csv"))) {
		t.Errorf("the export is not the one that ee73f9b gave:\n%s", got)
	}
	c := newCluster(t, lab.Options{Stores: 1})
	c.run("restore", "--from", url)
	for id, ledger := range ledgers(t, exportEntries(t, url)) {
		if a, last := must(c.wallet.Account(t.Context(), id)), ledger[len(ledger)-1]; a.Balance != last.Balance || a.Version != last.Version {
			t.Errorf("%+v is restored from %s", a, must(json.Marshal(last)))
		}
	}
}
