package store

import (
	"testing"
	"time"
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
