package eventloop

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ferrowise/cellgate/internal/sys/poll"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

func TestOnlyLastingLatenessIsBeingBehind(t *testing.T) {
	var g lag
	var now time.Duration
	turns := func(n int, gap time.Duration, events int, waited, want bool) {
		t.Helper()
		for range n {
			now += gap
			g.beginTurn(now, events, waited, false)
		}
		if g.behind.Load() != want {
			t.Errorf("after %d turns of %d events, %v apart: behind is %t", n, events, gap, !want)
		}
	}
	turns(100, time.Second, 1, true, false)
	turns(1, time.Minute, poll.MaxEvents, false, false)         // A pause,
	turns(10, 8*time.Millisecond, poll.MaxEvents, false, false) // and its backlog.
	turns(100, 2*time.Millisecond, 50, false, false)
	turns(30, 8*time.Millisecond, poll.MaxEvents, false, true)
	turns(10, 2*time.Millisecond, 50, false, true)
	turns(100, 2*time.Millisecond, 50, false, false)
	turns(10, 30*time.Millisecond, 5, false, true)
}

func TestALoopIsSlowFromItsFirstLongGapUntilItHasTimeToSpare(t *testing.T) {
	var g lag
	var now time.Duration
	turns := func(n int, gap time.Duration, waited, want bool) {
		t.Helper()
		for range n {
			now += gap
			g.beginTurn(now, 10, waited, false)
		}
		if g.slow() != want {
			t.Errorf("after %d turns, %v apart: slow is %t", n, gap, !want)
		}
	}
	turns(5, time.Second, true, false)
	turns(100, 10*time.Millisecond, false, false)
	turns(1, 60*time.Millisecond, false, true)
	turns(3, 2*time.Millisecond, false, true) // On a full host, turns come in bunches.
	turns(50, 2*time.Millisecond, false, false)
	turns(1, time.Minute, false, true)
	turns(1, time.Millisecond, true, false)
}

// The door once opened wide whenever the lobby emptied, and a host spent a quarter of its time on clients who had left.
func TestTheDoorStaysNarrowWhileItsQueueKeepsFilling(t *testing.T) {
	var settings net.ListenConfig
	settings.SetMultipathTCP(false)
	listener := must(settings.Listen(t.Context(), "tcp", "127.0.0.1:0")).(*net.TCPListener)
	address := listener.Addr().String()
	s := must(New(listener, usual(secure(func(string) {}))))
	defer s.Close()
	pass := func(d time.Duration) { s.origin = s.origin.Add(-d) }

	s.queue = 1
	pass(time.Hour)
	for range 2 {
		defer must(new(net.Dialer).DialContext(t.Context(), "tcp", address)).Close()
	}
	eventually(t, "both are queued", func() bool {
		return must(unix.GetsockoptTCPInfo(s.listener, unix.IPPROTO_TCP, unix.TCP_INFO)).Unacked == 2
	})
	s.acceptSome()
	if s.filledAt < time.Hour {
		t.Error("the queue was not seen to be full")
	}
	for _, c := range s.first.all() {
		c.free()
	}
	s.filledAt = s.now() + time.Minute // However slow this machine is.
	s.fitDoor()
	if !s.Crowded() {
		t.Error("the door was opened as soon as the lobby was empty")
	}
	pass(time.Minute + calmAfter)
	s.fitDoor()
	if s.Crowded() || s.narrow() {
		t.Error("the door stays narrow after the crowd has gone")
	}
}

// swamped is a Worker that, while slow, always has work and takes at least 30 ms over it. Every turn is then late, on any machine.
type swamped struct {
	endTurn
	slow atomic.Bool
	// mu is held to keep the loop at the end of a turn.
	mu    sync.Mutex
	turns int64
}

func (w *swamped) BeginTurn() bool { return w.slow.Load() }

func (w *swamped) EndTurn() {
	if w.slow.Load() {
		time.Sleep(30 * time.Millisecond)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.turns++
}

func (w *swamped) holding(f func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	f()
}

// A full gateway without TLS once took every connection, until each answer came too late.
func TestALoopThatIsBehindLetsFewInAndLeavesTheRestToTheKernel(t *testing.T) {
	long.Test(t)
	var (
		worker swamped
		served atomic.Int64
		before int64
	)
	cfg := usual(nil)
	cfg.Start = func(*Loop) Worker { return &worker }
	cfg.Open = func(c *Conn) Handler {
		var once sync.Once
		return handlerFunc(func(inTurn bool) {
			once.Do(func() { served.Add(1) })
			echo{c}.Ready(inTurn)
		})
	}
	r := newRig(t, poll.NewParking, cfg)
	regular := r.dial()
	work := func(turns int) {
		for range turns {
			r.exchange(regular, "hello", "hello")
		}
	}
	worker.slow.Store(true)
	work(10)
	crowd := make([]net.Conn, 300)
	worker.holding(func() { // Or the door might narrow before a slow crowd had all dialled.
		before = worker.turns
		for i := range crowd {
			crowd[i] = r.dial()
			must(io.WriteString(crowd[i], "hi"))
		}
	})
	work(20)
	worker.holding(func() {
		if in, took := served.Load()-1, worker.turns-before; in == 0 || in > took {
			t.Errorf("%d clients were let in during %d turns", in, took)
		}
	})
	if queue := must(unix.GetsockoptTCPInfo(r.listener, unix.IPPROTO_TCP, unix.TCP_INFO)).Sacked; queue != 1 {
		t.Errorf("the kernel still takes %d connections at a time", queue)
	}
	worker.slow.Store(false)
	for _, c := range crowd {
		r.exchange(c, "", "hi")
	}
}

// bulky answers anything with so many bytes.
func bulky(bytes int) Config {
	cfg, answer := usual(nil), make([]byte, bytes)
	cfg.Open = func(c *Conn) Handler {
		return handlerFunc(func(bool) {
			if _, err := c.Read(make([]byte, 1)); err != nil && !errors.Is(err, ErrWouldBlock) {
				c.Close()
				return
			} else if err == nil {
				c.Send(answer)
			}
			c.Release(false)
		})
	}
	return cfg
}

func TestTheKernelKeepsLittleForAClientThatNeverReads(t *testing.T) {
	r := newRig(t, poll.NewParking, bulky(150<<10))
	must(r.dial().Write(make([]byte, 1000)))
	eventually(t, "the socket is full", r.jammed)
	if kept := must(unix.IoctlGetInt(r.first.all()[0].fd, unix.SIOCOUTQ)); kept > 256<<10 {
		t.Errorf("it keeps %d KiB", kept>>10)
	}
}

func TestTheLongestStalledMakeRoomForOtherAnswers(t *testing.T) {
	const size = 16 << 20
	r := newRig(t, poll.NewParking, bulky(size))
	var clients []net.Conn
	for range 8 {
		c := r.dial()
		must(io.WriteString(c, "?"))
		must(c.Read(make([]byte, 1)))
		clients = append(clients, c)
	}
	_ = clients[0].SetDeadline(time.Now().Add(30 * time.Second))
	if _, err := io.CopyN(io.Discard, clients[0], size-1); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("128 MiB were kept for clients that did not read: %v", err)
	}
	must(io.CopyN(io.Discard, clients[7], size-1))
}

// Gateways that had time to spare once spent it on handshakes, while their host's router starved.
func TestAFullHostRationsNewClientsThoughTheLoopIsIdle(t *testing.T) {
	long.Test(t)
	rationCrowd(t, false)
}

// Such a crowd was once let in whole, between its arrival ceasing to be recent and its wait showing a crowd.
func TestAFullHostRationsACrowdThatOneTurnAccepts(t *testing.T) {
	long.Test(t)
	rationCrowd(t, true)
}

func rationCrowd(t *testing.T, atOnce bool) {
	var (
		full    atomic.Bool
		hellos  atomic.Int64
		turnEnd sync.Mutex
	)
	cfg := usual(secure(func(string) { hellos.Add(1) }))
	cfg.HostFull = full.Load
	cfg.Start = endTurn(func() {
		turnEnd.Lock()
		defer turnEnd.Unlock()
	}).start
	r := newRig(t, poll.NewParking, cfg)
	full.Store(true)
	eventually(t, "it is behind", func() bool {
		r.dialTCP().Close()
		return r.Behind()
	})
	if atOnce {
		eventually(t, "the lobby is empty", func() bool { return r.Conns() == 0 })
		turnEnd.Lock()
	}
	var crowd sync.WaitGroup
	began := time.Now()
	for range 100 {
		c := r.dial()
		crowd.Go(func() { r.exchange(c, "hello", "hello") })
	}
	if atOnce {
		turnEnd.Unlock()
	}
	// The ration must hold throughout, also as the wait in the lobby comes to show a crowd.
	eventually(t, "some are let in", func() bool {
		in, took := hellos.Load(), time.Since(began)
		if in > 4+int64(took/rationGap) {
			t.Errorf("%d were let in within %v", in, took)
		}
		return t.Failed() || in >= 4 && took > 3*crowdedAfter
	})
	full.Store(false)
	crowd.Wait()
}

// A lull once ended the ration, as the loop ceased to ask about its host, and the next burst was let in whole.
func TestAFullHostsRationOutlastsALull(t *testing.T) {
	full, asked := true, 0
	s := &Server{first: new(Loop), door: door{queue: longestQueue}, cfg: usual(secure(func(string) {}))}
	s.cfg.HostFull = func() bool {
		asked++
		return full
	}
	s.deal.Store(&deal{loops: []*Loop{s.first}})
	var now time.Duration
	turns := func(n int, accepting bool) {
		for range n {
			now += lookEvery
			s.first.lag.beginTurn(now, 0, true, s.hostFull(now))
			if accepting {
				s.acceptedAt = now
			}
		}
	}
	turns(10, true)
	turns(30, false)
	full = false // One prompt answer does not show that the host has room.
	turns(1, false)
	full = true
	turns(30, false)
	if turns(1, true); !s.rationed() {
		t.Error("the first clients after a lull are not rationed")
	}

	full = false
	turns(10, false)
	asked = 0
	if turns(10, false); s.rationed() || asked > 0 {
		t.Errorf("with room on the host and no new client, rationed is %t, and it was asked %d times", s.rationed(), asked)
	}
}
