package caller

import (
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/tools/history"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// withStreams runs a test on a plain stream and a secure one, each with its server's end.
func withStreams(t *testing.T, test func(t *testing.T, e *Endpoint, s *Stream, server net.Conn)) {
	keys := httptest.NewTLSServer(nil)
	keys.Close()
	for _, scheme := range []string{"http", "https"} {
		t.Run(scheme, func(t *testing.T) {
			listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
			must(t, err)
			defer listener.Close()
			accepted := make(chan net.Conn, 1)
			go func() {
				conn, _ := listener.Accept() // The dial sees any failure.
				if scheme == "https" {
					secure := tls.Server(conn, keys.TLS)
					conn, _ = secure, secure.HandshakeContext(t.Context())
				}
				accepted <- conn
			}()
			e, err := NewEndpoint(scheme+"://"+listener.Addr().String(), "token", keys.Client().Transport.(*http.Transport).TLSClientConfig)
			must(t, err)
			s, err := e.Stream(t.Context(), nil)
			must(t, err)
			defer s.Close()
			server := <-accepted
			defer server.Close()
			test(t, e, &s, server)
		})
	}
}

func await(s *Stream, r *Response) error {
	for {
		if whole, err := s.Receive(r); whole || err != nil {
			return err
		}
		time.Sleep(50 * time.Microsecond)
	}
}

func TestAnAnswerMayComeInPieces(t *testing.T) {
	withStreams(t, func(t *testing.T, _ *Endpoint, s *Stream, server net.Conn) {
		var r Response
		text := wire(200, signed, entryJSON)
		for i := range len(text) - 1 {
			_, err := io.WriteString(server, text[i:i+1])
			must(t, err)
			if whole, err := s.Receive(&r); whole || err != nil {
				t.Fatalf("after %d bytes: %t, %v", i+1, whole, err)
			}
			r.wire = append(r.wire[:0], "another stream's answer"...)
		}
		_, err := io.WriteString(server, text[len(text)-1:])
		must(t, err)
		must(t, await(s, &r))
		if a := r.Answer(history.Deposit); a.Code != history.OK || a.Balance != 9 || string(r.Site) != "a" || r.Last {
			t.Errorf("got %+v from %q", a, r.wire)
		}
		must(t, server.Close())
		if await(s, &r) == nil {
			t.Error("a closed connection gave an answer")
		}
	})
}

func TestExchangeDoesNotAllocate(t *testing.T) {
	withStreams(t, func(t *testing.T, e *Endpoint, s *Stream, server net.Conn) {
		if s.secure != nil {
			t.Skip("crypto/tls allocates for each record")
		}
		answer := []byte(wire(200, signed, `{"entries":[`+entryJSON+`,`+entryJSON+`]}`))
		request := history.Request{Op: history.Transfer, Account: history.Users.Account(1), Other: history.Users.Account(2), Key: 1, Stamp: 5}
		var (
			out []byte
			r   Response
		)
		allocations := testing.AllocsPerRun(100, func() {
			out = e.AppendRequest(out[:0], "run-", &request, time.Second)
			must(t, s.Send(out))
			_, err := server.Write(answer)
			must(t, err)
			if must(t, await(s, &r)); r.Answer(history.ReadPage).Version != 3 {
				t.Fatalf("got %q", r.wire)
			}
		})
		if allocations > 0 {
			t.Errorf("%v allocations for each exchange", allocations)
		}
	})
}
