package load

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptrace"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/ferrowise/cellgate/client"
	"github.com/ferrowise/cellgate/internal/tools/commerce"
)

const maxIdleWebConns = 1024

// Web sends the requests of the commerce workload, which are too varied for package caller.
type Web struct {
	token     string
	transport *http.Transport
}

// NewWeb returns a sender with the target's token and authorities.
func NewWeb(t Target, http2 bool) *Web {
	var protocols http.Protocols
	protocols.SetHTTP1(!http2)
	protocols.SetHTTP2(http2)
	protocols.SetUnencryptedHTTP2(http2)
	return &Web{t.Token, &http.Transport{
		Protocols: &protocols, HTTP2: &http.HTTP2Config{SendPingTimeout: answerTimeout / 2, PingTimeout: answerTimeout / 2},
		TLSClientConfig: t.TLS.Clone(), TLSHandshakeTimeout: answerTimeout, MaxIdleConnsPerHost: maxIdleWebConns, IdleConnTimeout: maxIdle,
	}}
}

// Close closes the idle connections.
func (w *Web) Close() { w.transport.CloseIdleConnections() }

// Send makes one attempt at a gateway, and also returns the site that served it.
func (w *Web) Send(ctx context.Context, gatewayURL string, r *commerce.Request) (answer commerce.Answer, site string) {
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	var conns atomic.Int32
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { conns.Add(1) }})
	m := r.Message()
	request, err := http.NewRequestWithContext(ctx, m.Method, strings.TrimRight(gatewayURL, "/")+r.Target(m), bytes.NewReader(m.Body))
	if err != nil {
		return commerce.Answer{Unsent: true}, ""
	}
	request.Header = m.Header
	request.Header.Set("Authorization", "Bearer "+w.token)
	response, err := w.transport.RoundTrip(request)
	if err != nil {
		return commerce.Answer{Unsent: conns.Load() == 0}, ""
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	// net/http resends when a kept connection breaks, and the answer then says nothing of the first try.
	if err != nil || conns.Load() > 1 {
		return commerce.Answer{}, ""
	}
	answer = commerce.Answer{Status: response.StatusCode, Transfer: client.Status(response.Header.Get("Cellgate-Transfer"))}
	answer.Epoch, _ = strconv.ParseUint(response.Header.Get("Cellgate-Epoch"), 10, 64) // Only a store's answer has one.
	if answer.OK() {
		answer.Text = string(body)
	} else {
		_ = json.Unmarshal(body, &struct{ Code *client.Code }{&answer.Code}) // The judge objects to an error with no code.
	}
	return answer, response.Header.Get("Cellgate-Site")
}
