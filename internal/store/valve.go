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

	// gain is the part of an error that is corrected in one interval. It is small
	// because a gateway may hear from a store only once a second.
	gain = 0.1
	// A wait's excess over targetWait is worked off in about drainTime. Beyond
	// maxFeltWait, refusals here are doing that already.
	drainTime, maxFeltWait = time.Second, 200 * time.Millisecond
	// Each calm interval in a row tries for probeStep more than the last did, in
	// case capacity has grown.
	probeStep = 0.0005
	// minAdmit keeps enough requests coming to measure by.
	minAdmit = 1.0 / 128
)

// valve steers the share of requests that gateways refuse, so that those which
// come are just enough to keep a short queue.
type valve struct {
	overloaded bool
	// shed is the share to refuse, from 0 to 1. published has it in the units of msg.Reply.
	shed      float64
	published atomic.Uint32
	// capacity is the requests served in an interval, lately, when there was a queue.
	capacity float64
	// lastQueued is the last interval's tally.queued.
	lastQueued int
	// standing is how many intervals the queue has stood, and calm how many it has not.
	standing, calm int
	// backlogs has the time's worth of work queued after the latest intervals, oldest first.
	backlogs [trendIntervals]time.Duration
}

func (v *valve) share() uint8 { return uint8(v.published.Load()) }

// steer takes an interval's requests, which waited unseen more than they show.
func (v *valve) steer(t tally, unseen time.Duration) {
	arrivals := max(t.requests+t.queued-v.lastQueued, 0)
	v.lastQueued = t.queued
	var wait, backlog time.Duration
	if t.requests > 0 {
		wait = unseen + t.waited/time.Duration(t.requests)
	}
	if wait > targetWait {
		served := float64(t.requests) - float64(t.refused)/2 // A refusal is taken to cost half an answer.
		if v.standing == 0 && !v.overloaded {
			v.capacity = served
		}
		v.capacity += (served - v.capacity) / 4
		backlog = unseen + time.Duration(float64(t.queued)/v.capacity*float64(shedInterval))
	}
	if v.judge(wait > targetWait, backlog); v.overloaded {
		v.shed = 1 - min(max((1-v.shed)*(1+v.correction(arrivals, wait)), minAdmit), 1)
		v.published.Store(uint32(v.shed * 256))
	}
}

// correction is by how much the share admitted should grow. It goes mainly by
// the rate of arrivals, which answers at once: the wait goes on rising or
// falling long after the rate is right.
func (v *valve) correction(arrivals int, wait time.Duration) float64 {
	room := (v.capacity - float64(arrivals)) / max(v.capacity, float64(arrivals))
	slack := (targetWait - min(wait, maxFeltWait)).Seconds() / drainTime.Seconds()
	return gain*(room+slack) + min(probeStep*float64(v.calm), gain)
}

// judge tells overload from a queue that will pass by itself.
func (v *valve) judge(queue bool, backlog time.Duration) {
	shrinking := backlog < v.backlogs[0]-v.backlogs[0]/16
	copy(v.backlogs[:], v.backlogs[1:])
	v.backlogs[trendIntervals-1] = backlog
	if queue {
		v.standing, v.calm = min(v.standing+1, maxPatience), 0
	} else {
		v.standing, v.calm = v.standing/2, v.calm+1
	}
	switch {
	case queue && (v.standing >= patience && !shrinking || v.standing == maxPatience):
		v.overloaded = true
	case v.shed == 0 && v.calm >= trendIntervals:
		v.overloaded = false
	}
}
