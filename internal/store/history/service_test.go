package history

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrowise/cellgate/internal/backup/archive"
	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/protocol/period"
	"github.com/ferrowise/cellgate/internal/store/storage/cold"
	"github.com/ferrowise/cellgate/internal/store/storage/cold/index"
	"github.com/ferrowise/cellgate/internal/store/storage/state"
	"github.com/ferrowise/cellgate/internal/sys/clock"
)

var errRefused = errors.New("refused")

// bucket is a place in memory, whose objects are all empty.
type bucket struct {
	mu              sync.Mutex
	objects         map[string]bool
	hangs, readOnly bool
}

func (b *bucket) set(change func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	change()
}

func (b *bucket) Put(_ context.Context, name string, _ []byte) (err error) {
	b.set(func() {
		if b.readOnly || b.hangs {
			err = errRefused
		} else {
			b.objects[name] = true
		}
	})
	return err
}

func (b *bucket) Get(ctx context.Context, name string, _, _ int) ([]byte, error) {
	var hangs, found bool
	b.set(func() { hangs, found = b.hangs, b.objects[name] })
	switch {
	case hangs:
		<-ctx.Done()
		return nil, ctx.Err()
	case !found:
		return nil, fs.ErrNotExist
	}
	return nil, nil
}

// rig is a store that is the home of cell 0, which has one period. It stands for the states and for the group.
type rig struct {
	*Service
	buckets map[string]*bucket

	mu      sync.Mutex
	cluster *config.Cluster
	volume  *cold.Volume
	// later has the volumes that another home has named since.
	later  []*cold.Volume
	origin string
	// Each audit takes so long.
	auditTime time.Duration
	// The next build and each audit end with these.
	buildErr, auditErr error
	builds, audits     int
}

func configure(t *testing.T, at ...string) *config.Cluster {
	spec := &config.Spec{History: &config.History{Local: time.Minute, At: at}}
	for _, site := range []string{"a", "b", "c", "d", "e"} {
		spec.Sites = append(spec.Sites, config.SiteSpec{Name: site, Controller: config.Host{Host: site + "1.example"}, Stores: []config.Host{{Host: site + "2.example"}}})
	}
	plan, err := config.NewPlan(spec, filepath.Join(t.TempDir(), "cluster"), config.Changes{})
	if err != nil {
		t.Fatal(err)
	}
	return plan.Cluster
}

func newRig(t *testing.T) *rig {
	r := &rig{cluster: configure(t, "file:///a", "file:///b"), buckets: map[string]*bucket{}}
	places := NewPlaces(func() *config.Cluster { return get(r, &r.cluster) })
	for _, name := range []string{"a", "b", "c"} {
		r.buckets[name] = &bucket{objects: map[string]bool{}}
		places.byURL["file:///"+name] = &place{Place: r.buckets[name]}
	}
	r.Service = NewService(Store{
		States: r, Places: places, Log: slog.New(slog.DiscardHandler),
		InBackup: func(context.Context, cell.ID, *cold.Volume) string { return get(r, &r.origin) },
		IsHome:   func(id cell.ID) bool { return id == 0 }, Slowdown: func() time.Duration { return 1 },
	})
	go r.Run(t.Context())
	return r
}

func get[T any](r *rig, field *T) T {
	r.mu.Lock()
	defer r.mu.Unlock()
	return *field
}

func set[T any](r *rig, field *T, value T) {
	r.mu.Lock()
	defer r.mu.Unlock()
	*field = value
}

// pass tends the cell for a time, and returns the store's health.
func (r *rig) pass(d time.Duration) msg.HistoryHealth {
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(time.Second) {
		r.Tend(0, r, 0)
	}
	synctest.Wait()
	return r.Health()
}

func (r *rig) TendHistory(time.Duration, cell.ID, time.Duration, [16]byte) *period.Period {
	if get(r, &r.volume) != nil {
		return nil
	}
	return &period.Period{Number: 1}
}

func (r *rig) NameVolume(time.Duration, cell.ID, *period.Period, []byte) bool {
	set(r, &r.volume, new(cold.Volume))
	return true
}

func (r *rig) History(id cell.ID) state.HistoryStatus {
	if id != 0 {
		return state.HistoryStatus{}
	}
	periods := []state.Period{{Volume: get(r, &r.volume)}}
	for _, v := range get(r, &r.later) {
		periods = append(periods, state.Period{Volume: v})
	}
	return state.HistoryStatus{Periods: periods}
}

func (r *rig) BuildVolume(context.Context, cell.ID, int, cell.Mark) (*cold.Volume, error) {
	set(r, &r.builds, get(r, &r.builds)+1)
	return new(cold.Volume), get(r, &r.buildErr)
}

func (*rig) AcceptsVolume(cell.ID, int, *cold.Volume) error { return nil }

func (*rig) Borrowed(cell.ID) (int64, error) { return 0, nil }

func (r *rig) MendVolume(context.Context, cell.ID, int, string, func() error) (int, error) {
	set(r, &r.auditErr, nil)
	return 1, nil
}

func (r *rig) AuditVolume(ctx context.Context, _ cell.ID, _ int, _ func() error) (int, error) {
	clock.Sleep(ctx, get(r, &r.auditTime))
	r.mu.Lock()
	defer r.mu.Unlock()
	r.audits++
	return 0, r.auditErr
}

func TestNothingIsUploadedWhileAPlaceTakesNoWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		b := r.buckets["b"]
		b.set(func() { b.readOnly = true })
		if h := r.pass(time.Minute); get(r, &r.builds) != 0 || h.Behind.Cause != "refused" || h.Down.Count != 0 {
			t.Fatalf("after %d builds it has %+v", r.builds, h)
		}
		b.set(func() { b.readOnly = false })
		if h := r.pass(5 * time.Second); get(r, &r.builds) != 1 || get(r, &r.volume) == nil || h.Behind.Count+h.Unfilled != 0 {
			t.Errorf("after %d builds it has %+v", r.builds, h)
		}
	})
}

func TestABuildThatKeepsFailingIsTriedEverLessOften(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		set(r, &r.buildErr, errRefused)
		if h := r.pass(5 * time.Minute); get(r, &r.builds) > 9 || get(r, &r.volume) != nil || h.Behind.Count != 1 {
			t.Errorf("after %d builds it has %+v", r.builds, h)
		}
	})
}

func TestEachVolumeIsAuditedOnceInAnIntervalAndUntilItPasses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.pass(5 * time.Second)
		early := get(r, &r.audits)
		if r.pass(2 * time.Minute); get(r, &r.audits) != early+2 {
			t.Fatalf("it had %d audits", r.audits)
		}
		for err, damaged := range map[error]int{cold.ErrUnavailable: 0, fmt.Errorf("object: %w", cold.ErrDamaged): 1} {
			set(r, &r.auditErr, err)
			before := get(r, &r.audits)
			r.Places.suspect(r.volume.Folder() + "/000001-00")
			if h := r.pass(10 * time.Second); get(r, &r.audits) < before+2 || h.Damaged.Count != damaged {
				t.Errorf("%v: after %d more audits it has %+v", err, r.audits-before, h)
			}
			set(r, &r.auditErr, nil)
			if h := r.pass(5 * time.Second); h.Damaged.Count != 0 {
				t.Errorf("%v: once mended it has %+v", err, h)
			}
		}
	})
}

func TestWhatNoPlaceHasIsMendedFromTheBackup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.pass(5 * time.Second)
		set(r, &r.origin, "file:///backup#folder")
		set(r, &r.auditErr, cold.ErrDamaged)
		r.Places.suspect(r.volume.Folder() + "/000001-00")
		if h := r.pass(2 * time.Second); h.Damaged.Count != 0 || r.Mended.Load() != 1 {
			t.Errorf("it has mended %d, and has %+v", r.Mended.Load(), h)
		}
	})
}

func TestANewPlaceIsUnfilledUntilEveryVolumeHasPassed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.pass(5 * time.Second)
		set(r, &r.auditErr, cold.ErrUnavailable)
		set(r, &r.cluster, configure(t, "file:///a", "file:///b", "file:///c"))
		if h := r.pass(time.Minute); h.Unfilled != 1 {
			t.Fatalf("it has %+v", h)
		}
		c := r.buckets["c"]
		c.set(func() { c.hangs = true })
		if h := r.pass(time.Minute); h.Unfilled != 1 || h.Down.Count != 1 {
			t.Fatalf("while the place is down it has %+v", h)
		}
		c.set(func() { c.hangs = false })
		set(r, &r.auditErr, nil)
		h := r.pass(time.Minute)
		c.set(func() {
			if names := fmt.Sprint(c.objects); h.Unfilled+h.Down.Count != 0 || !strings.Contains(names, "000/.filled-") {
				t.Errorf("it has %+v, and the place has %s", h, names)
			}
		})
		set(r, &r.auditErr, cold.ErrUnavailable)
		set(r, &r.cluster, configure(t, "file:///b", "file:///c"))
		if h := r.pass(2 * time.Second); h.Unfilled != 0 {
			t.Errorf("with a place removed, the others are filled again: %+v", h)
		}
	})
}

func TestANewPlaceIsUnfilledAtOnceThoughAnAuditIsUnderWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		set(r, &r.auditTime, time.Hour)
		r.pass(2 * time.Minute)
		set(r, &r.cluster, configure(t, "file:///b", "file:///c"))
		if h := r.Health(); h.Unfilled != 1 {
			t.Errorf("it has %+v", h)
		}
	})
}

func emptyVolume(t *testing.T) *cold.Volume {
	folder, err := archive.NewPlace("file://" + t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	h, err := cold.Open(cold.Config{Dir: index.Dir{FS: vfs.NewMem(), Path: "/"}, Places: cold.NewPlaces(nil, folder)}, nil)
	if err := errors.Join(err, folder.Begin(t.Context())); err != nil {
		t.Fatal(err)
	}
	defer h.Release()
	v, err := h.Build(t.Context(), func(func(key, value []byte) error) error { return nil })
	if err != nil {
		t.Fatal(err)
	}
	return v
}

// The cell has been away, at a store that had yet to be told of one of the places.
func TestAVolumeThatWasBuiltIntoOtherPlacesLeavesThemUnfilled(t *testing.T) {
	later := emptyVolume(t)
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		if h := r.pass(5 * time.Second); h.Unfilled != 0 {
			t.Fatalf("at first it has %+v", h)
		}
		set(r, &r.auditErr, cold.ErrUnavailable)
		set(r, &r.later, []*cold.Volume{later})
		if h := r.pass(5 * time.Second); h.Unfilled != 1 {
			t.Fatalf("it has %+v", h)
		}
		set(r, &r.auditErr, nil)
		if h := r.pass(10 * time.Second); h.Unfilled != 0 {
			t.Errorf("once that has passed it has %+v", h)
		}
	})
}

func TestAFillAuditsNoVolumeThatWasBuiltDuringIt(t *testing.T) {
	later := emptyVolume(t)
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.pass(5 * time.Second)
		set(r, &r.cluster, configure(t, "file:///b", "file:///c"))
		before := get(r, &r.audits)
		r.markBuilt(t.Context(), 0, r.Places.setOf(0), 1, later)
		set(r, &r.later, []*cold.Volume{later})
		r.fill(t.Context(), 0)
		if h := r.Health(); h.Unfilled != 0 || get(r, &r.audits) != before+1 {
			t.Errorf("after %d audits it has %+v", get(r, &r.audits)-before, h)
		}
	})
}

type missOf struct{ *place }

func (m missOf) Fetch(ctx context.Context) error {
	_, err := m.Get(ctx, "object", 0, 1)
	return err
}

func (missOf) ReadsEveryVolume() bool { return false }

// scanOf takes as long as it may.
type scanOf struct{ begun *atomic.Int64 }

func (scanOf) ReadsEveryVolume() bool { return true }

func (s scanOf) Fetch(ctx context.Context) error {
	s.begun.Add(1)
	<-ctx.Done()
	return ctx.Err()
}

func TestAFloodOfScansHoldsUpNoLookup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, scan := NewFetcher(), scanOf{new(atomic.Int64)}
		defer f.Close()
		for f.Start(scan, func(error) {}) {
		}
		synctest.Wait()
		ended := make(chan error, 1)
		f.Start(missOf{&place{Place: &bucket{objects: map[string]bool{"object": true}}}}, func(err error) { ended <- err })
		if synctest.Wait(); len(ended) == 0 || <-ended != nil || scan.begun.Load() != maxScanning {
			t.Errorf("a lookup waits or fails behind %d scans", scan.begun.Load())
		}
	})
}

func TestReadsOfAPlaceThatHangsSoonFailAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := &bucket{objects: map[string]bool{"object": true}, hangs: true}
		miss, f := missOf{&place{Place: b}}, NewFetcher()
		defer f.Close()
		ended := make(chan error, maxFetches)
		start := func(n int) (started int) {
			for started < n && f.Start(miss, func(err error) { ended <- err }) {
				started++
			}
			synctest.Wait()
			return started
		}
		if started := start(2 * maxFetches); started != maxFetches || len(ended) != 0 {
			t.Fatalf("%d have started, and %d ended", started, len(ended))
		}
		time.Sleep(fetchTimeout)
		for range maxFetches {
			if <-ended == nil {
				t.Fatal("a read of a place that hangs has worked")
			}
		}
		if start(10); len(ended) != 9 {
			t.Fatalf("%d of 10 have failed at once", len(ended))
		}
		b.set(func() { b.hangs = false })
		for range 10 {
			if <-ended == nil {
				t.Fatal("a read of a place that hangs has worked")
			}
		}
		start(1)
		start(10)
		for range 11 {
			if err := <-ended; err != nil {
				t.Fatalf("once the place is back: %v", err)
			}
		}
	})
}
