package wallet

import (
	"math/bits"
	"slices"

	"github.com/ferrowise/cellgate/internal/cell"
)

// The outbox's limits. One stuck cell can fill only its own share, so transfers
// to the others go on.
const (
	maxQueueMessages  = 25_000
	maxOutboxMessages = 100_000
)

// outbox is tableOutbox in memory, split by destination.
type outbox struct {
	// Each queue is in order of id, and so of position.
	queues [cell.Count][]message
	// busy has a bit for each queue that is not empty.
	busy [cell.Count / 64]uint64
	size int
	// owed adds up the messages by sender, and holds no zeros.
	owed map[string]int64
	// sinceFloor counts the messages settled since tableFloor was written.
	sinceFloor int
}

func (o *outbox) full(to cell.ID) bool {
	return len(o.queues[to]) >= maxQueueMessages || o.size >= maxOutboxMessages
}

func (o *outbox) push(m message) {
	to := cell.Of(m.to)
	o.queues[to] = append(o.queues[to], m)
	o.busy[to/64] |= 1 << (to % 64)
	o.size++
	o.owed[m.from] += m.amount
}

// take removes a message, if it is still there.
func (o *outbox) take(to cell.ID, id cell.Mark) (message, bool) {
	q := o.queues[to]
	i, found := slices.BinarySearchFunc(q, id, func(m message, id cell.Mark) int { return m.id.Compare(id) })
	if !found {
		return message{}, false
	}
	m := q[i]
	// It is nearly always the first, so close the gap from the front.
	copy(q[1:], q[:i])
	q[0] = message{}
	if o.queues[to] = q[1:]; len(q) == 1 {
		o.queues[to] = nil
		o.busy[to/64] &^= 1 << (to % 64)
	}
	o.size--
	if o.owed[m.from] -= m.amount; o.owed[m.from] == 0 {
		delete(o.owed, m.from)
	}
	return m, true
}

// heads yields each destination with the id of its oldest message.
func (o *outbox) heads(yield func(cell.ID, cell.Mark) bool) {
	for i, word := range o.busy {
		for ; word != 0; word &= word - 1 {
			to := cell.ID(i*64 + bits.TrailingZeros64(word))
			if q := o.queues[to]; len(q) > 0 && !yield(to, q[0].id) {
				return
			}
		}
	}
}
