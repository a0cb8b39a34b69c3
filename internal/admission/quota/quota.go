// Package quota holds a token to its rate over all gateways.
//
// One store keeps the token's bucket, in memory. Each gateway has an Allowance, which draws permits from that
// a little ahead of its need. So the limit is the same whether one gateway has all the requests, or thousands share them.
//
// In any 10 s a token gets at most about 10 s of its rate, plus bucketTime, permitLife and creditTime: 16 s in all.
// A store that takes over begins with a full bucket, which makes 18.
package quota

import (
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

const (
	// bucketTime is the burst that a token may send after a rest.
	bucketTime = 2 * time.Second
	// permitLife keeps gateways from saving permits up.
	permitLife = 2 * time.Second
	// creditTime, shared among the gateways, lets requests pass ahead of their permits. So few wait for the store.
	creditTime = 2 * time.Second
	// aheadTime covers a round trip to the store and a pause, twice.
	aheadTime = 500 * time.Millisecond
	// A gateway pauses between its asks, for longer among many, so that a token costs its store at most 2,000 a second.
	leastPause, pausePerGateway = 100 * time.Millisecond, 500 * time.Microsecond
	// maxBuckets is far above the named tokens that a cluster has at once.
	maxBuckets = 1024
)

// bucket gains permits at a rate, and is full at first.
type bucket struct {
	// emptyAt is when it would have had none. drawn says that it has been used.
	emptyAt float64
	drawn   bool
}

// draw takes up to want, and leaves what it gains in keep. It can always hold one permit, however low the rate.
func (b *bucket) draw(now time.Duration, rate float64, want int, keep time.Duration) int {
	if full := now.Seconds() - max(bucketTime.Seconds(), 1.001/rate); !b.drawn || b.emptyAt < full {
		b.emptyAt, b.drawn = full, true
	}
	n := int(min(float64(want), max((now-keep).Seconds()-b.emptyAt, 0)*rate))
	b.emptyAt += float64(n) / rate
	return n
}

// Buckets is a store's. The zero value is ready for use.
type Buckets struct{ byToken map[string]*bucket }

// Grant answers a gateway's ask.
func (s *Buckets) Grant(now time.Duration, ask msg.Permits) msg.Permits {
	if ask.Rate <= 0 {
		return msg.Permits{}
	}
	if s.byToken[ask.Token] == nil {
		if s.byToken == nil || len(s.byToken) >= maxBuckets {
			s.byToken = map[string]*bucket{}
		}
		s.byToken[ask.Token] = new(bucket)
	}
	// Guesses get only the bucket's upper half, so that they never cost another gateway's request its permit.
	b, rate := s.byToken[ask.Token], float64(ask.Rate)
	return msg.Permits{Count: b.draw(now, rate, ask.Count, 0) + b.draw(now, rate, ask.Ahead, bucketTime/2)}
}

// Verdict is what becomes of a request.
type Verdict uint8

// The verdicts.
const (
	Pass Verdict = iota
	// Wait has the request kept until the answer to an ask.
	Wait
	Refuse
)

// Allowance is what one gateway may let through for one token. After each call its driver calls Ask.
type Allowance struct {
	// Rate is the token's, and Gateways counts the cluster's. Both are above zero, and may change between calls.
	Rate, Gateways int

	// permits lapse at lapse. owed counts the requests that have passed without one, and waiting those that are kept.
	permits, owed, waiting int
	lapse                  time.Duration
	// asked is the ask under way, or zero.
	asked msg.Permits
	// seen counts the requests since the last ask, at askedAt.
	seen    int
	askedAt time.Duration
	// Until quiet only a request that waits leads to an ask. None waits if the last answer fell short.
	quiet time.Duration
	short bool
	// share stands in for the store's bucket while that is out of reach.
	share bucket
}

func (a *Allowance) pause() time.Duration {
	return max(leastPause, time.Duration(a.Gateways)*pausePerGateway)
}

// Take judges a request.
func (a *Allowance) Take(now time.Duration) Verdict {
	a.seen++
	if now >= a.lapse {
		a.permits = 0
	}
	switch credit := a.Rate * int(creditTime.Seconds()) / a.Gateways; {
	case a.permits > 0:
		a.permits--
	case a.owed < credit:
		a.owed++
	case a.short && now < a.quiet || a.waiting >= a.Rate*int(bucketTime.Seconds()):
		return Refuse
	default:
		a.waiting++
		return Wait
	}
	return Pass
}

// Ask returns what to ask the store for now, but for the token's name. If it reports true, Answer or Fail must follow.
func (a *Allowance) Ask(now time.Duration) (msg.Permits, bool) {
	// A lone request is no sign that more will come, and permits that lapse here are lost to other gateways.
	ahead := int(float64(a.seen-1) * float64(aheadTime+a.pause()) / float64(max(now-a.askedAt, a.pause())))
	ahead = min(ahead, int(float64(a.Rate)*aheadTime.Seconds()))
	if a.asked.Rate > 0 || a.waiting == 0 && (now < a.quiet || a.owed == 0 && 2*a.permits >= ahead) {
		return msg.Permits{}, false
	}
	a.asked = msg.Permits{Rate: a.Rate, Count: a.owed + a.waiting, Ahead: max(ahead-a.permits, 0)}
	a.seen, a.askedAt = 0, now
	return a.asked, true
}

// Answer takes the store's permits. Of the waiting requests, oldest first, so many are to pass, and so many more to be refused.
func (a *Allowance) Answer(now time.Duration, granted int) (pass, refuse int) {
	a.short, a.asked, a.quiet = granted < a.asked.Count, msg.Permits{}, now+a.pause()
	repaid := min(granted, a.owed)
	pass = min(granted-repaid, a.waiting)
	a.owed, a.waiting = a.owed-repaid, a.waiting-pass
	if left := granted - repaid - pass; left > 0 {
		a.permits, a.lapse = a.permits+left, now+permitLife
	}
	if a.short {
		refuse, a.waiting = a.waiting, 0
	}
	return pass, refuse
}

// Fail is Answer for an ask that no store has answered. The gateway then keeps to its even share of the rate.
func (a *Allowance) Fail(now time.Duration) (pass, refuse int) {
	return a.Answer(now, a.share.draw(now, float64(a.Rate)/float64(a.Gateways), a.asked.Count, 0))
}
