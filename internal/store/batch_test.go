package store

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/tools/knownbug"
)

func TestBatchShrinksForSlowRequestsAndNotForAStall(t *testing.T) {
	const ms = time.Millisecond
	for fixed, want := range map[time.Duration]int{2 * ms: batchRequests / 2, 57 * ms: batchRequests} {
		w := &worker{store: new(store), requests: batchRequests, most: batchRequests, took: 60 * ms, fixed: fixed}
		if w.fitBatch(); w.requests != want || w.most != want {
			t.Errorf("after a turn of 60 ms with a fixed part of %v, a batch has %d to %d requests, want %d", fixed, w.requests, w.most, want)
		}
	}
}

// On a shared core most of a turn is the wait for that core, whatever the batch. These times are a lab's, on two full cores.
func TestAStoreThatSharesItsCoreKeepsUpWithALoadThatFits(t *testing.T) {
	if knownbug.Shows(t, `requests wait`) {
		return
	}
	const fixed, each, apart = 80 * time.Millisecond, 60 * time.Microsecond, time.Second / 2000
	w := newWorker(&store{})
	var now, next time.Duration
	for now < 10*time.Second {
		for ; next <= now; next += apart {
			w.inbox.put(arrival{m: &msg.Request{Cell: cell.ID(next / apart % cell.Count), Cost: 1, Timeout: time.Minute}, at: next})
		}
		w.fitBatch()
		w.batch, _ = w.inbox.take(now, w.batch[:0], w.requests, w.most)
		w.took, w.fixed = fixed+time.Duration(len(w.batch))*each, fixed
		now += w.took
	}
	if left := w.inbox.requests.Len(); left > 0 {
		t.Errorf("%d requests wait, though all of them would take %d%% of its time", left, 100*each/apart)
	}
}
