package admission

import (
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// A write that sends many messages to other cells is answered long before its work is done, and none of that can be refused. The
// write itself is so quick that no queue forms. So a store counts those messages while they are unsettled, and takes no more
// such writes than it can finish. Their work falls on all stores alike, so each has about as much in hand as it has let in.

const (
	// A write that costs more than plainCost may be such a one. They are counted by size, so that larger ones cannot shut out the smaller.
	plainCost, middleCost, largeCost = 10, 30, 300
	// CoreMessages is how many of each size a store may have unsettled, for each core, before it refuses those who send most.
	// If each goes to a cell in a batch of its own, they take that core about answerWithin.
	CoreMessages = 6000
	// A write is taken to send a message for each messageCost, until it has run.
	messageCost = 2
	// A message counts for between one and two of fanOutTime. One that is older waits for a stuck cell, and takes no time.
	fanOutTime = 2 * time.Second
	// SilentTime is thus how long a cell may settle none before it counts as closed, whatever its route says.
	SilentTime = 2 * fanOutTime
)

// FanOut counts messages, by the size of the writes that sent them.
type FanOut [3]int

// FansOut reports whether a request's messages are counted.
func FansOut(r *msg.Request) bool { return r.Write && r.Cost > plainCost }

func sizeOf(r *msg.Request) int { return int(min(r.Cost/middleCost, 1) + min(r.Cost/largeCost, 1)) }

// RecentFanOut is what one cell has lately sent. It knows only how many of all the cell's messages are pending, and not which.
// Those for closed cells are to be left out of that number. The zero value is empty.
type RecentFanOut struct {
	older, newer FanOut
	since        time.Duration
	// stuck is how many of the pending messages are taken to be others.
	stuck int
}

// Empty reports whether it has none.
func (f *RecentFanOut) Empty() bool { return f.older == FanOut{} && f.newer == FanOut{} }

func (f *RecentFanOut) follow(now time.Duration, pending int) {
	f.stuck = min(f.stuck, pending)
	if age := now - f.since; age >= 2*fanOutTime || f.Empty() {
		*f = RecentFanOut{since: now, stuck: pending}
	} else if age >= fanOutTime {
		*f = RecentFanOut{older: f.newer, since: f.since + fanOutTime, stuck: f.stuck}
	}
}

// Note follows a request that FansOut, and takes how many messages it has sent, and how many are now pending.
func (f *RecentFanOut) Note(now time.Duration, r *msg.Request, sent, pending int) {
	f.follow(now, max(pending-sent, 0))
	f.newer[sizeOf(r)] += sent
}

// AddUnsettled adds to a sum those that may be unsettled still.
func (f *RecentFanOut) AddUnsettled(now time.Duration, pending int, sum *FanOut) {
	f.follow(now, pending)
	for size := range sum {
		sum[size] += min(f.older[size]+f.newer[size], pending-f.stuck)
	}
}

// lacksFanOutRoom reports whether a request is to be refused for the messages that are unsettled.
func (q *Queue) lacksFanOutRoom(r *msg.Request) bool {
	if !FansOut(r) {
		return false
	}
	size := sizeOf(r)
	excess := float64(q.fanOut[size])/float64(CoreMessages*max(q.Cores, 1)) - 1
	return excess >= 0 && excess >= q.senders[size].headroom(r.Party) && (q.HasRun == nil || !q.HasRun(r))
}
