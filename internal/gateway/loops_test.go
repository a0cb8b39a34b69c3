package gateway

import (
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

func (r *rig) runLoops(t *testing.T, n int) {
	r.loopsWanted.Store(int32(n))
	eventually(t, "the connections are dealt again", func() bool { return r.clients.Loops() == n })
}

func TestEachPaymentIsMadeOnceWhileLoopsStartAndStop(t *testing.T) {
	r := newRig(t, Options{})
	done := make(chan struct{})
	var callers sync.WaitGroup
	for i := range 8 {
		account := fmt.Sprint("/v1/accounts/user-", i)
		r.do(t, "PUT "+account, "").is(http.StatusCreated)
		callers.Go(func() {
			for n := 1; !t.Failed(); n++ {
				r.do(t, "POST "+account+"/deposits", five, fmt.Sprint("Idempotency-Key: k", n)).is(http.StatusOK, fmt.Sprintf(`"balance":%d,`, 5*n))
				select {
				case <-done:
					return
				default:
				}
			}
		})
	}
	for i, loops := range []int{2, 4, 1, 3, 2, 4, 1, 4, 3, 1} {
		r.move(cell.Epoch(10+10*i), cell.Isolated, false)
		r.runLoops(t, loops)
		r.move(cell.Epoch(15+10*i), cell.Serving, false)
		before := r.attempts()
		eventually(t, "more are served", func() bool { return r.attempts() > before+40 || t.Failed() })
	}
	close(done)
	callers.Wait()
}

func TestALoopThatWakesKnowsTheRoutesThatCameWhileItSlept(t *testing.T) {
	long.Test(t)
	r := newRig(t, Options{})
	const loops, read = 3, "GET /v1/accounts/ada HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer "
	for _, epoch := range []cell.Epoch{10, 20} {
		r.move(epoch, cell.Serving, false)
		r.runLoops(t, loops)
		before := r.attempts()
		for range loops {
			r.dial(t, read+r.wallet+"\r\n\r\n").answer().is(http.StatusNotFound).has("Cellgate-Epoch", fmt.Sprint(epoch))
		}
		if attempts := r.attempts() - before; attempts != loops {
			t.Errorf("%d requests took %d attempts", loops, attempts)
		}
		r.runLoops(t, 1)
		time.Sleep(300 * time.Millisecond) // The others pass on their idle connections, and sleep.
	}
	var answered []uint64
	for d := range r.shards.Cores {
		var report msg.Traffic
		d.counts.moveTraffic(&report)
		answered = append(answered, report.Answered)
	}
	if !slices.Equal(answered, []uint64{2, 2, 2}) {
		t.Errorf("the loops answered %v of the requests", answered)
	}
}
