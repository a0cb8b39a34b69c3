package backfill

import (
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/tools/knownbug"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

// linkDelay is what one direction of a link adds to its usual delay.
type linkDelay struct {
	mu sync.Mutex
	// extra draws the time for a message of so many bytes. Nil adds none.
	extra func(bytes int) time.Duration
	// last is closed once the latest message has arrived.
	last chan struct{}
}

// hold returns a function that waits out a message's delay and, as on a connection, for the message before it.
// The other says that it has arrived.
func (l *linkDelay) hold(bytes int) (wait, arrived func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.extra == nil {
		return func() {}, func() {}
	}
	extra, before, this := l.extra(bytes), l.last, make(chan struct{})
	l.last = this
	return func() {
		if time.Sleep(extra); before != nil {
			<-before
		}
	}, func() { close(this) }
}

// spoil adds a delay to both directions.
func (p *pair) spoil(extra func(random *rand.Rand, bytes int) time.Duration) {
	for id, s := range p.stores {
		random := rand.New(rand.NewPCG(1, uint64(id)))
		s.delay.mu.Lock()
		s.delay.extra = func(bytes int) time.Duration { return extra(random, bytes) }
		s.delay.mu.Unlock()
	}
}

func jitter(most time.Duration) func(*rand.Rand, int) time.Duration {
	return func(random *rand.Rand, _ int) time.Duration { return time.Duration(random.Int64N(int64(most / 2))) }
}

// loss loses one packet in fifty, each of which TCP sends again a round trip and a quarter later.
func loss(random *rand.Rand, bytes int) (extra time.Duration) {
	for range 1 + bytes/1448 {
		var late time.Duration
		for random.IntN(50) == 0 {
			late = 2*late + roundTrip*5/4
		}
		extra = max(extra, late)
	}
	return extra
}

func TestDelayThatIsNoQueueSlowsACopyLittle(t *testing.T) {
	long.Test(t)
	for _, c := range []struct {
		name  string
		extra func(*rand.Rand, int) time.Duration
		limit time.Duration
	}{
		{"jitter of 200 ms", jitter(200 * time.Millisecond), 15 * time.Second},
		{"jitter of 400 ms", jitter(400 * time.Millisecond), time.Minute},
		{"loss", loss, 6 * time.Second},
		{"a longer route", func(*rand.Rand, int) time.Duration { return roundTrip * 3 / 4 }, 20 * time.Second},
	} {
		t.Run(c.name, func(t *testing.T) {
			withPair(t, func(p *pair) {
				p.fill(1, 100, 5)
				p.fill(2, 4*largeKeys, 5)
				p.mustGet(time.Second, 1)
				p.spoil(c.extra)
				p.mustGet(c.limit, 2)
			})
		})
	}
}

// What is put down to jitter may be filled with a queue, but no more.
func TestJitterHidesNoLongQueue(t *testing.T) {
	for name, extra := range map[string]func(*rand.Rand, int) time.Duration{"jitter": jitter(400 * time.Millisecond), "loss": loss} {
		t.Run(name, func(t *testing.T) {
			withPair(t, func(p *pair) {
				p.fill(1, 4*largeKeys, 5)
				link := &p.stores[source].out
				link.limit(4000)
				p.spoil(extra)
				p.mustGet(90*time.Second, 1)
				// A path is late from then on.
				if _, longWait := link.limit(0); longWait >= 750*time.Millisecond {
					p.Errorf("the queue reached %v", longWait)
				}
			})
		})
	}
}

// The window aims at a queue of 100 ms.
func TestACopyKeepsTheQueueOfAThinLinkWithJitterShort(t *testing.T) {
	if knownbug.Shows(t, `the queue reached \S+`) {
		return
	}
	withPair(t, func(p *pair) {
		p.fill(1, 4*largeKeys, 5)
		link := &p.stores[source].out
		link.limit(4000)
		p.spoil(jitter(400 * time.Millisecond))
		p.mustGet(90*time.Second, 1)
		if _, longWait := link.limit(0); longWait > 200*time.Millisecond {
			p.Errorf("the queue reached %v", longWait)
		}
	})
}

// The link has no limit, so no delay is of the window's making.
func TestAWindowOpensOnAnEmptyLinkWhoseDelayVaries(t *testing.T) {
	var w congestionWindow
	random, now := rand.New(rand.NewPCG(1, 1)), time.Unix(0, 0).Add(time.Second)
	for range 2000 {
		now = now.Add(10 * time.Millisecond)
		w.acknowledged(now, 80*time.Millisecond+time.Duration(random.Int64N(int64(400*time.Millisecond))), pieceBytes, w.limit(now))
	}
	if w.bytes < maxWindowBytes/8 {
		t.Errorf("after 20 s the window is only %d bytes", w.bytes)
	}
}
