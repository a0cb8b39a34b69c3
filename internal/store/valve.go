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
	// Beats cannot go ahead of a queue outside the process, so there congestion is
	// as bad as floodBacklog is within.
	congestion = 100 * time.Millisecond
	// An overload is over when one gateway alone could send twice the capacity,
	// or after so many intervals without a queue.
	releasePortion, releaseAfter = 2, 80

	// fewRequests in an interval are too few to keep a store busy. If they wait, it
	// is for a core that something else has, and no pace would shorten that. So a pace
	// leaves room for so many, less those that are queued already.
	fewRequests = 64

	// Capacity goes this much of the way up, or down, to what an interval served.
	// Serving more proves that it can be done, while serving less is mostly a spell
	// of other work, such as collecting garbage.
	rise, fall = 1.0 / 2, 1.0 / 8
	// refusalCredit bounds what refusals add to capacity, as a multiple of the answers.
	refusalCredit = 8
	// headStart is how many equal shares each gateway gets at first. An overload
	// often begins with a cut, and the census still counts the gateways behind it.
	headStart = 1.25

	// gain is the part of an error that is corrected in one interval.
	gain = 0.25
	// A backlog's excess over targetWait is worked off in about drainTime, with at
	// most maxDrain of the capacity.
	drainTime, maxDrain = 300 * time.Millisecond, 0.5
	// Each calm interval in a row tries for probeStep more than the last did, in
	// case capacity has grown.
	probeStep = 0.005
	// Those three suit gateways that hear from the store at once. Each
	// hearingTime that passes between a gateway's replies slows them as much again.
	hearingTime = 250 * time.Millisecond

	// A gateway hears of a new pace only in a reply, so a long gap would outlast
	// its cause. None is over maxGap, or leaves all the gateways together fewer than
	// leastRequests in an interval. The store itself refuses what it cannot serve of those.
	maxGap        = 10 * time.Second
	leastRequests = 4
)

// valve paces gateways so that the requests which come are just enough to keep
// a short queue. Its rates are in requests for each interval.
type valve struct {
	// published is the gap, and is all that other goroutines may read.
	published atomic.Int64
	// portion is the part of capacity that each gateway may use, or zero if there
	// is no overload. It grows if some gateways use less, and is never under an
	// equal share: what comes beyond that was sent before they heard.
	portion float64
	// capacity is what is known to be servable: lately it has been.
	capacity float64
	// hostBound says that this overload has queued packets, as even fewRequests can.
	hostBound bool
	// wanted is the rate that the gap was last set for.
	wanted float64
	// standing is how many intervals the queue has stood, and calm how many it has not.
	standing, calm int
	// backlogs has the time's worth of work queued after the latest intervals, oldest first.
	backlogs [trendIntervals]time.Duration
}

// gap is the time that a gateway must leave between requests, or zero.
func (v *valve) gap() time.Duration { return time.Duration(v.published.Load()) }

// steer takes an interval's requests, which waited at least unseen before the
// inbox, and outside before they reached the process.
func (v *valve) steer(t tally, unseen, outside time.Duration, senders int) {
	if t.taken == 0 && t.queued > 0 {
		return // A pause says nothing about the load.
	}
	// A refusal is taken to cost half as much as an answer. But a store that has been
	// starved refuses thousands in a burst, so refusals alone raise no capacity.
	served := t.taken - t.refused
	done := served + min(t.refused/2, max(refusalCredit*served, v.capacity-served))
	if done > v.capacity {
		v.capacity += rise * (done - v.capacity)
	}
	backlog := unseen + time.Duration(t.queued/max(t.taken, v.capacity, 1)*float64(shedInterval))
	late := t.late >= max(t.taken/lateShare, minLate)
	switch {
	case t.taken+t.queued < fewRequests:
		backlog = 0 // Or capacity would follow its own pace down to nothing.
	case late:
		backlog = max(backlog, 2*targetWait) // Refusals keep the queue shorter than it would be.
	}
	// However few they are, requests add to the host's queue.
	backlog += outside
	if done < v.capacity && (backlog > targetWait || v.portion == 0) {
		v.capacity = max(v.capacity-fall*(v.capacity-done), 1)
	}
	if v.judge(t, late, backlog, outside) && v.portion == 0 {
		v.portion, v.wanted = headStart/float64(senders), t.arrived
	}
	if v.portion == 0 || v.portion >= releasePortion || v.calm >= releaseAfter {
		v.portion, v.hostBound = 0, false
		v.published.Store(0)
		return
	}
	v.pace(t, backlog, outside, float64(senders))
}

// judge tells overload from a queue that will pass by itself.
func (v *valve) judge(t tally, late bool, backlog, outside time.Duration) (overloaded bool) {
	shrinking := backlog < v.backlogs[0]-v.backlogs[0]/16
	copy(v.backlogs[:], v.backlogs[1:])
	v.backlogs[trendIntervals-1] = backlog
	if backlog <= targetWait {
		v.standing, v.calm = v.standing/2, v.calm+1
		return false
	}
	v.standing, v.calm = min(v.standing+1, maxPatience), 0
	flood := v.standing >= floodIntervals && (backlog > floodBacklog && t.arrived > t.taken || outside > congestion && !shrinking)
	return late || flood || v.standing >= patience && !shrinking || v.standing == maxPatience
}

// pace corrects the gap. It goes mainly by the rate of arrivals, which answers
// at once: the backlog goes on rising or falling long after the rate is right.
func (v *valve) pace(t tally, backlog, outside time.Duration, senders float64) {
	capacity := max(v.capacity, leastRequests)
	if v.hostBound = v.hostBound || outside > targetWait; !v.hostBound {
		capacity = max(capacity, fewRequests-t.queued)
	}
	betweenReplies := senders / capacity * shedInterval.Seconds()
	haste := 1 / (1 + betweenReplies/hearingTime.Seconds())
	drain := haste * max((targetWait-backlog).Seconds()/drainTime.Seconds(), -maxDrain)
	if backlog > floodBacklog || outside > 4*congestion {
		drain = -maxDrain // However slowly gateways hear, this much will outlast their hearing.
	}
	shortfall := (v.wanted - t.arrived) / max(v.wanted, t.arrived, 1)
	if backlog > targetWait {
		shortfall = min(shortfall, 0) // While a queue stands enough has come, whatever was wanted.
	}
	v.portion = max(v.portion*(1+haste*(gain*shortfall+haste*probeStep*float64(v.calm))), 1/senders)
	v.wanted = max(capacity*(1+drain), leastRequests)
	v.published.Store(int64(min(float64(shedInterval)/(v.portion*v.wanted), float64(maxGap))))
}
