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
	// CoreMessages is how many of each size a store may have unsettled, for each core. If each goes to a cell
	// in a batch of its own, they take that core about answerWithin.
	CoreMessages = 6000
	// A write is taken to send a message for each messageCost, until it has run.
	messageCost = 2
	// A message counts for between one and two of fanOutTime. One that is older waits for a stuck cell, and takes no time.
	fanOutTime = 2 * time.Second
	// Those pile up. In each fanOutTime in which a cell has met a stuck one, one in stuckShare of its messages is taken to be for that.
	stuckShare = 8
)

// FanOut counts messages, by the size of the writes that sent them.
type FanOut [3]int

// FansOut reports whether a request's messages are counted.
func FansOut(r *msg.Request) bool { return r.Write && r.Cost > plainCost }

func sizeOf(r *msg.Request) int { return int(min(r.Cost/middleCost, 1) + min(r.Cost/largeCost, 1)) }

// RecentFanOut is what one cell has lately sent. It knows only how many of all the cell's messages are pending, and not which.
// The zero value is empty.
type RecentFanOut struct {
	older, newer FanOut
	since        time.Duration
	// stuck is how many of the pending messages are taken to be others.
	stuck    int
	metStuck bool
}

// MeetStuck notes that some of the cell's messages are for one that is closed.
func (f *RecentFanOut) MeetStuck() { f.metStuck = true }

// Empty reports whether it has none.
func (f *RecentFanOut) Empty() bool { return f.older == FanOut{} && f.newer == FanOut{} }

func (f *RecentFanOut) follow(now time.Duration, pending int) {
	f.stuck = min(f.stuck, pending)
	if age := now - f.since; age >= 2*fanOutTime || f.Empty() {
		*f = RecentFanOut{since: now, stuck: pending}
	} else if age >= fanOutTime {
		if f.metStuck {
			f.stuck += (pending - f.stuck) / stuckShare
		}
		*f = RecentFanOut{older: f.newer, since: f.since + fanOutTime, stuck: f.stuck}
	}
}

// Note follows a request that FansOut, and takes how many messages were pending before it, and after.
func (f *RecentFanOut) Note(now time.Duration, r *msg.Request, before, after int) {
	f.follow(now, before)
	f.newer[sizeOf(r)] += max(after-before, 0)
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
	return FansOut(r) && q.fanOut[sizeOf(r)] >= CoreMessages*max(q.Cores, 1)
}
