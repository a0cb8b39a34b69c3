package backup

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/backup/archive"
)

// borrowed is a cut whose segments have since gone cold, so that no later snapshot lists them.
type borrowed struct {
	*bench
	cut, newest *archive.Manifest
	folders     []string
	objects     []string
	// met has the pins that the last expiry told of.
	met []string
}

func (b *bench) outliveACut() *borrowed {
	h := b.newSealingHome(100)
	b.post(250)
	old := &borrowed{bench: b, cut: b.renew()}
	must(0, b.archive.PutManifest(b.Context(), old.cut))
	reader := must(b.archive.Read(old.cut))
	defer reader.Close()
	for _, g := range must(reader.Segments(b.Context(), 0)).Segments {
		old.folders = append(old.folders, g.Folder)
		old.objects = append(old.objects, must(filepath.Glob(filepath.Join(b.folder, g.Folder, "*")))...)
	}
	h.goCold()
	old.moveOn()
	return old
}

func (b *borrowed) moveOn() {
	for range 2 {
		b.rounds(25)
		time.Sleep(time.Minute)
		b.newest = b.renew()
		must(0, b.archive.PutManifest(b.Context(), b.newest))
	}
}

func (b *borrowed) expire(confirm func() error) error {
	retention := archive.Retention{Period: 10 * time.Second, Since: time.Now()}
	must(0, b.archive.PutRetention(b.Context(), retention))
	expirer := b.archive.NewExpirer()
	defer func() { b.met = expirer.Pins }()
	return expirer.Expire(b.Context(), retention, b.newest, confirm)
}

func (b *borrowed) whole() bool {
	return !slices.ContainsFunc(b.objects, func(path string) bool { _, err := os.Stat(path); return err != nil })
}

// The pin comes at each step of an expiry in turn. It must either fail or hold.
func TestNoExpiryRemovesWhatARestoreBorrows(t *testing.T) {
	var held, refused int
	for step, reached := 0, true; reached; step++ {
		coldTest(t, func(b *bench) {
			old, steps := b.outliveACut(), 0
			var pinning error
			must(0, old.expire(func() error {
				if steps++; steps == step+1 {
					pinning = b.archive.Pin(b.Context(), "drill", old.cut, old.folders)
				}
				return nil
			}))
			switch reached = steps > step; {
			case !reached && old.whole():
				t.Error("with no pin, nothing has expired")
			case !reached:
			case pinning != nil:
				refused++
			case !old.whole():
				t.Errorf("with a pin at step %d, a segment has expired", step)
			default:
				held++
			}
		})
	}
	if held == 0 || refused == 0 {
		t.Errorf("%d pins held, and %d were refused", held, refused)
	}
}

func TestAPinHoldsUntilItIsRemovedEvenIfItIsDamaged(t *testing.T) {
	coldTest(t, func(b *bench) {
		old, ctx, confirm := b.outliveACut(), b.Context(), func() error { return nil }
		for _, name := range []string{"first", "second"} {
			must(0, b.archive.Pin(ctx, name, old.cut, old.folders))
		}
		must(0, b.archive.Unpin(ctx, "second"))
		if must(0, old.expire(confirm)); !old.whole() || !slices.Equal(old.met, []string{"first"}) {
			t.Error("one restore's pin has gone with another's, or the pins are", old.met)
		}
		harm(filepath.Join(b.folder, b.archive.ID, "pins/first"), true)
		if old.moveOn(); old.expire(confirm) == nil || !old.whole() {
			t.Error("a damaged pin counts for none")
		}
		if b.archive.Unpin(ctx, "../consent") == nil {
			t.Error("any object can be unpinned")
		}
		must(0, b.archive.Unpin(ctx, "first"))
		old.moveOn()
		if must(0, old.expire(confirm)); old.whole() {
			t.Error("nothing expires without a pin")
		}
	})
}
