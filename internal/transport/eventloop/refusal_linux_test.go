package eventloop

import (
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/sys/poll"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

// call has a new client wait for one answer.
func (r *rig) call(patience time.Duration) error {
	dialer := net.Dialer{Deadline: time.Now().Add(patience)}
	c, err := dialer.DialContext(r.t.Context(), "tcp", r.address)
	if err != nil {
		return err
	}
	defer c.Close()
	_ = c.SetDeadline(dialer.Deadline) // It is open.
	if r.cfg.TLS != nil {
		c = client(c, "")
	}
	_, err = io.WriteString(c, "hello")
	if err == nil {
		_, err = c.Read(make([]byte, 1))
	}
	return err
}

// flood has 200 clients call in each second, and counts those who are neither answered nor closed.
func (r *rig) flood(lasting, patience time.Duration) int64 {
	var clients sync.WaitGroup
	var hung atomic.Int64
	for end := time.Now().Add(lasting); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		for range 20 {
			clients.Go(func() {
				err, ok := errors.AsType[net.Error](r.call(patience))
				if ok && err.Timeout() {
					hung.Add(1)
				}
			})
		}
	}
	clients.Wait()
	return hung.Load()
}

func TestAFloodThatLastsIsAnsweredOrClosed(t *testing.T) {
	long.Test(t)
	for name, hostFull := range map[string]bool{"a full lobby": false, "a full host": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var calm atomic.Bool
			cfg := usual(nil)
			cfg.LobbyRoom, cfg.LobbyTime = 32, time.Second
			if hostFull {
				cfg.TLS, cfg.LobbyRoom, cfg.HostFull = secure(func(string) {}), 1024, func() bool { return !calm.Load() }
			}
			cfg.Start = endTurn(func() {
				if !calm.Load() && !hostFull {
					time.Sleep(longTurn)
				}
			}).start
			r := newRig(t, poll.NewParking, cfg)
			// Before Linux 6.5, a client that is ignored dials again after 1, 3 and 7 s.
			hung := r.flood(12*time.Second, 8*time.Second)
			if hung > 0 || r.Crowds() == 0 {
				t.Errorf("%d clients were left hanging, in %d crowds", hung, r.Crowds())
			}
			calm.Store(true)
			eventually(t, "the crowd has gone", func() bool { return !r.Crowded() })
			eventually(t, "its port serves again", func() bool { return r.call(time.Second) == nil })
		})
	}
}

func TestAClientThatWasIgnoredIsRefusedWhenItDialsAgain(t *testing.T) {
	const lateTimer = 64 * time.Millisecond
	for at := refuseAfter; at < refuseAfter+3*refusalCycle; at += time.Millisecond {
		for _, pause := range []time.Duration{time.Second, 2 * time.Second, 4 * time.Second} {
			if !refusesAt(at) && (!refusesAt(at+pause) || !refusesAt(at+pause+lateTimer)) {
				t.Fatalf("one that is ignored at %v may be again after %v", at, pause)
			}
		}
	}
}

func TestAPortThatWasTakenDuringARefusalIsTakenBack(t *testing.T) {
	var settings net.ListenConfig
	settings.SetMultipathTCP(false)
	listener := must(settings.Listen(t.Context(), "tcp", "127.0.0.1:0")).(*net.TCPListener)
	r := &rig{t: t, address: listener.Addr().String(), Server: must(New(listener, usual(nil)))}
	defer r.Close()
	r.queue = 1
	r.refuse()
	other := must(settings.Listen(t.Context(), "tcp", r.address))
	r.origin = r.origin.Add(-time.Hour)
	turning := r.tend(nil)
	if !turning || !r.Crowded() {
		t.Errorf("with no port, it keeps trying: %t, and says that it has no room: %t", turning, r.Crowded())
	}
	other.Close()
	r.tend(nil)
	r.dialTCP()
}
