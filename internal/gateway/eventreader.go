package gateway

import (
	"time"

	"github.com/ferrowise/cellgate/internal/gateway/follow"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/sys/clock"
)

const (
	// newsGap lets a store's other pages come before a request steps again.
	newsGap = 2 * time.Millisecond
	// gapPerCell is about eight times what a step takes for one cell.
	gapPerCell = time.Microsecond
)

// eventStep is one step of a request for events.
type eventStep struct {
	follow.Input
	follow.Output
	// news is closed when the next page comes.
	news <-chan struct{}
}

// readEvents steps a request until it has its answer, its token no longer will do, or its caller has gone.
func (x *exchange) readEvents() (follow.Output, *problem) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for lookedAt := clock.Now(); ; {
		var s eventStep
		if p := x.stepEvents(&s); p != nil || s.Outcome != follow.Waiting {
			return s.Output, p
		}
		if s.Now-lookedAt >= time.Second {
			lookedAt = s.Now
			if x.deserted() {
				return s.Output, errNotReady
			}
		}
		timer.Reset(s.WakeAt - clock.Now())
		select {
		case <-s.news:
			time.Sleep(max(s.Now+newsGap, min(s.Now+s.Gap, s.EndsAt)) - clock.Now())
		case <-timer.C:
		}
	}
}

// stepEvents takes a step, and sends its asks.
func (x *exchange) stepEvents(s *eventStep) *problem {
	g, c := x.gateway, &x.gateway.events
	c.turn.Lock()
	defer c.turn.Unlock()
	s.Epochs = new([cell.Count]cell.Epoch)
	g.shards.First.Step(func(d *dispatcher, _ time.Duration) {
		for _, id := range x.reader.Cells {
			s.Epochs[id] = d.Route(id).Epoch
		}
		s.Stop = d.CutOff() || g.draining.Load()
	})
	// The gap grows with the readers, who so take a bounded share of the gateway.
	s.Gap = max(newsGap, time.Duration(c.readers.Load())*time.Duration(len(x.reader.Cells))*gapPerCell)
	s.Room = min(max(x.socket.SpareBytes()/spareShare-int(c.gathered.Load()), leastEventBytes), maxEventBytes)
	if p := x.lookAtPages(s); p != nil {
		return p
	}
	c.gathered.Add(int64(s.Bytes))
	if len(s.Asks) > 0 {
		g.shards.First.Step(func(d *dispatcher, now time.Duration) {
			for _, a := range s.Asks {
				request := a.Request()
				d.Submit(now, request, &eventAsk{g, a, request.Cell})
			}
		})
	}
	return nil
}

// lookAtPages checks the token while no page can arrive, so that it gets no event from after it lost the right.
func (x *exchange) lookAtPages(s *eventStep) *problem {
	c := &x.gateway.events
	c.mu.Lock()
	defer c.mu.Unlock()
	token, p := x.reauthorize()
	if p != nil {
		return p
	} else if token != nil {
		s.Sees = token.Reaches
	}
	c.keepAgeingLocked()
	if c.news == nil {
		c.news = make(chan struct{})
	}
	s.Now, s.news = clock.Now(), c.news
	s.Output = x.reader.Step(&c.pages, &s.Input)
	return nil
}
