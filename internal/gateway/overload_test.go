package gateway

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/admission"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

// askAtOnce sends n requests for long pages, and returns a function that waits for their answers.
func (r *rig) askAtOnce(t *testing.T, n int, account func(i int) string, check func(response), headers ...string) (wait func()) {
	var callers sync.WaitGroup
	for i := range n {
		callers.Go(func() { check(r.do(t, "GET /v1/accounts/"+account(i)+"/entries?limit=1000", "", headers...)) })
	}
	return callers.Wait
}

// A gateway once asked for every page at once, and then answered only callers who had left.
func TestLongPagesAreAskedForAFewAtATime(t *testing.T) {
	long.Test(t)
	r := newRig(t, Options{})
	most := 0
	r.move(6, cell.Isolated, false)
	wait := r.askAtOnce(t, 200, func(i int) string { return fmt.Sprint("user-", i) }, func(a response) {
		if a.StatusCode != http.StatusTooManyRequests {
			a.is(http.StatusServiceUnavailable)
		}
	}, "Cellgate-Timeout-Ms: 1000")
	eventually(t, "all are answered", func() bool {
		waiting := r.shards.Waiting()
		most = max(most, waiting)
		return most > 0 && waiting == 0
	})
	if wait(); most > 40 {
		t.Errorf("%d pages were asked for at once", most)
	}
}

func TestOneAccountsPagesLeaveRoomForOthersAndAreAllServed(t *testing.T) {
	long.Test(t)
	r := newRig(t, Options{})
	r.do(t, "PUT /v1/accounts/ann", "")
	r.do(t, "PUT /v1/accounts/bob", "")
	r.spoil(func(reply *msg.Reply) bool { return reply.Cell != cell.Of("ann") })
	wait := r.askAtOnce(t, 100, func(int) string { return "ann" }, func(a response) { a.is(http.StatusOK) }, "Cellgate-Timeout-Ms: 60000")
	eventually(t, "all have come", func() bool { return r.clients.Conns() >= 100 && r.shards.Waiting() > 0 })
	r.do(t, "GET /v1/accounts/bob/entries?limit=1000", "").is(http.StatusOK)
	if waiting := r.shards.Waiting(); waiting > 10 {
		t.Errorf("%d of one account's pages were asked for at once", waiting)
	}
	r.spoil(nil)
	wait()
}

func TestSilentCellsLeaveThePageWindowToThoseThatAnswer(t *testing.T) {
	long.Test(t)
	r := newRig(t, Options{})
	r.do(t, "PUT /v1/accounts/bob", "")
	r.spoil(func(reply *msg.Reply) bool { return reply.Cell == cell.Of("bob") })
	for i := range 300 {
		if account := fmt.Sprint("user-", i%50); cell.Of(account) != cell.Of("bob") {
			r.dial(t, strings.Replace(r.head(0), deposit, "GET /v1/accounts/"+account+"/entries?limit=1000", 1))
		}
	}
	eventually(t, "the window is full", func() bool { return r.shards.Waiting() >= 30 })
	r.do(t, "GET /v1/accounts/bob/entries?limit=1000", "", "Cellgate-Timeout-Ms: 60000").is(http.StatusOK)
	for end := time.Now().Add(4 * admission.DefaultPatience); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		r.do(t, "GET /v1/accounts/bob/entries?limit=1000", "", "Cellgate-Timeout-Ms: 60000").is(http.StatusOK)
	}
}

func TestOnlyAnUnreadyGatewaySaysSo(t *testing.T) {
	long.Test(t)
	r := newRig(t, Options{Drain: time.Second})
	r.move(6, cell.Isolated, false)
	r.do(t, "GET /v1/accounts/ann", "", "Cellgate-Timeout-Ms: 10").is(http.StatusServiceUnavailable).has("Cellgate-Ready", "")
	r.stop()
	eventually(t, "it drains", r.draining.Load)
	r.do(t, "GET /v1/accounts/ann", "", "Cellgate-Timeout-Ms: 10").is(http.StatusServiceUnavailable).has("Cellgate-Ready", "false")
}
