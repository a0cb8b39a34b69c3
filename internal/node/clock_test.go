package node

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/clustertime"
	"github.com/ferrowise/cellgate/internal/sys/clock"
)

func TestStampsAreAsFarApartByTheWallClockAsByAge(t *testing.T) {
	c, set := newClock(cell.FirstStore, time.Now()), clock.Now()-time.Minute
	began, _ := c.At(set)
	ended, _ := c.At(set + time.Minute)
	if apart := ended.Sub(began); (apart - time.Minute).Abs() > time.Second {
		t.Errorf("two turns that began a minute apart are stamped %v apart", apart)
	}
}

func TestAStoreTakesTheTimeFromTheFirstMemberThatHasIt(t *testing.T) {
	c, right := newClock(cell.FirstStore, time.Now()), time.Now().AddDate(-1, 0, 0)
	c.Hear(1, clustertime.Reading{Wall: right.UnixNano(), Vote: right.UnixNano()})
	if off := c.Now().Sub(right); off.Abs() > time.Minute {
		t.Errorf("a store whose own clock is a year fast is off by %v", off)
	}
}
