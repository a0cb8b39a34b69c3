package appkit

import (
	"cmp"
	"errors"
	"slices"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/kv"
	"github.com/ferrowise/cellgate/outbox"
)

var errPassedOver = errors.New("a message was lost: its receiver passed it over while this cell had another forced home")

// group is the messages that one call of the machine sends to one cell. To package outbox, which has it
// delivered once and in order, it is one message.
type group struct {
	// mark is the entry's, which the next group may share.
	mark     cellgate.Mark
	messages []call
}

func (g *group) code(k *codec.Coder) {
	cellgate.CodeMark(k, &g.mark)
	g.codeMessages(k)
}

func (g *group) codeMessages(k *codec.Coder) {
	codec.Slice(k, &g.messages, 2*MaxChangeBytes, func(k *codec.Coder, c *call) { c.code(k) })
}

func (m *machine) describeGroup(payload []byte) (_ outbox.Envelope, ok bool) {
	var g group
	if decode(payload, g.code) != nil || len(g.messages) == 0 {
		return outbox.Envelope{}, false
	}
	return outbox.Envelope{To: m.destination(g.messages[0])}, true
}

func (m *machine) destination(c call) cellgate.Cell { return m.regions.CellOf(c.id) }

// waiting counts the groups for a cell that are not settled.
func (m *machine) waiting(to cellgate.Cell) int { return m.oldQueues[to].length + m.outbox.Len(to) }

func (m *machine) wouldOverfill(messages []call) bool {
	return slices.ContainsFunc(messages, func(c call) bool { return m.waiting(m.destination(c)) >= outbox.MaxQueueMessages })
}

// deliverOwn runs the messages for the entry's own cell within it, for as long as none waits
// before them and there is room. It returns all the others.
func (e *entry) deliverOwn() (left []call) {
	first := e.waiting(e.id) == 0
	for i := 0; i < len(e.messages); i++ { // A receiver may add more.
		own := e.destination(e.messages[i]) == e.id
		if !first || !own || e.bytes > fullBytes || e.deliver(e.messages[i:i+1]) == 0 {
			first, left = first && !own, append(left, e.messages[i])
		}
	}
	return left
}

// finish stores those of an entry's messages that it cannot deliver itself, and returns its first failure.
func (e *entry) finish() error {
	messages := e.deliverOwn()
	slices.SortStableFunc(messages, func(a, b call) int { return cmp.Compare(e.destination(a), e.destination(b)) })
	for len(messages) > 0 {
		to, n := e.destination(messages[0]), 1
		for n < len(messages) && e.destination(messages[n]) == to {
			n++
		}
		g := group{e.at.Mark, messages[:n]}
		e.outbox.Send(e.at, outbox.Envelope{To: to}, encode(nil, g.code))
		messages = messages[n:]
	}
	return e.rows.Err()
}

func (m *machine) Destinations(applied cellgate.Position, visit func(to cellgate.Cell)) {
	m.oldDestinations(applied, visit)
	m.outbox.Destinations(applied, func(to cellgate.Cell) {
		if m.oldQueues[to].length == 0 {
			visit(to)
		}
	})
}

func (m *machine) Pending() int {
	groups := m.outbox.Pending()
	for _, q := range m.oldQueues {
		groups += q.length
	}
	return groups
}

func (m *machine) PendingFor(to cellgate.Cell) int { return m.outbox.Len(to) + m.oldQueues[to].length }

func (m *machine) OutboxBatch(state kv.Reader, to cellgate.Cell, applied cellgate.Position, maxRead int) (body []byte, read int, _ error) {
	m.rows.Reading(state)
	if m.oldQueues[to].length > 0 {
		body, read = m.oldBatch(to, applied, maxRead)
	} else {
		body, read = m.outbox.Batch(to, applied, maxRead)
	}
	return body, read, m.rows.Err()
}

func (m *machine) NewDestinations(after, applied cellgate.Position, visit func(to cellgate.Cell)) {
	m.outbox.NewDestinations(after, applied, visit)
}

func (m *machine) NextBatch(to cellgate.Cell, after, applied cellgate.Position) []byte {
	if m.oldQueues[to].length > 0 {
		return nil
	}
	m.rows.Reading(nil)
	return m.outbox.NextBatch(to, after, applied)
}

func (m *machine) Settle(tx kv.Tx, at cellgate.Stamp, from cellgate.Cell, ack []byte) error {
	m.rows.Writing(tx)
	m.settleOld(from, ack)
	m.outbox.Settle(at, from, ack, func(_, _ []byte) { m.logFailure("", errPassedOver) })
	return m.rows.Err()
}
