package archive

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/backup/archive/s3test"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

// aged is an archive whose cuts, but for the last, are old enough to pack. They fill several subfolders, and two groups of bundles.
type aged struct {
	*Archive
	cuts []*Manifest
}

func newAged(t *testing.T, url string) aged {
	a := aged{Archive: must(Create(t.Context(), url, "app"))}
	h := withSnapshot(a.Archive, msg.Head{Cut: 16099, Last: cell.Mark{Epoch: 1, Position: 16099}, Seq: 16099 * SeqsPerCut})
	for i, cut := range []uint64{16100, 16101, 16200, 16201, 16383, 16384, 16385, 16640 + LooseCuts} {
		if cut == 16383 {
			h = withSnapshot(a.Archive, h)
			h.Snapshots = h.Snapshots[1:]
		}
		h = grow(t, a.Archive, h, cut)
		m := cutAt(h)
		if m.Place = url; i > 0 {
			a.Link(m, a.cuts[i-1])
		}
		a.cuts = append(a.cuts, must(m, a.PutManifest(t.Context(), m)))
	}
	return a
}

func (a aged) newest() *Manifest { return a.cuts[len(a.cuts)-1] }

func (a aged) stored(ctx context.Context, folder string) []string {
	return must(a.sorted(ctx, listing{folder: folder}))
}

// readAll has a new reader find each cut by its time, and read its log.
func (a aged) readAll(ctx context.Context) error {
	fresh := &Archive{label: a.label, URL: a.URL, bucket: must(openBucket(a.URL))}
	for _, want := range a.cuts {
		m, err := fresh.Newest(ctx, time.UnixMicro(int64(want.Cut)))
		if err != nil {
			return err
		}
		r := must(fresh.Read(m))
		end, err := r.Log(ctx, 0, m.Snapshot(0).Applied, func(_, _ []byte) error { return nil })
		if err := errors.Join(err, r.Close()); err != nil {
			return err
		}
		if end.Meta.Cut != want.Cut {
			panic(fmt.Sprintf("cut %d is read for cut %d", end.Meta.Cut, want.Cut))
		}
	}
	return nil
}

func testPacks(t *testing.T, url string) {
	ctx, a := t.Context(), newAged(t, url)
	checker := a.NewChecker()
	must(checker.Audit(ctx, a.newest(), []cell.ID{0}))
	before, _, err := a.TakeInventory(ctx, time.Time{}, nil)
	must(0, errors.Join(err, a.Pack(ctx, a.newest().Cut), a.readAll(ctx)))
	if loose := slices.Concat(a.stored(ctx, a.bundles()), a.stored(ctx, a.manifests())); len(loose) != 2 {
		t.Errorf("%q are loose", loose)
	}
	if after, shrunk, err := a.TakeInventory(ctx, time.Time{}, before); err != nil || shrunk != "" || !slices.Equal(after.cuts, before.cuts) || !must(checker.Listed(ctx, a.newest())) {
		t.Errorf("packing passes for a loss, of %q: %v", shrunk, err)
	}
	var walked []string
	must(0, a.walk(ctx, a.bundles(), a.bundlesFrom(a.cuts[3].Cut*SeqsPerCut), func(name string) bool { walked = append(walked, name); return true }))
	if !slices.EqualFunc(walked, a.cuts[3:], func(name string, m *Manifest) bool { return name == m.Heads[0].Bundle }) {
		t.Errorf("a walk gives %q", walked)
	}

	for _, step := range []struct{ keptFrom, oldest, packs int }{{16201, 16200, 6}, {16385, 16384, 4}} {
		kept := time.Duration(int(a.newest().Cut)-step.keptFrom) * CutEvery // With its grace, that is twice the period.
		r := Retention{Period: kept / 2, Since: time.UnixMicro(int64(step.keptFrom))}
		must(0, errors.Join(a.PutRetention(ctx, r), a.NewExpirer().Expire(ctx, r, a.newest(), func() error { return nil })))
		a.cuts = slices.DeleteFunc(a.cuts, func(m *Manifest) bool { return int(m.Cut) < step.oldest })
		must(0, a.readAll(ctx))
		packs, lists := a.stored(ctx, a.ID+"/packs/"), a.stored(ctx, a.ID+"/packed/")
		if _, err := a.Newest(ctx, time.UnixMicro(int64(step.oldest-1))); !errors.Is(err, ErrNoCut) || len(packs) != step.packs || len(lists) != step.packs {
			t.Errorf("with cuts from %d kept, an earlier one gives %v, and %q and %q are left", step.keptFrom, err, packs, lists)
		}
	}
}

func TestShortListingHidesNoPack(t *testing.T) {
	ctx, mock := t.Context(), s3test.NewMock(t)
	a := newAged(t, mock.URL("prefix"))
	hide(mock, a.cuts[2].Heads[0].Bundle, a.manifestName(a.cuts[2])) // These get packs of their own.
	must(0, errors.Join(a.Pack(ctx, a.newest().Cut), a.readAll(ctx)))
	hide(mock, "/packs/")
	must(0, errors.Join(a.Pack(ctx, a.newest().Cut), a.readAll(ctx)))
}

// hookedBucket asks a function before each change.
type hookedBucket struct {
	bucket
	before func(name string, data []byte) error
}

func (b hookedBucket) put(ctx context.Context, name string, data []byte) error {
	if err := b.before(name, data); err != nil {
		return err
	}
	return b.bucket.put(ctx, name, data)
}

func (b hookedBucket) remove(ctx context.Context, names []string) (err error) {
	for i := 0; i < len(names) && err == nil; i++ {
		if err = b.before(names[i], nil); err == nil {
			err = b.bucket.remove(ctx, names[i:i+1])
		}
	}
	return err
}

// At each change in turn, a leader dies, or is paused while the next one does all the work.
func TestPackingLosesNothingWhereverItIsInterrupted(t *testing.T) {
	long.Test(t)
	for _, outcome := range []error{errors.New("killed"), nil} {
		for at, changes := 1, 1; at <= changes; at++ {
			ctx, a := t.Context(), newAged(t, "file://"+t.TempDir())
			first := must(Open(ctx, a.URL))
			changes, first.bucket = 0, hookedBucket{first.bucket, func(string, []byte) error {
				if changes++; changes != at {
					return nil
				}
				return must(outcome, errors.Join(a.readAll(ctx), a.Pack(ctx, a.newest().Cut)))
			}}
			if err := first.Pack(ctx, a.newest().Cut); err != nil && !errors.Is(err, outcome) {
				t.Fatal(err)
			}
			if packs := a.stored(ctx, a.ID+"/packs/"); a.readAll(ctx) != nil || len(a.stored(ctx, a.bundles())) != 1 || outcome != nil && len(packs) != 7 {
				t.Errorf("after change %d and %v, the packs are %q: %v", at, outcome, packs, a.readAll(ctx))
			}
		}
	}
}

func TestAPackThatIsStoredWronglyReplacesNothing(t *testing.T) {
	ctx, a := t.Context(), newAged(t, "file://"+t.TempDir())
	sound := a.bucket
	a.bucket = hookedBucket{sound, func(_ string, data []byte) error { data[len(data)-40] ^= 1; return nil }}
	if err := a.Pack(ctx, a.newest().Cut); !errors.Is(err, ErrDamaged) {
		t.Errorf("packing ends with %v", err)
	}
	a.bucket = sound
	must(0, errors.Join(a.readAll(ctx), a.Pack(ctx, a.newest().Cut), a.readAll(ctx)))
}

func TestABundleThatIsLostJustBeforeItsPackIsMadeIsMissed(t *testing.T) {
	ctx, a := t.Context(), newAged(t, "file://"+t.TempDir())
	checker, lost := a.NewChecker(), a.cuts[5].Heads[0].Bundle
	must(checker.Audit(ctx, a.newest(), []cell.ID{0}))
	inv, _, err := a.TakeInventory(ctx, time.Time{}, nil)
	must(0, errors.Join(err, a.remove(ctx, []string{lost}), a.Pack(ctx, a.newest().Cut)))
	if _, shrunk, err := a.TakeInventory(ctx, time.Time{}, inv); shrunk+"/" != subfolderOf(lost) || must(checker.Listed(ctx, a.newest())) {
		t.Errorf("%q has shrunk: %v", shrunk, err)
	}
}

func TestALostPackIsMissedAndNamed(t *testing.T) {
	long.Test(t)
	ctx, a := t.Context(), newAged(t, s3test.NewMock(t).URL("prefix"))
	must(0, a.Pack(ctx, a.newest().Cut))
	for _, name := range a.stored(ctx, a.ID+"/packs/") {
		checker, sound := a.NewChecker(), must(a.bucket.get(ctx, name))
		inv, _, err := a.TakeInventory(ctx, time.Time{}, nil)
		must(must(checker.Listed(ctx, a.newest())), errors.Join(err, a.remove(ctx, []string{name})))
		if _, shrunk, err := a.TakeInventory(ctx, time.Time{}, inv); shrunk == "" {
			t.Errorf("%s is not missed: %v", name, err)
		}
		if needed := name > a.packStem(subfolderOf(a.cuts[3].Heads[0].Bundle)); must(checker.Listed(ctx, a.newest())) == needed {
			t.Errorf("the newest cut needs %s: %t", name, needed)
		}
		if err := a.readAll(ctx); !errors.Is(err, ErrMissing) && !strings.Contains(fmt.Sprint(err), "give --at") || !strings.Contains(err.Error(), name) {
			t.Errorf("without %s, reading ends with %v", name, err)
		}
		for _, at := range []int{len(magic), len(magic) + 3, packHeadBytes + 30, len(sound) - 40} {
			flipped := slices.Clone(sound)
			flipped[at] ^= 1
			for _, data := range [][]byte{flipped, sound[:at]} {
				if err := errors.Join(a.bucket.put(ctx, name, data), a.readAll(ctx)); err == nil || !strings.Contains(err.Error(), name+": damaged") {
					t.Errorf("with byte %d of %s spoilt, reading ends with %v", at, name, err)
				}
			}
		}
		must(0, errors.Join(a.bucket.put(ctx, name, sound), a.readAll(ctx)))
	}
}

func TestNoFaultOnTheWayToAPackIsTakenForDamage(t *testing.T) {
	long.Test(t)
	ctx, mock := t.Context(), quickMock(t)
	for name, fault := range s3test.Faults {
		mock.SetProxy(nil)
		a := newAged(t, mock.URL(name))
		for every := int32(1); every < 40; every += 1 + every/3 {
			var calls atomic.Int32
			mock.SetProxy(func(w http.ResponseWriter, r *http.Request, storage http.Handler) {
				if calls.Add(1)%every == 0 {
					fault(w, r, storage)
				} else {
					storage.ServeHTTP(w, r)
				}
			})
			if err := errors.Join(a.Pack(ctx, a.newest().Cut), a.readAll(ctx)); Unusable(err) || strings.Contains(fmt.Sprint(err), "are lost") {
				t.Errorf("%s at each call %d: %v", name, every, err)
			}
		}
		mock.SetProxy(nil)
		must(0, errors.Join(a.Pack(ctx, a.newest().Cut), a.readAll(ctx)))
	}
}

func TestPacksAreReadFromAServerThatIgnoresRanges(t *testing.T) {
	ctx, mock := t.Context(), s3test.NewMock(t)
	mock.SetProxy(func(w http.ResponseWriter, r *http.Request, storage http.Handler) {
		r.Header.Del("Range")
		storage.ServeHTTP(w, r)
	})
	a := newAged(t, mock.URL("prefix"))
	must(0, errors.Join(a.Pack(ctx, a.newest().Cut), a.readAll(ctx)))
}

func FuzzDecodePack(f *testing.F) {
	p := &pack{"name", []member{{"a", span{size: 1}}, {"b", span{size: 2}}}}
	f.Add(p.encode([][]byte{{1}, {2, 3}}), encode(p.code))
	f.Fuzz(func(t *testing.T, data, index []byte) {
		for _, data := range [][]byte{data, joinPack(seal(p.name, index), [][]byte{data})} {
			got, err := decodePack(p.name, data)
			for i := 0; err == nil && i < len(got.members); i++ {
				if m := got.members[i]; len(m.of(data)) > int(m.size) {
					t.Errorf("%+v has %d bytes", m, len(m.of(data)))
				}
			}
		}
	})
}
