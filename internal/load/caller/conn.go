// Package caller speaks the wallet API over HTTP/1.1 without allocating. The
// load generator shares a machine with the cluster that it measures, so every
// microsecond spent here is taken from the servers.
package caller

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http/httputil"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/ferrowise/cellgate/internal/rawio"
)

const (
	dialTimeout  = 3 * time.Second
	maxBodyBytes = 8 << 20
	maxHeaders   = 100
	// maxHandshakes bounds those in progress to one gateway. Thousands at once
	// would share the generator's core, and all run out of time together.
	maxHandshakes = 32
	// maxIdle is below the time for which gateways and proxies keep an idle
	// connection, so a request is not sent on one that the peer has closed.
	maxIdle = 20 * time.Second
)

// ErrUnsent means that no byte of the request left, so it cannot take effect.
var ErrUnsent = errors.New("cannot connect")

var (
	errMalformed = errors.New("malformed HTTP answer")
	errNoTurn    = errors.New("too many handshakes are in progress")
)

// Endpoint is a gateway, ready to be dialled.
type Endpoint struct {
	address string
	tls     *tls.Config
	// handshakes has an item for each that is in progress.
	handshakes chan struct{}
	// preamble follows each request's path.
	preamble string
}

// NewEndpoint checks a gateway's URL. A nil config trusts the system's roots.
func NewEndpoint(rawURL, token string, config *tls.Config) (*Endpoint, error) {
	u, err := url.Parse(rawURL)
	if err != nil || u.Hostname() == "" || u.Scheme != "http" && u.Scheme != "https" || strings.Trim(u.Path, "/") != "" {
		return nil, fmt.Errorf("gateway %q is not of the form http[s]://HOST:PORT", rawURL)
	}
	if strings.ContainsAny(token, "\r\n") {
		return nil, errors.New("the token has a line break")
	}
	e := &Endpoint{preamble: " HTTP/1.1\r\nHost: " + u.Host + "\r\nAuthorization: Bearer " + token + "\r\n"}
	port := u.Port()
	if port == "" {
		port = u.Scheme
	}
	e.address = net.JoinHostPort(u.Hostname(), port)
	if u.Scheme == "https" {
		e.tls = &tls.Config{MinVersion: tls.VersionTLS12}
		if config != nil {
			e.tls = config.Clone()
		}
		e.tls.ServerName = cmp.Or(e.tls.ServerName, u.Hostname())
		e.handshakes = make(chan struct{}, maxHandshakes)
		e.tls.ClientSessionCache = tls.NewLRUClientSessionCache(1)
	}
	return e, nil
}

func (e *Endpoint) dial(ctx context.Context) (net.Conn, error) {
	if e.tls != nil {
		select {
		case e.handshakes <- struct{}{}:
			defer func() { <-e.handshakes }()
		case <-time.After(dialTimeout):
			return nil, errNoTurn
		case <-ctx.Done():
			return nil, errNoTurn
		}
	}
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	tcp, err := (&net.Dialer{KeepAlive: -1}).DialContext(ctx, "tcp", e.address)
	if err != nil {
		return nil, err
	}
	conn := rawio.Wrap(tcp.(*net.TCPConn))
	if e.tls == nil {
		return conn, nil
	}
	secure := tls.Client(conn, e.tls)
	if err := secure.HandshakeContext(ctx); err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return secure, nil
}

// Response is an HTTP answer. Its slices are valid until the next request.
type Response struct {
	Status int
	// Cell is -1 if the header is absent.
	Cell       int
	Epoch      uint64
	Site       []byte
	Replayed   bool
	RetryAfter time.Duration
	Body       []byte
}

// Conn is one keep-alive connection, dialled when needed. It serves one
// goroutine at a time.
type Conn struct {
	to       *Endpoint
	timeout  time.Duration
	conn     net.Conn
	in       *bufio.Reader
	out      []byte
	lastUsed time.Time
	response Response
}

// Conn returns a connection on which each request may take up to timeout.
func (e *Endpoint) Conn(timeout time.Duration) *Conn { return &Conn{to: e, timeout: timeout} }

// Dial connects, unless there is a connection that is fit to use.
func (c *Conn) Dial(ctx context.Context) (err error) {
	if c.conn != nil && time.Since(c.lastUsed) < maxIdle {
		return nil
	}
	c.Close()
	if c.conn, err = c.to.dial(ctx); err != nil {
		return fmt.Errorf("%w: %w", ErrUnsent, err)
	}
	c.in, c.lastUsed = bufio.NewReader(c.conn), time.Now()
	return nil
}

// Close drops the connection. The next request dials again.
func (c *Conn) Close() {
	if c.conn != nil {
		_ = c.conn.Close() // Nothing is waiting to be written.
		c.conn = nil
	}
}

// exchange sends c.out and reads the answer. It never resends: the record must
// show every request that may have taken effect.
func (c *Conn) exchange(ctx context.Context) (*Response, error) {
	if err := c.Dial(ctx); err != nil {
		return nil, err
	}
	c.lastUsed = time.Now()
	keep := false
	err := c.conn.SetDeadline(c.lastUsed.Add(c.timeout))
	if err == nil {
		_, err = c.conn.Write(c.out)
	}
	if err == nil {
		keep, err = c.response.read(c.in)
	}
	if err != nil || !keep {
		c.Close()
	}
	return &c.response, err
}

// framing is what the headers say about the body and the connection.
type framing struct {
	length         int
	chunked, close bool
}

func (r *Response) read(in *bufio.Reader) (keep bool, err error) {
	*r = Response{Cell: -1, Site: r.Site[:0], Body: r.Body[:0]}
	line, err := in.ReadSlice('\n')
	if err != nil {
		return false, err
	}
	if len(line) < len("HTTP/1.1 200") || !bytes.HasPrefix(line, []byte("HTTP/1.")) {
		return false, errMalformed
	}
	r.Status = number(line[9:12])
	var f framing
	if err := r.readHeaders(in, &f); err != nil {
		return false, err
	}
	if f.chunked {
		if r.Body, err = io.ReadAll(io.LimitReader(httputil.NewChunkedReader(in), maxBodyBytes)); err != nil {
			return false, err
		}
		return !f.close, r.readHeaders(in, &f)
	}
	if f.length < 0 || f.length > maxBodyBytes {
		return false, errMalformed
	}
	r.Body = slices.Grow(r.Body, f.length)[:f.length]
	_, err = io.ReadFull(in, r.Body)
	return !f.close, err
}

func (r *Response) readHeaders(in *bufio.Reader, f *framing) error {
	for range maxHeaders {
		line, err := in.ReadSlice('\n')
		if err != nil {
			return err
		}
		name, value, isHeader := bytes.Cut(line, []byte(":"))
		if !isHeader {
			return nil
		}
		for i := range name {
			name[i] |= 'a' - 'A'
		}
		r.header(name, bytes.TrimSpace(value), f)
	}
	return errMalformed
}

func (r *Response) header(name, value []byte, f *framing) {
	switch string(name) {
	case "content-length":
		f.length = number(value)
	case "transfer-encoding":
		f.chunked = true
	case "connection":
		f.close = bytes.EqualFold(value, []byte("close"))
	case "cellgate-cell":
		r.Cell = number(value)
	case "cellgate-epoch":
		r.Epoch = uint64(max(0, number(value)))
	case "cellgate-site":
		r.Site = append(r.Site[:0], value...)
	case "idempotent-replayed":
		r.Replayed = string(value) == "true"
	case "retry-after":
		r.RetryAfter = time.Duration(max(0, number(value))) * time.Second
	}
}

// number returns -1 for anything but an integer.
func number(digits []byte) int {
	n, err := strconv.Atoi(string(digits))
	if err != nil {
		return -1
	}
	return n
}
