package cold

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"
)

// objectsOf returns a volume that has been given to put.
type objectsOf map[int][]byte

func (o objectsOf) put(number int, stored []byte) error { o[number] = bytes.Clone(stored); return nil }
func (o objectsOf) get(number int) ([]byte, error)      { return o[number], nil }

func TestABackupReadsAVolumesOwnRowsByAnyPrefixEitherWay(t *testing.T) {
	r := newRig(t, 1, func(c *Config) { c.Keys = keysOf(t, "a") })
	r.goCold(payments("ann", 1, 30), true)
	own := payments("ann", 31, 200) // It carries some of the first volume's.
	maps.Copy(own, payments("bob", 1, 100))
	copied, built := objectsOf{}, objectsOf{}
	v := r.goCold(own, true)
	must(t, r.CopyVolume(t.Context(), v, copied.put))
	alone, err := BuildFor(t.Context(), built.put, r.Cell, r.Keying, r.Keys, own.rows())
	must(t, err)
	must(t, r.AcceptsAll([]*Volume{alone}))
	all := slices.Sorted(maps.Keys(own))
	for _, o := range []Objects{{v, r.Keys, copied.get}, {alone, r.Keys, built.get}} {
		for _, prefix := range []string{"", "a", "k", "l", "z", all[7], all[len(all)/2][:3], all[len(all)-1][:4]} {
			want := slices.DeleteFunc(slices.Clone(all), func(key string) bool { return !strings.HasPrefix(key, prefix) })
			for _, backwards := range []bool{false, true} {
				var got []string
				must(t, o.Rows([]byte(prefix), backwards, func(key, value []byte) error {
					got = append(got, string(key))
					if string(value) != string(own[string(key)]) {
						t.Errorf("%q has %q", key, value)
					}
					return nil
				}))
				if !slices.Equal(got, want) {
					t.Errorf("prefix %q, backwards %t: %d rows, of %d, or in another order", prefix, backwards, len(got), len(want))
				}
				slices.Reverse(want)
			}
		}
	}
	copied[2][40]++
	if err := (Objects{v, r.Keys, copied.get}).Rows(nil, false, func(_, _ []byte) error { return nil }); !errors.Is(err, ErrDamaged) {
		t.Error("an altered object gives", err)
	}
}
