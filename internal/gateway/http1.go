package gateway

import (
	"bufio"
	"bytes"
	"errors"
	"net"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/valyala/fasthttp"
	"golang.org/x/net/http2"

	"github.com/ferrowise/cellgate/internal/sys/prefetch"
	"github.com/ferrowise/cellgate/internal/transport/eventloop"
)

var readers = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, maxHeaderBytes) }}

// errIncomplete is no answer: the rest of the request is still to be read.
var errIncomplete = new(problem)

// answerStart is how every answer begins.
const answerStart = "HTTP/1.1 "

// plainOffer is a connection option that is repeated to whoever sends it. Proxies pass on no such
// option, so a client without TLS learns that its next hop is a gateway, and will take HTTP/2.
const plainOffer = "cellgate-h2c"

// conn is a client's connection. With HTTP/1 it carries one request at a time.
type conn struct {
	*eventloop.Conn
	// known says that its protocol is. streams is set if that is HTTP/2.
	known   bool
	streams *multiplex
	// reader is borrowed while there is input that has not been parsed.
	reader *bufio.Reader
	// parsed is borrowed while a request is read, and hasHeader says how far that is.
	parsed    *fasthttp.Request
	hasHeader bool
	// asks says that the request has the plainOffer.
	oldHTTP, asks bool
	// sentAhead is how many bytes of the answer have gone as a probe.
	sentAhead int
	// heldUp is how long its requests have been held since the caller was last looked for.
	heldUp time.Duration
	exchange
}

func newConn(g *gateway, socket *eventloop.Conn) *conn {
	c := &conn{Conn: socket}
	c.exchange = exchange{gateway: g, socket: socket, carrier: c}
	return c
}

// Ready starts the next request, if any of it has come.
func (c *conn) Ready(inTurn bool) {
	if c.streams != nil {
		c.streams.Ready(c.Conn, inTurn)
		return
	}
	if c.reader == nil {
		c.reader = readers.Get().(*bufio.Reader)
		c.reader.Reset(c.Conn)
	}
	if !c.known && !c.speaksHTTP1(inTurn) {
		return
	}
	_, err := c.reader.Peek(1)
	// Some clients send a line end after a body. Taken for the start of a request,
	// it would earn an idle client a timeout's answer.
	_, _ = c.reader.Discard(c.reader.Buffered() - len(bytes.TrimLeft(c.buffered(), "\r\n")))
	switch {
	case c.keepsInput():
		c.serve(inTurn)
	case err == nil || errors.Is(err, eventloop.ErrWouldBlock):
		c.Release(false)
	default:
		c.Close()
	}
}

// speaksHTTP1 finds a new connection's protocol. If that is not HTTP/1, or not yet clear, it has dealt with the input.
func (c *conn) speaksHTTP1(inTurn bool) bool {
	protocol, secure := c.Protocol()
	if !secure {
		const prefaceStart = "PRI "
		start, err := c.reader.Peek(len(prefaceStart))
		if string(start) == prefaceStart {
			protocol = http2.NextProtoTLS
		} else if errors.Is(err, eventloop.ErrWouldBlock) && string(start) == prefaceStart[:len(start)] {
			c.Release(false)
			return false
		}
	}
	c.known = true
	if protocol != http2.NextProtoTLS {
		return true
	}
	first := c.reader
	c.reader, c.streams = nil, newMultiplex(c.gateway, c.Conn)
	c.streams.Ready(first, inTurn)
	return false
}

func (c *conn) buffered() []byte {
	text, _ := c.reader.Peek(c.reader.Buffered())
	return text
}

// keepsInput gives back the reader, unless it holds some.
func (c *conn) keepsInput() bool {
	if c.reader.Buffered() == 0 {
		c.reader.Reset(nil)
		readers.Put(c.reader)
		c.reader = nil
	}
	return c.reader != nil
}

// serve takes a request of which something has come. Nearly always all of it has.
func (c *conn) serve(inTurn bool) {
	c.begin(time.Now())
	c.driver.readNow.Add(1)
	c.parsed, c.hasHeader, c.oldHTTP, c.asks, c.sentAhead = fasthttp.AcquireRequest(), false, false, false, 0
	c.BeginRequest(c.reader.Buffered())
	if p := c.safely(c.take); p != errIncomplete {
		c.endReading()
		c.proceed(p, inTurn)
		return
	}
	c.Go(func() {
		var p *problem
		c.Patiently(func() { p = c.safely(c.take) })
		c.reading = time.Since(c.began)
		c.endReading()
		c.proceed(p, false)
	})
}

func (c *conn) endReading() {
	c.parsed.ReleaseBody(smallBodyBytes)
	fasthttp.ReleaseRequest(c.parsed)
	c.parsed = nil
	c.keepsInput()
}

// take reads a request, and has it checked.
func (c *conn) take() *problem {
	h := &c.parsed.Header
	err := c.read()
	if errors.Is(err, eventloop.ErrWouldBlock) {
		return errIncomplete
	}
	c.head, c.last, c.oldHTTP = h.IsHead(), true, !h.IsHTTP11()
	if err != nil {
		return whyUnreadable(h.ContentLength(), err)
	}
	r := newRequest(c.gateway.api, h.RequestURI(), c.parsed.Body())
	defer r.release()
	if p := r.headers.read(h, &c.ids); p != nil {
		return p
	}
	c.last, c.asks = h.ConnectionClose(), r.headers.plainOffer
	return c.accept(r, h.Method())
}

// read sorts a request's headers. It returns a problem if a proxy in front may
// disagree about where the request ends or what its headers are, and the
// connection must then close.
func (h *headers) read(all *fasthttp.RequestHeader, ids *requestIDs) *problem {
	// A proxy routes, logs and filters by the headers that come before the body.
	if trailers := all.PeekTrailerKeys(); len(trailers) > 0 {
		return invalid("%s must be a header, and not in the trailer of a chunked body", shorten(trailers[0]))
	}
	// Only the headers as they were sent show a Transfer-Encoding of "identity",
	// which fasthttp drops. It would then take the body for the next request.
	for name, value := range all.AllInOrder() {
		if string(name) == "Transfer-Encoding" && !bytes.EqualFold(value, []byte("chunked")) {
			return invalid("Transfer-Encoding must be chunked, or absent")
		}
		h.add(name, value, ids)
	}
	return nil
}

func (c *conn) fetch() {
	prefetch.Value(c)
	c.FetchForSend()
}

// clogged is false, since a request is read only once the last answer has been taken.
func (*conn) clogged() bool { return false }

// send also lets go of the connection.
func (c *conn) send(a *answer) {
	last := c.last || c.gateway.draining.Load() || c.heldUpLong(a.status) && c.deserted()
	switch {
	case last:
		a.header("Connection", "close")
	case c.oldHTTP:
		a.header("Connection", "keep-alive")
	case c.asks:
		a.header("Connection", plainOffer)
	}
	c.Send(a.encodeHTTP1()[c.sentAhead:])
	c.progress = progress{} // An idle connection must not keep a large request alive.
	if last {
		c.Close()
	} else {
		c.Release(c.reader != nil)
	}
}

// encodeHTTP1 returns the whole answer, for one write. It is valid until release.
func (a *answer) encodeHTTP1() []byte {
	b := strconv.AppendInt(append(a.wire[:0], answerStart...), int64(a.status), 10)
	b = append(append(append(b, ' '), http.StatusText(a.status)...), "\r\n"...)
	for i := range a.headers {
		f := &a.headers[i]
		b = append(append(append(b, f.name...), ": "...), f.text...)
		if f.kind == numeric {
			b = strconv.AppendUint(b, f.number, 10)
		}
		b = append(b, "\r\n"...)
	}
	a.wire = append(append(b, "\r\n"...), a.body...)
	return a.wire
}

// read reads a whole request. If it would have to wait and may not, it returns
// eventloop.ErrWouldBlock, and can be called again. After any other error the
// connection is of no more use.
func (c *conn) read() error {
	req := c.parsed
	if !c.hasHeader {
		if !c.Patient() && !bytes.Contains(c.buffered(), []byte("\r\n\r\n")) {
			return eventloop.ErrWouldBlock
		}
		if err := req.Header.Read(c.reader); err != nil {
			return err
		}
		c.hasHeader = true
	}
	const chunked = -1
	size, limit := req.Header.ContentLength(), maxBodyBytes
	switch {
	case !c.Patient() && (size == chunked || size > c.reader.Buffered()):
		return eventloop.ErrWouldBlock
	case size != chunked && size <= smallBodyBytes:
	case !c.hasToken(req.Header.Peek("Authorization")):
		// Callers without a token may not take the room for large requests.
		limit = smallBodyBytes
	case size == chunked || size > largeRequestBytes && size <= limit:
		// The parser allocates what is announced, whether or not it comes.
		if !c.beginLarge() {
			return errTooManyLarge
		}
	}
	if req.MayContinue() && req.Header.IsHTTP11() && size <= limit {
		c.SendInterim([]byte("HTTP/1.1 100 Continue\r\n\r\n"))
	}
	const parseForms = false
	err := req.ContinueReadBody(c.reader, limit, parseForms)
	if c.large && len(req.Body()) <= largeRequestBytes {
		c.endLarge()
	}
	return err
}

// whyUnreadable never quotes err, which may quote the request, token and all.
func whyUnreadable(bodyBytes int, err error) *problem {
	_, longHeader := errors.AsType[*fasthttp.ErrSmallBuffer](err)
	netErr, fromNet := errors.AsType[net.Error](err)
	switch {
	case errors.Is(err, errTooManyLarge):
		return errOverloaded.because(errTooManyLarge.Error())
	case longHeader:
		return errLongHeader
	case fromNet && netErr.Timeout():
		return errSlow
	case !errors.Is(err, fasthttp.ErrBodyTooLarge):
		// fasthttp does not say which header is at fault, so name the one that holds callers' text.
		return invalid("the request is not valid HTTP/1.1, in which Host is required, and %s and other headers hold no control character", headerKey)
	case bodyBytes > 0 && bodyBytes <= maxBodyBytes:
		// It was too large only for a caller without a token.
		return errUnauthorized
	default:
		return errTooLarge
	}
}
