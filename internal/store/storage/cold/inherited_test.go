package cold

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// folderKeeper is a Keeper that never rests.
type folderKeeper struct{ *Config }

func (k folderKeeper) Keep(file string, data []byte) error {
	out, err := k.Dir.FS.Create(k.Dir.FS.PathJoin(k.KeptIn, file), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = out.Write(data)
	return errors.Join(err, out.Close())
}

func (folderKeeper) Drop([]string) error { return nil }
func (folderKeeper) Rest(int) error      { return nil }

func TestAnInheritedVolumeOutlivesItsOrigin(t *testing.T) {
	r := newRig(t, 1, func(c *Config) { c.KeptIn = "/" })
	v := r.goCold(payments("ann", 1, 3), true)
	objects, answers, suspects := r.places[0].empty(), map[string]bool{"archive": true}, 0
	v.Origin, r.Places.suspect = "archive", func(string, Place) { suspects++ }
	r.Origins = func(_ context.Context, origin string, number, offset, length int) ([]byte, error) {
		for name, data := range objects {
			if answers[origin] && strings.Contains(name, fmt.Sprintf("/%06d-", number)) {
				return data[offset:min(offset+length, len(data))], nil
			}
		}
		return nil, errDown
	}
	hold := func() error {
		_, err := r.HoldVolume(t.Context(), v, func() string { return "backup" }, noRest)
		return err
	}
	if err := r.Fetch(t.Context(), v, folderKeeper{&r.Config}); !errors.Is(err, ErrUnplaced) || r.HasFetched(v) {
		t.Fatalf("before the places have it, a fetch gave %v", err)
	}
	must(t, errors.Join(r.compare(), hold()))
	r.Places.Hold = func(context.Context, *Volume) bool { return true }
	must(t, r.Fetch(t.Context(), v, folderKeeper{&r.Config}))

	answers["archive"] = false
	r.places[0].empty()
	if errRead, errHold := r.compareGet(ledgerKey("ann", 1)), hold(); !errors.Is(errRead, ErrDamaged) || !errors.Is(errHold, ErrDamaged) || suspects != 1 {
		t.Fatalf("a read suspected %d objects and gave %v, and an audit %v", suspects, errRead, errHold)
	}
	answers["backup"] = true
	must(t, hold())
	must(t, r.compare())
}
