package backfill

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

// thinLink is one direction of a link, whose queue has no end. With no rate it takes no time.
type thinLink struct {
	mu       sync.Mutex
	kbit     int
	emptyAt  time.Time
	bytes    int
	longWait time.Duration
}

// carry returns how long it takes for a message to have left.
func (l *thinLink) carry(bytes int) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.bytes += bytes; l.kbit == 0 {
		return 0
	}
	wait := max(time.Until(l.emptyAt), 0) + l.takes(bytes)
	l.emptyAt, l.longWait = time.Now().Add(wait), max(l.longWait, wait)
	return wait
}

func (l *thinLink) takes(bytes int) time.Duration {
	return time.Duration(bytes) * 8 * time.Millisecond / time.Duration(l.kbit)
}

// limit sets the rate, and returns the bytes and the longest wait since the last call.
func (l *thinLink) limit(kbit int) (bytes int, longWait time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	bytes, longWait = l.bytes, l.longWait
	l.kbit, l.bytes, l.longWait = kbit, 0, 0
	return bytes, longWait
}

// knowLinkIsWide leaves the source as it is just after a long copy.
func (p *pair) knowLinkIsWide() {
	s := p.stores[source].service
	wide := newPath(func(m msg.Message) { s.send(msg.To(target), m) })
	wide.window = congestionWindow{bytes: maxWindowBytes, usedAt: time.Now()}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.mu.paths[target] = wide
}

// fillCells fills cells 1 to n.
func (p *pair) fillCells(n, keys int) (cells []cell.ID) {
	for id := range cell.ID(n) {
		p.fill(id+1, keys, 5)
		cells = append(cells, id+1)
	}
	return cells
}

func TestCopiesOverAThinLinkGoOnceAndKeepItsQueueShort(t *testing.T) {
	long.Test(t)
	for _, c := range []struct {
		kbit, cells, keys int
		longWait          time.Duration
	}{
		{1500, 1, largeKeys, 250 * time.Millisecond},
		{4000, 8, 1200, 250 * time.Millisecond},
		{4000, 50, 200, 250 * time.Millisecond},
		{20_000, 4, largeKeys, 250 * time.Millisecond},
		// A chunk's turns here last longer than offerIdle, and the first window is the longest wait.
		{200, 40, 200, (firstWindowBytes + pieceBytes) * 8 * time.Millisecond / 200},
	} {
		t.Run(fmt.Sprintf("%d cells of %d KiB at %d kbit", c.cells, c.keys, c.kbit), func(t *testing.T) {
			withPair(t, func(p *pair) {
				cells, link := p.fillCells(c.cells, c.keys), &p.stores[source].out
				link.limit(c.kbit)
				// A state has a few files beside its keys.
				need := c.cells * (c.keys*1040 + 8<<10)
				p.mustGet(link.takes(need)*5/4+time.Second, cells...)
				if bytes, longWait := link.limit(0); bytes > need*21/20 || longWait > c.longWait {
					p.Errorf("%d bytes were sent for %d, and the queue reached %v", bytes, need, longWait)
				}
			})
		})
	}
}

func TestCopyYieldsWhenItsLinkGrowsThinAndRecoversAfter(t *testing.T) {
	long.Test(t)
	withPair(t, func(p *pair) {
		p.fill(1, 10*largeKeys, 5)
		link := &p.stores[source].out
		p.want(time.Second, 1)
		link.limit(1500)
		p.want(10*time.Second, 1)
		link.limit(1500)
		// Over many periods, the queue does not come to pass for the link's own delay.
		p.want(90*time.Second, 1)
		if bytes, longWait := link.limit(0); longWait > 250*time.Millisecond || bytes < 12<<20 {
			p.Errorf("it sent %d bytes, and the queue reached %v", bytes, longWait)
		}
		p.mustGet(3*time.Second, 1)
	})
}

func TestSmallCellsTakeAFewRoundTripsOnALinkThatIsNotKnown(t *testing.T) {
	withPair(t, func(p *pair) { p.mustGet(7*roundTrip, p.fillCells(maxSmall, 16)...) })
}
