// Package caller speaks the wallet API over HTTP/1.1 or HTTP/2, and seldom allocates. The
// load generator shares a machine with the cluster that it measures, so every
// microsecond spent here is taken from the servers.
package caller

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/url"
	"strings"
	"time"

	"golang.org/x/net/http2"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

const (
	// DialTimeout bounds a connect and its handshake together.
	DialTimeout = 3 * time.Second
	// maxIdle is below the time for which gateways and proxies keep an idle
	// connection, so a request is not sent on one that the peer has closed.
	maxIdle = 20 * time.Second
)

// Endpoint is a gateway, ready to be dialled.
type Endpoint struct {
	address string
	regions cell.Regions
	// tls2 is tls for HTTP/2. Both are nil for plain HTTP.
	tls, tls2                   *tls.Config
	scheme, host, authorization string
	// preamble follows each request's path in HTTP/1.1.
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
	e := &Endpoint{scheme: u.Scheme, host: u.Host, authorization: "Bearer " + token}
	e.preamble = " HTTP/1.1\r\nHost: " + e.host + "\r\nAuthorization: " + e.authorization + "\r\n"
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
		e.tls.ClientSessionCache = tls.NewLRUClientSessionCache(1)
		e.tls2 = e.tls.Clone()
		e.tls.NextProtos, e.tls2.NextProtos = nil, []string{http2.NextProtoTLS}
	}
	return e, nil
}

// dial returns a socket, and the stream to speak HTTP on: the same, or TLS over it.
// Unless steps is nil, a handshake takes one from it before each stretch of computing.
func (e *Endpoint) dial(ctx context.Context, config *tls.Config, steps <-chan struct{}) (*socket, net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, DialTimeout)
	defer cancel()
	tcp, err := (&net.Dialer{KeepAlive: -1, Control: tune}).DialContext(ctx, "tcp", e.address)
	if err != nil {
		return nil, nil, err
	}
	s := &socket{Conn: tcp, fd: attached}
	if config == nil {
		return s, s, nil
	}
	secure := tls.Client(s, config)
	if steps != nil {
		s.pause = func() {
			select {
			case <-steps:
			case <-ctx.Done(): // The handshake then fails.
			}
		}
		s.pause()
	}
	if err := secure.HandshakeContext(ctx); err != nil {
		return nil, nil, errors.Join(err, s.Close())
	}
	s.pause = nil
	return s, secure, nil
}
