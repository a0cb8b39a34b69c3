package cold

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/internal/store/storage/files"
)

// eachDamage gives every flipped byte and every shorter length of an object, and a few other fates.
func eachDamage(sound []byte, visit func(what string, data []byte)) {
	for i := range sound {
		altered := slices.Clone(sound)
		altered[i] ^= 1 << (i % 8)
		visit(fmt.Sprint("a flip in byte ", i), altered)
		visit(fmt.Sprint("an end at byte ", i), sound[:i:i])
	}
	visit("its loss", nil)
	visit("zeros", make([]byte, len(sound)))
	visit("a byte more", append(slices.Clip(sound), 0))
}

// smallRig has two volumes, the second with carried rows, and no local directories.
func smallRig(t *testing.T, places int, encrypted bool) *rig {
	r := newRig(t, places, nil)
	r.sizes = sizes{40, 150}
	if encrypted {
		r.Keys = keysOf(t, "a")
	}
	for _, c := range []changes{payments("ann", 1, 1), payments("ann", 2, 3)} {
		must(t, r.Dir.FS.Remove(r.goCold(c, true).localName()))
	}
	return r
}

func (r *rig) audit() (mended int, err error) {
	for _, v := range r.volumes {
		n, failure := r.AuditVolume(r.Context(), v, noRest)
		mended, err = mended+n, errors.Join(err, failure)
	}
	return mended, err
}

func TestDamageToTheOnlyPlaceGivesAnErrorAndNoWrongRow(t *testing.T) {
	for _, encrypted := range []bool{false, true} {
		r := smallRig(t, 1, encrypted)
		place := r.places[0]
		objects := maps.Clone(place.objects)
		for name, sound := range objects {
			try := func(what string, data []byte) {
				place.set(name, data)
				if err := r.compare(); err != nil && (!errors.Is(err, ErrDamaged) || errors.Is(err, ErrUnavailable)) {
					t.Fatalf("a read with %s of %s gave %v", what, name, err)
				}
				if _, err := r.audit(); !errors.Is(err, ErrDamaged) {
					t.Fatalf("an audit with %s of %s gave %v", what, name, err)
				}
			}
			eachDamage(sound, try)
			for other, data := range objects {
				if other != name {
					try(other, data)
				}
			}
			place.set(name, sound)
		}
	}
}

func TestDamageToOnePlaceIsHiddenAndMended(t *testing.T) {
	r := smallRig(t, 2, true)
	for name, sound := range maps.Clone(r.places[0].objects) {
		eachDamage(sound, func(what string, data []byte) {
			place := r.places[len(data)%2]
			place.set(name, data)
			must(t, r.compareScan(nil, []byte{0xff}))
			if mended, err := r.audit(); mended != 1 || err != nil || !bytes.Equal(place.objects[name], sound) {
				t.Fatalf("with %s of %s, an audit mended %d: %v", what, name, mended, err)
			}
		})
	}
}

func TestADamagedVolumeIsNotAdopted(t *testing.T) {
	r := smallRig(t, 1, false)
	for name, sound := range maps.Clone(r.places[0].objects) {
		eachDamage(sound, func(what string, data []byte) {
			r.places[0].set(name, data)
			defer r.places[0].set(name, sound)
			fresh := newRig(t, 1, func(c *Config) { c.Places = r.Places })
			for _, v := range r.volumes {
				h, err := fresh.Adopt(t.Context(), v, nil, noRest)
				if errors.Is(err, ErrDamaged) {
					return
				}
				fresh.replace(h, err)
			}
			if !slices.Equal(fresh.Index().Files(), r.Index().Files()) {
				t.Fatalf("%s of %s made another index", what, name)
			}
		})
	}
}

func TestADamagedLocalDirectoryOnlyCostsReads(t *testing.T) {
	r := newRig(t, 1, nil)
	name := r.goCold(payments("ann", 1, 3), true).localName()
	sound, err := files.ReadFile(r.Dir.FS, name)
	must(t, err)
	eachDamage(sound, func(what string, data []byte) {
		file, err := r.Dir.FS.Create(name, vfs.WriteCategoryUnspecified)
		must(t, err)
		_, err = file.Write(slices.Clone(data))
		must(t, errors.Join(err, file.Close(), r.compare(), r.Restock(t.Context(), noRest)))
		if reads := r.readsOf(func() { r.page("ann", 3, 20) }); reads != 1 {
			t.Fatalf("after %s and a restock, a page took %d reads", what, reads)
		}
	})
}

func TestBadMemoryHidesNoKey(t *testing.T) {
	r := newRig(t, 1, nil)
	r.goCold(payments("ann", 1, 3), true)
	for _, bit := range []*byte{&r.Secret[3], &r.tables[1]} {
		*bit ^= 2
		if _, err := r.MayHave(ledgerKey("ann", 1)); !errors.Is(err, integrity.ErrWrong) {
			t.Errorf("it gave %v", err)
		}
		*bit ^= 2
	}
}

func TestNoVolumeIsBuiltUnlessEveryPlaceGivesItBack(t *testing.T) {
	for what, fault := range map[string]func(*memory){
		"is down":       func(m *memory) { m.down.Store(true) },
		"keeps nothing": func(m *memory) { m.spoil = func([]byte) []byte { return nil } },
		"cuts short":    func(m *memory) { m.spoil = func(data []byte) []byte { return data[:len(data)-1] } },
	} {
		r := newRig(t, 2, nil)
		fault(r.places[1])
		if v, err := r.Build(t.Context(), payments("ann", 1, 50).rows()); v != nil || !errors.Is(err, ErrUnavailable) {
			t.Errorf("a place that %s gave %v", what, err)
		}
	}
}

func TestALostVolumeDoesNotStopLaterOnes(t *testing.T) {
	r := newRig(t, 1, nil)
	r.goCold(payments("ann", 1, 5), true)
	lost := r.places[0].empty()
	r.goCold(payments("ann", 6, 9), true)
	if err := r.compare(); !errors.Is(err, ErrDamaged) {
		t.Errorf("a read gave %v", err)
	}
	for name, data := range lost {
		r.places[0].set(name, data)
	}
	must(t, r.compare())
}

func TestUnavailableIsNotDamaged(t *testing.T) {
	var suspects []string
	r := newRig(t, 2, nil)
	r.Places.suspect = func(object string, _ Place) { suspects = append(suspects, object) }
	v := r.goCold(payments("ann", 1, 1), true)
	r.places[0].empty()
	r.places[1].down.Store(true)
	_, errAudit := r.audit()
	for _, err := range []error{r.compareGet(ledgerKey("ann", 1)), errAudit} {
		if !errors.Is(err, ErrUnavailable) || errors.Is(err, ErrDamaged) {
			t.Errorf("with one place empty and one down, it gave %v", err)
		}
	}
	r.places[1].down.Store(false)
	if mended, err := r.audit(); err != nil || mended != 2 || len(suspects) != 1 || suspects[0][:len(v.Folder())] != v.Folder() {
		t.Errorf("it suspected %q, and mended %d: %v", suspects, mended, err)
	}
	r.places[0].down.Store(true)
	if _, err := r.audit(); !errors.Is(err, ErrUnavailable) || r.compare() != nil {
		t.Errorf("an audit of one place of two gave %v", err)
	}
}

func TestAHungPlaceCostsOneWaitAndIsTriedAgainLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const call = 30 * time.Millisecond
		r := newRig(t, 2, nil)
		r.goCold(payments("ann", 1, 10), true)
		r.places[0].delay, r.places[1].delay = time.Hour, call
		took := func() time.Duration {
			began := time.Now()
			r.page("ann", 10, 20)
			return time.Since(began).Truncate(time.Millisecond)
		}
		first, second := took(), took()
		time.Sleep(avoidFor)
		if third := took(); first != hedgeAfter+call || second != call || third != first {
			t.Errorf("pages took %v, %v and %v", first, second, third)
		}
		r.places[1].delay = time.Hour
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := r.Get(ctx, ledgerKey("ann", 1)); !errors.Is(err, ErrUnavailable) {
			t.Errorf("with both hung, it gave %v", err)
		}
	})
}

func TestTheCacheSparesReadsAndChecksItself(t *testing.T) {
	const room = 3000
	r := newRig(t, 1, func(c *Config) { c.Cache = NewCache(room) })
	r.goCold(payments("ann", 1, 10), true)
	page := func() int64 { return r.readsOf(func() { r.page("ann", 10, 20) }) }
	first, second := page(), page()
	for _, e := range r.Cache.byHash {
		e.Value.(*cached).plain[0]++
	}
	if third := page(); first != 1 || second != 0 || third != 1 {
		t.Errorf("pages took %d, %d and %d reads", first, second, third)
	}
	r.goCold(payments("bob", 1, 300), true)
	must(t, r.compare())
	if c := r.Cache; c.bytes > room || c.order.Len() != len(c.byHash) {
		t.Errorf("it has %d bytes in %d blocks of %d", c.bytes, c.order.Len(), len(c.byHash))
	}
}

func TestACallerThatGivesUpGetsNoShortAnswer(t *testing.T) {
	r := newRig(t, 1, func(c *Config) { c.Cache = NewCache(1 << 20) })
	r.goCold(payments("ann", 1, 200), true)
	r.page("ann", 200, 200)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if err := r.ScanRun(ctx, ledgerKey("ann", 200), ledgerKey("ann", 0), func(_, _ []byte) bool { return true }); !errors.Is(err, ErrUnavailable) {
		t.Errorf("it gave %v", err)
	}
}

// Each of these volumes has all its hashes right.
func TestAnAuditFindsWhatABuilderGotWrong(t *testing.T) {
	for what, slip := range map[string]func(*writer){
		"nothing":       func(*writer) {},
		"a value":       func(w *writer) { w.rows.values[0]++ },
		"a fingerprint": func(w *writer) { w.tally.entries[0]++ },
		"a block's end": func(w *writer) { must(t, w.endBlock(t.Context(), w.rows.take(), []byte("k"), false)) },
	} {
		r := newRig(t, 1, nil)
		w, err := r.newWriter(r.newVolume(), usualSizes)
		must(t, errors.Join(err, w.add(t.Context(), row{key: []byte("ka"), value: []byte{1}})))
		slip(w)
		must(t, w.add(t.Context(), row{key: []byte("kb"), value: []byte{1}}))
		v, err := w.finish(t.Context())
		must(t, err)
		if _, err := r.AuditVolume(t.Context(), v, noRest); errors.Is(err, ErrDamaged) == (what == "nothing") {
			t.Errorf("with %s wrong, it gave %v", what, err)
		}
	}
}
