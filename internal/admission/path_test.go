package admission

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// A lost packet stops its connection until it has been sent again. One loss makes a pong late, and a burst meets the next.
func TestABurstThatMeetsALostPacketIsNotRefused(t *testing.T) {
	const trip, loss = 180 * time.Millisecond, 380 * time.Millisecond
	for _, delays := range [][]time.Duration{{0, Lateness, loss}, {0, Lateness, loss, 0}} {
		var p Path
		now := time.Second
		for _, delay := range delays {
			pong := p.Ping(now).Pong()
			now += trip + delay
			p.Hear(now, pong)
		}
		p.Ping(now)
		for end := now + trip + loss; now < end; now += 5 * time.Millisecond {
			p.Offer(now, &msg.Request{Opened: true, Timeout: 5 * time.Second})
			for _, r := range p.Review(now) {
				if r.Status != msg.Queued {
					t.Fatalf("after pongs that were late by %v, a request is refused as %v", delays, r.Status)
				}
			}
		}
	}
}

// A router that collects its garbage on a crowded core may be silent for seconds. It would never catch up with a storm sent meanwhile.
func TestAPausedRouterIsNotFlooded(t *testing.T) {
	const step, perStep = 5 * time.Millisecond, 50
	p, now := Path{ToRouter: true}, time.Second
	offer := func(n int) (sent int) {
		for range n {
			if p.Offer(now, &msg.Request{Opened: true, Timeout: 5 * time.Second}) {
				sent++
			}
		}
		for p.Next(now) != nil {
			sent++
		}
		return sent
	}
	for end := now + 2*time.Second; now < end; now += step {
		offer(perStep)
		p.Hear(now+time.Millisecond, p.Ping(now).Pong())
	}
	sent := 0
	for end := now + 2*time.Second; now < end; now += step {
		sent += offer(3 * perStep)
		if p.PingDue(now) {
			p.Ping(now)
		}
	}
	if usual := perStep * int(time.Second/step); sent > usual/4 {
		t.Errorf("a router that usually reads %d requests a second was sent %d in a silence", usual, sent)
	}
}

// All that had been kept back in a surge's first moments once followed a single prompt pong.
func TestAPromptPongDoesNotReleaseAFloodAtARouter(t *testing.T) {
	const surge = 20 * leastFlood
	p, now, sent := Path{ToRouter: true}, time.Second, 0
	p.Hear(now, p.Ping(now).Pong())
	for range surge {
		if p.Offer(now, &msg.Request{Opened: true, Timeout: 5 * time.Second}) {
			sent++
		}
	}
	for began := now; p.Kept() > 0; {
		if sent > 4*leastFlood || !p.PingDue(now) || now-began > pingGap {
			t.Fatalf("after %v a router that keeps up has %d unread, and %d are kept back", now-began, sent, p.Kept())
		}
		pong := p.Ping(now).Pong()
		now += time.Millisecond
		p.Hear(now, pong)
		for sent = 0; p.Next(now) != nil; {
			sent++
		}
	}
}

func TestASendersOwnDelayIsNoQueueInItsPath(t *testing.T) {
	const trip, own = 50 * time.Millisecond, 300 * time.Millisecond
	for delay, wantRoom := range map[time.Duration]bool{own: true, own + 2*Lateness: false} {
		p, now := Path{OwnDelay: func() time.Duration { return own }}, time.Second
		for _, late := range []time.Duration{0, leastDelay, own + leastDelay, delay} {
			pong := p.Ping(now).Pong()
			now += trip + late
			p.Hear(now, pong)
		}
		for range 1000 {
			p.Offer(now, &msg.Request{Opened: true, Timeout: 5 * time.Second})
		}
		if (p.Kept() == 0) != wantRoom {
			t.Errorf("a sender that accounts for %v of a delay of %v kept %d back", own, delay, p.Kept())
		}
	}
}
