package cold

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrowise/cellgate/internal/store/storage/cold/index"
	"github.com/ferrowise/cellgate/internal/sys/keyring"
	"github.com/ferrowise/cellgate/kv"
	"github.com/ferrowise/cellgate/kv/record"
)

var errDown = errors.New("the place is down")

func noRest() error { return nil }

func must(tb testing.TB, err error) {
	tb.Helper()
	if err != nil {
		tb.Fatal(err)
	}
}

// memory is a Place. It fails a test in which a name is given other bytes.
type memory struct {
	testing.TB
	reads, bytesRead atomic.Int64
	down             atomic.Bool
	delay            time.Duration
	// spoil, if set, changes what is stored.
	spoil func([]byte) []byte

	mu      sync.Mutex
	objects map[string][]byte
}

func newMemory(tb testing.TB) *memory { return &memory{TB: tb, objects: map[string][]byte{}} }

func (m *memory) Put(_ context.Context, name string, data []byte) error {
	if m.down.Load() {
		return errDown
	}
	if sum := hashOf(data); !strings.HasSuffix(name, hex.EncodeToString(sum[:])) {
		m.Errorf("%s is not named by its bytes", name)
	}
	data = bytes.Clone(data)
	if m.spoil != nil {
		data = m.spoil(data)
	}
	m.set(name, data)
	return nil
}

// set removes the object if data is nil.
func (m *memory) set(name string, data []byte) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.objects[name] = data
}

// empty removes every object, and returns them. A read that has been given up may still be looking.
func (m *memory) empty() map[string][]byte {
	m.mu.Lock()
	defer m.mu.Unlock()
	had := m.objects
	m.objects = map[string][]byte{}
	return had
}

func (m *memory) Get(ctx context.Context, name string, offset, length int) ([]byte, error) {
	m.reads.Add(1)
	if m.delay > 0 {
		select {
		case <-time.After(m.delay):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	m.mu.Lock()
	data := m.objects[name]
	m.mu.Unlock()
	if m.down.Load() {
		return nil, errDown
	} else if data == nil {
		return nil, fs.ErrNotExist
	}
	data = data[min(offset, len(data)):min(offset+length, len(data))]
	m.bytesRead.Add(int64(len(data)))
	return bytes.Clone(data), nil
}

func keysOf(tb testing.TB, digits ...string) *keyring.Ring {
	var text string
	for _, digit := range digits {
		text += strings.Repeat(digit, 64) + "\n"
	}
	r, err := keyring.Parse(text)
	must(tb, err)
	return r
}

// rig is one copy's history with its places, and the rows that it should hold. Table l is numbered.
type rig struct {
	testing.TB
	*History
	sizes  sizes
	places []*memory
	rows   kv.Memory
}

func newRig(tb testing.TB, places int, change func(*Config)) *rig {
	r := &rig{TB: tb, sizes: sizes{300, 2000}, rows: kv.Memory{}}
	var all []Place
	for range places {
		r.places = append(r.places, newMemory(tb))
		all = append(all, r.places[len(all)])
	}
	c := Config{Cell: 7, Keying: Keying{Secret: [16]byte{1}, Numbered: "l"}, Dir: index.Dir{FS: vfs.NewMem(), Path: "/"}, Places: NewPlaces(nil, all[0], all[1:]...)}
	if change != nil {
		change(&c)
	}
	var err error
	r.History, err = Open(c, nil)
	must(tb, err)
	tb.Cleanup(func() { r.Release() })
	return r
}

func (r *rig) replace(h *History, err error) {
	r.Helper()
	must(r, err)
	r.Release()
	r.History = h
}

// changes has an empty value for a delete.
type changes map[string][]byte

func (c changes) rows() Rows {
	keys := slices.Sorted(maps.Keys(c))
	return func(visit func(key, value []byte) error) error {
		for _, k := range keys {
			key, value := []byte(k), bytes.Clone(c[k])
			if err := visit(key, value); err != nil {
				return err
			}
			clear(key) // Nobody may keep them.
			clear(value)
		}
		return nil
	}
}

// buildNext may make a volume that carries nothing, as a backup's do.
func (r *rig) buildNext(rows Rows, carries bool) (*Volume, error) {
	h := *r.History
	if !carries {
		h.volumes = nil
	}
	return h.build(r.Context(), rows, r.sizes)
}

// goCold passes the volume through its stored form, as the log would.
func (r *rig) goCold(c changes, carries bool) *Volume {
	r.Helper()
	v, err := r.buildNext(c.rows(), carries)
	must(r, err)
	v, err = DecodeVolume(v.Encode())
	must(r, err)
	r.replace(r.Adopt(r.Context(), v, c.rows(), noRest))
	for key, value := range c {
		r.rows.Put([]byte(key), value)
	}
	return v
}

func ledgerKey(account string, version int) []byte {
	return record.Descending.Append([]byte("l"+account+"\x00"), uint64(version))
}

// payments has a key and an entry for each version of an account from first through last.
func payments(account string, first, last int) changes {
	c := changes{}
	for version := first; version <= last; version++ {
		key := ledgerKey(account, version)
		sum := hashOf(key)
		c[string(key)], c["k"+account+"\x00"+hex.EncodeToString(sum[:4])] = []byte("entry of "+account+hex.EncodeToString(sum[:6])), key
	}
	return c
}

func collect(scan func(visit func(key, value []byte) bool) error) (all kv.Changes, err error) {
	err = scan(func(key, value []byte) bool { all = all.Add(key, value); return true })
	return all, err
}

// compareScan returns the scan's error, and fails the test at a wrong row.
func (r *rig) compareScan(from, to []byte) error {
	r.Helper()
	want, _ := collect(func(visit func(key, value []byte) bool) error { return r.rows.Scan(from, to, visit) })
	got, err := collect(func(visit func(key, value []byte) bool) error {
		return r.Scan(r.Context(), 0, len(r.volumes), from, to, visit)
	})
	if !bytes.HasPrefix(want, got) || err == nil && len(got) < len(want) {
		r.Fatalf("from %q to %q it has\n%q, want\n%q", from, to, got, want)
	}
	return err
}

func (r *rig) compareGet(key []byte) error {
	r.Helper()
	got, err := r.Get(r.Context(), key)
	if want := r.rows[string(key)]; err == nil && (!bytes.Equal(got, want) || (got == nil) != (want == nil)) {
		r.Fatalf("%q is %q, want %q", key, got, want)
	}
	return err
}

// compare reads everything in both ways.
func (r *rig) compare() error {
	r.Helper()
	err := r.compareScan(nil, []byte{0xff})
	for key := range r.rows {
		if failure := r.compareGet([]byte(key)); failure != nil {
			err = failure
		}
	}
	return err
}

// page reads entries from a version down, as the wallet does.
func (r *rig) page(account string, top, count int) {
	r.Helper()
	for next, end := top, max(0, top-count); next > end; {
		began := next
		must(r, r.ScanRun(r.Context(), ledgerKey(account, next), ledgerKey(account, end), func(key, value []byte) bool {
			if !bytes.Equal(key, ledgerKey(account, next)) || !bytes.Equal(value, r.rows[string(key)]) {
				r.Fatalf("entry %d of %s is %q, %q", next, account, key, value)
			}
			next--
			return true
		}))
		if next == began {
			r.Fatalf("entry %d of %s is missing", next, account)
		}
	}
}

func (r *rig) readsOf(work func()) (reads int64) {
	count := func() (n int64) {
		for _, p := range r.places {
			n += p.reads.Load()
		}
		return n
	}
	before := count()
	work()
	return count() - before
}
