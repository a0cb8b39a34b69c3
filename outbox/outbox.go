package outbox

import (
	"bytes"
	"cmp"
	"math/bits"
	"time"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/kv"
	"github.com/ferrowise/cellgate/kv/record"
)

const (
	// MaxQueueMessages is the number of unsettled messages in one lane to one cell at which Full is true.
	// No limit is shared between those, so stuck cells and crowded recipients cannot block the others.
	MaxQueueMessages = 25_000
	// RecentMessages is how many later messages a message may see in memory. It
	// bounds a home's memory, and what a failover reads.
	RecentMessages = 1024
	// One that is younger than youngTime may see youngBytes of them, each counted with overheadBytes. A
	// busy cell sends many more than RecentMessages in the time that one takes to be settled, or that a failover postpones it.
	youngTime, youngBytes, overheadBytes = 3 * time.Second, 12 << 20, 64
	// For RecentMessages and LowWaterEvery, a message counts once more for each weightBytes of its payload.
	weightBytes = 1 << 10
	// maxSpills keeps an entry short. It is how many messages a Send may go through, for each weight of its own.
	maxSpills = 32
	// LowWaterEvery is the number of messages that leave memory between writes of the
	// low-water mark. Open steps over those that are still above it.
	LowWaterEvery = 32
)

// Config fits an Outbox to an application.
type Config struct {
	Tables Tables
	// Describe returns the Envelope with which a payload was sent, or false if it is malformed.
	Describe func(payload []byte) (Envelope, bool)
	// OwnerOf, if set, returns whom a Sender or a Recipient belongs to. Otherwise each is its own owner. An owner's recipients share a lane.
	OwnerOf func(name string) string
	// SettleBytes is how much of an entry may go to earlier messages, as they are settled or spilled. The one that
	// comes last has the rest of cellgate.MaxEntryBytes. Zero means 1 MiB.
	SettleBytes int
	// MaxBulk is the Bulk that Work assumes of the messages in the backlogs that Open finds, and does not read.
	MaxBulk int
}

func (c *Config) ownerOf(name string) string {
	if c.OwnerOf == nil {
		return name
	}
	return c.OwnerOf(name)
}

// Envelope is what an Outbox knows of a message.
type Envelope struct {
	To cellgate.Cell
	// Recipient, if set, lets the message have a lane, in which later ones for other recipients can overtake it.
	// The Machine must then be a cellgate.LanedOutbox.
	Recipient string
	// Exempt keeps the message out of the count for Full. It is for those that could not have been refused.
	Exempt bool
	// Reported has Settle hand the message to Outbox.Accepted, unless it was rejected.
	Reported bool
	// Charged has the message count toward the Load of its Sender's owner.
	Charged bool
	// Bulk is how many ordinary messages it is worth, beyond one, in the time that it may take to be settled. See Outbox.Load and Outbox.Work.
	Bulk int
	// Amount, which is not negative, is what a rejection would give back to Sender. See Outbox.Owed.
	Sender string
	Amount int64
}

type message struct {
	id ID
	Envelope
	payload []byte
}

func (m *message) way() way { return way{m.To, m.id.Lane()} }

func weightOf(payloadBytes int) int { return 1 + payloadBytes/weightBytes }

// Outbox is one cell's messages, for one term of its home. It works on the record.State that it was opened
// on, in the Machine's present call, and leaves failures there. What it has in memory follows the end
// of the log, so a query may call only Has, Holds, Unsettled and Fate.
//
// Most messages are settled within a second. They are indexed in memory alone,
// and Open finds them again above the low-water mark. One that is overtaken by
// RecentMessages others is spilled to its queue's backlog, an index on
// disk, and the low-water mark passes over it. So a stuck cell does not slow a failover.
type Outbox struct {
	rows
	// Accepted is given each message that is Reported, as it settles. It may call Send.
	Accepted func(at cellgate.Stamp, payload []byte)

	cell cellgate.Cell
	summary
	// owed adds up the Amounts of the messages in memory, by Sender, and loads has each owner's Load.
	owed, loads tally
	// These are reused from call to call.
	batch    []message
	verdicts []verdict
	coder    codec.Coder
	undo     undoLog
	// queues has each destination's lane 0, and crowds the others, once it has needed any.
	queues [cellgate.Cells]queue
	crowds [cellgate.Cells]*crowd
	// cursors caches Tables.Cursors for lane 0. Zero means not read yet, or nothing there.
	cursors [cellgate.Cells]ID
}

// summary is what an Outbox knows of all its queues together.
type summary struct {
	// busy has the destinations whose lane 0 is not empty, and crowded those with another that is not.
	busy, crowded cellSet
	// size counts the unsettled messages, and backlogged those in backlogs.
	size, backlogged int
	// sent has the latest messages in order, settled or not, and last is the latest.
	sent []sent
	last ID
	// sentWeight and sentBytes add up sent.
	sentWeight, sentBytes int
	// firstSentAt is the UnixMicro of this term's first message. Those that Open has found count as sent then.
	firstSentAt int64
	// sinceLowWater counts the messages that left memory since the low-water mark was written.
	sinceLowWater int
	// repaired lists the cells whose backlogs Open has repaired in memory, until a write saves them.
	repaired []cellgate.Cell
	// receiving is the message that is being delivered.
	receiving ID
}

type cellSet [cellgate.Cells / 64]uint64

func (s *cellSet) has(c cellgate.Cell) bool { return s[c/64]&(1<<(c%64)) != 0 }

func (s *cellSet) put(c cellgate.Cell, member bool) {
	s[c/64] &^= 1 << (c % 64)
	if member {
		s[c/64] |= 1 << (c % 64)
	}
}

func (s *cellSet) all(yield func(cellgate.Cell) bool) {
	for i, word := range s {
		for ; word != 0; word &= word - 1 {
			if !yield(cellgate.Cell(i*64 + bits.TrailingZeros64(word))) {
				return
			}
		}
	}
}

// queue is the unsettled messages in one lane to one cell, in order of id: those in the
// backlog, and then the recent ones.
type queue struct {
	backlog backlog
	recent  []message
	// exempt counts the recent ones that are.
	exempt int
	// In a lane above 0 all are for the holder, and none is sent while lane 0 has a message from the entry after, or before it.
	holder holder
	after  cellgate.Mark
	// votes are those of lane 0.
	votes votes
	// charges has those that count toward a Load, in order. found counts what is left of the backlog that Open has found,
	// and bulk adds up the Bulk of the rest.
	charges     []charge
	found, bulk int
	// settledAt is the UnixMicro at which one was last settled.
	settledAt int64
}

type sent struct {
	way
	id    ID
	bytes int
	// unixMicro is zero if Open has found it.
	unixMicro int64
}

func (q *queue) len() int { return q.backlog.count + len(q.recent) }

// oldest returns the first id in a queue that is not empty.
func (q *queue) oldest() ID {
	if q.backlog.count > 0 {
		return q.backlog.first
	}
	return q.recent[0].id
}

// Open reads the messages above the low-water mark, and the ends of each backlog. A scan
// costs as much as the state's unflushed changes, so one covers both tables.
func Open(config *Config, id cellgate.Cell, state *record.State) *Outbox {
	o := &Outbox{rows: rows{config, state}, cell: id}
	if err := o.Tables.check(); err != nil {
		state.Fail([]byte{o.Tables.Messages}, err)
		return o
	}
	var above []message
	var doubtful []cellgate.Cell
	state.Scan(appendID([]byte{o.Tables.Messages}, o.lowWater()), kv.TableEnd(o.Tables.backlogs()), func(key, value []byte) {
		if key[0] == o.Tables.Messages {
			above = append(above, o.storedMessage(key, value))
			return
		}
		w, b := o.storedBacklog(key, value)
		if b.maker != soundMaker {
			doubtful = append(doubtful, w.to)
		}
		*o.queue(w) = queue{backlog: b.backlog, holder: b.holder, after: b.first.Mark(), found: b.count}
		o.backlogged += b.count
		o.resize(w, b.count)
	})
	o.repairBacklogs(doubtful)
	for _, m := range above {
		if o.queue(m.way()).backlog.last.Less(m.id) {
			o.remember(m, 0, cellgate.V2)
		}
	}
	return o
}

// Pending counts the unsettled messages.
func (o *Outbox) Pending() int { return o.size }

// Len counts the unsettled messages for one cell.
func (o *Outbox) Len(to cellgate.Cell) int {
	n := o.queues[to].len()
	for _, q := range o.lanesTo(to) {
		n += q.len()
	}
	return n
}

// Ahead counts those that a message for a recipient would wait behind, in its lane.
func (o *Outbox) Ahead(to cellgate.Cell, recipient string) int {
	return o.queue(way{to, o.LaneOf(to, recipient)}).len()
}

// Has reports whether a message is unsettled, by the state alone.
func (o *Outbox) Has(id ID) bool { return o.state.Has(o.idKey(o.Tables.Messages, id)) }

// Holds is like Has at the end of the log, and reads no row. A query may take it only as a hint.
func (o *Outbox) Holds(to cellgate.Cell, id ID) bool {
	q := o.queue(way{to, id.Lane()})
	return q.len() > 0 && !id.Less(q.oldest())
}

// Full reports whether a write that would send to a cell should be refused.
func (o *Outbox) Full(to cellgate.Cell) bool { return o.FullFor(to, "") }

// FullFor is Full for a message with a Recipient.
func (o *Outbox) FullFor(to cellgate.Cell, recipient string) bool {
	q := o.queue(way{to, o.LaneOf(to, recipient)})
	return q.len()-q.exempt-q.backlog.exempt >= MaxQueueMessages
}

// Owed adds up the Amounts of a sender's unsettled messages, which must fit an int64.
func (o *Outbox) Owed(sender string) int64 {
	if o.backlogged == 0 {
		return o.owed.sums[sender]
	}
	return o.owed.sums[sender] + o.debt(sender)
}

// Send stores a copy of a message, which may be empty, as part of the write with the stamp at.
// It also spills those that are no longer recent.
func (o *Outbox) Send(at cellgate.Stamp, e Envelope, payload []byte) ID {
	id := ID{Epoch: at.Mark.Epoch, Position: at.Mark.Position, Index: uint32(o.chooseLane(at, e)) << laneShift}
	if o.last.Mark() == at.Mark {
		id.Index += o.last.Index%(1<<laneShift) + 1
	}
	o.last, o.firstSentAt = id, cmp.Or(o.firstSentAt, at.UnixMicro)
	payload = bytes.Clone(payload)
	o.saveRepairs()
	o.remember(message{id, e, payload}, at.UnixMicro, at.Version)
	o.state.PutValue(o.idKey(o.Tables.Messages, id), storedPayload(payload))
	o.spillOld(at, maxSpills*weightOf(len(payload)), weightOf(len(payload)))
	o.maybeRaiseLowWater(at)
	return id
}

// spillOld goes through so many of the messages that RecentMessages have overtaken, as far as the first that is young and unsettled.
//
// It makes room for a weight in any entry, or memory and Open would have no bound. It catches up beyond that only
// while the entry is small, or one that sends many messages could be too large each time that it was tried.
func (o *Outbox) spillOld(at cellgate.Stamp, most, weight int) {
	for even := o.sentWeight - weight; most > 0 && o.sentWeight > RecentMessages; most-- {
		old := o.sent[0]
		if recent := o.queue(old.way).recent; len(recent) > 0 && recent[0].id == old.id {
			age := time.Duration(at.UnixMicro-cmp.Or(old.unixMicro, o.firstSentAt)) * time.Microsecond
			if age > 0 && age < youngTime && o.sentBytes <= youngBytes { // A clock that stands or falls tells nothing.
				return
			} else if o.sentWeight <= even && o.usedBytes() >= o.settleBytes() {
				return
			}
			o.spill(old.way)
			o.dischargeIfStuck(old.way, at)
		}
		o.sent, o.sentWeight, o.sentBytes = o.sent[1:], o.sentWeight-weightOf(old.bytes), o.sentBytes-old.bytes-overheadBytes
	}
}

// resize notes that a queue's length has changed by n.
func (o *Outbox) resize(w way, n int) {
	o.size += n
	if w.lane == 0 {
		o.busy.put(w.to, o.queues[w.to].len() > 0)
	} else {
		o.crowded.put(w.to, o.crowds[w.to].inUse())
	}
}

func (o *Outbox) remember(m message, unixMicro int64, v cellgate.Version) {
	w := m.way()
	q := o.changeQueue(w)
	if w.lane != 0 && q.len() == 0 {
		q.holder, q.after = o.holderFor(m.Recipient, v), m.id.Mark()
	} else if w.lane != 0 && !o.serves(q.holder, m.Recipient) { // Open has found a second of an owner's recipients.
		q.holder = o.holderFor(m.Recipient, cellgate.V3)
	}
	q.recent = append(q.recent, m)
	o.sent = append(o.sent, sent{w, m.id, len(m.payload), unixMicro})
	o.sentWeight, o.sentBytes = o.sentWeight+weightOf(len(m.payload)), o.sentBytes+len(m.payload)+overheadBytes
	if m.Exempt {
		q.exempt++
	}
	o.owed.add(m.Sender, m.Amount, o.undo.on)
	o.charge(q, &m, unixMicro)
	o.resize(w, 1)
}

// forget takes a queue's first recent message out of memory.
func (o *Outbox) forget(q *queue) message {
	m := q.recent[0]
	if !o.undo.on {
		q.recent[0] = message{}
	}
	q.recent = q.recent[1:]
	if len(q.recent) == 0 {
		q.recent = nil
	}
	if m.Exempt {
		q.exempt--
	}
	o.owed.add(m.Sender, -m.Amount, o.undo.on)
	o.sinceLowWater += weightOf(len(m.payload))
	return m
}

func (o *Outbox) spill(w way) {
	q := o.changeQueue(w)
	q.backlog.push(o.rows, o.forget(q))
	o.saveBacklog(w, q)
	o.backlogged++
}

// maybeRaiseLowWater records the oldest id in memory, or else the first of the present
// entry, which is above no future id.
func (o *Outbox) maybeRaiseLowWater(at cellgate.Stamp) {
	if o.sinceLowWater < LowWaterEvery {
		return
	}
	lowWater := ID{Epoch: at.Mark.Epoch, Position: at.Mark.Position}
	for _, q := range o.busyQueues {
		if len(q.recent) > 0 && q.recent[0].id.Less(lowWater) {
			lowWater = q.recent[0].id
		}
	}
	o.state.Put(o.key(o.Tables.LowWater), lowWater.codeRecord)
	o.sinceLowWater = 0
}

// busyQueues yields the queues that are not empty.
func (o *Outbox) busyQueues(yield func(cellgate.Cell, *queue) bool) {
	for to := range o.busy.all {
		if !yield(to, &o.queues[to]) {
			return
		}
	}
	for to := range o.crowded.all {
		for _, q := range o.lanesTo(to) {
			if !yield(to, q) {
				return
			}
		}
	}
}
