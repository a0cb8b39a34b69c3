package archive

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowise/cellgate/internal/backup/archive/s3test"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/tools/long"
	"github.com/ferrowise/cellgate/kv"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestFolder(t *testing.T) {
	dir := t.TempDir()
	testStorage(t, func(prefix string) string { return "file://" + filepath.Join(dir, prefix) })
}

func TestS3(t *testing.T) {
	long.Processes(t)
	testStorage(t, s3test.Start(t))
}

func testStorage(t *testing.T, url func(prefix string) string) {
	t.Run("a place has one archive", func(t *testing.T) { testOwnership(t, url("one"), url("one-more")) })
	t.Run("rivals", func(t *testing.T) { testRivals(t, url) })
	t.Run("faults are named", func(t *testing.T) { testFaults(t, must(Create(t.Context(), url("faults"), "app"))) })
	t.Run("packs", func(t *testing.T) { testPacks(t, url("packed/é")) })
	t.Run("times and expiry", func(t *testing.T) { testExpiry(t, must(Create(t.Context(), url("with space/é"), "app"))) })
}

func testOwnership(t *testing.T, url, neighbour string) {
	ctx := t.Context()
	must(Create(ctx, neighbour, "app"))
	if _, err := Open(ctx, url); !errors.Is(err, ErrMissing) {
		t.Errorf("an empty place opens with %v", err)
	}
	old := must(Create(ctx, url, "app"))
	if _, err := Create(ctx, url, "app"); err == nil {
		t.Error("a second archive was made in one place")
	}
	must(old.PutBundle(ctx, 1, nil))
	must(0, old.Abandon(ctx))
	next := must(Create(ctx, url, "app"))
	if _, err := OpenOwn(ctx, url, old.ID); err == nil || old.Check(ctx) == nil || next.Check(ctx) != nil {
		t.Error("the old writer is not told from the new")
	}
	// A writer that has yet to look at the label again.
	must(old.PutBundle(ctx, 1, nil))
	must(0, next.scan(ctx, next.ID+"/", "", func(name string) bool { t.Error("the old writer reached the new archive:", name); return false }))
	if old.Abandon(ctx) == nil || next.Check(ctx) != nil {
		t.Error("the old writer removed the new archive")
	}
}

func testRivals(t *testing.T, url func(prefix string) string) {
	for round := range 10 {
		var made atomic.Int32
		var wg sync.WaitGroup
		for range 4 {
			wg.Go(func() {
				if _, err := Create(t.Context(), url(fmt.Sprint("rivals", round)), "app"); err == nil {
					made.Add(1)
				}
			})
		}
		if wg.Wait(); made.Load() > 1 {
			t.Fatalf("%d archives were made in one place", made.Load())
		}
	}
}

func TestFolderWithoutItsLabelIsNotWrittenTo(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "mount")
	a := must(Create(t.Context(), "file://"+dir, "app"))
	must(0, os.Rename(dir, dir+".unmounted"))
	must(0, os.Mkdir(dir, 0o700))
	if _, err := a.PutBundle(t.Context(), 1, nil); err == nil || len(must(os.ReadDir(dir))) > 0 {
		t.Errorf("the bare mount point was written to: %v", err)
	}
}

func TestHungFolderHoldsUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hung, answers := folder{t.TempDir(), labelName}, make(chan struct{})
		defer close(answers)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		for range maxBlocked {
			go detached(ctx, hung, func() (any, error) { <-answers; return nil, nil }) //nolint:errcheck // It times out.
		}
		<-ctx.Done()
		must(Create(t.Context(), "file://"+t.TempDir(), "app"))
	})
}

func TestPageThatIsNoListingFails(t *testing.T) {
	long.Test(t)
	t.Setenv("AWS_ACCESS_KEY_ID", "key")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	for _, page := range []string{"<html><body>Closed for now</body></html>", "<Error><Code>SlowDown</Code></Error>"} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, page) }))
		defer server.Close()
		if must(openBucket("s3://bucket?endpoint="+server.URL)).list(t.Context(), listing{}, func(string) bool { return true }) == nil {
			t.Errorf("%s passes for a listing", page)
		}
	}
}

func testFaults(t *testing.T, a *Archive) {
	ctx := t.Context()
	name, other := must(a.PutBundle(ctx, 1, []Piece{{Cell: 1}})), must(a.PutBundle(ctx, 2, []Piece{{Cell: 2}}))
	sound := must(a.bucket.get(ctx, name))
	flipped := slices.Clone(sound)
	flipped[len(magic)+1] ^= 1
	for fault, data := range map[string][]byte{"flipped": flipped, "cut short": sound[:len(sound)-1], "empty": {}, "swapped": must(a.bucket.get(ctx, other))} {
		if err := a.bucket.put(ctx, name, data); err != nil {
			t.Fatal(err)
		}
		if _, err := a.get(ctx, name); !errors.Is(err, ErrDamaged) || !strings.Contains(err.Error(), name) {
			t.Errorf("%s: %v", fault, err)
		}
	}
	if err := a.bucket.remove(ctx, []string{name}); err != nil {
		t.Fatal(err)
	}
	if _, err := a.get(ctx, name); !errors.Is(err, ErrMissing) || !strings.Contains(err.Error(), name) {
		t.Errorf("removed: %v", err)
	}
}

// testExpiry has cut n taken at second n, with a bundle each, and a snapshot of cell 0 at every tenth.
// The numbers cross from one folder to the next.
func testExpiry(t *testing.T, a *Archive) {
	const first, last = 240, 280
	ctx, second := t.Context(), func(n int64) time.Time { return time.Unix(n, 0) }
	bundles, snapshots := map[uint64]string{}, map[uint64]string{}
	var snapshot msg.Snapshot
	for cut := uint64(first); cut <= last; cut++ {
		if cut%10 == 0 {
			snapshot = msg.Snapshot{Name: a.NameSnapshot(0, cut*SeqsPerCut), Parts: 1, Cut: cut - 1, Seq: cut * SeqsPerCut}
			snapshots[cut] = partName(snapshot.Name, 0)
			must(0, a.PutPart(ctx, &snapshot, 0, kv.Changes{}.Add([]byte("key"), []byte("value"))))
		}
		bundles[cut] = must(a.PutBundle(ctx, cut*SeqsPerCut+1, nil))
		heads := slices.Repeat([]msg.Head{{Cut: cut, UnixMicro: second(int64(cut)).UnixMicro(), Snapshots: []msg.Snapshot{snapshot}}}, cell.Count)
		m, _ := ManifestOf(heads)
		must(0, a.PutManifest(ctx, m))
	}
	if m := must(a.Newest(ctx, second(255).Add(999*time.Millisecond))); m.Cut != 255 || must(a.Newest(ctx, time.Time{})).Cut != last {
		t.Errorf("the cut before second 256 is %d", m.Cut)
	}
	if must(a.NewestAbove(ctx, last)) != nil || must(a.NewestAbove(ctx, 250)).Cut != last || must(a.Numbered(ctx, 256)).Cut != 256 {
		t.Error("cuts are not found by number")
	}
	for _, before := range []uint64{first - 10, 265, last + 100} {
		// With its grace, a cut is kept for twice the period.
		r := Retention{Period: max(0, second(last).Sub(second(int64(before)))) / 2, Since: second(int64(before))}
		must(0, a.PutRetention(ctx, r))
		must(0, a.NewExpirer().Expire(ctx, r, must(a.Numbered(ctx, last)), func() error { return nil }))
		oldest := min(max(before, first), last)
		if _, err := a.Newest(ctx, second(int64(oldest-1))); !errors.Is(err, ErrNoCut) || must(a.Newest(ctx, second(int64(oldest)))).Cut != oldest {
			t.Errorf("after expiring %d, the oldest cut is not %d: %v", before, oldest, err)
		}
		for _, objects := range []map[uint64]string{bundles, snapshots} {
			for cut, name := range objects {
				if _, err := a.get(ctx, name); (err == nil) != (cut >= oldest/10*10) {
					t.Errorf("after expiring %d, %s of cut %d gives %v", before, name, cut, err)
				}
			}
		}
	}
}

func TestS3ClientAsksOnlyItsEndpointForTheObject(t *testing.T) {
	var asked []string
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		asked = append(asked, r.Method+" "+r.URL.String())
		w.WriteHeader(http.StatusNotFound)
		fmt.Fprint(w, "<Error><Code>NoSuchKey</Code></Error>")
	}))
	defer server.Close()
	for _, name := range []string{"AWS_ACCESS_KEY_ID", "AWS_ACCESS_KEY", "AWS_REGION", "AWS_DEFAULT_REGION"} {
		t.Setenv(name, "")
	}
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", filepath.Join(t.TempDir(), "none"))
	url := "s3://bucket/prefix?endpoint=" + server.URL
	if _, err := Open(t.Context(), url); err == nil || !strings.Contains(err.Error(), "no S3 keys") {
		t.Errorf("with no keys: %v", err)
	}
	t.Setenv("AWS_ACCESS_KEY_ID", "key")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	if _, err := Open(t.Context(), url); !errors.Is(err, ErrMissing) || !slices.Equal(asked, []string{"GET /bucket/prefix/label"}) {
		t.Errorf("asked %q, and got %v", asked, err)
	}
}

func TestBadURLsAreRefused(t *testing.T) {
	for _, url := range []string{
		"", "/srv/backup", "file://srv/backup", "file:backup", "file:///a?b", "file:///a#b", "s3:///prefix", "gs://bucket", "s3://key:hunter2@bucket",
		"s3://bucket?regoin=x", "s3://bucket?endpoint=host:9000", "s3://bucket?endpoint=http://key:hunter2@host", "s3://key:hunter2@%",
	} {
		if got, err := Resolve(url); err == nil || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("%q gives %q, %v", url, got, err)
		}
	}
}
