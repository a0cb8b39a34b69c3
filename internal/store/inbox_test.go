package store

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

func TestInboxServesPeersFirstAndCellsInTurn(t *testing.T) {
	in := &newWorker(&store{}).inbox
	for range 10 * batchRequests {
		in.put(arrival{m: &msg.Request{Cell: 1}})
	}
	cold, transfer, ack := &msg.Request{Cell: 2}, &msg.OutboxBatch{}, &msg.Ack{}
	for _, m := range []msg.Message{cold, transfer, ack} {
		in.put(arrival{m: m})
	}
	batch, more := in.take(0, nil, batchRequests, batchRequests)
	if !more || batch[0].m != ack || batch[1].m != transfer || batch[2+turnRequests].m != cold {
		t.Errorf("want the ack, the transfer, one turn of the hot cell, and then the cold one; more = %v", more)
	}
}

func TestPeersDoNotCrowdRequestsOutOfABatch(t *testing.T) {
	for acks, want := range map[int]int{0: turnRequests, 32: turnRequests, 256: 128, 8192: batchRequests} {
		var in inbox
		for range 10 * batchRequests {
			in.put(arrival{m: &msg.Request{}})
		}
		for range acks {
			in.put(arrival{m: &msg.Ack{}})
		}
		if batch, _ := in.take(0, nil, turnRequests, batchRequests); len(batch)-acks != want {
			t.Errorf("the smallest batch had %d requests beside %d acks, want %d", len(batch)-acks, acks, want)
		}
	}
}

func TestInboxIsBoundedAndRecovers(t *testing.T) {
	var in inbox
	fill := func(r *msg.Request) (n int) {
		for in.put(arrival{m: r}) {
			n++
		}
		return n
	}
	if n := fill(&msg.Request{Cell: 1}); n != maxCellRequests {
		t.Errorf("one cell queued %d requests, want %d", n, maxCellRequests)
	}
	if n := fill(&msg.Request{Cell: 2, Body: make([]byte, 1<<20)}); n == 0 || n > maxRequestBytes>>20 {
		t.Errorf("another queued %d of 1 MiB", n)
	}
	if !in.put(arrival{m: &msg.Append{}}) {
		t.Error("clients' requests left no room for replication")
	}
	for more := true; more; {
		_, more = in.take(0, nil, batchRequests, batchRequests)
	}
	if in.requestBytes != 0 {
		t.Errorf("an empty inbox counts %d bytes", in.requestBytes)
	}
}

func TestPeersAreBoundedInBytes(t *testing.T) {
	var in inbox
	mebibyte := make([]byte, 1<<20)
	for range 2 {
		for _, m := range []msg.Message{&msg.Append{Entries: []cell.Entry{{Changes: mebibyte}}}, &msg.OutboxBatch{Body: mebibyte}} {
			n := 0
			for in.put(arrival{m: m}) {
				n++
			}
			if n != maxPeerBytes>>20 {
				t.Errorf("queued %d MiB of %T, want %d", n, m, maxPeerBytes>>20)
			}
		}
		if !in.put(arrival{m: &msg.Append{}}) || !in.put(arrival{m: &msg.Records{}}) {
			t.Error("entries left no room for a probe or for records")
		}
		in.take(0, nil, batchRequests, batchRequests)
	}
}

func TestBatchesFollowTheCostOfARequest(t *testing.T) {
	requests := batchRequests
	for _, c := range []struct {
		cost time.Duration
		want int
	}{{100 * time.Microsecond, 64}, {time.Second, leastRequests}, {time.Microsecond, batchRequests}} {
		for range 10 {
			requests = resize(requests, time.Duration(requests)*c.cost, 0)
		}
		if requests != c.want {
			t.Errorf("at %v a request, batches settled at %d, want %d", c.cost, requests, c.want)
		}
	}
}

func TestBatchesShrinkUntilSendingThemIsBrief(t *testing.T) {
	w := newWorker(&store{})
	settle := func(waiting int, sendEach time.Duration) int {
		for range 10 {
			w.batch = make([]arrival, min(waiting, w.requests))
			w.sendTime.Store(int64(time.Duration(len(w.batch)) * sendEach))
			w.fitBatch()
		}
		return w.requests
	}
	if got := settle(batchRequests-1, time.Millisecond); got != 32 {
		t.Errorf("at 1 ms to send each, a batch has %d requests", got)
	}
	if got := settle(batchRequests, 10*time.Microsecond); got != batchRequests {
		t.Errorf("once sending is quick again, a batch has %d requests", got)
	}
}

// The longer a store sends, the more its peers have sent meanwhile. That must not make the next batch longer still.
func TestPeersDoNotKeepAStoreSending(t *testing.T) {
	const sendEach, peerEvery = time.Millisecond, 400 * time.Microsecond
	w := newWorker(&store{})
	var sending time.Duration
	for turn := range 40 {
		for range batchRequests {
			w.inbox.put(arrival{m: &msg.Request{}})
		}
		for range sending / peerEvery {
			w.inbox.put(arrival{m: &msg.Ack{}})
		}
		w.fitBatch()
		queued := w.inbox.requests.Len()
		w.batch, _ = w.inbox.take(0, w.batch[:0], w.requests, w.most)
		sending = time.Duration(queued-w.inbox.requests.Len()) * sendEach
		w.sendTime.Store(int64(sending))
		if turn > 10 && sending > 150*time.Millisecond {
			t.Fatalf("turn %d sends for %v, though its batch was sized at %d requests", turn, sending, w.requests)
		}
	}
}

// Nor must the time that its requests take. Its queue would be hidden within the turn.
func TestPeersDoNotKeepASlowStoreInOneTurn(t *testing.T) {
	const each, peerEvery = 1500 * time.Microsecond, 500 * time.Microsecond
	w := newWorker(&store{})
	for turn := range 40 {
		for range batchRequests {
			w.inbox.put(arrival{m: &msg.Request{}})
		}
		for range w.took / peerEvery {
			w.inbox.put(arrival{m: &msg.Ack{}})
		}
		w.fitBatch()
		queued := w.inbox.requests.Len()
		w.batch, _ = w.inbox.take(0, w.batch[:0], w.requests, w.most)
		w.took = time.Duration(queued-w.inbox.requests.Len()) * each
		if turn > 10 && w.took > 100*time.Millisecond {
			t.Fatalf("turn %d takes %v", turn, w.took)
		}
	}
}
