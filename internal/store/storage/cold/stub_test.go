package cold

import (
	"errors"
	"maps"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Each volume carries rows from the one before. Every choice of them is lost in turn.
func TestAHistoryWithStubsHasEveryKeyAndNoWrongRow(t *testing.T) {
	const volumes = 4
	for losses := 1; losses < 1<<volumes; losses++ {
		r := newRig(t, 1, func(c *Config) { c.Keys = keysOf(t, "a") })
		stubbed := make([]bool, volumes)
		for i := range volumes {
			rows := payments("ann", 1+i*27, 27+i*27)
			maps.Copy(rows, payments("bob", 1+i*3, 3+i*3))
			r.goCold(rows, true)
			if stubbed[i] = losses>>i&1 == 1; i == losses%volumes {
				r.replace(r.Compact(0, noRest))
			}
		}
		named := append([]*Volume{}, r.volumes...)
		for i, v := range r.volumes {
			for name := range maps.Clone(r.places[0].objects) {
				if stubbed[i] && strings.HasPrefix(name, v.Folder()) {
					r.places[0].set(name, nil)
				}
			}
		}
		for i := range named {
			if stubbed[i] {
				named[i] = r.stub(i, stubbed)
			}
		}
		c := r.Config
		c.Dir.FS = vfs.NewMem()
		must(t, c.AdoptAll(t.Context(), named, noRest))
		hadRow := map[string]bool{}
		for key := range r.rows {
			hadRow[key] = r.compareGet([]byte(key)) == nil
		}
		r.replace(Open(c, named))
		for key, had := range hadRow {
			if err := r.compareGet([]byte(key)); had != (err == nil) || err != nil && !errors.Is(err, ErrDamaged) {
				t.Fatalf("losses %04b: %q gives %v", losses, key, err)
			}
		}
		if may, err := r.MayHave([]byte("knew")); may || err != nil {
			t.Errorf("losses %04b: a new key gives %t, %v", losses, may, err)
		}
		if err := r.compareScan(nil, []byte{0xff}); !errors.Is(err, ErrDamaged) {
			t.Errorf("losses %04b: a scan gives %v", losses, err)
		}
		for i, v := range named {
			if _, err := r.AuditVolume(t.Context(), v, noRest); errors.Is(err, ErrDamaged) != stubbed[i] {
				t.Errorf("losses %04b: the audit of volume %d gives %v", losses, i, err)
			}
		}
	}
}

// stub makes one, and puts it in the place, as a restored copy does.
func (r *rig) stub(at int, stubbed []bool) *Volume {
	objects := objectsOf{}
	v, err := r.BuildStub(r.Context(), objects.put, at, stubbed, noRest)
	must(r, err)
	for number, stored := range objects {
		r.places[0].set(v.objectName(number, object{len(stored), hashOf(stored)}), stored)
	}
	v, err = DecodeVolume(v.Encode())
	must(r, err)
	return v
}
