package gateway

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/valyala/fasthttp"
)

// lastCall is how long a stopping gateway waits for a request on an idle
// connection, since one may be on its way.
const lastCall = 250 * time.Millisecond

// serve answers clients until ctx ends, and then until the last has its answer.
// secure is nil for plain HTTP.
func (g *gateway) serve(ctx context.Context, secure *tls.Config) error {
	stopTicking := g.driver.start()
	defer stopTicking()
	var conns sync.WaitGroup
	defer conns.Wait()
	stopping, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()

	ended := make(chan error, 1)
	conns.Go(func() {
		for {
			c, err := g.clients.accept()
			if err != nil {
				ended <- err
				return
			}
			conns.Go(func() { g.serveConn(stopping, c, secure) })
		}
	})
	select {
	case err := <-ended:
		g.draining.Store(true) // Or a busy client would keep the process alive.
		return fmt.Errorf("accept clients: %w", err)
	case <-ctx.Done():
	}

	// From here each answer says "Connection: close". A busy client thus leaves
	// of its own accord, and cannot have a request cut off by the close below.
	g.draining.Store(true)
	g.log.Info("draining", "for", g.options.Drain.String())
	time.Sleep(g.options.Drain)
	return g.clients.Close()
}

// serveConn answers a connection's requests, one at a time.
func (g *gateway) serveConn(stopping context.Context, c *conn, secure *tls.Config) {
	defer func() { _ = c.stream.Close() }()
	if c.stream = c; secure != nil && !c.handshake(stopping, secure) {
		return
	}
	c.reader = bufio.NewReaderSize(c.stream, maxHeaderBytes)
	hurry := func() {
		if c.idle.Load() {
			_ = c.SetReadDeadline(time.Now().Add(lastCall))
		}
	}
	defer context.AfterFunc(stopping, hurry)()

	// A deadline cannot be set on a closed connection, which the next transfer finds.
	_ = c.SetReadDeadline(time.Now().Add(idleTimeout))
	for {
		if c.idle.Store(true); g.draining.Load() && stopping.Err() != nil {
			hurry()
		}
		if !c.awaitRequest() {
			return
		}
		c.idle.Store(false)
		began := time.Now()
		_ = c.SetReadDeadline(began.Add(transferTimeout))
		if !g.handle(c, began) {
			return
		}
		_ = c.SetReadDeadline(began.Add(idleTimeout))
	}
}

// awaitRequest passes over line ends, which some clients send after a body. Taken
// for the start of a request, they would earn an idle client a timeout's answer.
func (c *conn) awaitRequest() bool {
	for {
		next, err := c.reader.Peek(1)
		if err != nil || next[0] != '\r' && next[0] != '\n' {
			return err == nil
		}
		_, _ = c.reader.Discard(1) // It is in the buffer.
	}
}

func (c *conn) handshake(ctx context.Context, settings *tls.Config) bool {
	secure := tls.Server(c, settings)
	c.stream = secure
	return c.SetDeadline(time.Now().Add(transferTimeout)) == nil && secure.HandshakeContext(ctx) == nil
}

// read reads a whole request. After an error the connection is of no more use.
func (g *gateway) read(c *conn, req *fasthttp.Request) error {
	if err := req.Header.Read(c.reader); err != nil {
		return err
	}
	const chunked = -1
	size, limit := req.Header.ContentLength(), maxBodyBytes
	switch {
	case size != chunked && size <= smallBodyBytes:
	case g.authorize(&req.Header, anyToken) != nil:
		// Callers without a token may not take the room for large requests.
		limit = smallBodyBytes
	case size == chunked || size > largeRequestBytes && size <= limit:
		// The parser allocates what is announced, whether or not it comes.
		if !c.beginLarge() {
			return errTooManyLarge
		}
	}
	if req.MayContinue() && req.Header.IsHTTP11() && size <= limit {
		if err := c.send(time.Now(), []byte("HTTP/1.1 100 Continue\r\n\r\n")); err != nil {
			return err
		}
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
