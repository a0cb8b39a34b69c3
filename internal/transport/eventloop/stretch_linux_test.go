package eventloop

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/sys/poll"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

func TestAStretchedLoopTakesFewerTurns(t *testing.T) {
	long.Test(t)
	const stretch, exchanges = 30 * time.Millisecond, 10
	var stretched atomic.Int64
	cfg := usual(nil)
	cfg.Stretch = func() time.Duration { return time.Duration(stretched.Load()) }
	r := newRig(t, poll.NewParking, cfg)
	c := r.dial()
	r.exchange(c, "hello", "hello")
	stretched.Store(int64(stretch))
	began := time.Now()
	for range exchanges {
		r.exchange(c, "hello", "hello")
	}
	if took := time.Since(began); took < (exchanges-1)*stretch {
		t.Errorf("%d turns took only %v", exchanges, took)
	}
}

func TestALoopIsNotLateByItsOwnStretch(t *testing.T) {
	g, now := lag{stretch: 2 * lateAfter}, time.Duration(0)
	for _, wait := range []time.Duration{0, 2 * lateAfter} {
		for range 20 {
			now += g.stretch + wait
			g.beginTurn(now, 3, false, false)
		}
		if late := wait > 0; g.slow() != late || g.behind.Load() != late {
			t.Errorf("with a wait of %v, slow is %t and behind %t", wait, g.slow(), g.behind.Load())
		}
	}
}

// Gateways that never waited for a core once took every handshake, and starved the tunnel that carried their packets.
func TestAStretchedLoopPacesHandshakesWhileItHasIdleConnections(t *testing.T) {
	const conns, crowd = 42, 20
	for _, tc := range []struct {
		stretch time.Duration
		inHand  int
		paced   bool
	}{{0, 15, false}, {30 * time.Millisecond, 15, true}, {30 * time.Millisecond, 35, false}} {
		s := &Server{origin: time.Now(), first: new(Loop), cfg: usual(secure(func(string) {}))}
		s.cfg.Stretch, s.cfg.InHand = func() time.Duration { return tc.stretch }, func() int { return tc.inHand }
		s.open.Store(conns)
		s.lobby.PushBack(new(Conn))
		s.first.lag.stretch = s.stretch()
		if s.allowance() == 0 {
			t.Errorf("%+v: the first client must wait", tc)
		}
		s.admitted, s.admittedAt = crowd, s.now()+time.Minute // However slow this machine is.
		if paced := s.allowance() == 0; paced != tc.paced {
			t.Errorf("%+v: paced is %t", tc, paced)
		}
		if s.admittedAt = s.now() - time.Second; s.allowance() == 0 {
			t.Errorf("%+v: nobody is let in after a second", tc)
		}
	}
}
