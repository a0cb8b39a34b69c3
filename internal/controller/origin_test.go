package controller

import (
	"log/slog"
	"os"
	"slices"
	"testing"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

func TestTheOriginIsKeptWholeOrNotAtAll(t *testing.T) {
	f := originIn(t.TempDir())
	mustLoad := func(when string, want cell.Epoch) {
		t.Helper()
		if got, err := f.load(slog.New(slog.DiscardHandler)); got != want || err != nil {
			t.Fatalf("%s, loaded %d, %v; want %d", when, got, err, want)
		}
	}
	mustLoad("with no file", 0)
	if err := f.save(1<<52 + 7); err != nil {
		t.Fatal(err)
	}
	mustLoad("once saved", 1<<52+7)
	good, err := os.ReadFile(string(f))
	if err != nil {
		t.Fatal(err)
	}
	for i := range good {
		flipped := slices.Clone(good)
		flipped[i] ^= 0x10
		for _, bad := range [][]byte{flipped, good[:i]} {
			if err := os.WriteFile(string(f), bad, privateFileMode); err != nil {
				t.Fatal(err)
			}
			mustLoad("after damage", 0)
		}
	}
}
