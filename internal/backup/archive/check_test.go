package archive

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowise/cellgate/internal/backup/archive/s3test"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/internal/tools/knownbug"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

type countingBucket struct {
	bucket
	bundlesRead atomic.Int32
	latency     time.Duration
}

func (b *countingBucket) get(ctx context.Context, name string) ([]byte, error) {
	if strings.Contains(name, "/log/") {
		b.bundlesRead.Add(1)
	}
	time.Sleep(b.latency)
	return b.bucket.get(ctx, name)
}

// grow archives the marks of a cell through a cut, in one bundle. Entry n marks cut n, at microsecond n.
func grow(t *testing.T, a *Archive, h msg.Head, cut uint64) msg.Head {
	p := Piece{Cell: h.Cell, Beneath: h.Last, Prev: h.Bundle}
	for n := h.Cut + 1; n <= cut; n++ {
		p.Entries = append(p.Entries, cell.Entry{Epoch: 1, Changes: replica.Meta{Cut: n, At: replica.Stamp{UnixMicro: int64(n)}}.Changes()})
	}
	h.Seq, h.Last, h.Cut, h.UnixMicro = cut*SeqsPerCut, cell.Mark{Epoch: 1, Position: cell.Position(cut)}, cut, int64(cut)
	h.Bundle = must(a.PutBundle(t.Context(), h.Seq, []Piece{p}))
	return h
}

// withSnapshot adds an empty one at the head.
func withSnapshot(a *Archive, h msg.Head) msg.Head {
	h.Snapshots = append([]msg.Snapshot{}, h.Snapshots...)
	h.Snapshots = append(h.Snapshots, msg.Snapshot{Name: a.NameSnapshot(h.Cell, h.Seq), Applied: h.Last, Cut: h.Cut, Seq: h.Seq})
	return h
}

// cutAt returns the cut of a head of cell 0. The other cells have no log.
func cutAt(h msg.Head) *Manifest {
	m := &Manifest{Cut: h.Cut, Heads: []msg.Head{h}}
	for id := cell.ID(1); len(m.Heads) < cell.Count; id++ {
		m.Heads = append(m.Heads, msg.Head{Cell: id, Cut: h.Cut, UnixMicro: h.UnixMicro, Snapshots: []msg.Snapshot{{Name: "none", Seq: h.Snapshots[0].Seq}}})
	}
	return m
}

// A check covers all that was uploaded during the last, so it must take less time than that did.
func TestCheckOutrunsTheStoresOnSlowStorage(t *testing.T) {
	long.Test(t)
	const stores, cuts = 65, 8
	synctest.Test(t, func(t *testing.T) {
		a, check := logOf(t, "file://"+t.TempDir(), stores, cuts)
		a.bucket = &countingBucket{bucket: a.bucket, latency: time.Second}
		if took := check(); took >= cuts*time.Second {
			t.Errorf("%d s of log took %v", cuts, took)
		}
	})
}

// stallingBucket takes 2 s over every twentieth bundle, as after a lost packet.
type stallingBucket struct{ countingBucket }

func (b *stallingBucket) get(ctx context.Context, name string) ([]byte, error) {
	if strings.Contains(name, "/log/") && b.bundlesRead.Add(1)%20 == 0 {
		time.Sleep(2 * time.Second)
	}
	return b.bucket.get(ctx, name)
}

func TestASlowBundleHoldsUpNoOther(t *testing.T) {
	long.Test(t)
	const stores, cuts = 10, 16
	synctest.Test(t, func(t *testing.T) {
		a, check := logOf(t, "file://"+t.TempDir(), stores, cuts)
		a.bucket = &stallingBucket{countingBucket{bucket: a.bucket}}
		if took := check(); took > cuts*time.Second/4 {
			t.Errorf("%d s of log took %v", cuts, took)
		}
	})
}

// narrowBucket sends one bundle at a time, each in 5 ms: 1.5 MB at 300 MB/s.
type narrowBucket struct {
	bucket
	mu      sync.Mutex
	freeAt  time.Time
	longest time.Duration
}

func (b *narrowBucket) get(ctx context.Context, name string) ([]byte, error) {
	b.mu.Lock()
	queue := max(time.Until(b.freeAt), 0) + 5*time.Millisecond
	b.freeAt, b.longest = time.Now().Add(queue), max(b.longest, queue)
	b.mu.Unlock()
	time.Sleep(queue)
	return b.bucket.get(ctx, name)
}

// The member's heartbeats and votes share the link.
func TestACheckLeavesNoLongQueueOnANarrowLink(t *testing.T) {
	long.Test(t)
	if knownbug.Shows(t, `the link's queue reached`) {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		a, check := logOf(t, "file://"+t.TempDir(), 25, 4)
		narrow := &narrowBucket{bucket: a.bucket}
		a.bucket = narrow
		if check(); narrow.longest > 50*time.Millisecond {
			t.Errorf("the link's queue reached %v", narrow.longest)
		}
	})
}

// A new leader's first check goes that far back, and so does one after a new home's snapshot. The cut's age is about 20 s more.
func TestACheckOfSixteenCutsTakesUnderTenSecondsOnSlowStorage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, check := logOf(t, "file://"+t.TempDir(), 3, 16)
		a.bucket = &countingBucket{bucket: a.bucket, latency: 2 * time.Second}
		if took := check(); took >= 10*time.Second {
			t.Errorf("the check took %v", took)
		}
	})
}

// logOf archives so many stores' bundles for so many cuts. check times a check of those.
func logOf(t *testing.T, url string, stores cell.ID, cuts uint64) (a *Archive, check func() time.Duration) {
	a = must(Create(t.Context(), url, "app"))
	sound, m := cutAt(withSnapshot(a, msg.Head{})), cutAt(withSnapshot(a, msg.Head{}))
	var cells []cell.ID
	for id := range stores {
		h := grow(t, a, withSnapshot(a, msg.Head{Cell: id}), 1)
		sound.Heads[id], cells = h, append(cells, id)
		for range cuts {
			h = grow(t, a, h, h.Cut+1)
		}
		m.Heads[id] = h
	}
	sound.Cut, m.Cut = 1, 1+cuts
	return a, func() time.Duration {
		began := time.Now()
		if faults := must(a.NewChecker().Check(t.Context(), m, []*Manifest{sound}, cells)); len(faults) > 0 {
			t.Error(faults)
		}
		return time.Since(began)
	}
}

func TestChecksKeepTheirConnections(t *testing.T) {
	long.Test(t)
	const stores = 40
	mock := s3test.NewMock(t)
	_, check := logOf(t, mock.URL("kept"), stores, 1)
	var callers sync.Map
	var opened atomic.Int32
	for round := range 3 {
		var together sync.WaitGroup
		together.Add(stores)
		mock.SetProxy(func(w http.ResponseWriter, r *http.Request, storage http.Handler) {
			if _, known := callers.LoadOrStore(r.RemoteAddr, true); !known && round > 0 {
				opened.Add(1)
			}
			if strings.Contains(r.URL.Path, "/log/") {
				together.Done()
				together.Wait()
			}
			storage.ServeHTTP(w, r)
		})
		check()
	}
	if opened.Load() > 1 { // The first check may leave one that it dialled and did not need.
		t.Errorf("later checks opened %d connections", opened.Load())
	}
}

func TestCheckReadsBothBranchesOfAForkAndNoMore(t *testing.T) {
	a := must(Create(t.Context(), "file://"+t.TempDir(), "app"))
	counter := &countingBucket{bucket: a.bucket}
	a.bucket = counter
	trunk := withSnapshot(a, msg.Head{})
	for cut := range uint64(30) {
		trunk = grow(t, a, trunk, cut+1)
	}
	old, stem := grow(t, a, grow(t, a, trunk, 31), 33), grow(t, a, trunk, 32)
	snapshotted, moved := grow(t, a, withSnapshot(a, old), 34), grow(t, a, stem, 35)
	check := func(why string, reads int32, sound ...*Manifest) error {
		counter.bundlesRead.Store(0)
		faults := must(a.NewChecker().Check(t.Context(), cutAt(moved), sound, []cell.ID{0}))
		if n := counter.bundlesRead.Load(); n > reads {
			t.Errorf("%s: %d bundles were read, and %d would do", why, n, reads)
		}
		return faults[0]
	}
	if err := errors.Join(check("a fork", 4, cutAt(old)), check("a snapshot on the other branch", 4, cutAt(snapshotted), cutAt(old))); err != nil {
		t.Error(err)
	}
	must(0, a.bucket.remove(t.Context(), []string{old.Bundle}))
	if err := check("a loss on the other branch", 35, cutAt(old)); err != nil {
		t.Error(err)
	}
	must(0, a.bucket.remove(t.Context(), []string{stem.Bundle}))
	if err := check("a loss on its own", 4, cutAt(trunk)); !errors.Is(err, ErrMissing) {
		t.Errorf("a missing bundle gives %v", err)
	}
}
