// Package client calls Cellgate's wallet API.
//
// It gives each write an idempotency key, and repeats a call under that key, at
// other gateways too, until it has an answer or runs out of time. So a write
// takes effect at most once, and a failover that ends within [Config.RetryFor]
// shows only as a slow call.
//
// A write that fails matches exactly one of [ErrNotApplied] and
// [ErrOutcomeUnknown]. After the second, make the same call again later, with
// [WithKey] and the key in the [Error], or settle it with [Client.Cancel].
package client

import (
	"cmp"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"time"
)

const (
	defaultRetryFor       = 30 * time.Second
	defaultAttemptTimeout = 7 * time.Second
)

// Config says how to reach a cluster.
type Config struct {
	// Gateways are base URLs, such as https://gw1.example.com:8443. Calls go to
	// each in turn, and pass over one that has just failed. List those of at least two sites.
	// In a cluster with regions a call goes to its account's home site, so list every site's.
	Gateways []string
	Token    string
	// TLS, if set, replaces the system's certificate authorities.
	TLS *tls.Config
	// Transport, if set, replaces the client's own, and TLS is not used.
	Transport http.RoundTripper
	// RetryFor is how long after its start a call may begin another attempt.
	// The default is 30 s, the time promised for a failover. A negative
	// value means one attempt only.
	RetryFor time.Duration
	// AttemptTimeout bounds one HTTP request. The default is 7 s, a little over
	// the 5 s for which a gateway holds a request through a failover.
	AttemptTimeout time.Duration
}

// Client is safe for concurrent use. Share one, so that connections are reused.
type Client struct {
	*cluster
	// pocket is set by InPocket.
	pocket *string
}

// cluster is how a Client reaches one, and what it has learnt of it.
type cluster struct {
	config    Config
	gateways  []gateway
	turn      atomic.Uint64
	geography geography
	hedges    hedgeBudget
	room      room
	events    eventSource
}

// New checks the configuration. It makes no connection.
func New(config Config) (*Client, error) {
	if len(config.Gateways) == 0 {
		return nil, errors.New("cellgate: no gateways given")
	}
	if config.Token == "" || strings.ContainsFunc(config.Token, func(r rune) bool { return r <= ' ' || r > '~' }) {
		return nil, errors.New("cellgate: the token is empty, or has a space, line end or non-ASCII character in it")
	}
	c := &Client{cluster: &cluster{config: config, gateways: make([]gateway, len(config.Gateways)), room: newRoom()}}
	for i, base := range config.Gateways {
		u, err := url.Parse(base)
		if err != nil || u.Scheme != "http" && u.Scheme != "https" || u.Host == "" || strings.ContainsAny(base, "?#") {
			return nil, fmt.Errorf("cellgate: gateway %q is not a URL like https://HOST:PORT", base)
		}
		c.gateways[i].base = strings.TrimRight(base, "/")
	}
	c.config.RetryFor = cmp.Or(config.RetryFor, defaultRetryFor)
	c.config.AttemptTimeout = cmp.Or(config.AttemptTimeout, defaultAttemptTimeout)
	if config.Transport == nil {
		c.config.Transport = NewTransport(c.config)
	}
	return c, nil
}

// Close closes idle connections. The client can still be used afterwards.
func (c *Client) Close() {
	if t, ok := c.config.Transport.(interface{ CloseIdleConnections() }); ok {
		t.CloseIdleConnections()
	}
}

// NewKey returns a random idempotency key. To survive a crash of your own
// process, store one with the job before the call, and pass it with WithKey.
func NewKey() string { return rand.Text() }
