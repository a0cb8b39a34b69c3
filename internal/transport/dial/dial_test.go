package dial

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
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
	connect(t, &Dialer{Dialer: net.Dialer{Timeout: 2 * serverPatience}}, unknownPatience, func() string { return server })
}

func TestAKnownHostNeedsNoNameServer(t *testing.T) {
	long.Test(t)
	var silent atomic.Bool
	d, server := new(Dialer), nameServer(t, &silent, 0)
	connect(t, d, unknownPatience, func() string { return server })
	silent.Store(true)
	connect(t, d, unknownPatience, nil)
}
