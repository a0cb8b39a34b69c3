package record

import (
	"bytes"
	"cmp"
	"testing"
)

func FuzzOrderedNumber(f *testing.F) {
	f.Add(uint64(255), uint64(256))
	f.Add(uint64(0), uint64(1)<<63)
	f.Fuzz(func(t *testing.T, x, y uint64) {
		for o, sign := range map[Order]int{Ascending: 1, Descending: -1} {
			if bytes.Compare(o.Append(nil, x), o.Append(nil, y)) != sign*cmp.Compare(x, y) {
				t.Errorf("%d and %d sort the wrong way in order %d", x, y, o)
			}
			if back, _ := o.Cut(o.Append(nil, y)); back != y {
				t.Errorf("%d came back as %d", y, back)
			}
		}
	})
}
