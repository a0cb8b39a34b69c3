package store

import (
	"slices"
	"sync"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// Each of an inbox's queues holds maxMessages and queueBytes. Past those, peers' messages are dropped, to be sent
// again, and clients' requests are refused.
const maxMessages = 1 << 16

// queueBytes shares an eighth of the node's memory among the workers' queues: an inbox's three, and the admission.Queue.
// The least is one cell's window of replication.
func queueBytes(memoryBytes int64, workers int) int {
	const queues, least, most = 4, 4 << 20, 64 << 20
	return int(min(max(memoryBytes/8/int64(queues*workers), least), most))
}

// arrival is a message and when it reached the store.
type arrival struct {
	from msg.Addr
	m    msg.Message
	at   time.Duration
}

// inbox has a worker's messages until its next turn, sorted by the part of the turn that takes them.
type inbox struct {
	mu                               sync.Mutex
	replication, requests, transfers messageQueue
	// maxBytes is of each queue's entries, transfers or requests. It does not hold back messages
	// that have none, such as records, probes and acknowledgements.
	maxBytes int
}

// put queues messages, and returns those for which there was no room, in the same slice.
func (in *inbox) put(arrivals []arrival) (refused []arrival) {
	in.mu.Lock()
	defer in.mu.Unlock()
	return slices.DeleteFunc(arrivals, func(a arrival) bool {
		switch a.m.(type) {
		case *msg.Request:
			return in.requests.put(a, in.maxBytes)
		case *msg.OutboxBatch, *msg.OutboxAck:
			return in.transfers.put(a, in.maxBytes)
		}
		return in.replication.put(a, in.maxBytes)
	})
}

// take moves up to n messages from one of the queues to batch, and reports whether more are waiting there.
func (in *inbox) take(q *messageQueue, batch []arrival, n int) (_ []arrival, more bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	batch = q.take(batch, n)
	return batch, len(q.arrivals) > 0
}

func (in *inbox) empty(q *messageQueue) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	return len(q.arrivals) == 0
}

type messageQueue struct {
	arrivals     []arrival
	payloadBytes int
}

func payloadSize(m msg.Message) (size int) {
	switch m := m.(type) {
	case *msg.Append:
		for i := range m.Entries {
			size += len(m.Entries[i].Changes)
		}
	case *msg.Request:
		size = len(m.Body)
	case *msg.OutboxBatch:
		size = len(m.Body)
	case *msg.OutboxAck:
		size = len(m.Body)
	}
	return size
}

func (q *messageQueue) put(a arrival, maxBytes int) bool {
	size := payloadSize(a.m)
	if len(q.arrivals) >= maxMessages || size > 0 && q.payloadBytes >= maxBytes {
		return false
	}
	q.arrivals, q.payloadBytes = append(q.arrivals, a), q.payloadBytes+size
	return true
}

func (q *messageQueue) take(batch []arrival, n int) []arrival {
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
