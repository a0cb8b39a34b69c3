package admission

import "time"

const (
	// longestGather is how long a round lasts by choice, on a machine that is full.
	longestGather = 16 * time.Millisecond
	// A longer one waits for a core. So do the rounds in which a credit is sent and read, and a request sent and
	// read, and some are longer than usual. Together they add up to roundsOnTheWay such waits, and mostExcused at most.
	roundsOnTheWay, mostExcused = 6, 200 * time.Millisecond
)

// rounds measures how long a store leaves its requests unread. A queue in its host does not lengthen that, and a wait for a core does.
type rounds struct {
	// If some requests have come since the last round ended, they were from least to most late.
	least, most, ended time.Duration
	some               bool
	// usual is the mean over time, so a long round counts for more.
	usual time.Duration
}

func (r *rounds) add(delay time.Duration) {
	if !r.some {
		r.least, r.most, r.some = delay, delay, true
	}
	r.least, r.most = min(r.least, delay), max(r.most, delay)
}

// end ends a round. An idle node's rounds are far apart too, but nothing has waited for them. A far longer one was a pause.
func (r *rounds) end(now time.Duration) {
	if took := now - r.ended; r.some && took < StaleWait {
		r.usual += (min(took, r.most-r.least) - r.usual) * min(took, meterTime/2) / meterTime
	}
	r.ended, r.some = now, false
}

// excuse is the part of the delay on the way in that is put down to waits for a core, and so is no queue. It is at
// most the room that callers have after the round that reads their request. Where they have less than none it is
// negative: long rounds are then what makes writes too late, and only less load can shorten them.
func (r *rounds) excuse(room time.Duration) time.Duration {
	most := min(roundsOnTheWay*max(r.usual-longestGather, 0), mostExcused)
	return min(max(room-r.usual, -most), most)
}
