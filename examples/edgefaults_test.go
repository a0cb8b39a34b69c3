package examples_test

import (
	"bufio"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"github.com/ferrowise/cellgate/internal/tools/long"
)

// edgeCertificate returns a setting that has the example serve TLS.
func edgeCertificate(t *testing.T) string {
	lender := httptest.NewTLSServer(nil)
	lender.Close()
	own, path := lender.TLS.Certificates[0], filepath.Join(t.TempDir(), "edge.pem")
	text := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: own.Certificate[0]})
	text = append(text, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must(x509.MarshalPKCS8PrivateKey(own.PrivateKey))})...)
	return "EDGE_CERT=" + must(path, os.WriteFile(path, text, 0o600))
}

// payer makes deposits on one connection, and never tries one again.
type payer func(account string) error

func newPayer(t *testing.T, conn net.Conn, multiplexed bool) payer {
	t.Cleanup(func() { conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(time.Minute))
	in := bufio.NewReader(conn)
	send := func(req *http.Request) (*http.Response, error) {
		if err := req.Write(conn); err != nil {
			return nil, err
		}
		return http.ReadResponse(in, req)
	}
	if multiplexed {
		send = must(new(http2.Transport).NewClientConn(conn)).RoundTrip //nolint:staticcheck // It must speak HTTP/2 whatever the handshake chose.
	}
	return func(account string) error {
		resp, err := send(must(http.NewRequestWithContext(t.Context(), http.MethodPost, "https://edge/v1/accounts/"+account+"/deposits", strings.NewReader("{}"))))
		if err != nil {
			return err
		}
		defer resp.Body.Close()
		if resp.StatusCode != http.StatusOK {
			return errors.New(resp.Status)
		}
		return nil
	}
}

func TestHAProxyNeverCallsAPaymentRefusedThatAGatewayHasRead(t *testing.T) {
	var read atomic.Int32
	gateway := standIn(t, http.StatusOK, func(_ http.ResponseWriter, r *http.Request) {
		if must(io.ReadAll(r.Body)); strings.Contains(r.URL.Path, "last") {
			read.Add(1)
			panic(http.ErrAbortHandler) // The gateway dies.
		}
	})
	plain, _ := startEdge(t, emptyMap(t), gateway)
	secure, _ := startEdge(t, emptyMap(t), gateway, edgeCertificate(t))
	for _, address := range []string{plain, secure} {
		for _, insists := range []bool{false, true} {
			conn, multiplexed := must(new(net.Dialer).DialContext(t.Context(), "tcp", address)), insists
			if address == secure {
				client := tls.Client(conn, &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"h2", "http/1.1"}})
				conn = must(client, client.HandshakeContext(t.Context()))
				multiplexed = insists || client.ConnectionState().NegotiatedProtocol == "h2"
			}
			pay := newPayer(t, conn, multiplexed)
			first, last := pay("first"), pay("last")
			reset, _ := errors.AsType[http2.StreamError](last)
			switch paid := read.Swap(0); {
			case !insists && (first != nil || paid != 1):
				t.Errorf("with TLS %v, the first call got %v, and the last was sent on %d times", address == secure, first, paid)
			case paid > 0 && reset.Code == http2.ErrCodeRefusedStream:
				t.Errorf("with TLS %v, a payment that was sent on got %v", address == secure, last)
			}
		}
	}
}

func TestHAProxyServesARequestThatCrossesAReload(t *testing.T) {
	address, old := startEdge(t, emptyMap(t), standIn(t, http.StatusOK, says("")))
	pay := newPayer(t, must(new(net.Dialer).DialContext(t.Context(), "tcp", address)), false)
	must(pay, pay("ann"))
	must(old, old.Process.Signal(syscall.SIGUSR1)) // As its successor does.
	time.Sleep(500 * time.Millisecond)
	if err := pay("ann"); err != nil {
		t.Error(err)
	}
}

func TestHAProxyAwaitsTheLongestHoldThatACallerMayAskFor(t *testing.T) {
	long.Processes(t)
	t.Parallel()
	address, _ := startEdge(t, emptyMap(t), standIn(t, http.StatusOK, func(_ http.ResponseWriter, r *http.Request) {
		if strings.Contains(r.URL.Path, "held") {
			time.Sleep(time.Minute)
		}
	}))
	conn := must(new(net.Dialer).DialContext(t.Context(), "tcp", address))
	pay := newPayer(t, conn, false)
	_ = conn.SetDeadline(time.Now().Add(2 * time.Minute))
	if err := pay("held"); err != nil {
		t.Error(err)
	}
}
