package wan

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/sys/poll"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

const (
	delay = 20 * time.Millisecond
	// quiet is how long a test listens for what must not come.
	quiet = 5 * delay
	// patience is how long it waits for what must.
	patience = 20 * time.Second
)

// rig is one route, from site 0 to a listener in site 1.
type rig struct {
	testing.TB
	proxy  *Proxy
	spec   Spec
	target *net.TCPListener
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newRig(t testing.TB, makePoller func() (poll.Poller, error)) *rig {
	anyPort := netip.MustParseAddrPort("127.0.0.1:0")
	r := &rig{TB: t}
	var err error
	r.target, err = net.ListenTCP("tcp4", net.TCPAddrFromAddrPort(anyPort))
	must(t, err)
	t.Cleanup(func() { _ = r.target.Close() })
	r.proxy, err = newProxy(0, Accuracy{Threads: 1, Tick: 250 * time.Microsecond}, slog.New(slog.DiscardHandler), makePoller)
	must(t, err)
	t.Cleanup(r.proxy.Close)
	r.spec.Routes = []Route{{From: 0, To: 1, Listen: anyPort, Target: netip.MustParseAddrPort(r.target.Addr().String()), Push: true}}
	r.spec.Delay[0][1], r.spec.Delay[1][0] = delay, delay
	r.set(Faults{})
	return r
}

// withRig runs a test on each poller.
func withRig(t *testing.T, test func(*rig)) {
	t.Parallel()
	t.Run("native", func(t *testing.T) { test(newRig(t, poll.New)) })
	t.Run("portable", func(t *testing.T) { test(newRig(t, poll.NewPortable)) })
}

func (r *rig) set(f Faults) {
	r.spec.Faults = f
	must(r, r.proxy.Apply(r.spec))
}

func (r *rig) cut(out, back bool) {
	var f Faults
	f.Cut[0][1], f.Cut[1][0] = out, back
	r.set(f)
}

func (r *rig) keep(conn net.Conn, err error) *net.TCPConn {
	must(r, err)
	r.Cleanup(func() { _ = conn.Close() })
	return conn.(*net.TCPConn)
}

func (r *rig) dial() *net.TCPConn {
	return r.keep(net.Dial("tcp4", r.proxy.listeners[r.spec.Routes[0]].Addr().String()))
}

func (r *rig) accept() *net.TCPConn {
	must(r, r.target.SetDeadline(time.Now().Add(patience)))
	return r.keep(r.target.Accept())
}

func (r *rig) pair() (client, server *net.TCPConn) {
	client, server = r.dial(), r.accept()
	r.send(client, "hello")
	r.expect(server, "hello")
	return client, server
}

func (r *rig) send(conn net.Conn, text string) {
	_, err := io.WriteString(conn, text)
	must(r, err)
}

func (r *rig) expect(conn net.Conn, want string) {
	r.Helper()
	must(r, conn.SetReadDeadline(time.Now().Add(patience)))
	got := make([]byte, len(want))
	if _, err := io.ReadFull(conn, got); err != nil || string(got) != want {
		r.Fatalf("read %q, %v; want %q", got, err, want)
	}
}

func (r *rig) expectError(conn net.Conn, wait time.Duration, want error) {
	r.Helper()
	must(r, conn.SetReadDeadline(time.Now().Add(wait)))
	if n, err := conn.Read(make([]byte, 1)); !errors.Is(err, want) {
		r.Fatalf("read %d bytes, %v; want %v", n, err, want)
	}
}

func (r *rig) expectSilence(conn net.Conn) {
	r.Helper()
	r.expectError(conn, quiet, os.ErrDeadlineExceeded)
}

func (r *rig) expectNoConnection() {
	r.Helper()
	must(r, r.target.SetDeadline(time.Now().Add(quiet)))
	if _, err := r.target.Accept(); !errors.Is(err, os.ErrDeadlineExceeded) {
		r.Fatalf("accept: %v; want a time-out", err)
	}
}

// expectSockets waits until the proxy holds so many sockets.
func (r *rig) expectSockets(want int) {
	r.Helper()
	l, got := r.proxy.loops[0], 0
	for start := time.Now(); time.Since(start) < patience; time.Sleep(time.Millisecond) {
		if l.do(func(time.Duration) { got = len(l.sockets) }); got == want {
			return
		}
	}
	r.Fatalf("the proxy holds %d sockets, want %d", got, want)
}

func TestFirstAnswerTakesTwoRoundTrips(t *testing.T) {
	withRig(t, func(r *rig) {
		start := time.Now()
		client, server := r.pair()
		r.send(server, "answer")
		r.expect(client, "answer")
		if took := time.Since(start); took < 4*delay {
			r.Errorf("handshake and request took %v, want at least %v", took, 4*delay)
		}
	})
}

func TestStreamSurvivesLossAndJitterIntact(t *testing.T) {
	withRig(t, func(r *rig) {
		r.set(Faults{Loss: 0.001, Jitter: 10 * time.Millisecond})
		client, server := r.pair()
		sent := make([]byte, 3*windowBytes)
		_, _ = rand.Read(sent)
		go func() {
			_, _ = client.Write(sent)
			_ = client.CloseWrite()
		}()
		got, err := io.ReadAll(server)
		if err != nil || !bytes.Equal(got, sent) {
			r.Fatalf("read %d of %d bytes (%v), or they differ", len(got), len(sent), err)
		}
		r.send(server, "after a half close")
		must(r, server.Close())
		r.expect(client, "after a half close")
		r.expectError(client, patience, io.EOF)
		r.expectSockets(0)
	})
}

func TestCutHoldsWhatIsInFlight(t *testing.T) {
	withRig(t, func(r *rig) {
		client, server := r.pair()
		r.set(Faults{PushDelay: time.Hour})
		r.send(server, "in flight")
		r.expectSilence(client)
		r.cut(true, true)
		r.send(client, "during")
		r.expectSilence(client)
		r.expectSilence(server)
		r.cut(false, false)
		r.expect(client, "in flight")
		r.expect(server, "during")
	})
}

func TestOneWayCut(t *testing.T) {
	withRig(t, func(r *rig) {
		client, server := r.pair()
		r.cut(false, true)
		r.send(client, "passes")
		r.send(server, "held")
		r.expect(server, "passes")
		r.expectSilence(client)
		r.dial()
		r.expectNoConnection()
	})
}

func TestDeathBehindCutIsNoticedOnlyAtHeal(t *testing.T) {
	withRig(t, func(r *rig) {
		closed, closing := r.pair()
		reset, resetting := r.pair()
		r.cut(true, true)
		must(r, errors.Join(closing.Close(), resetting.SetLinger(0), resetting.Close(), r.target.Close()))
		refused := r.dial()
		for _, conn := range []net.Conn{closed, reset, refused} {
			r.expectSilence(conn)
		}
		r.cut(false, false)
		r.expectError(closed, patience, io.EOF)
		r.expectError(reset, patience, syscall.ECONNRESET)
		r.expectError(refused, patience, syscall.ECONNRESET)
		must(r, closed.Close())
		r.expectSockets(0)
	})
}

func TestConnectionsOpenedDuringCut(t *testing.T) {
	withRig(t, func(r *rig) {
		r.cut(true, true)
		abandoned, patient := r.dial(), r.dial()
		r.send(patient, "patient")
		r.expectSockets(2)
		must(r, abandoned.Close())
		r.expectSockets(1)
		r.expectNoConnection()
		r.cut(false, false)
		r.expect(r.accept(), "patient")
		r.expectNoConnection()
	})
}

func TestFullWindowPushesBack(t *testing.T) {
	long.Test(t)
	withRig(t, func(r *rig) {
		client, _ := r.pair()
		r.cut(true, false)
		must(r, client.SetWriteDeadline(time.Now().Add(5*quiet)))
		if n, err := client.Write(make([]byte, 16*windowBytes)); !errors.Is(err, os.ErrDeadlineExceeded) {
			r.Fatalf("wrote %d bytes into a cut, %v; want a time-out", n, err)
		}
	})
}

func TestLossStallsForOneRetransmission(t *testing.T) {
	const gap = 10 * time.Millisecond
	p := pipe{path: path{delay: delay, roundTrip: 2 * delay}}
	p.packets = []packet{{exposed: true, late: p.timeout()}}
	if _, at, _ := p.next(); at != 3*delay+minRetransmit {
		t.Errorf("a lone lost packet arrives at %v", at)
	}
	p.revealLoss(gap)
	if _, at, _ := p.next(); at != gap+2*delay*5/4+delay {
		t.Errorf("a lost packet that another follows arrives at %v", at)
	}
}

func TestALoopIsFilledBeforeTheNextIsUsed(t *testing.T) {
	for sizes, want := range map[[2]int]int{{0, 0}: 0, {fullSockets - 1, 0}: 0, {fullSockets, 9}: 1, {fullSockets + 2, fullSockets}: 1} {
		var p Proxy
		for _, size := range sizes {
			l := newLoop(nil, Accuracy{})
			for fd := range size {
				l.sockets[fd] = nil
			}
			p.loops = append(p.loops, l)
		}
		if p.loopForNew() != p.loops[want] {
			t.Errorf("with %v sockets, loop %d was not chosen", sizes, want)
		}
	}
}

func TestProxiesInStepDeliverTogetherAndNeverEarly(t *testing.T) {
	const ms = time.Millisecond
	accuracy := Accuracy{Tick: 10 * ms, InStep: true}
	for _, c := range []struct{ began, due, want time.Duration }{
		{100 * ms, 101 * ms, 110 * ms},
		{107 * ms, 110 * ms, 110 * ms},
		{103 * ms, 110*ms + 1, 120 * ms},
		{110 * ms, 110 * ms, 120 * ms},
	} {
		if got, _ := accuracy.wait(c.began, c.due); got != c.want {
			t.Errorf("after a turn at %v, a packet due at %v leaves at %v, want %v", c.began, c.due, got, c.want)
		}
	}
}
