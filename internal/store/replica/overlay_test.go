package replica

import (
	"testing"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/kv"
)

func TestOverlayScansTheEndOfTheLog(t *testing.T) {
	state := kv.Memory{"b": []byte("1"), "d": []byte("1"), "f": []byte("1"), "h": []byte("1")}
	var changes kv.Changes
	for _, c := range []string{"a2", "c2", "d2", "e", "f", "i2", "z2"} {
		changes = changes.Add([]byte(c[:1]), []byte(c[1:]))
	}
	o := overlay{state: state, digests: &integrity.Digests{}}
	if err := o.load([]cell.Entry{{Changes: changes}}, 0); err != nil {
		t.Fatal(err)
	}
	const all = "b1c2d2h1i2"
	for n := 2; n <= len(all)+2; n += 2 {
		var got string
		err := o.Scan([]byte("b"), []byte("z"), func(key, value []byte) bool {
			got += string(key) + string(value)
			return len(got) < n
		})
		if want := all[:min(n, len(all))]; err != nil || got != want {
			t.Errorf("got %q, %v; want %q", got, err, want)
		}
	}
}
