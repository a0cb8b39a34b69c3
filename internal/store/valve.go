package store

import (
	"sync/atomic"
	"time"
)

const (
	// A queue is overload once it has stood for patience intervals without
	// shrinking, or for maxPatience whatever it does. What a reopening or a pause
	// leaves behind is shrinking by then.
	patience, maxPatience = 12, 50
	// trendIntervals is how far back a backlog is compared to see that it shrinks.
	trendIntervals = 8
	// A queue is overload at once if it makes 1/lateShare of the requests late,
	// and at least minLate. Their callers will retry, so it would feed itself.
	lateShare, minLate = 4, 8
	// Nor is there any waiting once floodBacklog of work is queued, and more
	// still comes after floodIntervals.
	floodBacklog, floodIntervals = time.Second, 3
	// An overload is over when one gateway alone could send twice the capacity,
	// or after so many intervals without a queue.
	releasePortion, releaseAfter = 2, 80

	// fewRequests in an interval are too few to keep a store busy. If they wait, it
	// is for a core that something else has, and no pace would shorten that. So a pace
	// leaves room for so many, less those that are queued already.
	fewRequests = 64

	// gain is the part of an error that is corrected in one interval.
	gain = 0.1
	// A wait's excess over targetWait is worked off in about drainTime, with at
	// most half of the capacity.
	drainTime = 500 * time.Millisecond
	// Each calm interval in a row tries for probeStep more than the last did, in
	// case capacity has grown.
	probeStep = 0.005
	// Those three suit gateways that hear from the store at once. Each
	// hearingTime that passes between a gateway's replies slows them as much again.
	hearingTime = 250 * time.Millisecond
	// maxGap keeps news coming to every gateway.
	maxGap = 10 * time.Second
)

// valve paces gateways so that the requests which come are just enough to keep
// a short queue. Its rates are in requests for each interval.
type valve struct {
	// published is the gap, and is all that other goroutines may read.
	published atomic.Int64
	// portion is the part of capacity that each gateway may use, or zero if there
	// is no overload. It starts equal, and grows if some gateways use less.
	portion float64
	// capacity is what is known to be servable: lately it has been.
	capacity float64
	// standing is how many intervals the queue has stood, and calm how many it has not.
	standing, calm int
	// backlogs has the time's worth of work queued after the latest intervals, oldest first.
	backlogs [trendIntervals]time.Duration
}

// gap is the time that a gateway must leave between requests, or zero.
func (v *valve) gap() time.Duration { return time.Duration(v.published.Load()) }

// steer takes an interval's requests, which waited unseen more than they show.
func (v *valve) steer(t tally, unseen time.Duration, senders int) {
	var wait, backlog time.Duration
	if t.taken > 0 {
		wait = unseen + t.waited/time.Duration(t.taken)
	} else if t.queued > 0 {
		return // A pause says nothing about the load.
	}
	if t.taken+t.queued < fewRequests {
		wait = 0 // Or capacity would follow its own pace down to nothing.
	}
	// A refusal is taken to cost half as much as an answer.
	done := float64(t.taken) - float64(t.refused)/2
	if wait > targetWait || v.portion == 0 || done > v.capacity {
		v.capacity = max(v.capacity+(done-v.capacity)/8, 1)
	}
	if wait > targetWait {
		backlog = unseen + time.Duration(float64(t.queued)/max(done, v.capacity)*float64(shedInterval))
	}
	if v.judge(t, wait > targetWait, backlog) && v.portion == 0 {
		v.portion = 1 / float64(senders)
	}
	if v.portion == 0 || v.portion >= releasePortion || v.calm >= releaseAfter {
		v.portion = 0
		v.published.Store(0)
		return
	}
	v.pace(t, wait, senders)
}

// judge tells overload from a queue that will pass by itself.
func (v *valve) judge(t tally, queue bool, backlog time.Duration) (overloaded bool) {
	shrinking := backlog < v.backlogs[0]-v.backlogs[0]/16
	copy(v.backlogs[:], v.backlogs[1:])
	v.backlogs[trendIntervals-1] = backlog
	if !queue {
		v.standing, v.calm = v.standing/2, v.calm+1
		return false
	}
	v.standing, v.calm = min(v.standing+1, maxPatience), 0
	late := t.late >= max(t.taken/lateShare, minLate)
	flood := v.standing >= floodIntervals && backlog > floodBacklog && t.arrived > t.taken
	return late || flood || v.standing >= patience && !shrinking || v.standing == maxPatience
}

// pace corrects the gap. It goes mainly by the rate of arrivals, which answers
// at once: the wait goes on rising or falling long after the rate is right.
func (v *valve) pace(t tally, wait time.Duration, senders int) {
	capacity := max(v.capacity, float64(fewRequests-t.queued))
	betweenReplies := float64(senders) / capacity * shedInterval.Seconds()
	haste := 1 / (1 + betweenReplies/hearingTime.Seconds())
	drain := 1 + haste*max((targetWait-wait).Seconds()/drainTime.Seconds(), -0.5)
	wanted, arrived := capacity*drain, float64(t.arrived)
	v.portion *= 1 + haste*(gain*(wanted-arrived)/max(wanted, arrived)+haste*probeStep*float64(v.calm))
	v.portion = max(v.portion, float64(shedInterval)/float64(maxGap)/capacity)
	v.published.Store(int64(float64(shedInterval) / (v.portion * wanted)))
}
