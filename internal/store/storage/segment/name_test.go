package segment

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// cutAtRandom returns segments of a history, which has what each entry adds to the digests.
func cutAtRandom(rng *rand.Rand, history []uint64) (names []Name) {
	var n Name
	for i, digest := range history {
		n.To, n.Digest = cell.Position(i+1), n.Digest+digest
		if i+1 == len(history) || rng.IntN(3) == 0 {
			names, n = append(names, n), Name{From: n.To}
		}
	}
	return names
}

func TestWhatMatchesAndTheRestHoldEachEntryOnce(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for round := range 2000 {
		history := make([]uint64, 40)
		for i := range history {
			history[i] = rng.Uint64()
		}
		wanted, fork := cutAtRandom(rng, history), cell.Position(rng.IntN(len(history)))
		history[fork] += uint64(round % 2)
		held := cutAtRandom(rng, history)
		result, matched := slices.Clone(wanted), 0
		for _, same := range Match(wanted, held) {
			result = append(slices.DeleteFunc(result, func(n Name) bool { return slices.Contains(same.Wanted, n) }), same.Held...)
			matched += len(same.Wanted)
		}
		slices.SortFunc(result, Name.compare)
		var end cell.Position
		for _, n := range result {
			if n.From != end {
				t.Fatalf("%v and %v give %v", wanted, held, result)
			}
			end = n.To
		}
		if Total(result) != Total(wanted) || (matched == len(wanted)) != (round%2 == 0) {
			t.Fatalf("round %d: %v and %v give %v", round, wanted, held, result)
		}
	}
}

func TestLiveLeavesOutWhatACrashHasLeft(t *testing.T) {
	want := []Name{{0, 1, 5}, {0, 1, 6}, {1, 8, 3}, {8, 9, 4}}
	files := []string{"MANIFEST-000001", "segment-1-x.sst", "incoming-draft-3"}
	for _, n := range append([]Name{{1, 4, 1}, {4, 8, 2}, {9, 12, 7}}, want...) {
		files = append(files, n.String())
	}
	if got := Live(files, 11); !slices.Equal(got, want) {
		t.Errorf("got %v", got)
	}
}

func FuzzParseName(f *testing.F) {
	f.Add(Name{1, 2, 3}.String())
	f.Add("segment-1-2-0000000000000003.sst/../x")
	f.Fuzz(func(t *testing.T, file string) {
		if n, ok := ParseName(file); ok && (n.String() != file || n.From >= n.To) {
			t.Errorf("%q is taken for %v", file, n)
		}
	})
}
