package store

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrowise/cellgate/internal/cell"
	"github.com/ferrowise/cellgate/internal/msg"
)

// What an inbox holds. Past these, peers' messages are dropped, to be sent
// again, and clients' requests are refused.
const (
	maxPeerMessages = 1 << 16
	// maxPeerBytes is of entries, or of transfers. It does not hold back messages
	// that have neither, such as records, probes and acknowledgements.
	maxPeerBytes    = 64 << 20
	maxCellRequests = 1 << 14
	maxRequestBytes = 64 << 20
	// requestOverheadBytes is what a queued request costs beyond its body.
	requestOverheadBytes = 192
)

// What a worker takes at a time. Records and replication are taken whole, and so
// never wait behind more than this.
const (
	batchTransfers = 256
	batchRequests  = 256
	// turnRequests is what one cell may take before the next has its turn.
	turnRequests = 16
	// A batch takes a request for every peersPerRequest of peers' messages, however slow the last was.
	// Those may be what made it slow, and then fewer requests would only leave a queue.
	// A long send gathers more of them, so that rule yields once sending takes peersSendFactor times its allowance.
	// That is longer than a CPU quota's stop.
	peersPerRequest, peersSendFactor = 2, 3
	// batchTime is how long a batch should take. Fewer requests are taken when
	// they are slow, as they are on a cold cache.
	batchTime = 10 * time.Millisecond
	// Sending what it produced may take sendFactor times as long.
	sendFactor = 4
)

// resize returns how many requests to take after a full batch took so long.
func resize(requests int, took time.Duration) int {
	switch {
	case took > batchTime:
		return max(requests/2, turnRequests)
	case took < batchTime/2:
		return min(requests*2, batchRequests)
	}
	return requests
}

// arrival is a message and when it reached the store.
type arrival struct {
	from msg.Addr
	m    msg.Message
	at   time.Duration
}

// inbox queues one worker's messages, and hands them out by importance: records
// and replication, then transfers between cells, then clients, with the cells
// taking turns so that a hot one delays only itself.
type inbox struct {
	mu          sync.Mutex
	replication peerQueue
	transfers   peerQueue
	requests    [cell.Count][]arrival
	// turns has the cells with queued requests, the next to be served first.
	turns        []cell.ID
	requestBytes int
	// queued counts the requests, and tally what they have done since it was collected.
	queued int
	tally  tally
	// spared counts those that were taken and not served.
	spared atomic.Int64
}

func requestSize(r *msg.Request) int { return len(r.Body) + requestOverheadBytes }

// put queues a message, and reports whether there was room.
func (in *inbox) put(a arrival) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	queue := &in.replication
	switch m := a.m.(type) {
	case *msg.Request:
		return in.putRequestLocked(a, m)
	case *msg.Parcel, *msg.Receipt:
		queue = &in.transfers
	}
	return queue.put(a)
}

func (in *inbox) putRequestLocked(a arrival, r *msg.Request) bool {
	in.tally.offer(r)
	queue := &in.requests[r.Cell]
	if len(*queue) >= maxCellRequests || in.requestBytes > maxRequestBytes {
		return false
	}
	if len(*queue) == 0 {
		in.turns = append(in.turns, r.Cell)
	}
	*queue = append(*queue, a)
	in.requestBytes += requestSize(r)
	in.queued++
	return true
}

// take appends the next batch, and reports whether more is waiting. It has about so many
// requests, or up to most beside many messages from peers.
func (in *inbox) take(batch []arrival, requests, most int) (_ []arrival, more bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	batch = in.replication.take(batch, maxPeerMessages)
	batch = in.transfers.take(batch, batchTransfers)
	first := len(batch)
	requests = max(requests, min(first/peersPerRequest, most))
	for len(in.turns) > 0 && len(batch)-first < requests {
		id := in.turns[0]
		in.turns = in.turns[1:]
		batch = shift(batch, &in.requests[id], turnRequests)
		if len(in.requests[id]) > 0 {
			in.turns = append(in.turns, id)
		}
	}
	for _, a := range batch[first:] {
		in.requestBytes -= requestSize(a.m.(*msg.Request))
	}
	in.queued -= len(batch) - first
	in.tally.taken += len(batch) - first
	in.tally.ebb = min(in.tally.ebb, in.queued)
	return batch, len(in.transfers.arrivals) > 0 || len(in.turns) > 0
}

// collect moves the tally to t, and begins the next.
func (in *inbox) collect(t *tally) {
	in.mu.Lock()
	defer in.mu.Unlock()
	*t, in.tally = in.tally, tally{ebb: in.queued}
	t.spared = int(in.spared.Swap(0))
	for _, id := range in.turns {
		t.round += min(len(in.requests[id]), turnRequests)
		t.backedUp[id] = len(in.requests[id]) > turnRequests
	}
}

// peerQueue holds messages from stores and members.
type peerQueue struct {
	arrivals     []arrival
	payloadBytes int
}

func payloadSize(m msg.Message) (size int) {
	switch m := m.(type) {
	case *msg.Append:
		for i := range m.Entries {
			size += len(m.Entries[i].Changes)
		}
	case *msg.Parcel:
		size = len(m.Body)
	case *msg.Receipt:
		size = len(m.Body)
	}
	return size
}

func (q *peerQueue) put(a arrival) bool {
	size := payloadSize(a.m)
	if len(q.arrivals) >= maxPeerMessages || q.payloadBytes+size > maxPeerBytes {
		return false
	}
	q.arrivals, q.payloadBytes = append(q.arrivals, a), q.payloadBytes+size
	return true
}

func (q *peerQueue) take(batch []arrival, n int) []arrival {
	first := len(batch)
	batch = shift(batch, &q.arrivals, n)
	for _, a := range batch[first:] {
		q.payloadBytes -= payloadSize(a.m)
	}
	return batch
}

// shift moves up to n arrivals from the front of a queue to the end of batch.
func shift(batch []arrival, queue *[]arrival, n int) []arrival {
	taken := (*queue)[:min(n, len(*queue))]
	batch = append(batch, taken...)
	clear(taken)
	if len(taken) == len(*queue) {
		*queue = taken[:0] // keeps the memory
	} else {
		*queue = (*queue)[n:]
	}
	return batch
}
