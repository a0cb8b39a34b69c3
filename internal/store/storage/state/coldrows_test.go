package state

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestTheCacheOfPiecesFindsAnyThatServesAndKeepsToItsSize(t *testing.T) {
	c, rng := newPieceCache(8*pieceOverhead), rand.New(rand.NewPCG(1, 2))
	anyRead := func() coldRead {
		from := 'A' + rng.Int32N(50)
		return coldRead{kind: coldRun + coldKind(rng.IntN(2)), from: string(from), to: string(from + 1 + rng.Int32N(8))}
	}
	for range 10_000 {
		r := anyRead()
		if c.put(shelf{kind: r.kind}, &piece{from: r.from, to: r.to}); c.get(shelf{kind: r.kind}, r) == nil {
			t.Fatalf("%v is not served just after it was fetched", r)
		}
		r = anyRead()
		served := slices.ContainsFunc(c.shelves[shelf{kind: r.kind}], func(p *cachedPiece) bool { return p.serves(r) })
		if got := c.get(shelf{kind: r.kind}, r); (got != nil) != served {
			t.Fatalf("%v got %v", r, got)
		}
		var bytes int64
		for _, p := range slices.Concat(c.shelves[shelf{kind: coldRun}], c.shelves[shelf{kind: coldScan}]) {
			bytes += p.bytes()
		}
		if bytes != c.bytes || bytes > c.maxBytes {
			t.Fatalf("it has %d bytes, and counts %d", bytes, c.bytes)
		}
	}
}
