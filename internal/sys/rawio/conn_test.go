package rawio

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"
)

func pair(t *testing.T) (*Conn, *Conn) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	client, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	if err != nil {
		t.Fatal(err)
	}
	server, err := listener.AcceptTCP()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = client.Close(), server.Close() })
	return Wrap(client), Wrap(server)
}

func TestWriteOutlastsAFullBufferAndAnOldDeadline(t *testing.T) {
	a, b := pair(t)
	want := bytes.Repeat([]byte("0123456"), 4<<20)
	_, _ = a.SetWriteDeadline(time.Now().Add(time.Millisecond)), a.SetWriteDeadline(time.Now().Add(time.Hour))
	go func() {
		_, _ = a.Write(want) // The reader sees any failure.
		_ = a.CloseWrite()
	}()
	if got, err := io.ReadAll(b); err != nil || !bytes.Equal(got, want) {
		t.Errorf("read %d of %d bytes: %v", len(got), len(want), err)
	}
}

func TestTheLastDeadlineHolds(t *testing.T) {
	const wait = 20 * time.Millisecond
	for _, first := range []time.Duration{-time.Second, wait / 10, time.Hour} {
		c, _ := pair(t)
		start := time.Now()
		_, _ = c.SetDeadline(start.Add(first)), c.SetDeadline(start.Add(wait))
		_, err := c.Read(make([]byte, 1))
		if took := time.Since(start); !errors.Is(err, os.ErrDeadlineExceeded) || took < wait {
			t.Errorf("after a deadline of %v, the read ended in %v with %v", first, took, err)
		}
	}
}

func TestDeadlineCanBeRemoved(t *testing.T) {
	a, b := pair(t)
	_, _ = b.SetDeadline(time.Now()), b.SetDeadline(time.Time{})
	_, _ = a.Write([]byte("x"))
	if n, err := b.Read(make([]byte, 2)); n != 1 || err != nil {
		t.Errorf("read %d bytes: %v", n, err)
	}
}
