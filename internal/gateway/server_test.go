package gateway

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

// rawClient sends bytes that net/http would not.
type rawClient struct {
	net.Conn
	t      *testing.T
	reader *bufio.Reader
}

func (r *rig) dial(t *testing.T, text string) *rawClient {
	c := must(new(net.Dialer).DialContext(t.Context(), "tcp", r.address))
	if r.secure {
		c = tls.Client(c, &tls.Config{InsecureSkipVerify: true})
	}
	t.Cleanup(func() { c.Close() })
	return (&rawClient{c, t, bufio.NewReader(c)}).send(text)
}

func (c *rawClient) send(text string) *rawClient {
	must(io.WriteString(c, text))
	return c
}

func (c *rawClient) answer() response {
	resp, err := http.ReadResponse(c.reader, nil)
	if err != nil {
		c.t.Fatal(err)
	}
	defer resp.Body.Close()
	return response{resp, c.t, string(must(io.ReadAll(resp.Body)))}
}

// head starts a deposit whose body has the given length.
func (r *rig) head(bodyBytes int) string {
	return fmt.Sprintf("%s HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\n%s\r\nCellgate-Timeout-Ms: 60000\r\nContent-Length: %d\r\n\r\n",
		deposit, r.wallet, key, bodyBytes)
}

const healthz = "GET /healthz HTTP/1.1\r\nHost: x\r\n\r\n"

func padded(n int) string { return five + strings.Repeat(" ", n-len(five)) }

func TestUnreadableRequests(t *testing.T) {
	r := newRig(t, Options{})
	r.do(t, deposit, padded(maxBodyBytes), key).is(404)
	r.do(t, deposit, padded(smallBodyBytes+1), key, "Authorization: ").is(401)
	r.dial(t, r.head(maxBodyBytes+1)).answer().is(413, "too_large")
	r.dial(t, r.head(8*maxBodyBytes)+padded(8*maxBodyBytes)).answer().is(413, "too_large")

	r.dial(t, r.chunked()+"c\r\n"+five+"\r\n0\r\n\r\n").answer().is(404)
	r.dial(t, r.chunked()+"100001\r\n").answer().is(413, "too_large")

	r.dial(t, "GET /"+strings.Repeat("x", maxHeaderBytes)).answer().is(431, "too_large")
	r.dial(t, "nonsense\r\n\r\n").answer().is(400, "invalid_request")
	r.dial(t, strings.Replace(r.head(0), key, key+"\x01", 1)).answer().is(400, "Idempotency-Key")
}

func TestTheFormsOfHTTP(t *testing.T) {
	r := newRig(t, Options{})
	c := r.dial(t, healthz+"GET http://x/healthz?a=b HTTP/1.1\r\nHost: x\r\n\r\nGET /healthz HTTP/1.0\r\nConnection: keep-alive\r\n\r\n")
	c.answer().is(200)
	c.answer().is(200)
	if got := c.answer().is(200).Header; got.Get("Connection") != "keep-alive" || got.Get("Date") == "" {
		t.Errorf("an HTTP/1.0 client that keeps its connection got %v", got)
	}
	c.send(strings.Replace(r.head(len(five)), "Host:", "Expect: 100-continue\r\nHost:", 1))
	if got := c.answer().StatusCode; got != http.StatusContinue {
		t.Fatalf("a client that waits to send its body got %d", got)
	}
	c.send(five).answer().is(404)

	for _, last := range []string{"HEAD /healthz HTTP/1.0\r\n\r\n", "HEAD /healthz HTTP/1.1\r\nHost: x\r\nConnection: close\r\n\r\n"} {
		if got := string(must(io.ReadAll(r.dial(t, last)))); !strings.HasPrefix(got, "HTTP/1.1 200") || !strings.HasSuffix(got, "\r\n\r\n") {
			t.Errorf("%q got %q, want headers alone and then a close", last, got)
		}
	}
}

// A request may be read whole in a turn of the loop, or wait in a goroutine for any
// part of itself, or lie behind another in the gateway's buffer or in that of TLS.
func TestRequestsMayArriveInAnyPieces(t *testing.T) {
	long.Test(t)
	lender := httptest.NewTLSServer(nil)
	lender.Close()
	for name, secure := range map[string]*tls.Config{"plain": nil, "TLS": {Certificates: lender.TLS.Certificates}} {
		t.Run(name, func(t *testing.T) {
			r := newRigWith(t, Options{}, secure)
			c := r.dial(t, strings.Replace(r.head(0), deposit, "PUT /v1/accounts/ada", 1))
			c.answer().is(201)
			const deposits = 300
			var stream string
			for i := range deposits {
				body := padded(len(five) + rand.N(1<<rand.N(14)))
				request := r.head(len(body)) + body + strings.Repeat("\r\n", rand.N(2))
				if i%5 == 0 {
					request = fmt.Sprintf("%s%x\r\n%s\r\n0\r\n\r\n", r.chunked(), len(body), body)
				}
				stream += strings.Replace(request, key, fmt.Sprint(key, i), 1)
			}
			var writer sync.WaitGroup
			defer writer.Wait()
			writer.Go(func() {
				for stream != "" {
					n := min(1+rand.N(1<<rand.N(14)), len(stream))
					c.send(stream[:n])
					stream = stream[n:]
					time.Sleep(rand.N(time.Millisecond))
				}
			})
			for i := range deposits {
				c.answer().is(200, fmt.Sprintf(`"balance":%d,`, 5*(i+1)))
			}
		})
	}
}

func TestLargeRequestsShareABudget(t *testing.T) {
	r := newRig(t, Options{})
	const size = 2 * largeRequestBytes
	var stalled []*rawClient
	for range maxLargeRequests {
		stalled = append(stalled, r.dial(t, r.head(size)+padded(size-1)))
	}
	eventually(t, "the budget is spent", func() bool { return r.large.Load() == maxLargeRequests })
	r.do(t, deposit, padded(size), key).is(429, "large")
	r.do(t, deposit, five, key).is(404)

	stalled[0].send(" ").answer().is(404)
	r.do(t, deposit, padded(size), key).is(404)
	for _, c := range stalled {
		c.Close()
	}
	eventually(t, "the budget is free", func() bool { return r.large.Load() == 0 })
}

// chunked starts a deposit whose body comes in chunks.
func (r *rig) chunked() string {
	return strings.Replace(r.head(0), "Content-Length: 0", "Transfer-Encoding: chunked", 1)
}

func TestAnnouncedBodiesCountAsLarge(t *testing.T) {
	r := newRig(t, Options{})
	r.move(6, cell.Isolated, false)
	small := r.dial(t, r.chunked()+"c\r\n"+five+"\r\n0\r\n\r\n")
	r.awaitWaiting(t, 1)
	if n := r.large.Load(); n != 0 {
		t.Errorf("a small body in chunks is held as %d large requests", n)
	}
	sized, chunks := r.dial(t, r.head(maxBodyBytes)), r.dial(t, r.chunked()+"fffff\r\n")
	eventually(t, "both count", func() bool { return r.large.Load() == 2 })
	_, _ = sized.Close(), chunks.Close()
	eventually(t, "neither counts", func() bool { return r.large.Load() == 0 })
	r.move(9, cell.Open, false)
	small.answer().is(404)
}

// A proxy in front must agree with the gateway on where each request ends.
func TestABodyIsNeverTakenForARequest(t *testing.T) {
	r := newRig(t, Options{})
	const inner = "GET /v1/cells HTTP/1.1\r\nHost: x\r\n\r\n"
	sized := fmt.Sprintf("Content-Length: %d\r\n", len(inner))
	chunks := fmt.Sprintf("%x\r\n%s\r\n0\r\n\r\n", len(inner), inner)
	for _, request := range []string{
		"GET /healthz HTTP/1.1\r\nHost: x\r\n" + sized + "\r\n" + inner,
		"HEAD /healthz HTTP/1.1\r\nHost: x\r\n" + sized + "\r\n" + inner,
		"GET /healthz HTTP/1.1\r\nHost: x\r\nTransfer-Encoding: chunked\r\n\r\n" + chunks,
		"GET /healthz HTTP/1.1\r\nHost: x\r\nContent-Length: 4\r\nTransfer-Encoding: chunked\r\n\r\n" + chunks,
		"GET /healthz HTTP/1.1\r\nHost: x\r\nContent-Length: 0\r\n" + sized + "\r\n" + inner,
		"GET /healthz HTTP/1.1\r\nHost: x\r\nTransfer-Encoding: gzip\r\n\r\n" + inner,
	} {
		got := string(must(io.ReadAll(r.dial(t, request+"GET /healthz HTTP/1.0\r\n\r\n"))))
		if !strings.HasPrefix(got, "HTTP/1.1 ") || strings.Contains(got, "HTTP/1.1 401") {
			t.Errorf("%q got %q", request, got)
		}
	}
}

func TestLineEndAfterABodyStartsNoRequest(t *testing.T) {
	r := newRig(t, Options{})
	c := r.dial(t, r.head(len(five))+five+"\r\n")
	c.answer().is(404)
	r.stop()
	if rest, err := io.ReadAll(c.reader); len(rest) > 0 || err != nil {
		t.Errorf("an idle client got %q, %v", rest, err)
	}
}

func TestLastAnswerOutlastsAPipelinedRequest(t *testing.T) {
	r := newRig(t, Options{})
	r.move(6, cell.Isolated, false)
	c := r.dial(t, r.head(len(five))+five)
	r.awaitWaiting(t, 1)
	c.send(healthz)
	r.draining.Store(true)
	r.move(9, cell.Open, false)
	c.answer().is(404)
	if rest, err := io.ReadAll(c.reader); len(rest) > 0 || err != nil {
		t.Errorf("after the last answer came %q, %v; want a clean close", rest, err)
	}
}

func TestConnectionsPastTheLimitAreRefused(t *testing.T) {
	long.Test(t)
	r := newRig(t, Options{MaxConns: 1})
	first := r.dial(t, healthz)
	first.answer().is(200)
	r.dial(t, healthz).answer().is(429, "connections")
	first.send(healthz).answer().is(200)
	if r.hasRoom() {
		t.Error("it tells a balancer that it has room")
	}
	first.Close()
	eventually(t, "both are closed", func() bool { return r.clients.Conns() == 0 && r.hasRoom() })
	r.dial(t, healthz).answer().is(200)
}

func TestHeldWriteIsDroppedWhenItsCallerGoes(t *testing.T) {
	r := newRig(t, Options{})
	r.do(t, "PUT /v1/accounts/ada", "").is(201)
	r.move(6, cell.Isolated, false)
	c := r.dial(t, r.head(len(five))+five)
	r.awaitWaiting(t, 1)
	c.Close()
	r.awaitWaiting(t, 0)
	r.move(9, cell.Open, false)
	r.do(t, "GET /v1/accounts/ada", "").is(200, `"balance":0`)
}

func TestPanicRefusesOneRequest(t *testing.T) {
	r := newRig(t, Options{})
	cfg := r.live.Swap(nil)
	r.dial(t, r.head(len(five))+five).answer().is(500, "internal_error")
	r.live.Store(cfg)
	r.do(t, deposit, five, key).is(404)
}

func TestDrainingGatewayServesAndAsksClientsToLeave(t *testing.T) {
	r := newRig(t, Options{})
	r.draining.Store(true)
	r.do(t, "GET /readyz", "").is(503, "not_ready")
	if !r.do(t, "PUT /v1/accounts/ada", "").is(201).Close {
		t.Error("the answer lacks Connection: close")
	}
}

func TestShutdownFinishesHeldRequests(t *testing.T) {
	long.Test(t)
	r := newRig(t, Options{Drain: time.Millisecond})
	r.do(t, "PUT /v1/accounts/ada", "").is(201)
	idle := r.dial(t, healthz)
	idle.answer().is(200)
	r.move(6, cell.Isolated, false)
	held := r.dial(t, r.head(len(five))+five)
	r.awaitWaiting(t, 1)

	r.stop()
	if _, err := idle.reader.ReadByte(); err != io.EOF {
		t.Errorf("the idle connection gave %v, want a clean close", err)
	}
	r.move(9, cell.Open, false)
	held.answer().is(200, `"balance":5`)
	<-r.stopped
}

func withAndWithoutTLS(t *testing.T, test func(*testing.T, *rig)) {
	lender := httptest.NewTLSServer(nil)
	lender.Close()
	for name, secure := range map[string]*tls.Config{"plain": nil, "TLS": {Certificates: lender.TLS.Certificates}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, newRigWith(t, Options{}, secure))
		})
	}
}
