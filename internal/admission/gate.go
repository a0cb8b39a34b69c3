package admission

import "time"

const (
	// A store may have as many writes unanswered as it answers in answerWithin. So it may reads.
	answerWithin = 500 * time.Millisecond
	// rushTime is how far back a gate looks for its usual rate.
	rushTime = 8 * time.Second
	// It may have leastUnanswered in any case, and as many for each queue. One whose turns are short may have
	// calmFactor times that, so that a sudden load which fits need not wait for the bound to grow.
	leastUnanswered, calmFactor = 48, 8
	// A starved store leaves most of its queues unused. Past idleQueues, only those in use count for its writes.
	idleQueues = 12
)

// Unanswered counts the requests that have been taken from a Queue, and wait for a standby.
type Unanswered struct {
	// Writes wait for their commits. Reads and Repeats wait for a lease.
	Writes, Reads, Repeats int
	// AllWrites also has those that Writes leaves out for a late standby.
	AllWrites int
	Standbys  Standbys
	// FanOut has the unsettled messages of writes that may have been answered.
	FanOut FanOut
}

// gate bounds the writes, or the reads, that have been taken and not answered. Most of their cost is yet to come,
// so without this a backlog would stand where none of it can be refused. The bound is loose,
// since a full store's capacity rests on large batches.
//
// The bound must not tighten in an overload. Fewer writes would then pass than the usual load has, and
// the overload would be its own cause.
type gate struct {
	// open requests were taken from so many queues.
	open, queues int
	// repeats lower the bound, until commits are quick enough to keep leases alive.
	repeats int
	least   int
	// usual looks further back than answered.
	answered, usual meter
}

func (g *gate) step(length time.Duration) {
	g.usual.count = g.answered.count
	g.usual.step(intervalOf(length, rushTime))
	g.answered.step(intervalOf(length, servedTime))
}

// update takes one queue's figures: what it had open, has taken since, and has now. It returns how many
// more that queue may take. Each is sure of an equal share, whatever a hot cell holds.
func (g *gate) update(had, took, has int) (room int) {
	g.answered.count += float64(max(had+took-has, 0))
	g.open, g.queues = g.open+has-had, g.queues+min(has, 1)-min(had, 1)
	worth := g.answered.rate * answerWithin.Seconds()
	limit := max(int(worth)-g.repeats, g.least)
	return max(limit-g.open, limit/(g.queues+1-min(has, 1))-has)
}

// latency is about how long a request takes from the gate to its answer, up to answerWithin.
func (g *gate) latency() time.Duration { return g.timeFor(g.open) }

func (g *gate) timeFor(requests int) time.Duration {
	return time.Duration(min(float64(requests)/max(g.answered.rate, 1), answerWithin.Seconds()) * float64(time.Second))
}
