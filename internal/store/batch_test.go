package store

import (
	"testing"
	"time"
)

func TestBatchShrinksForSlowRequestsAndNotForAStall(t *testing.T) {
	const ms = time.Millisecond
	for longest, want := range map[time.Duration]int{2 * ms: batchRequests / 2, 57 * ms: batchRequests} {
		w := &worker{store: new(store), requests: batchRequests, most: batchRequests, took: 60 * ms, longest: longest}
		if w.fitBatch(); w.requests != want || w.most != want {
			t.Errorf("after a turn of 60 ms with a part of %v, a batch has %d to %d requests, want %d", longest, w.requests, w.most, want)
		}
	}
}
