package history

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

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

// bucket is a place in memory.
type bucket struct {
	mu      sync.Mutex
	objects map[string][]byte
	// versions counts the writes of each name.
	versions map[string]int
	// A rotten object gives an error until it is written again, and a stuck one never answers.
	rotten, stuck                  map[string]bool
	hangs, readOnly, ignoresRanges bool
	// Each read takes so long.
	delay time.Duration
}

func newBucket() *bucket {
	return &bucket{objects: map[string][]byte{}, versions: map[string]int{}, rotten: map[string]bool{}, stuck: map[string]bool{}}
}

func (b *bucket) set(change func(*bucket)) {
	b.mu.Lock()
	defer b.mu.Unlock()
	change(b)
}

func (b *bucket) Put(_ context.Context, name string, data []byte) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.readOnly || b.hangs {
		return errRefused
	}
	b.objects[name], b.rotten[name] = slices.Clone(data), false
	b.versions[name]++
	return nil
}

func (b *bucket) Get(ctx context.Context, name string, offset, length int) ([]byte, error) {
	b.mu.Lock()
	data, found := b.objects[name]
	hangs, rotten, delay := b.hangs || b.stuck[name], b.rotten[name], b.delay
	if b.ignoresRanges {
		offset = 0
	}
	b.mu.Unlock()
	if delay > 0 && !clock.Sleep(ctx, delay) {
		return nil, ctx.Err()
	}
	switch {
	case hangs:
		<-ctx.Done()
		return nil, ctx.Err()
	case rotten:
		return nil, errRefused
	case !found:
		return nil, fs.ErrNotExist
	}
	return slices.Clone(data[min(offset, len(data)):min(offset+length, len(data))]), nil
}

// names returns those of the objects that have a part in their name.
func (b *bucket) names(part string) []string {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(b.objects)), func(name string) bool { return !strings.Contains(name, part) })
}

// rows returns the names of the objects of volumes.
func (b *bucket) rows() []string { return b.names("/0000") }

// buildOneRow makes a volume of cell 0, with one row.
func buildOneRow(ctx context.Context, places *cold.Places) (*cold.Volume, error) {
	h, err := cold.Open(cold.Config{Dir: index.Dir{FS: vfs.NewMem(), Path: "/"}, Places: places}, nil)
	if err != nil {
		return nil, err
	}
	defer h.Release()
	return h.Build(ctx, func(visit func(key, value []byte) error) error { return visit([]byte("key"), []byte("value")) })
}

// rig is a store that is the home of cell 0. It stands for the states and for the group, and its volumes are real.
// The places are the buckets a, b and c. Those named archive and backup are origins.
type rig struct {
	*Service
	t       *testing.T
	buckets map[string]*bucket
	stop    func()

	mu      sync.Mutex
	cluster *config.Cluster
	epoch   cell.Epoch
	// away says that another store is the home, or none.
	away bool
	// volumes have been applied, and the log has so many more. periods counts those that are to go cold, with these.
	volumes            []*cold.Volume
	unapplied, periods int
	buildErr           error
	builds, audits     int
	// audited has the folder of each audit's volume.
	audited []string
}

// simulate runs a test with a rig that has the places a and b, and has built some volumes.
func simulate(t *testing.T, local time.Duration, volumes int, test func(*testing.T, *rig)) {
	if _, err := buildOneRow(t.Context(), cold.NewPlaces(nil, newBucket())); err != nil { // The compressors must be made outside a bubble.
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		r := &rig{t: t, buckets: map[string]*bucket{}, periods: volumes, epoch: 1}
		for _, name := range []string{"a", "b", "c", "archive", "backup"} {
			r.buckets[name] = newBucket()
		}
		r.configure(local, "a", "b")
		r.start()
		defer func() { r.stop() }()
		if r.pass(time.Duration(2*volumes+2) * time.Second); len(get(r, &r.volumes)) != volumes {
			t.Fatalf("it has built %d volumes", len(r.volumes))
		}
		if volumes > 0 {
			r.Places.setOf(0).noteAudited(t.Context(), 0, time.Now(), local) // As after their first turns.
		}
		test(t, r)
	})
}

func (r *rig) configure(local time.Duration, places ...string) {
	spec := &config.Spec{History: &config.History{Local: local, MultiSite: true}}
	for _, name := range places {
		spec.History.At = append(spec.History.At, "file:///"+name)
	}
	for _, site := range []string{"a", "b", "c", "d", "e"} {
		spec.Sites = append(spec.Sites, config.SiteSpec{Name: site, Controller: config.Host{Host: site + "1.example"}, Stores: []config.Host{{Host: site + "2.example"}}})
	}
	plan, err := config.NewPlan(spec, filepath.Join(r.t.TempDir(), "cluster"), config.Changes{})
	if err != nil {
		r.t.Fatal(err)
	}
	set(r, &r.cluster, plan.Cluster)
}

// start runs a service that remembers nothing, as on another store or after a restart.
func (r *rig) start() {
	if r.stop != nil {
		r.stop()
	}
	places := NewPlaces(func() *config.Cluster { return get(r, &r.cluster) })
	for name, b := range r.buckets {
		places.byURL["file:///"+name] = newPlace(b, "file:///"+name)
	}
	s := NewService(Store{
		States: r, Places: places, Log: slog.New(slog.DiscardHandler), Slowdown: func() time.Duration { return 1 },
		InBackup: func(_ context.Context, _ cell.ID, v *cold.Volume) string { return "backup#" + v.Folder() },
		Home:     func(id cell.ID) (cell.Epoch, bool) { return get(r, &r.epoch), id == 0 && !get(r, &r.away) },
	})
	ctx, cancel := context.WithCancel(r.t.Context())
	var running sync.WaitGroup
	running.Go(func() { s.Run(ctx) })
	r.Service, r.stop = s, func() { cancel(); running.Wait() }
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

// proves demands that just these places are proven after a time. It also demands that each has every object.
func (r *rig) proves(after time.Duration, want ...string) msg.HistoryHealth {
	r.t.Helper()
	h := r.pass(after)
	var proven []string
	for at, url := range get(r, &r.cluster).PlacesOf(0) {
		if len(h.Proofs) == 0 || h.Proofs[0].Places>>at&1 == 0 {
			continue
		}
		proven = append(proven, strings.TrimPrefix(url, "file:///"))
		for _, v := range get(r, &r.volumes) {
			if has := r.buckets[proven[len(proven)-1]].names(v.Folder()); len(has) != 2 {
				r.t.Fatalf("%s is proven, and has %q of %s", url, has, v.Folder())
			}
		}
	}
	if !slices.Equal(proven, want) {
		r.t.Fatalf("%q are proven, not %q: %+v", proven, want, h)
	}
	return h
}

// read has a request read the part of a volume.
func (r *rig) read(i int) error {
	ctx, cancel := context.WithTimeout(r.t.Context(), fetchTimeout)
	defer cancel()
	c := r.coldConfig(r.Places.Of(0))
	return c.CopyVolume(ctx, get(r, &r.volumes)[i], func(int, []byte) error { return nil })
}

// part returns the name of a volume's only one.
func (r *rig) part(i int) string {
	for _, b := range r.buckets {
		if names := b.names(get(r, &r.volumes)[i].Folder() + "/000001"); len(names) > 0 {
			return names[0]
		}
	}
	r.t.Fatal("no bucket has the volume")
	return ""
}

// inherit adds a volume that is only in the archive.
func (r *rig) inherit() {
	v, err := buildOneRow(r.t.Context(), cold.NewPlaces(nil, r.buckets["archive"]))
	if err != nil {
		r.t.Fatal(err)
	}
	v.Origin = "archive#" + v.Folder()
	set(r, &r.volumes, append(get(r, &r.volumes), v))
}

func (r *rig) copyBucket(from, to string) {
	r.buckets[from].set(func(from *bucket) { r.buckets[to].set(func(to *bucket) { maps.Copy(to.objects, from.objects) }) })
}

func (r *rig) coldConfig(places *cold.Places) *cold.Config {
	return &cold.Config{Dir: index.Dir{FS: vfs.NewMem(), Path: "/"}, Places: places, Origins: func(ctx context.Context, origin string, number, offset, length int) ([]byte, error) {
		name, folder, _ := strings.Cut(origin, "#")
		for _, object := range r.buckets[name].names(fmt.Sprintf("%s/%06d", folder, number)) {
			return r.buckets[name].Get(ctx, object, offset, length)
		}
		return nil, errRefused
	}}
}

func (r *rig) NamedVolumes(time.Duration, cell.ID) (int, cell.Epoch, bool) {
	return len(get(r, &r.volumes)) + get(r, &r.unapplied), get(r, &r.epoch), true
}

func (r *rig) TendHistory(time.Duration, cell.ID, time.Duration, [16]byte) *period.Period {
	if named := len(get(r, &r.volumes)); named < get(r, &r.periods) {
		return &period.Period{Number: uint32(named + 1), End: cell.Mark{Position: cell.Position(named + 1)}}
	}
	return nil
}

func (r *rig) NameVolume(_ time.Duration, _ cell.ID, _ *period.Period, encoded []byte) bool {
	v, err := cold.DecodeVolume(encoded)
	if err != nil {
		r.t.Fatal(err)
	}
	set(r, &r.volumes, append(get(r, &r.volumes), v))
	return true
}

func (r *rig) History(id cell.ID) (status state.HistoryStatus) {
	if id == 0 {
		for _, v := range get(r, &r.volumes) {
			status.Periods = append(status.Periods, state.Period{Volume: v})
		}
		status.Periods = append(status.Periods, state.Period{})
	}
	return status
}

func (r *rig) BuildVolume(ctx context.Context, _ cell.ID, _ int, _ cell.Mark) (*cold.Volume, error) {
	set(r, &r.builds, get(r, &r.builds)+1)
	if err := get(r, &r.buildErr); err != nil {
		return nil, err
	}
	return buildOneRow(ctx, cold.NewPlaces(nil, r.placesNow()[0], r.placesNow()[1:]...))
}

func (r *rig) placesNow() (all []cold.Place) {
	for _, url := range get(r, &r.cluster).PlacesOf(0) {
		all = append(all, r.buckets[strings.TrimPrefix(url, "file:///")])
	}
	return all
}

func (*rig) AcceptsVolume(cell.ID, int, *cold.Volume) error { return nil }

func (*rig) Borrowed(cell.ID) (int64, error) { return 0, nil }

func (r *rig) HoldVolume(ctx context.Context, _ cell.ID, v *cold.Volume, places *cold.Places, inBackup func() string, rest func() error) ([]cold.Held, error) {
	r.mu.Lock()
	r.audits, r.audited = r.audits+1, append(r.audited, v.Folder())
	r.mu.Unlock()
	return r.coldConfig(places).HoldVolume(ctx, v, inBackup, rest)
}
