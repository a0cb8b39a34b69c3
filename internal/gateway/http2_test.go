package gateway

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"net"
	"path/filepath"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/long"
	"github.com/ferrowise/cellgate/internal/transport/h2"
)

// overHTTP2 begins the name of each test whose rig.do speaks HTTP/2.
const overHTTP2 = "TestHTTP2"

func TestHTTP2KeepsEveryRuleOfTheAPI(t *testing.T) {
	long.Test(t)
	for _, test := range []func(*testing.T){
		TestWallet, TestAwkwardIDsAreDistinct, TestInvalidRequestsNameTheirFault, TestUnknownRoutes, TestTokens, TestImport, TestRefusals,
		TestEqualHeldWritesGiveOneResultAndReplays, TestNothingThatAnApplicationReturnsStopsTheGateway, TestANamedTokenDoesOnlyWhatItsScopesAllow,
		TestATokenIsHeldToItsRate, TestNoRequestWaitsForEverForAStoreThatGivesNoPermits,
		TestAProvisionalAnswerWaitsAndThenGivesTheCommandsResultWhateverHappens, TestAnApplicationsHeaderCannotSplitAnAnswerOrReplaceTheGateways,
		TestACommandMayNeedAFurtherScope, TestNoAnswerMayBeCached, TestTheLargestTracingHeadersAreTaken, TestAKeyMeansTheSameInAHeaderAndInAPath,
		TestAnIDMeansTheSameInAPathAndInABody, TestHoldsStatusesAndStatements, TestNoPartOfARequestIsIgnored, TestWhatClientsAndProxiesAddIsAccepted,
		TestRepeatedNamesCatchARewrittenPath, TestIfMatch, TestKeyLookupAndCancel, TestPanicRefusesOneRequest, TestUnreadableRequests,
		TestEachPaymentIsMadeOnceWhileLoopsStartAndStop,
	} {
		name := runtime.FuncForPC(reflect.ValueOf(test).Pointer()).Name()
		t.Run(filepath.Ext(name)[1:], test)
	}
}

func TestEachStreamIsAnsweredAsSoonAsItCanBe(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, r *rig) {
		c := r.dialHTTP2(t)
		c.wants(c.open("PUT /v1/accounts/ada", true), "201")
		r.move(6, cell.Isolated, false)
		held, slow := c.pay(time.Minute), c.open(deposit, false, "idempotency-key:  slow\t", "expect: 100-continue")
		c.wants(c.open("GET /healthz", true), "200")
		r.move(9, cell.Open, false)
		c.wants(held, `200 {"version":1`)
		c.wants(c.body(slow, true, five), `100 200 {"version":2,"kind":"deposit","amount":5,"balance":10,"key":"slow"`)
	})
}

func TestFramesMayArriveInAnyPieces(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, r *rig) {
		c := r.dialHTTP2(t)
		for i := range 100 {
			id := c.open(deposit, false, fmt.Sprint("idempotency-key: ", i), "baggage: "+strings.Repeat("~", rand.N(15000)))
			c.body(id, true, padded(len(five)+rand.N(1<<rand.N(16))))
		}
		for range 3 {
			must(c.Write(c.out.Next(1)))
			time.Sleep(5 * time.Millisecond)
		}
		for c.out.Len() > 0 {
			must(c.Write(c.out.Next(1 + rand.N(1<<rand.N(14)))))
		}
		for id := uint32(1); id <= c.last; id += 2 {
			c.wants(id, "404")
		}
	})
}

func TestAllStreamsMayBeResetAtOnceAndNoneIsThenRun(t *testing.T) {
	r := newRig(t, Options{})
	c := r.dialHTTP2(t)
	c.wants(c.open("PUT /v1/accounts/ada", true), "201")
	c.reset(c.pay(time.Minute))
	c.sync()
	r.move(6, cell.Isolated, false)
	first := c.last + 2
	for i := range h2.MaxStreams {
		c.pay(time.Minute)
		if i%(crowd/2) == 0 {
			c.sync() // On a slow machine, one burst could queue for long enough to be refused.
		}
	}
	c.wants(c.pay(time.Minute), "REFUSED_STREAM")
	r.awaitWaiting(t, h2.MaxStreams)
	for id := first; id < c.last; id += 2 {
		c.reset(id)
	}
	stays := c.pay(time.Minute)
	c.sync()
	r.awaitWaiting(t, 1)
	r.move(9, cell.Open, false)
	c.wants(stays, `200 {"version":1`)
	r.do(t, "GET /v1/accounts/ada", "").is(200, `"balance":5`)
}

func TestAClosedConnectionIsACallerWhoHungUp(t *testing.T) {
	r := newRig(t, Options{})
	r.move(6, cell.Isolated, false)
	c := r.dialHTTP2(t)
	c.pay(time.Minute)
	c.body(c.open(deposit, false), false, padded(2*largeRequestBytes))
	c.sync()
	r.awaitWaiting(t, 1)
	c.Close()
	r.awaitWaiting(t, 0)
	eventually(t, "nothing is kept", func() bool { return r.clients.Conns() == 0 && r.large.Load() == 0 && r.multiplexed.Load() == 0 })
}

func TestABadStreamEndsAlone(t *testing.T) {
	r := newRig(t, Options{})
	c := r.dialHTTP2(t)
	for header, want := range map[string]string{
		"Idempotency-Key: k":         "PROTOCOL_ERROR",
		"transfer-encoding: chunked": "PROTOCOL_ERROR",
		":path: /healthz":            "PROTOCOL_ERROR",
		"content-length: 11":         "PROTOCOL_ERROR",
		"content-length: 13":         "PROTOCOL_ERROR",
		"content-length: +12":        "PROTOCOL_ERROR",
		"content-length: 1048577":    "413",
		"x-request-id: a\r\nb: c":    "400",
		"idempotency-key: again":     "400",
		"content-length: 12":         "404",

		"baggage: " + strings.Repeat("x", maxHeaderBytes): "431",
	} {
		c.wants(c.body(c.open(deposit, false, "idempotency-key: k", header), true, five), want)
	}
	c.wants(c.open("GET /healthz\x00", true), "400")
	c.wants(c.open("GET http://x/healthz", true), "PROTOCOL_ERROR")
	c.wants(c.open("GET /healthz", true, slices.Repeat([]string{"bomb: " + strings.Repeat("x", 3000)}, 5000)...), "431")
	c.fields(c.body(c.open(deposit, false), false, five), true, "idempotency-key: k")
	c.wants(c.last, "400")
	c.wants(c.body(c.open(deposit, false), true, padded(maxBodyBytes+1)), "413")
	if n := r.writesRun(); n != 1 {
		t.Errorf("%d writes were run", n)
	}
}

func TestABreachOfTheProtocolEndsTheConnectionAndSaysWhy(t *testing.T) {
	r := newRig(t, Options{})
	for want, breach := range map[string]func(*framed){
		"ENHANCE_YOUR_CALM 0": func(c *framed) {
			_ = c.WriteHeaders(http2.HeadersFrameParam{StreamID: 1})
			for range 15_000 {
				_ = c.WriteContinuation(1, false, nil)
			}
		},
		"COMPRESSION_ERROR 0": func(c *framed) {
			_ = c.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: []byte{0xfe}, EndHeaders: true})
		},
		"FRAME_SIZE_ERROR 1":   func(c *framed) { _ = c.WriteData(c.open(deposit, false), true, make([]byte, 1<<14+1)) },
		"FLOW_CONTROL_ERROR 0": func(c *framed) { _ = c.WriteWindowUpdate(0, math.MaxInt32) },
		"PROTOCOL_ERROR 0":     func(c *framed) { c.reset(7) },
		"PROTOCOL_ERROR 5":     func(c *framed) { c.last = 3; c.open(deposit, false); c.last = 1; c.pay(time.Second) },
	} {
		c := r.dialHTTP2(t)
		breach(c)
		c.ends(want)
	}
}

// curl drops an answer that a reset follows.
func TestARequestThatIsRefusedEarlyMayBeFinished(t *testing.T) {
	c := newRig(t, Options{}).dialHTTP2(t)
	id := c.open(deposit, false, "content-length: 3000000")
	answer := c.wants(id, "413")
	c.body(id, true, padded(3_000_000))
	if got := c.sync().got[id]; got != answer {
		t.Errorf("got %s", got)
	}
}

func TestLargeStreamsShareTheBudget(t *testing.T) {
	r := newRig(t, Options{})
	c := r.dialHTTP2(t)
	for range maxLargeRequests + 1 {
		c.body(c.open(deposit, false, "idempotency-key: k"), false, padded(largeRequestBytes+1))
	}
	c.wants(c.last, "429")
	c.wants(c.body(1, true, ""), "404")
	c.wants(c.body(c.open(deposit, false, "idempotency-key: k"), true, padded(maxBodyBytes)), "404")
}

func TestAnswersKeepWithinTheCallersWindows(t *testing.T) {
	r := newRig(t, Options{})
	want := "200 " + r.do(t, "GET /v1/cells", "").body
	c := r.dialHTTP2(t, http2.Setting{ID: http2.SettingInitialWindowSize, Val: 10}, http2.Setting{ID: http2.SettingHeaderTableSize})
	c.ReadMetaHeaders = hpack.NewDecoder(0, nil)
	const streams = 8
	for range streams {
		c.open("GET /v1/cells", true)
	}
	has := func(bytes int) {
		t.Helper()
		c.sync()
		if got := len(strings.Join(slices.Collect(maps.Values(c.got)), "")) - streams*len("200 "); got != bytes {
			t.Fatalf("%d bytes have come, want %d", got, bytes)
		}
	}
	c.sync()
	has(streams * 10)
	_ = c.WriteWindowUpdate(3, 7)
	c.sync()
	has(streams*10 + 7)
	_ = c.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1 << 20})
	c.sync()
	has(math.MaxUint16)
	_ = c.WriteWindowUpdate(0, 1<<20)
	for id := uint32(1); id <= c.last; id += 2 {
		c.wants(id, want)
	}
}

func TestUnreadAnswersAreBounded(t *testing.T) {
	r := newRig(t, Options{})
	c := r.dialHTTP2(t)
	for range maxUnreadBytes/len(r.do(t, "GET /v1/cells", "").body) + 20 {
		c.open("GET /v1/cells", true)
	}
	refused := c.last
	payment := c.pay(time.Minute)
	c.sync()
	_ = c.WriteWindowUpdate(0, 1<<30)
	c.wants(1, "200")
	c.wants(refused, "429")
	c.wants(payment, "404")
	c.wants(c.open("GET /v1/cells", true), "200")
}

func TestSlowStreamsAreEnded(t *testing.T) {
	long.Test(t)
	t.Parallel()
	r := newRig(t, Options{})
	deaf := r.dialHTTP2(t)
	_ = deaf.WriteWindowUpdate(0, 1<<30)
	for range 400 {
		deaf.open("GET /v1/cells", true)
	}
	deaf.flush()
	c := r.dialHTTP2(t, http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1000})
	unread, unsent := c.open("GET /v1/cells", true), c.open(deposit, false)
	c.wants(unsent, "408")
	if got := c.wants(unread, "200"); !strings.HasSuffix(got, "CANCEL") {
		t.Errorf("an answer that was never taken ended with %q", got)
	}
	eventually(t, "the caller who does not read is closed", func() bool { return r.clients.Conns() == 1 })
}

func TestHeadersCountInARequestsTimeToArrive(t *testing.T) {
	long.Test(t)
	t.Parallel()
	r := newRig(t, Options{})
	torn, continued, slow := r.dialHTTP2(t).sync(), r.dialHTTP2(t).sync(), r.dialHTTP2(t).sync()
	torn.pay(time.Minute)
	must(torn.Write(torn.out.Next(20)))
	torn.out.Reset()
	_ = continued.WriteHeaders(http2.HeadersFrameParam{StreamID: 1})
	continued.flush()
	id := slow.open(deposit, false, "idempotency-key: k")
	must(slow.Write(slow.out.Next(20)))
	time.Sleep(transferTimeout * 6 / 10)
	slow.flush()
	time.Sleep(transferTimeout * 6 / 10)
	slow.wants(slow.body(id, true, five), "408")
	torn.ends("NO_ERROR 0")
	continued.ends("NO_ERROR 0")
}

// Java's client fails every stream that it has open when any GOAWAY comes.
func TestADrainingGatewayLeavesCallersTimeToGoBeforeAnyGoAway(t *testing.T) {
	long.Test(t)
	t.Parallel()
	r := newRig(t, Options{Drain: 5 * time.Second})
	c := r.dialHTTP2(t).sync()
	r.stop()
	eventually(t, "it drains", r.draining.Load)
	c.wants(c.open("GET /readyz", true), "503")
	c.wants(c.pay(time.Minute), "404")
	if c.sync().goAways != nil {
		t.Errorf("it sent %q as the drain began", c.goAways)
	}
	c.ends("NO_ERROR 2147483647, NO_ERROR 3")
}

func TestAnIdleConnectionIsToldBeforeItIsClosed(t *testing.T) {
	long.Test(t)
	const idle = 200 * time.Millisecond
	r := newRig(t, Options{Idle: idle})
	r.move(6, cell.Isolated, false)
	c, old := r.dialHTTP2(t), r.dial(t, healthz)
	held := c.pay(4 * idle)
	c.wants(held, "503")
	if c.goAways != nil {
		t.Errorf("a connection with a request was sent %q", c.goAways)
	}
	c.ends("NO_ERROR 2147483647, NO_ERROR 1")
	must(io.ReadAll(old))
}

func TestShutdownServesTheStreamsThatWereOnTheirWay(t *testing.T) {
	long.Test(t)
	r := newRig(t, Options{Drain: time.Millisecond})
	r.move(6, cell.Isolated, false)
	c, mute := r.dialHTTP2(t), r.dialHTTP2(t).sync()
	held := c.pay(time.Minute)
	c.sync()
	r.stop()
	for c.goAways == nil {
		c.next()
	}
	crossing := c.pay(time.Minute)
	for len(c.goAways) == 1 {
		c.next()
	}
	c.pay(time.Minute)
	c.sync()
	r.move(9, cell.Open, false)
	c.wants(held, "404")
	c.wants(crossing, "404")
	c.ends("NO_ERROR 2147483647, NO_ERROR 3")
	mute.mute = true
	mute.ends("NO_ERROR 2147483647, NO_ERROR 0")
	<-r.stopped
	if n := r.writesRun(); n != 2 {
		t.Errorf("%d writes were run", n)
	}
}

// FuzzHTTP2 checks that any frames are answered in sound ones, cause no panic, and leave nothing behind.
func FuzzHTTP2(f *testing.F) {
	r := newRig(f, Options{})
	// The real token differs in each process. This one is sent as it is, since its Huffman code would be longer.
	token := strings.Repeat("~", len(r.wallet))
	for _, seed := range []func(*framed){
		func(c *framed) { c.pay(time.Second); c.reset(c.pay(time.Second)); c.open("HEAD /v1/cells", true) },
		func(c *framed) {
			c.fields(c.body(c.open(deposit, false, "expect: 100-continue"), false, five), true, "a: b")
		},
		func(c *framed) { c.body(c.open("PUT /v1/accounts/%2F", false, "content-length: 2"), true, "{}") },
		func(c *framed) {
			_ = c.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 9}, http2.Setting{ID: http2.SettingHeaderTableSize})
			_, _ = c.WriteWindowUpdate(c.open("GET /v1/cells", true), 9), c.WritePing(true, [8]byte{})
			_, _ = c.WriteDataPadded(c.open(deposit, false), true, []byte(five), make([]byte, 3)), c.WriteGoAway(0, 0, nil)
			_, _ = c.WriteHeaders(http2.HeadersFrameParam{StreamID: 9, PadLength: 2}), c.WriteContinuation(9, true, []byte{0x82, 0x84, 0x86})
		},
	} {
		c := newFramed(f, &rig{wallet: token}, nil)
		seed(c)
		f.Add(c.out.Bytes())
	}
	f.Fuzz(func(t *testing.T, frames []byte) {
		c := r.dialHTTP2(t)
		c.mute = true
		c.out.Write(bytes.ReplaceAll(frames, []byte(token), []byte(r.wallet)))
		c.flush().next()
		_ = c.Conn.(*net.TCPConn).CloseWrite()
		for c.next() != nil {
			continue
		}
		c.Close()
		eventually(t, "nothing is kept", func() bool { return r.large.Load() == 0 && r.multiplexed.Load() == 0 })
		if lines := r.logged.with("caused a panic"); len(lines) > 0 {
			t.Fatal(lines)
		}
	})
}
