package store

import (
	"sync"
	"time"

	"github.com/ferrowise/cellgate/internal/admission"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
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
	batchCost      = 4 * batchRequests
	// turnRequests is the cost that one cell may take before the next has its turn.
	turnRequests = 16
	// leastRequests is the smallest batch. It is small so that one cell's slow requests do not make every other's wait.
	leastRequests = 2
	// A batch takes at least one client request for every peersPerRequest messages from peers, however slow
	// the last batch was. Those messages may be what made it slow, and taking fewer requests would then only
	// build a queue. But slow sending lets more of them pile up, so the rule is relaxed once sending takes
	// peersSendFactor times its allowance. That is longer than a CPU quota stops a process.
	peersPerRequest, peersSendFactor = 2, 3
	// batchTime is how long a batch should take. Fewer requests are taken when
	// they are slow, as they are on a cold cache.
	batchTime = 10 * time.Millisecond
	// Sending what it produced may take sendFactor times as long.
	sendFactor = 4
)

// resize returns how many requests to take after a full batch took so long to do, and so long to send.
// Much of the sending is the same for any batch, so that shrinks it less far.
func resize(requests int, took, sending time.Duration) int {
	switch {
	case took > batchTime:
		return max(requests/2, leastRequests)
	case sending > batchTime:
		return max(requests/2, min(requests, turnRequests))
	case max(took, sending) < batchTime/2:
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
	mu           sync.Mutex
	replication  peerQueue
	transfers    peerQueue
	requests     admission.Queue[arrival]
	requestBytes int
	granter      admission.Granter
	// sweepAt is when to look next for requests that have waited too long.
	sweepAt time.Duration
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
	case *msg.OutboxBatch, *msg.OutboxAck:
		queue = &in.transfers
	}
	return queue.put(a)
}

func (in *inbox) putRequestLocked(a arrival, r *msg.Request) bool {
	in.granter.Arrived(a.at, a.from, r)
	if in.requests.LenOf(r.Cell) >= maxCellRequests || in.requestBytes > maxRequestBytes {
		return false
	}
	in.requests.Push(a.at, r.Cell, r.Cost, r.Timeout, r.Patience, a)
	in.requestBytes += requestSize(r)
	return true
}

// take appends the next batch, and reports whether more is waiting. It has about so many
// requests, or up to most beside many messages from peers. Costly ones end it sooner.
func (in *inbox) take(now time.Duration, batch []arrival, requests, most int) (_ []arrival, more bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	batch = in.replication.take(batch, maxPeerMessages)
	batch = in.transfers.take(batch, batchTransfers)
	requests = max(requests, min(len(batch)/peersPerRequest, most))
	for cost := 0; requests > 0 && cost < batchCost; requests-- {
		a, left, ok := in.requests.Pop(now, nil)
		if !ok {
			break
		}
		r := a.m.(*msg.Request)
		in.granter.Took(now, a.from, r, left)
		in.requestBytes -= requestSize(r)
		batch, cost = append(batch, a), cost+int(r.Cost)
	}
	return batch, len(in.transfers.arrivals) > 0 || in.requests.Len() > 0
}

// settle returns the credit for what has been taken, and refuses what has waited too long. commit is how long writes take.
func (in *inbox) settle(now, commit time.Duration, send func(msg.Addr, msg.Message)) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.granter.Round(now, commit)
	in.granter.Flush(now, send)
	if now < in.sweepAt {
		return
	}
	in.sweepAt = now + admission.Target
	in.requests.Sweep(now, func(a arrival, _ time.Duration, overdue bool) bool {
		if r := a.m.(*msg.Request); overdue {
			in.requestBytes -= requestSize(r)
			send(a.from, &msg.Reply{ID: r.ID, Cell: r.Cell, Status: msg.Overloaded})
		}
		return overdue
	})
	in.granter.Swept(&in.requests)
}

func (in *inbox) status(now time.Duration) admission.Status {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.granter.Tick(now)
	return in.granter.Status()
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
	case *msg.OutboxBatch:
		size = len(m.Body)
	case *msg.OutboxAck:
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
