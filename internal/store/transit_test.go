package store

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/cell"
	"github.com/ferrowise/cellgate/internal/msg"
)

func TestDelayIsTheStoresOwnOnlyIfNothingOvertookIt(t *testing.T) {
	const stop = 4 * time.Second
	for name, c := range map[string]struct {
		othersFlow bool
		want       time.Duration
	}{
		"a cut link heals":     {othersFlow: true, want: 0},
		"the host stood still": {othersFlow: false, want: stop},
	} {
		t.Run(name, func(t *testing.T) {
			s := newShedder(1, nil, func(time.Duration) time.Duration { return 0 })
			now := time.Hour
			// arrive has a gateway's requests read now, so long after they were sent.
			arrive := func(gateway cell.NodeID, n int, delay time.Duration) {
				for range n {
					r := &msg.Request{Sent: uint32((now - delay).Milliseconds())}
					s.hear(now, msg.To(cell.FirstGuest+gateway), []msg.Message{r})
				}
			}
			pass := func() {
				now += shedInterval
				s.tick(now)
			}
			arrive(1, 10, 0)
			arrive(2, 10, 0)
			for end := now + stop; now < end; pass() {
				if c.othersFlow {
					arrive(1, 10, 0)
				}
			}
			arrive(2, 500, stop)
			pass()
			if got := s.distress().arrivalDelay; got != c.want {
				t.Errorf("the store takes its queue for %v, and not %v", got, c.want)
			}
		})
	}
}
