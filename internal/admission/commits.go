package admission

import "time"

// A store may have as many writes uncommitted as it commits in commitTime, and leastUncommitted in any case.
const commitTime, leastUncommitted = 500 * time.Millisecond, 256

// commitLimit bounds the writes that have been taken and not answered. Most of a write's cost comes after it is taken,
// so without this a backlog would stand in replication, where none of it can be refused. The bound is loose,
// since a full store's capacity rests on large batches.
type commitLimit struct {
	// uncommitted writes were taken from so many queues.
	uncommitted, queues int
	// unleased repeats wait for a lease. They lower the bound, until commits are quick enough to keep leases alive.
	unleased int
	answered meter
}

// update takes one queue's figures: what it had uncommitted, has taken since, and has now. It returns how many
// more that queue may take. Each is sure of an equal share, whatever a hot cell holds.
func (c *commitLimit) update(had, took, has int) (room int) {
	c.answered.count += float64(max(had+took-has, 0))
	c.uncommitted, c.queues = c.uncommitted+has-had, c.queues+min(has, 1)-min(had, 1)
	limit := int(max(c.answered.rate*commitTime.Seconds()-float64(c.unleased), leastUncommitted))
	return max(limit-c.uncommitted, limit/(c.queues+1-min(has, 1))-has)
}
