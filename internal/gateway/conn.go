package gateway

import (
	"bufio"
	"bytes"
	"errors"
	"net"
	"sync"

	"github.com/valyala/fasthttp"

	"github.com/ferrowise/cellgate/internal/transport/eventloop"
)

// A request is large if its body may pass largeRequestBytes, and at most
// maxLargeRequests are in progress. So memory grows by kilobytes with each
// connection, not by maxBodyBytes.
const (
	largeRequestBytes = 32 << 10
	maxLargeRequests  = 128
)

var errTooManyLarge = errors.New("too many large requests are in progress")

var readers = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, maxHeaderBytes) }}

// conn is a client's connection. It has one request in progress at a time, and so
// is also that request's route.Caller.
type conn struct {
	*eventloop.Conn
	gateway *gateway
	// reader is borrowed while there is input that has not been parsed.
	reader *bufio.Reader
	// place is its place in driver.owed, counted from 1, or zero. Guarded by driver.mu.
	place int
	ids   requestIDs
	exchange
}

// Ready starts the next request, if any of it has come.
func (c *conn) Ready(inTurn bool) {
	if c.reader == nil {
		c.reader = readers.Get().(*bufio.Reader)
		c.reader.Reset(c.Conn)
	}
	_, err := c.reader.Peek(1)
	// Some clients send a line end after a body. Taken for the start of a request,
	// it would earn an idle client a timeout's answer.
	_, _ = c.reader.Discard(c.reader.Buffered() - len(bytes.TrimLeft(c.buffered(), "\r\n")))
	switch {
	case c.keepsInput():
		c.begin(inTurn)
	case err == nil || errors.Is(err, eventloop.ErrWouldBlock):
		c.Release(false)
	default:
		c.Close()
	}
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
	case !c.gateway.hasToken(&req.Header):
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

// beginLarge counts the request among the large ones, if there is room.
func (c *conn) beginLarge() bool {
	c.large = c.gateway.large.Add(1) <= maxLargeRequests
	if !c.large {
		c.gateway.large.Add(-1)
	}
	return c.large
}

func (c *conn) endLarge() {
	if c.large {
		c.large = false
		c.gateway.large.Add(-1)
	}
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
