package h2

import (
	"io"
	"net"
	"net/http"
	"strconv"
	"testing"
	"time"

	"golang.org/x/net/http2/hpack"
)

const someDate = "Fri, 08 Jan 2027 09:21:11 GMT"

var (
	someBody  = []byte(`{"id":"user-123456","balance":1000000,"version":10,"currency":"","status":"open","held":0,"available":1000000}`)
	recurring = [][2]string{{"cellgate-site", "b"}, {"content-type", "application/json"}, {"cellgate-gateway-site", "a"}, {"cache-control", "no-store"}}
)

func encodeAnswer(b *Block, cell uint8) {
	b.Recurring(":status", "200")
	for _, f := range recurring {
		b.Recurring(f[0], f[1])
	}
	b.Number("cellgate-cell", uint64(cell))
	b.Number("cellgate-epoch", 5)
	b.Varying("date", []byte(someDate))
	b.Number("content-length", uint64(len(someBody)))
}

// BenchmarkEncoding compares a Block with the library's encoder, on the headers of a gateway's answer.
func BenchmarkEncoding(b *testing.B) {
	b.Run("block", func(b *testing.B) {
		block := Block{room: tableBytes}
		for cell := uint8(0); b.Loop(); cell++ {
			encodeAnswer(&block, cell)
			block.take()
		}
	})
	b.Run("hpack", func(b *testing.B) {
		e := hpack.NewEncoder(io.Discard)
		fields := append([][2]string{{":status", "200"}, {"cellgate-cell"}, {"cellgate-epoch", "5"}, {"date", someDate}, {"content-length", "110"}}, recurring...)
		for cell := uint8(0); b.Loop(); cell++ {
			fields[1][1] = strconv.Itoa(int(cell))
			for _, f := range fields {
				_ = e.WriteField(hpack.HeaderField{Name: f[0], Value: f[1]})
			}
		}
	})
}

// BenchmarkServing compares a Session with the library's server, on canned answers to 100 requests at a time.
// With -cpu 1 the time is the CPU of both ends, and the client is the same.
func BenchmarkServing(b *testing.B) {
	b.Run("session", func(b *testing.B) { ask(b, serveBySession) })
	b.Run("library", func(b *testing.B) { ask(b, serveByLibrary) })
}

func serveBySession(l net.Listener) {
	var s *Session
	answer := func(m *message) {
		encodeAnswer(&s.Block, uint8(m.id))
		s.Send(m.id, someBody)
	}
	s = NewServer(func(id uint32) Receiver { return &message{id: id, whole: answer} })
	if conn, err := l.Accept(); err == nil {
		defer conn.Close()
		for buf := make([]byte, 64<<10); exchange(conn, s, buf) == nil; {
			continue
		}
	}
}

func serveByLibrary(l net.Listener) {
	server := http.Server{Protocols: new(http.Protocols), ReadHeaderTimeout: time.Minute}
	server.Protocols.SetUnencryptedHTTP2(true)
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		for _, f := range recurring {
			w.Header().Set(f[0], f[1])
		}
		w.Header().Set("Cellgate-Cell", r.URL.Path[len(r.URL.Path)-2:])
		w.Header().Set("Cellgate-Epoch", "5")
		_, _ = w.Write(someBody)
	})
	_ = server.Serve(l)
}

func exchange(conn net.Conn, s *Session, buf []byte) error {
	if out := s.Output(); len(out) > 0 {
		_, _ = conn.Write(out) // The read meets any error too.
	}
	n, err := conn.Read(buf)
	if err != nil {
		return err
	}
	return s.Receive(buf[:n])
}

func ask(b *testing.B, serve func(net.Listener)) {
	l, err := new(net.ListenConfig).Listen(b.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		b.Fatal(err)
	}
	defer l.Close()
	go serve(l)
	conn, err := new(net.Dialer).DialContext(b.Context(), "tcp", l.Addr().String())
	if err != nil {
		b.Fatal(err)
	}
	defer conn.Close()
	s, buf, sink := NewClient(), make([]byte, 64<<10), &message{whole: func(m *message) { m.body = m.body[:0] }}
	for i := int64(1); b.Loop(); i++ {
		s.Recurring(":method", "GET")
		s.Recurring(":scheme", "http")
		s.Varying(":path", strconv.AppendInt(append(buf[:0], "/v1/accounts/user-"...), i, 10))
		s.Recurring("authorization", "Bearer cellgate-wallet-0123456789abcdefghijklmnop")
		s.Send(s.Open(sink), nil)
		for i%100 == 0 && s.Streams() > 0 {
			if err := exchange(conn, s, buf); err != nil {
				b.Fatal(err)
			}
		}
	}
}
