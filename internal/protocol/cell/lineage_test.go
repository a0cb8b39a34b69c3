package cell

import "testing"

func TestSharedIsWhereTwoStatesParted(t *testing.T) {
	const a, b, c, d = FirstStore, FirstStore + 1, FirstStore + 2, FirstStore + 3
	var original Lineage
	fromA := original.CopiedFrom(a, 10)
	for name, test := range map[string]struct {
		x, y Lineage
		want Position
	}{
		"two originals":              {original.HeldBy(a), original.HeldBy(b), 0},
		"a copy and its source":      {fromA.HeldBy(b), original.HeldBy(a), 10},
		"two copies of one source":   {fromA.HeldBy(b), original.CopiedFrom(a, 30).HeldBy(c), 10},
		"a copy of a copy":           {fromA.CopiedFrom(b, 20).HeldBy(c), original.HeldBy(a), 10},
		"that and its own source":    {fromA.CopiedFrom(b, 20).HeldBy(c), fromA.HeldBy(b), 20},
		"a source that was refilled": {fromA.HeldBy(b), original.CopiedFrom(d, 20).HeldBy(a), 0},
	} {
		if xy, yx := test.x.Shared(test.y), test.y.Shared(test.x); xy != test.want || yx != test.want {
			t.Errorf("%s: %d and %d, want %d", name, xy, yx, test.want)
		}
	}
}

func TestALineageKeepsItsLatestAncestors(t *testing.T) {
	var l Lineage
	for p := range Position(3 * maxLineage) {
		l = l.CopiedFrom(FirstStore, p+1)
	}
	if len(l) != maxLineage || l[maxLineage-1].Through != 3*maxLineage {
		t.Errorf("got %v", l)
	}
}
