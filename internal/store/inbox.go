package store

import (
	"slices"
	"sync"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// What each of an inbox's queues holds. Past these, peers' messages are dropped, to be sent
// again, and clients' requests are refused.
const (
	maxMessages = 1 << 16
	// maxPayloadBytes is of entries, transfers or requests. It does not hold back messages
	// that have none, such as records, probes and acknowledgements.
	maxPayloadBytes = 64 << 20
)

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
}

// put queues messages, and returns those for which there was no room, in the same slice.
func (in *inbox) put(arrivals []arrival) (refused []arrival) {
	in.mu.Lock()
	defer in.mu.Unlock()
	return slices.DeleteFunc(arrivals, func(a arrival) bool {
		switch a.m.(type) {
		case *msg.Request:
			return in.requests.put(a)
		case *msg.OutboxBatch, *msg.OutboxAck:
			return in.transfers.put(a)
		}
		return in.replication.put(a)
	})
}

// take moves up to n messages from one of the queues to batch, and reports whether more are waiting there.
func (in *inbox) take(q *messageQueue, batch []arrival, n int) (_ []arrival, more bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	batch = q.take(batch, n)
	return batch, len(q.arrivals) > 0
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

func (q *messageQueue) put(a arrival) bool {
	size := payloadSize(a.m)
	if len(q.arrivals) >= maxMessages || q.payloadBytes+size > maxPayloadBytes {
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
