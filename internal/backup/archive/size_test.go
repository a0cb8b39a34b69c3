package archive

import (
	"context"
	"errors"
	"flag"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

var (
	sizeStores = flag.Int("stores", 10, "how many stores TestAMissingObjectAmongMillionsIsFoundWithinAMinute has")
	sizeKept   = flag.Duration("kept", 72*time.Hour, "how long that test's archive is")
)

// slowBucket is in memory. Like S3, it lists a thousand names in each call.
type slowBucket struct {
	latency time.Duration
	calls   atomic.Int64

	mu sync.Mutex
	// folders has each folder's objects by name, and its subfolders with no bytes.
	folders map[string]map[string][]byte
}

func (b *slowBucket) call(work func()) {
	b.calls.Add(1)
	time.Sleep(b.latency)
	b.mu.Lock()
	defer b.mu.Unlock()
	work()
}

func parentOf(name string) string { return subfolderOf(name[:len(name)-1]) }

func (b *slowBucket) put(_ context.Context, name string, data []byte) error {
	b.call(func() {
		for ; b.folders[parentOf(name)] == nil; name, data = parentOf(name), nil {
			b.folders[parentOf(name)] = map[string][]byte{name: data}
		}
		b.folders[parentOf(name)][name] = data
	})
	return nil
}

func (b *slowBucket) remove(_ context.Context, names []string) error {
	b.call(func() {
		for _, name := range names {
			parent := parentOf(name)
			if delete(b.folders[parent], name); len(b.folders[parent]) == 0 {
				delete(b.folders, parent)
				delete(b.folders[parentOf(parent)], parent)
			}
		}
	})
	return nil
}

func (b *slowBucket) get(_ context.Context, name string) (data []byte, _ error) {
	if b.call(func() { data = b.folders[parentOf(name)][name] }); data == nil {
		return nil, ErrMissing
	}
	return data, nil
}

func (b *slowBucket) getSpan(ctx context.Context, name string, s span) ([]byte, error) {
	data, err := b.get(ctx, name)
	return s.of(data), err
}

func (b *slowBucket) find(ctx context.Context, name string) error {
	_, err := b.get(ctx, name)
	return err
}

func (*slowBucket) confirm(context.Context, string, []byte) error { return nil }

func (b *slowBucket) list(_ context.Context, l listing, visit func(string) bool) error {
	var names []string
	b.call(func() {
		names = slices.Collect(maps.Keys(b.folders[l.folder]))
		for i := 0; i < len(names) && !l.shallow; i++ {
			names = slices.AppendSeq(names, maps.Keys(b.folders[names[i]]))
		}
	})
	names = slices.DeleteFunc(names, func(name string) bool { return !l.shallow && strings.HasSuffix(name, "/") })
	for i := 0; i < len(names) && visit(names[i]); i++ {
		if i%1000 == 999 {
			b.call(func() {})
		}
	}
	return nil
}

// The bundles and all manifests but the first are empty, since neither a listing nor a pack looks into them.
func TestAMissingObjectAmongMillionsIsFoundWithinAMinute(t *testing.T) {
	long.Test(t)
	synctest.Test(t, func(t *testing.T) {
		ctx, b := t.Context(), &slowBucket{folders: map[string]map[string][]byte{"": {}}}
		a := &Archive{label: label{ID: "id"}, bucket: b}
		must(0, errors.Join(a.create(ctx), a.PutManifest(ctx, cutAt(grow(t, a, withSnapshot(a, msg.Head{}), 1)))))
		last := uint64(sizeKept.Seconds())
		for cut := uint64(2); cut <= last; cut++ {
			for range *sizeStores {
				must(a.PutBundle(ctx, cut*SeqsPerCut, nil))
			}
			if must(0, a.put(ctx, a.manifestAt(cut, int64(cut)), nil)); (last-cut)%1024 == 256 {
				must(0, a.Pack(ctx, cut))
			}
		}
		b.latency = 400 * time.Millisecond
		began := time.Now()
		if must(0, a.Pack(ctx, last)); time.Since(began) > 256*time.Second/2 {
			t.Error("256 cuts are packed only in", time.Since(began))
		}
		t.Log("256 cuts are packed in", time.Since(began))
		inv, _, err := a.TakeInventory(ctx, time.Time{}, nil)
		must(0, err)
		for _, folder := range []string{a.bundles(), a.packsOf(a.bundles()), a.manifests(), a.packsOf(a.manifests())} {
			names := must(a.sorted(ctx, listing{folder: folder}))
			lost, calls := names[len(names)/2], b.calls.Load()
			// The loss falls just behind a listing.
			began = time.Now()
			inv, _, err = a.TakeInventory(ctx, time.Time{}, inv)
			calls = b.calls.Load() - calls
			must(0, errors.Join(err, a.remove(ctx, []string{lost})))
			time.Sleep(20 * time.Second)
			var shrunk string
			inv, shrunk, err = a.TakeInventory(ctx, time.Time{}, inv)
			if want := strings.Replace(lost, a.packsOf(a.manifests()), a.manifests(), 1); shrunk == "" || !strings.HasPrefix(want, shrunk) {
				t.Fatalf("without %s, %q has shrunk: %v", lost, shrunk, err)
			}
			if time.Since(began) > time.Minute {
				t.Error("the loss is found only after", time.Since(began))
			}
			t.Logf("%s has %d objects; a listing takes %d calls, and a loss shows within %v", folder, len(names), calls, time.Since(began))
		}
	})
}
