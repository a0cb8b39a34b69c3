package gateway

import "time"

const (
	// A caller who has closed its side of the connection may only have finished sending, and is
	// served. But once its request has lain unattended for staleAfter, it is taken to have gone.
	staleAfter = 250 * time.Millisecond
	// closeTime is how far a close may follow a retransmitted request, or a reset a probe: a long round trip, and a delayed acknowledgement.
	closeTime = 500 * time.Millisecond
)

// freshness says whether a request that has just been read is still wanted.
type freshness uint8

const (
	fresh freshness = iota
	// A doubtful request's caller may have gone, with its close still on the way.
	doubtful
	stale
)

// freshness also dates the request's arrival. A payment must not be made long after its caller hung up.
// A late read does no harm, so the kernel is asked about one only when time is scarce.
func (x *exchange) freshness() freshness {
	behind := x.gateway.clients.Behind()
	if !x.request.Write && !behind {
		return fresh
	}
	a := x.arrival()
	x.arrived = x.arrived.Add(-a.Waited)
	switch atMost := a.Waited + a.HeldBack; {
	case (behind || atMost >= staleAfter) && x.Gone():
		return stale
	case !x.request.Write:
	case a.HeldBack > 0 && atMost >= x.request.Timeout:
		return stale // Its time-out may have passed. A new connection has no such doubt.
	case a.Delayed:
		x.arrived = x.arrived.Add(closeTime) // A slow handshake alone must not use up a short time-out.
		return doubtful
	case a.Blind >= staleAfter:
		x.probe()
		return doubtful
	}
	return fresh
}

func (x *exchange) awaitClose() {
	time.Sleep(closeTime)
	if x.Gone() {
		x.refuseStale()
	} else {
		x.submit(false)
	}
}

// refuseStale ends the connection too, since whatever the caller has sent ahead is no fresher.
func (x *exchange) refuseStale() {
	x.last = true
	x.respond(errOverloaded)
}
