package state

import "testing"

func TestALackOfInodesCountsAsALackOfRoom(t *testing.T) {
	empty := Room{Total: 1 << 40, Free: 1 << 40}
	for _, c := range []struct {
		total, free     uint64
		full, exhausted bool
	}{{0, 0, false, false}, {1e6, 20000, false, false}, {1e6, 8000, true, false}, {1e6, 4000, true, true}, {8000, 4000, false, false}} {
		if r := empty.withInodes(c.total, c.free); r.Free < r.Reserve() != c.full || r.Exhausted() != c.exhausted {
			t.Errorf("with %d inodes free of %d, the room is %+v", c.free, c.total, r)
		}
	}
}
