package cell

import (
	"math/rand/v2"
	"testing"
)

// Stored accounts are found by these values.
func TestAccountsKeepTheirCells(t *testing.T) {
	for account, want := range map[string]ID{"": 0xef, "a": 0xd2, "asdf": 0x41} {
		if got := Of(account); got != want {
			t.Errorf("Of(%q) = %d, want %d", account, got, want)
		}
	}
}

// TestSpansAgreeWithPlainLogs compares two logs that forked with the same two
// written out in full.
func TestSpansAgreeWithPlainLogs(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 5000 {
		var epoch Epoch
		grow := func(s *Span, plain []Mark) []Mark {
			epoch++
			for range random.IntN(6) {
				epoch += Epoch(random.IntN(2))
				s.Append(epoch)
				plain = append(plain, Mark{epoch, Position(len(plain))})
			}
			return plain
		}
		var a Span
		plainA := grow(&a, []Mark{{}})
		fork := random.IntN(len(plainA))
		b := a.Clone()
		b.Truncate(Position(fork))
		plainB := grow(&b, plainA[:fork+1:fork+1])
		trimA, trimB := random.IntN(len(plainA)), random.IntN(len(plainB))
		a.Trim(Position(trimA))
		b.Trim(Position(trimB))

		for p, mark := range plainB {
			if b.Contains(mark) != (p >= trimB) {
				t.Fatalf("%v, trimmed through %d, is wrong about %v", b, trimB, mark)
			}
		}
		got, met := a.Match(b)
		if met != (fork >= max(trimA, trimB)) || met && got != plainA[fork] {
			t.Fatalf("%v and %v match at %v, %v; they forked at %d", a, b, got, met, fork)
		}
	}
}
