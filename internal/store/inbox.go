package store

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/store/replica"
)

// Each of an inbox's queues holds maxMessages and queueBytes. Past those, peers' messages are dropped, to be sent
// again, and clients' requests are refused.
const maxMessages = 1 << 16

// queueBytes shares an eighth of the node's memory among the active workers' queues: an inbox's three, and the admission.Queue.
// The least is one cell's window of replication.
func queueBytes(memoryBytes int64, workers int) int {
	const queues, least, most = 4, 4 << 20, 64 << 20
	return int(min(max(memoryBytes/8/int64(queues*workers), least), most))
}

func (s *store) queueBytes() int {
	return queueBytes(s.memoryBytes, max(int(s.dealer.active.Load()), 1))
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
	// copies have been handed to the worker, and hasCopies says that there are any.
	copies    []*replica.Copy
	hasCopies atomic.Bool
}

// put queues messages, and returns those for which there was no room, in the same slice. maxBytes is of each queue's
// entries, transfers or requests. It does not hold back messages that have none, such as records, probes and acknowledgements.
func (in *inbox) put(arrivals []arrival, maxBytes int) (refused []arrival) {
	in.mu.Lock()
	defer in.mu.Unlock()
	return slices.DeleteFunc(arrivals, func(a arrival) bool { return in.queueFor(a.m).put(a, maxBytes) })
}

func (in *inbox) queueFor(m msg.Message) *messageQueue {
	switch m.(type) {
	case *msg.Request:
		return &in.requests
	case *msg.OutboxBatch, *msg.OutboxAck:
		return &in.transfers
	}
	return &in.replication
}

// takeCell removes a cell's messages, and returns them in order. It does nothing while one for all cells waits, which the cell would miss.
func (in *inbox) takeCell(id cell.ID) (taken []arrival, ok bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	for _, a := range in.replication.arrivals {
		if _, forOne := replica.CellOf(a.m); !forOne {
			return nil, false
		}
	}
	for _, q := range [...]*messageQueue{&in.replication, &in.requests, &in.transfers} {
		q.arrivals = slices.DeleteFunc(q.arrivals, func(a arrival) bool {
			its, _ := replica.CellOf(a.m)
			if its == id {
				taken, q.payloadBytes = append(taken, a), q.payloadBytes-payloadSize(a.m)
			}
			return its == id
		})
	}
	return taken, true
}

// welcome takes a copy and its messages from another worker.
func (in *inbox) welcome(c *replica.Copy, arrivals []arrival) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.copies = append(in.copies, c)
	in.hasCopies.Store(true)
	for _, a := range arrivals {
		in.queueFor(a.m).add(a)
	}
}

func (in *inbox) takeCopies() (copies []*replica.Copy) {
	if !in.hasCopies.Load() {
		return nil
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	copies, in.copies = in.copies, nil
	in.hasCopies.Store(false)
	return copies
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
	if len(q.arrivals) >= maxMessages || q.payloadBytes >= maxBytes && payloadSize(a.m) > 0 {
		return false
	}
	q.add(a)
	return true
}

func (q *messageQueue) add(a arrival) {
	q.arrivals, q.payloadBytes = append(q.arrivals, a), q.payloadBytes+payloadSize(a.m)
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
