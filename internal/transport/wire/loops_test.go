package wire

import (
	"testing"

	"github.com/ferrowise/cellgate/internal/sys/poll"
)

// sleeper counts how often the first loop is woken.
type sleeper struct {
	Waiter
	wakes int
}

func (s *sleeper) Wake() { s.wakes++ }

// Only the first loop times deferred writes, so it must hear of each.
func TestAnotherLoopsTurnLeavesTheFirstToBeWoken(t *testing.T) {
	poller, err := poll.NewParking()
	must(t, err)
	defer poller.Close()
	var s sleeper
	shared := new(Net).SharePump(poller, &s, nil)
	first, other := &Port{SharedPump: shared}, &Port{SharedPump: shared}
	for _, reader := range []*Port{other, first} {
		first.Lull()
		reader.Read()
		shared.pump.Wake()
		if s.wakes != 1 {
			t.Fatalf("it was woken %d times, and slept through one turn", s.wakes)
		}
	}
}
