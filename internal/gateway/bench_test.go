package gateway

import (
	"bufio"
	"bytes"
	"fmt"
	"net"
	"testing"
)

// BenchmarkRequest takes requests through a gateway and the fake cluster. Its client allocates nothing.
func BenchmarkRequest(b *testing.B) {
	r := newRig(b, Options{})
	conn := must(new(net.Dialer).DialContext(b.Context(), "tcp", r.address))
	defer conn.Close()
	reader := bufio.NewReader(conn)
	for _, c := range []struct{ name, line, body string }{
		{"open", "PUT /v1/accounts/ada", ""},
		{"deposit", "POST /v1/accounts/ada/deposits", `{"amount":5}`},
		{"balance", "GET /v1/accounts/ada", ""},
		{"entries", "GET /v1/accounts/ada/entries?limit=20", ""},
	} {
		request := fmt.Appendf(nil, "%s HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\nIdempotency-Key: k\r\nContent-Length: %d\r\n\r\n%s", c.line, r.wallet, len(c.body), c.body)
		b.Run(c.name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				must(conn.Write(request))
				if start := must(reader.Peek(len("HTTP/1.1 20"))); !bytes.HasSuffix(start, []byte(" 20")) {
					b.Fatalf("got %s", start)
				}
				must(reader.Discard(reader.Buffered())) // An answer is one write.
			}
		})
	}
}
