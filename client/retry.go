package client

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptrace"
	"strconv"
	"sync/atomic"
	"time"
)

const (
	firstBackoff = 50 * time.Millisecond
	maxBackoff   = 2 * time.Second
	// avoidFor is how long a gateway is passed over after a failure.
	avoidFor = 5 * time.Second
	// gatewayHold is the gateway's default for Cellgate-Timeout-Ms.
	gatewayHold = 5 * time.Second
	// maxAnswerBytes is above a full page with every character escaped.
	maxAnswerBytes = 4 << 20
)

type gateway struct {
	base   string
	failed atomic.Pointer[time.Time]
}

// pick returns the next gateway that has not just failed, or any if all have.
func (c *Client) pick() *gateway {
	n := uint64(len(c.gateways))
	for range n {
		g := &c.gateways[c.turn.Add(1)%n]
		if at := g.failed.Load(); at == nil || time.Since(*at) > avoidFor {
			return g
		}
	}
	return &c.gateways[c.turn.Add(1)%n]
}

// call is one use of the API, which may take several attempts.
type call struct {
	method, path, key string
	body              any
	// account and pathKey are the names in the path, escaped as they are there.
	account, pathKey string
	ifMatch          string
	// invalid, if set, says why the call must not be sent.
	invalid string
}

// failure is what one attempt came to. Its Unknown speaks only for that attempt.
type failure struct {
	Error
	retry      bool
	retryAfter time.Duration
}

// do makes attempts until one is answered for good, or there is no more time.
func do[T any](ctx context.Context, c *Client, w call) (answer T, err error) {
	if w.invalid != "" || ctx.Err() != nil {
		return answer, w.unsent(ctx)
	}
	giveUp := time.Now().Add(c.config.RetryFor)
	if deadline, ok := ctx.Deadline(); ok && deadline.Before(giveUp) {
		giveUp = deadline
	}
	unknown := false
	for attempts, backoff := 1, firstBackoff; ; attempts, backoff = attempts+1, min(2*backoff, maxBackoff) {
		var got T
		g := c.pick()
		f := c.attempt(ctx, g, w, &got)
		if f == nil {
			return got, nil
		}
		// A refusal speaks only for its own attempt, so doubt stays until the
		// key's recorded result ends it.
		unknown = (unknown || f.Unknown) && w.method != http.MethodGet && !f.Code.recorded()
		f.Unknown, f.Key, f.Attempts = unknown, w.key, attempts
		if f.retry && ctx.Err() == nil {
			g.failed.Store(new(time.Now()))
		}
		wait := f.retryAfter + rand.N(backoff+f.retryAfter/2)
		if !f.retry || time.Until(giveUp) < wait {
			return answer, &f.Error
		}
		select {
		case <-time.After(wait):
		case <-ctx.Done():
			f.Err = ctx.Err()
			return answer, &f.Error
		}
	}
}

func (w call) unsent(ctx context.Context) error {
	if w.invalid != "" {
		return &Error{Key: w.key, Code: ErrInvalidRequest, Detail: w.invalid}
	}
	return &Error{Key: w.key, Err: ctx.Err()}
}

// attempt sends one request, and returns nil if it has filled in answer.
func (c *Client) attempt(ctx context.Context, g *gateway, w call, answer any) *failure {
	ctx, cancel := context.WithTimeout(ctx, c.config.AttemptTimeout)
	defer cancel()
	// net/http resends by itself when a kept connection breaks. Only the count
	// of connections shows that what it returns was not the only try.
	var conns atomic.Int32
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { conns.Add(1) }})
	req, err := c.request(ctx, g, w)
	if err != nil {
		return &failure{Error: Error{Err: err}}
	}
	resp, err := c.config.Transport.RoundTrip(req)
	if err != nil {
		return connectionFailure(err, conns.Load() > 0)
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(io.LimitReader(resp.Body, maxAnswerBytes))
	if err == nil && resp.StatusCode != http.StatusOK && resp.StatusCode != http.StatusCreated {
		return refusal(resp, body, conns.Load() > 1)
	}
	if err == nil {
		err = json.Unmarshal(body, answer)
	}
	if err != nil {
		return &failure{Error: Error{Unknown: true, Status: resp.StatusCode, Err: err}, retry: true}
	}
	return nil
}

func (c *Client) request(ctx context.Context, g *gateway, w call) (*http.Request, error) {
	var body bytes.Buffer
	if w.body != nil {
		encoder := json.NewEncoder(&body)
		encoder.SetEscapeHTML(false)
		if err := encoder.Encode(w.body); err != nil {
			return nil, err
		}
	}
	req, err := http.NewRequestWithContext(ctx, w.method, g.base+w.path, &body)
	if err != nil {
		return nil, err
	}
	req.Header.Set("Authorization", "Bearer "+c.config.Token)
	if w.body != nil {
		req.Header.Set("Content-Type", "application/json")
	}
	// With the names repeated, the gateway can tell if a proxy has rewritten the path.
	for _, h := range [...][2]string{
		{"Idempotency-Key", w.key}, {"If-Match", w.ifMatch}, {"Cellgate-Account", w.account}, {"Cellgate-Key", w.pathKey},
	} {
		if h[1] != "" {
			req.Header.Set(h[0], h[1])
		}
	}
	// Have the gateway give up first: its refusal is definite, and our time-out is not.
	deadline, _ := ctx.Deadline()
	if hold := time.Until(deadline) * 4 / 5; hold < gatewayHold {
		req.Header.Set("Cellgate-Timeout-Ms", strconv.FormatInt(max(1, hold.Milliseconds()), 10))
	}
	return req, nil
}

func connectionFailure(err error, connected bool) *failure {
	op, ok := errors.AsType[*net.OpError](err)
	_, untrusted := errors.AsType[*tls.CertificateVerificationError](err)
	unsent := !connected && (untrusted || ok && op.Op == "dial")
	return &failure{Error: Error{Unknown: !unsent, Err: err}, retry: !untrusted}
}

// refusal reads an error answer. One without a code is some proxy's, and
// promises nothing about what the gateway did.
func refusal(resp *http.Response, body []byte, resent bool) *failure {
	var problem struct {
		Code   Code
		Detail string
	}
	if json.Unmarshal(body, &problem) != nil {
		problem.Code = ""
	}
	status := resp.StatusCode
	serverFault := status >= http.StatusInternalServerError
	f := &failure{
		Error: Error{Status: status, Code: problem.Code, Detail: problem.Detail},
		retry: serverFault || status == http.StatusTooManyRequests || status == http.StatusRequestTimeout,
	}
	f.Unknown = resent || f.Code == "" || serverFault && f.Code != ErrOverloaded && f.Code != ErrCellUnavailable
	if seconds, err := strconv.ParseUint(resp.Header.Get("Retry-After"), 10, 16); err == nil {
		f.retryAfter = time.Duration(seconds) * time.Second
	}
	return f
}
