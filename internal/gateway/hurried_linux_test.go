package gateway

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/tools/long"
)

// The gateway cannot know how long these callers wait. If it let them all in again, none would get an answer in time.
func TestAFullGatewayServesCallersWhoHangUpUnannouncedAndDialAgain(t *testing.T) {
	long.Test(t)
	const callers, cost, patience = 3000, 500 * time.Microsecond, 500 * time.Millisecond // Each would wait 1.5 s.
	r := newRigFor(t, slowly(cost), Options{}, nil)
	request := "GET /v1/accounts/ada HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer " + r.wallet + "\r\n\r\n"
	ctx, stop := context.WithCancel(t.Context())
	var all sync.WaitGroup
	defer all.Wait()
	defer stop()
	var served, abandoned atomic.Int64
	use := func(c net.Conn) {
		defer c.Close()
		for in := bufio.NewReader(c); ctx.Err() == nil; {
			_ = c.SetDeadline(time.Now().Add(patience))
			_, _ = io.WriteString(c, request) // The read fails too.
			resp, err := http.ReadResponse(in, nil)
			if err != nil {
				abandoned.Add(1)
				return
			}
			if resp.Body.Close(); resp.StatusCode == http.StatusNotFound {
				served.Add(1)
			}
			if resp.Close {
				return
			}
		}
	}
	var conns []net.Conn
	for range callers {
		conns = append(conns, r.dial(t, ""))
	}
	eventually(t, "all are connected", func() bool { return r.clients.Conns() == callers && r.hasRoom() })
	for _, first := range conns {
		all.Go(func() {
			for use(first); ctx.Err() == nil; {
				if c, err := (&net.Dialer{Timeout: patience}).DialContext(ctx, "tcp", r.address); err == nil {
					use(c)
				}
			}
		})
	}
	eventually(t, "callers hang up", func() bool { return abandoned.Load() > callers/3 })
	eventually(t, "two requests in three are answered for 2 s", func() bool {
		served.Store(0)
		abandoned.Store(0)
		time.Sleep(2 * time.Second)
		return served.Load() > max(2*abandoned.Load(), 500)
	})
}
