package gateway

import (
	"bufio"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/tools/long"
)

// joinFullGateway has 300 patient callers dial a gateway that 1,000 others keep full.
// It counts the newcomers who got no answer within the default time-out, and the answers that told a caller to go elsewhere.
func joinFullGateway(t *testing.T, cost time.Duration) (unanswered, sentAway int64) {
	const regulars, newcomers = 1000, 300
	r := newRigFor(t, steadily(cost), Options{}, nil)
	request := "GET /v1/accounts/ada HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer " + r.wallet + "\r\n\r\n"
	var (
		busy, joining  sync.WaitGroup
		failed, warned atomic.Int64
		done           atomic.Bool
		address        string
	)
	begin := make(chan struct{})
	for range regulars {
		c := r.dial(t, "")
		address = c.RemoteAddr().String()
		busy.Go(func() {
			<-begin
			for in := bufio.NewReader(c); !done.Load(); {
				must(io.WriteString(c, request))
				resp, err := http.ReadResponse(in, nil)
				if err != nil {
					t.Error(err)
					return
				}
				resp.Body.Close()
				if resp.Header.Get(headerReady) == "false" || resp.Close {
					warned.Add(1)
				}
				if resp.Close {
					return
				}
			}
		})
	}
	eventually(t, "all are connected", func() bool { return r.clients.Conns() == regulars && r.hasRoom() })
	close(begin)
	eventually(t, "it is behind", r.clients.Behind)
	client := http.Client{Timeout: defaultTimeout, Transport: &http.Transport{DisableKeepAlives: true}}
	waits := make([]time.Duration, newcomers)
	for i := range waits {
		joining.Go(func() {
			began := time.Now()
			defer func() { waits[i] = time.Since(began).Round(10 * time.Millisecond) }()
			resp, err := client.Do(must(http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+address+"/healthz", nil)))
			if err != nil {
				failed.Add(1)
				return
			}
			resp.Body.Close()
		})
	}
	joining.Wait()
	slices.Sort(waits)
	t.Logf("newcomers waited %v at the median, and %v at most", waits[newcomers/2], waits[newcomers-1])
	client.CloseIdleConnections()
	done.Store(true)
	busy.Wait()
	return failed.Load(), warned.Load()
}

// With all let in, a request waits 0.3 s.
func TestAFullGatewayLetsInPatientCallersWhomItCouldServeInTime(t *testing.T) {
	long.Test(t)
	if unanswered, _ := joinFullGateway(t, 200*time.Microsecond); unanswered > 0 {
		t.Errorf("%d new callers got no answer", unanswered)
	}
}

// Those who are in already wait 4 s.
func TestAGatewayWithTooManyCallersAnswersNewOnesAndSendsSomeOfItsOwnElsewhere(t *testing.T) {
	long.Test(t)
	if unanswered, sentAway := joinFullGateway(t, 4*time.Millisecond); unanswered > 0 || sentAway == 0 {
		t.Errorf("it ignored %d callers, and told %d that it is full", unanswered, sentAway)
	}
}
