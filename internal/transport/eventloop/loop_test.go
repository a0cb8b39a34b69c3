package eventloop

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/http/httptest"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"
	"golang.org/x/sys/unix"

	"github.com/ferrowise/cellgate/internal/sys/poll"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func eventually(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !done(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

var certificate = sync.OnceValue(func() *tls.Certificate {
	s := httptest.NewTLSServer(nil)
	defer s.Close()
	return &s.TLS.Certificates[0]
})

// echo sends back what it reads, but for two words: "hush" has no answer, and
// "wait" has it read once more, patiently, and send back that or the error.
type echo struct{ *Conn }

func (e echo) Ready(bool) {
	buf := make([]byte, 16<<10)
	n, err := e.Read(buf)
	switch text := string(buf[:n]); {
	case errors.Is(err, ErrWouldBlock) || strings.HasPrefix(text, "hush"):
		e.Release(false)
	case err != nil:
		e.Close()
	case text == "wait":
		e.Go(func() {
			e.Send([]byte("?"))
			if e.Patiently(func() { n, err = e.Read(buf) }); err != nil {
				n = copy(buf, err.Error())
			}
			e.Send(buf[:n])
			e.Close()
		})
	default:
		e.Send(buf[:n])
		e.Release(false)
	}
}

type rig struct {
	*Server
	t       *testing.T
	address string
	stop    context.CancelFunc
}

func secure(greet func(name string)) *tls.Config {
	return &tls.Config{GetCertificate: func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
		greet(hello.ServerName)
		return certificate(), nil
	}}
}

// endTurn is a Worker that does nothing else.
type endTurn func()

func (f endTurn) start(*Loop) Worker { return f }
func (endTurn) BeginTurn() bool      { return false }
func (f endTurn) EndTurn()           { f() }

func (endTurn) Lull(vacant bool) time.Duration {
	if vacant {
		return poll.Forever
	}
	return time.Hour
}

func usual(settings *tls.Config) Config {
	return Config{
		TLS: settings, MaxConns: 5000, TurnInterval: func() time.Duration { return 100 * time.Microsecond }, Patience: time.Minute, Idle: time.Minute,
		Open: func(c *Conn) Handler { return echo{c} }, Start: endTurn(func() {}).start, Loops: func() int { return 1 },
	}
}

func newRig(t *testing.T, open func() (poll.Poller, error), cfg Config) *rig {
	var settings net.ListenConfig
	settings.SetMultipathTCP(false) // As in a gateway, so that connections inherit the listener's options.
	listener := must(settings.Listen(t.Context(), "tcp", "127.0.0.1:0")).(*net.TCPListener)
	r := &rig{t: t, address: listener.Addr().String(), Server: must(newServer(open, listener, cfg))}
	var ctx context.Context
	ctx, r.stop = context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() {
		defer r.Close()
		r.Run(ctx)
	})
	t.Cleanup(running.Wait)
	return r
}

// inEachForm runs a test with and without TLS, on each poller. The number of loops keeps changing.
func inEachForm(t *testing.T, adjust func(*Config), test func(*rig)) {
	for name, open := range map[string]func() (poll.Poller, error){"native": poll.NewParking, "portable": poll.NewPortable} {
		for form, settings := range map[string]*tls.Config{"plain": nil, "TLS": secure(func(string) {})} {
			t.Run(name+" "+form, func(t *testing.T) {
				t.Parallel()
				cfg := usual(settings)
				cfg.Loops = func() int { return 1 + int(time.Now().UnixMilli()/5%3) }
				adjust(&cfg)
				test(newRig(t, open, cfg))
			})
		}
	}
}

func asItIs(*Config) {}

func (r *rig) dialTCP() net.Conn {
	c := must(new(net.Dialer).DialContext(r.t.Context(), "tcp", r.address))
	r.t.Cleanup(func() { c.Close() })
	return c
}

func client(c net.Conn, name string) *tls.Conn {
	return tls.Client(c, &tls.Config{InsecureSkipVerify: true, ServerName: name})
}

func (r *rig) dial() net.Conn {
	if r.cfg.TLS == nil {
		return r.dialTCP()
	}
	return client(r.dialTCP(), "")
}

func (r *rig) exchange(c net.Conn, text, want string) {
	r.t.Helper()
	must(io.WriteString(c, text))
	got := make([]byte, len(want))
	if _, err := io.ReadFull(c, got); err != nil || string(got) != want {
		r.t.Errorf("%q got %q, %v; want %q", text, got, err, want)
	}
}

func (r *rig) expectEnd(c net.Conn, want string) {
	r.t.Helper()
	if got, err := io.ReadAll(c); err != nil || string(got) != want {
		r.t.Errorf("got %q, %v; want %q and a clean close", got, err, want)
	}
}

func TestManyClientsGetTheirOwnAnswers(t *testing.T) {
	long.Test(t)
	inEachForm(t, asItIs, func(r *rig) {
		var clients sync.WaitGroup
		for i := range 40 {
			c := r.dial()
			clients.Go(func() {
				defer c.Close()
				for j := range 20 {
					text := strings.Repeat(strconv.Itoa(100*i+j), 1+rand.N(2000))
					r.exchange(c, text, text)
				}
			})
		}
		clients.Wait()
		eventually(r.t, "all are closed", func() bool { return r.Conns() == 0 })
	})
}

func TestAClientThatStopsReadingLosesNothingAndDelaysNobody(t *testing.T) {
	long.Test(t)
	inEachForm(t, asItIs, func(r *rig) {
		slow, sent := r.dial(), make([]byte, 12<<20)
		_, _ = rand.NewChaCha8([32]byte{}).Read(sent)
		var writer sync.WaitGroup
		defer writer.Wait()
		writer.Go(func() { must(slow.Write(sent)) })
		eventually(r.t, "the socket is full", r.jammed)
		r.exchange(r.dial(), "hello", "hello")
		got := make([]byte, len(sent))
		if must(io.ReadFull(slow, got)); !bytes.Equal(got, sent) {
			r.t.Error("the bytes came back changed")
		}
	})
}

// jammed reports whether some socket has no room for what is to be written.
func (r *rig) jammed() (found bool) {
	for _, c := range r.first.all() {
		c.mu.Lock()
		found = found || c.watched == poll.Writable && !hasRoom(c.fd)
		c.mu.Unlock()
	}
	return found
}

func hasRoom(fd int) bool {
	n, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLOUT}}, 0)
	return n != 0
}

func TestAFloodIsReadOnlyInTheLoopsTurns(t *testing.T) {
	var outOfTurn atomic.Int32
	cfg := usual(nil)
	cfg.Open = func(c *Conn) Handler {
		return handlerFunc(func(inTurn bool) {
			if !inTurn {
				outOfTurn.Add(1)
			}
			echo{c}.Ready(inTurn)
		})
	}
	r := newRig(t, poll.NewParking, cfg)
	flood := strings.Repeat("x", 48<<10)
	if r.exchange(r.dial(), flood, flood); outOfTurn.Load() > 0 {
		t.Errorf("it was read %d times between turns", outOfTurn.Load())
	}
}

type handlerFunc func(inTurn bool)

func (f handlerFunc) Ready(inTurn bool) { f(inTurn) }

func TestAClientThatNeverReadsIsClosed(t *testing.T) {
	long.Test(t)
	inEachForm(t, func(cfg *Config) { cfg.Patience, cfg.Idle = time.Second, time.Hour }, func(r *rig) {
		c, chunk := r.dial(), make([]byte, 1<<20)
		for err := error(nil); err == nil; {
			_, err = c.Write(chunk)
		}
		eventually(r.t, "it is closed", func() bool { return r.Conns() == 0 })
	})
}

func TestAPatientReadWaitsButNotForEver(t *testing.T) {
	long.Test(t)
	inEachForm(t, func(cfg *Config) { cfg.Patience = 2 * time.Second }, func(r *rig) {
		prompt, silent, mute := r.dial(), r.dial(), r.dialTCP()
		r.exchange(prompt, "wait", "?")
		r.exchange(prompt, "here", "here")
		r.exchange(silent, "wait", "?")
		r.expectEnd(silent, os.ErrDeadlineExceeded.Error())
		if r.cfg.TLS != nil {
			r.expectEnd(mute, "")
		}
	})
}

func TestOnlyAnAnswerKeepsAConnectionOpen(t *testing.T) {
	inEachForm(t, func(cfg *Config) { cfg.Idle = 100 * time.Millisecond }, func(r *rig) {
		r.expectEnd(r.dial(), "")
		c := r.dial()
		eventually(r.t, "a client that earns no answer is closed", func() bool {
			_, err := io.WriteString(c, "hush")
			return err != nil
		})
	})
}

func TestAStopClosesTheIdleAndWaitsForTheHeld(t *testing.T) {
	inEachForm(t, asItIs, func(r *rig) {
		idle, held := r.dial(), r.dial()
		r.exchange(idle, "hello", "hello")
		r.exchange(held, "wait", "?")
		r.stop()
		r.expectEnd(idle, "")
		r.exchange(held, "here", "here")
	})
}

// crowd is a TLS loop whose handshakes take as long as the test likes.
type crowd struct {
	*rig
	// greeted gives the name in each hello that the loop has spent anything on.
	// The handshake goes on only after a receive from proceed.
	greeted chan string
	proceed chan struct{}
	regular net.Conn
	clients sync.WaitGroup
}

// newCrowd returns once the loop has no processor left for handshakes.
func newCrowd(t *testing.T, lobbyRoom int) *crowd {
	busy := greetingsPerTurn()
	c := &crowd{greeted: make(chan string, busy+100), proceed: make(chan struct{})}
	cfg := usual(secure(func(name string) {
		if name != "" {
			c.greeted <- name
			<-c.proceed
		}
	}))
	cfg.MaxConns = 1 + busy + lobbyRoom
	t.Cleanup(c.clients.Wait)
	c.rig = newRig(t, poll.NewParking, cfg)
	t.Cleanup(func() { close(c.proceed) })
	c.regular = c.dial()
	c.exchange(c.regular, "hello", "hello")
	for range busy {
		c.hello("early")
		<-c.greeted
	}
	return c
}

func (c *crowd) hello(name string) net.Conn {
	tcp := c.dialTCP()
	c.clients.Go(func() { _ = client(tcp, name).Handshake() })
	return tcp
}

// join returns once a new client is the newest in the lobby.
func (c *crowd) join(name string) net.Conn {
	newest := func() any {
		c.mu.Lock()
		defer c.mu.Unlock()
		return c.lobby.Back()
	}
	before, tcp := newest(), c.hello(name)
	eventually(c.t, name+" waits", func() bool { return newest() != before })
	return tcp
}

func (c *crowd) expectGreetings(names ...string) {
	c.t.Helper()
	for _, want := range names {
		c.proceed <- struct{}{}
		if got := <-c.greeted; got != want {
			c.t.Fatalf("greeted %s, want %s", got, want)
		}
	}
}

// A gateway short of CPU once spent all of it on handshakes whose clients had left.
func TestACrowdIsGreetedNewestFirstAndOnlyIfStillThere(t *testing.T) {
	c := newCrowd(t, 10)
	c.join("first")
	c.join("gone").Close()
	c.join("third")
	c.join("gone").Close()
	c.exchange(c.regular, "served meanwhile", "served meanwhile")
	c.expectGreetings("third", "first")
}

func TestAFullLobbyDropsItsOldest(t *testing.T) {
	c := newCrowd(t, 2)
	for _, name := range []string{"first", "second", "third"} {
		c.join(name)
	}
	if got := c.Conns(); got != c.cfg.MaxConns {
		t.Errorf("%d connections are open, want %d", got, c.cfg.MaxConns)
	}
	c.expectGreetings("third", "second")
}

func TestStalledHandshakesKeepNobodyOutAndDelayNoStop(t *testing.T) {
	cfg := usual(secure(func(string) {}))
	cfg.Patience = time.Hour
	r := newRig(t, poll.NewParking, cfg)
	for range 2 * greetingsPerTurn() {
		must(io.WriteString(r.dialTCP(), "\x16\x03\x01")) // A hello starts so.
	}
	r.exchange(r.dial(), "hello", "hello")
	r.stop()
	eventually(t, "all are closed", func() bool { return r.Conns() == 0 })
}
