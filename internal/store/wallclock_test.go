package store

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/sys/clock"
)

func TestStampsAreAsFarApartByTheWallClockAsByAge(t *testing.T) {
	var w worker
	set := clock.Now() - time.Minute
	began := w.UnixMicro(set)
	apart := time.Duration(w.UnixMicro(set+time.Minute)-began) * time.Microsecond
	if (apart - time.Minute).Abs() > time.Second {
		t.Errorf("two turns that began a minute apart are stamped %v apart", apart)
	}
}
