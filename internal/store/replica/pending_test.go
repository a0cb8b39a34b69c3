package replica

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

func TestPendingAgreesWithAMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var p pending
	want := map[string]change{}
	someKey := func() []byte { return fmt.Append(nil, random.IntN(1+random.IntN(300))) }
	var applied cell.Position
	for position := cell.Position(1); position < 20_000; position++ {
		for range random.IntN(5) {
			key, value := someKey(), fmt.Append(nil, position)
			if random.IntN(8) == 0 {
				value = nil
			}
			p.put(key, value, position)
			want[string(key)] = change{value: value, position: position}
		}
		// Short and long backlogs take turns, so that the ring wraps, grows and is given up.
		if random.IntN(1+int(position/1000%2)*300) == 0 {
			applied = max(applied, position-min(position, cell.Position(random.IntN(4))))
			p.dropThrough(applied)
			maps.DeleteFunc(want, func(_ string, c change) bool { return c.position <= applied })
		}
		for range 5 {
			key := someKey()
			got, found := p.get(key)
			if c, ok := want[string(key)]; found != ok || !bytes.Equal(got, c.value) {
				t.Fatalf("at %d, key %s is %q, %t; want %q, %t", position, key, got, found, c.value, ok)
			}
		}
	}
}
