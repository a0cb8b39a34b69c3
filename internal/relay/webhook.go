package relay

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	webhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"
)

const (
	// postTimeout is within what Standard Webhooks recommends.
	postTimeout = 15 * time.Second
	// An HTTP/2 connection gets a ping after pingAfter of silence, and is closed after pingTimeout more. A post that
	// times out ends only its stream, so each further try would use a connection that a firewall has dropped.
	pingAfter, pingTimeout = 10 * time.Second, 5 * time.Second
	// maxAnswerBytes is read of an answer, so that its connection can be used again.
	maxAnswerBytes = 64 << 10
	// leastSecret is the length in base 64 of the 24 bytes that Standard Webhooks asks for.
	leastSecret = 32
)

// Webhook posts each event by itself, signed as Standard Webhooks lays down.
type Webhook struct {
	url        string
	signers    []*webhooks.Webhook
	parallel   int
	client     *http.Client
	log        *slog.Logger
	complaints rate.Sometimes
}

// NewWebhook takes one secret or several, apart by white space, and signs with each. It has up to parallel posts under way.
func NewWebhook(address, secrets string, parallel int, log *slog.Logger) (*Webhook, error) {
	if u, err := url.Parse(address); err != nil || u.Scheme != "http" && u.Scheme != "https" || u.Hostname() == "" {
		return nil, errors.New("the webhook must be a URL like https://HOST/PATH")
	}
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.MaxIdleConns, transport.MaxIdleConnsPerHost = parallel, parallel
	transport.HTTP2 = &http.HTTP2Config{SendPingTimeout: pingAfter, PingTimeout: pingTimeout}
	w := &Webhook{url: address, parallel: parallel, log: log, complaints: rate.Sometimes{Interval: complainEvery}}
	// A redirect would turn the post into a GET, whose success would lose the event.
	w.client = &http.Client{Transport: transport, Timeout: postTimeout, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	errSecret := errors.New("a webhook's secret must be whsec_ and at least 24 random bytes in base 64, as from: echo whsec_$(openssl rand -base64 32)")
	for secret := range strings.FieldsSeq(secrets) {
		signer, err := webhooks.NewWebhook(secret)
		if err != nil || len(strings.TrimRight(strings.TrimPrefix(secret, "whsec_"), "=")) < leastSecret {
			return nil, errSecret
		}
		w.signers = append(w.signers, signer)
	}
	if w.signers == nil {
		return nil, errSecret
	}
	return w, nil
}

// Close closes its connections.
func (w *Webhook) Close() { w.client.CloseIdleConnections() }

// Deliver implements Sink.
func (w *Webhook) Deliver(ctx context.Context, messages []Message) error {
	var keys []string
	byKey := map[string][]Message{}
	for _, m := range messages {
		if byKey[m.Key] == nil {
			keys = append(keys, m.Key)
		}
		byKey[m.Key] = append(byKey[m.Key], m)
	}
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(w.parallel)
	for _, key := range keys {
		all.Go(func() error {
			for _, m := range byKey[key] {
				if err := w.insist(ctx, m); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return all.Wait()
}

var errGone = errors.New("the webhook answered 410, and so wants no more events")

// insist posts a message until it is taken.
func (w *Webhook) insist(ctx context.Context, m Message) error {
	for pause := new(backoff); ctx.Err() == nil; {
		asked, err := w.post(ctx, m)
		if err == nil || errors.Is(err, errGone) {
			return err
		}
		if ctx.Err() == nil {
			w.complaints.Do(func() {
				w.log.Warn("the webhook has not taken an event, and later ones wait", "id", m.ID, "error", err)
			})
		}
		pause.sleep(ctx, asked)
	}
	return ctx.Err()
}

// post also returns the pause that the receiver has asked for, if any.
func (w *Webhook) post(ctx context.Context, m Message) (time.Duration, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, w.url, bytes.NewReader(m.JSON))
	if err != nil {
		return 0, err
	}
	now, signatures := time.Now(), make([]string, len(w.signers))
	for i, signer := range w.signers {
		signatures[i], err = signer.Sign(m.ID, now, m.JSON)
		if err != nil {
			return 0, err
		}
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set(webhooks.HeaderWebhookID, m.ID)
	request.Header.Set(webhooks.HeaderWebhookTimestamp, strconv.FormatInt(now.Unix(), 10))
	request.Header.Set(webhooks.HeaderWebhookSignature, strings.Join(signatures, " "))
	response, err := w.client.Do(request)
	if err != nil {
		w.client.CloseIdleConnections() // They may have been dropped too, and each would take a try.
		return 0, errors.Unwrap(err)    // That leaves out the URL, which may hold a secret.
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, maxAnswerBytes) // Only the status counts.
	switch {
	case response.StatusCode/100 == 2:
		return 0, nil
	case response.StatusCode == http.StatusGone:
		return 0, errGone
	}
	return retryAfter(response.Header, time.Now()), fmt.Errorf("it answered %d", response.StatusCode)
}

// retryAfter reads that header, which has seconds or a date (RFC 9110, 10.2.3). A date goes by the receiver's clock, if it gives that.
func retryAfter(h http.Header, now time.Time) time.Duration {
	until, err := http.ParseTime(h.Get("Retry-After"))
	if err != nil {
		seconds, _ := strconv.ParseUint(h.Get("Retry-After"), 10, 16) // It is zero if malformed, and the most if too large.
		return time.Duration(seconds) * time.Second
	}
	if sent, err := http.ParseTime(h.Get("Date")); err == nil {
		now = sent
	}
	return max(until.Sub(now), 0)
}
