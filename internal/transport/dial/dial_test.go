package dial

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/dns/dnsmessage"

	"github.com/ferrowise/cellgate/internal/tools/long"
)

// nameServer answers every name with 127.0.0.1, after a delay, unless it is silent.
func nameServer(t *testing.T, silent *atomic.Bool, delay time.Duration) string {
	socket, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = socket.Close() })
	go func() {
		for buf := make([]byte, 1500); ; {
			n, from, err := socket.ReadFrom(buf)
			if err != nil {
				return
			}
			var m dnsmessage.Message
			if silent.Load() || m.Unpack(buf[:n]) != nil {
				continue
			}
			m.Response, m.RecursionAvailable, m.Additionals = true, true, nil
			if q := m.Questions[0]; q.Type == dnsmessage.TypeA {
				m.Answers = []dnsmessage.Resource{{
					Header: dnsmessage.ResourceHeader{Name: q.Name, Class: q.Class}, Body: &dnsmessage.AResource{A: [4]byte{127, 0, 0, 1}},
				}}
			}
			answer, _ := m.Pack()
			time.AfterFunc(delay, func() { _, _ = socket.WriteTo(answer, from) })
		}
	}()
	return socket.LocalAddr().String()
}

// connect dials a listener of its own by name, with the name server that pick chooses for each question.
func connect(t *testing.T, d *Dialer, limit time.Duration, pick func() string) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	if pick != nil {
		d.reach = func(context.Context, string, string) (net.Conn, error) { return net.Dial("udp", pick()) }
	}
	ctx, cancel := context.WithTimeout(t.Context(), limit)
	defer cancel()
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	conn, err := d.DialContext(ctx, "tcp", "store.example.:"+port)
	if err != nil {
		t.Fatal(err)
	}
	_ = conn.Close()
}

func TestASilentNameServerIsPassedOver(t *testing.T) {
	var always atomic.Bool
	always.Store(true)
	first, second := nameServer(t, &always, 0), nameServer(t, new(atomic.Bool), 0)
	var asked atomic.Int32
	connect(t, new(Dialer), 4*time.Second, func() string {
		if asked.Add(1) <= 4 { // Each lookup's first question about each kind of address.
			return first
		}
		return second
	})
}

func TestASlowNameServerIsAwaited(t *testing.T) {
	long.Test(t)
	server := nameServer(t, new(atomic.Bool), 3*serverPatience)
	connect(t, &Dialer{Dialer: net.Dialer{Timeout: 2 * serverPatience}}, lookupPatience, func() string { return server })
}

func TestAKnownHostNeedsNoNameServer(t *testing.T) {
	long.Test(t)
	var silent atomic.Bool
	d, server := new(Dialer), nameServer(t, &silent, 0)
	connect(t, d, lookupPatience, func() string { return server })
	silent.Store(true)
	connect(t, d, lookupPatience, nil)
}

func TestASlowLookupEndsAnOldAddress(t *testing.T) {
	server := nameServer(t, new(atomic.Bool), knownPatience+serverPatience)
	d := &Dialer{reach: func(context.Context, string, string) (net.Conn, error) { return net.Dial("udp", server) }}
	d.known.Store("store.example.", []netip.Addr{netip.MustParseAddr("127.0.0.2")})
	listener := listen(t, "127.0.0.1:0")
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	var err error
	for range 10 {
		var conn net.Conn
		if conn, err = d.DialContext(t.Context(), "tcp", "store.example.:"+port); err == nil {
			_ = conn.Close()
			return
		} else if !strings.Contains(err.Error(), "no name server has answered") {
			t.Errorf("the error does not blame the lookup: %v", err)
		}
	}
	t.Fatal("the old address is still dialled:", err)
}

func listen(t *testing.T, address string) net.Listener {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		t.Skip("this machine cannot listen there:", err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

func TestADeadAddressHoldsUpOneDialBrieflyAndThenNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var d Dialer
		addrs := []netip.Addr{netip.MustParseAddr("127.0.0.1"), netip.MustParseAddr("127.0.0.2"), netip.MustParseAddr("127.0.0.3")}
		for _, want := range []time.Duration{headStart, 0} {
			began := time.Now()
			_, err := d.race(t.Context(), d.order(addrs, "1"), func(ctx context.Context, address string) (net.Conn, error) {
				switch address {
				case "127.0.0.1:1":
					<-ctx.Done()
					return nil, ctx.Err()
				case "127.0.0.2:1":
					return nil, syscall.ECONNREFUSED
				}
				return new(net.TCPConn), nil
			})
			if took := time.Since(began); err != nil || took != want {
				t.Errorf("got %v after %v, want a connection after %v", err, took, want)
			}
		}
	})
}

func TestAnAddressThatAcceptsAndSaysNothingIsPassedOver(t *testing.T) {
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	_, port, _ := net.SplitHostPort(server.Listener.Addr().String())
	listen(t, "127.0.0.2:"+port)
	d := &Dialer{reach: func(context.Context, string, string) (net.Conn, error) { return nil, syscall.ENETUNREACH }}
	d.known.Store("example.com", []netip.Addr{netip.MustParseAddr("127.0.0.2"), netip.MustParseAddr("127.0.0.1")})
	conn, err := d.DialTLS(t.Context(), "tcp", "example.com:"+port, server.Client().Transport.(*http.Transport).TLSClientConfig)
	if err != nil {
		t.Fatal(err)
	}
	_ = conn.Close()
}
