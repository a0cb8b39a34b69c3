package client

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/ferrowise/cellgate/internal/transport/dial"
)

const (
	// gatewayHold is the gateway's default for Cellgate-Timeout-Ms.
	gatewayHold = 5 * time.Second
	// maxAnswerBytes is above a full page of events, or of entries with every character escaped.
	maxAnswerBytes = 8 << 20
)

// failure is what one attempt came to. Its Unknown speaks only for that attempt.
type failure struct {
	Error
	retry      bool
	retryAfter time.Duration
	// ofGateway says that the fault is the gateway's or its site's, and not a cell's.
	ofGateway bool
}

// attempt sends one request, and returns nil if it has filled in answer.
func (c *Client) attempt(ctx context.Context, g *gateway, w call, answer any) *failure {
	ctx, cancel := context.WithTimeout(ctx, c.config.AttemptTimeout)
	defer cancel()
	// net/http resends by itself when a kept connection breaks. Only the count
	// of connections shows that what it returns was not the only try.
	var conns atomic.Int32
	ctx = dial.OnConn(ctx, func(httptrace.GotConnInfo) { conns.Add(1) })
	req, err := c.request(ctx, g, w)
	if err != nil {
		return &failure{Error: Error{Err: err}}
	}
	resp, err := c.config.Transport.RoundTrip(req)
	if err != nil {
		return connectionFailure(withoutCause(ctx, err), conns.Load() > 0)
	}
	defer resp.Body.Close()
	g.learnSite(resp.Header.Get("Cellgate-Gateway-Site"))
	c.geography.learn(resp.Header)
	body, err := io.ReadAll(io.LimitReader(resp.Body, maxAnswerBytes))
	if err == nil && resp.StatusCode != http.StatusOK && resp.StatusCode != http.StatusCreated {
		return refusal(resp, body, conns.Load() > 1)
	}
	if err == nil {
		err = json.Unmarshal(body, answer)
	}
	if err != nil {
		return &failure{Error: Error{Unknown: true, Status: resp.StatusCode, Err: withoutCause(ctx, err)}, retry: true, ofGateway: true}
	}
	if a, ok := answer.(*awaited); ok {
		a.readHeader(resp.Header)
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
	if w.wait {
		req.Header.Set("Cellgate-Wait", "settled")
	}
	// With the names repeated, the gateway can tell if a proxy has rewritten the path.
	for _, h := range [...][2]string{
		{"Idempotency-Key", w.key}, {"If-Match", w.ifMatch}, {"Cellgate-Account", w.account}, {"Cellgate-Key", w.pathKey},
	} {
		if h[1] != "" {
			req.Header.Set(h[0], strings.Trim(h[1], " \t")) // HTTP/2 forbids them there, and net/http trims only in HTTP/1.
		}
	}
	if strings.Contains(w.key, "?") { // The gateway would take it for a character that an HTTP client has replaced.
		req.Header.Set("Cellgate-Idempotency-Key", escape(w.key))
	}
	// Have the gateway give up first: its refusal is definite, and our time-out is not.
	deadline, _ := ctx.Deadline()
	if hold := time.Until(deadline) * 4 / 5; hold < gatewayHold {
		req.Header.Set("Cellgate-Timeout-Ms", strconv.FormatInt(max(1, hold.Milliseconds()), 10))
	}
	return req, nil
}

// withoutCause puts a context's error in the place of its cause, which net/http returns. The cause
// may be another call's Error, as in an errgroup, and this call would then match that one's outcome.
func withoutCause(ctx context.Context, err error) error {
	if ctx.Err() != nil && errors.Is(err, context.Cause(ctx)) {
		return ctx.Err()
	}
	return err
}

func connectionFailure(err error, connected bool) *failure {
	op, ok := errors.AsType[*net.OpError](err)
	_, untrusted := errors.AsType[*tls.CertificateVerificationError](err)
	unsent := !connected && (untrusted || ok && op.Op == "dial")
	return &failure{Error: Error{Unknown: !unsent, Err: err}, retry: !untrusted, ofGateway: true}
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
	// A quarantined request was not applied, and fares no better until an operator has acted.
	serverFault := status >= http.StatusInternalServerError && problem.Code != ErrQuarantined
	f := &failure{
		Error: Error{Status: status, Code: problem.Code, Detail: problem.Detail},
		retry: serverFault || status == http.StatusTooManyRequests || status == http.StatusRequestTimeout,
	}
	f.Unknown = resent || f.Code == "" || serverFault && f.Code != ErrOverloaded && f.Code != ErrCellUnavailable && f.Code != ErrHistoryUnavailable
	if f.Code == ErrCursorWithdrawn {
		f.withdrawal = new(Withdrawal)
		_ = json.Unmarshal(body, f.withdrawal) // The code was read from it.
	}
	unready := resp.Header.Get("Cellgate-Ready") == "false"
	f.ofGateway = unready || f.retry && f.Code == "" && status != http.StatusTooManyRequests
	// An unready gateway's Retry-After is for those who have nowhere else to go.
	if seconds, err := strconv.ParseUint(resp.Header.Get("Retry-After"), 10, 16); err == nil && !unready {
		f.retryAfter = time.Duration(seconds) * time.Second
	}
	return f
}
