package relay

import (
	"context"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// firewall is a listener on pipes, whose present connections it can drop without a word.
type firewall struct {
	accepted chan net.Conn
	// drops counts the times that it has done so.
	drops atomic.Int32
}

func (f *firewall) Accept() (net.Conn, error) {
	if conn, open := <-f.accepted; open {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (f *firewall) Close() error { close(f.accepted); return nil }
func (*firewall) Addr() net.Addr { return new(net.TCPAddr) }

func (f *firewall) dial(context.Context, string, string) (net.Conn, error) {
	near, far := net.Pipe()
	f.accepted <- far
	return &droppable{near, f, f.drops.Load()}, nil
}

type droppable struct {
	net.Conn
	firewall *firewall
	madeAt   int32
}

func (c *droppable) Write(p []byte) (int, error) {
	if c.firewall.drops.Load() > c.madeAt {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func TestAWebhookLeavesConnectionsThatHaveBeenDropped(t *testing.T) {
	for name, http2 := range map[string]bool{"HTTP1": false, "HTTP2": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var protocols http.Protocols
				protocols.SetHTTP1(!http2)
				protocols.SetUnencryptedHTTP2(http2)
				wall := &firewall{accepted: make(chan net.Conn)}
				receiver := &http.Server{Protocols: &protocols, ReadHeaderTimeout: time.Hour, Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
					_, _ = io.Copy(io.Discard, r.Body)
					time.Sleep(time.Second) // So each account's post takes a connection of its own, in HTTP/1.
				})}
				var serving sync.WaitGroup
				serving.Go(func() { _ = receiver.Serve(wall) })
				defer serving.Wait()
				defer receiver.Close()
				hook := must(NewWebhook("http://hook", secret, 4, quiet))
				defer hook.Close()
				transport := hook.client.Transport.(*http.Transport)
				transport.DialContext, transport.Protocols, transport.Proxy = wall.dial, &protocols, nil
				page := []Message{{Key: "a"}, {Key: "b"}, {Key: "c"}, {Key: "d"}}
				must(0, hook.Deliver(t.Context(), page))

				wall.drops.Add(1)
				ctx, cancel := context.WithTimeout(t.Context(), postTimeout+10*time.Second)
				defer cancel()
				if http2 { // Some post is then always under way on the connection.
					serving.Go(func() {
						time.Sleep(time.Second)
						_ = hook.Deliver(ctx, page[1:])
					})
				}
				if err := hook.Deliver(ctx, page[:1]); err != nil {
					t.Error(err)
				}
				<-ctx.Done()
			})
		})
	}
}

func TestRetryAfterHasSecondsOrADate(t *testing.T) {
	now := time.Date(1999, 12, 31, 23, 59, 0, 0, time.UTC)
	for headers, want := range map[[2]string]time.Duration{
		{"120"}: 2 * time.Minute, {""}: 0, {"-1"}: 0, {"soon"}: 0, {"99999999999999999999"}: (1<<16 - 1) * time.Second,
		{"Fri, 31 Dec 1999 23:59:59 GMT"}: 59 * time.Second, {"Fri, 31 Dec 1999 00:00:00 GMT"}: 0,
		{"Friday, 31-Dec-99 23:59:59 GMT", "Fri, 31 Dec 1999 23:59:50 GMT"}: 9 * time.Second,
	} {
		if got := retryAfter(http.Header{"Retry-After": {headers[0]}, "Date": {headers[1]}}, now); got != want {
			t.Errorf("%q gives %v, want %v", headers, got, want)
		}
	}
}
