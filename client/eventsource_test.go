package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// partition is a transport to gateways whose sites are their first letters. Those at the sites cut have a cell behind.
type partition struct {
	mu  sync.Mutex
	cut string
	// last is the gateway that was asked last, and moves counts the changes of that.
	last  string
	moves int
}

func (p *partition) RoundTrip(r *http.Request) (*http.Response, error) {
	time.Sleep(100 * time.Millisecond)
	p.mu.Lock()
	defer p.mu.Unlock()
	if r.Host != p.last {
		p.last, p.moves = r.Host, p.moves+1
	}
	w, behind := httptest.NewRecorder(), ""
	if strings.Contains(p.cut, r.Host[:1]) {
		behind = "7"
	}
	w.Header().Set("Cellgate-Gateway-Site", r.Host[:1])
	fmt.Fprintf(w, `{"events":[{"account":"ann"}],"cursor":"c","behind":[%s]}`, behind)
	return w.Result(), nil
}

func TestAReaderLeavesGatewaysThatHaveCellsBehind(t *testing.T) {
	readers := map[string]func(context.Context, *Client) error{
		"Consume": func(ctx context.Context, c *Client) error {
			return c.Consume(ctx, EventQuery{After: Start}, func(EventPage[Event]) error { return nil })
		},
		"Events": func(ctx context.Context, c *Client) (err error) {
			for err == nil {
				_, err = c.Events(ctx, EventQuery{After: Start})
			}
			return err
		},
	}
	for name, read := range readers {
		for _, cut := range []string{"", "ab", "abcd", "abcde"} {
			t.Run(name+"/"+cut, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					const lasts = 5 * (leastStay + time.Second/2)
					p := &partition{cut: cut}
					c := newClient(t, p, "http://e", "http://a", "http://b", "http://c", "http://d")
					ctx, cancel := context.WithTimeout(t.Context(), lasts)
					defer cancel()
					if err := read(ctx, c); !errors.Is(err, context.DeadlineExceeded) {
						t.Fatal(err)
					}
					time.Sleep(time.Second) // The last attempt ends.
					p.mu.Lock()
					defer p.mu.Unlock()
					if len(cut) < 5 && (strings.Contains(cut, p.last) || p.moves > len(cut)+1) || p.moves > 1+int(lasts/leastStay) {
						t.Errorf("it has used %d gateways, and is at %s", p.moves, p.last)
					}
				})
			})
		}
	}
}
