package client

import (
	"sync"
	"time"
)

const (
	// leastStay is how long a gateway is kept, whatever it cannot read. A failover is over well within that.
	leastStay = 2 * time.Second
	// sitesLeft is how many of the last sites are not tried again while there is another.
	sitesLeft = 4
)

// eventSource is the gateway that a client asks for events. It stays with one, since a gateway reads ahead. But while
// cells are behind it goes from site to site, for the gateway may be the one that is cut off, and still answer.
type eventSource struct {
	mu sync.Mutex
	// at is nil before the first page.
	at    *gateway
	since time.Time
	// left has the last gateways that had cells behind, oldest first.
	left []*gateway
}

// lagging is an answer that can name cells as behind.
type lagging interface{ lags() bool }

func (p EventPage[E]) lags() bool { return len(p.Behind) > 0 }
func (p rawEventPage) lags() bool { return len(p.Behind) > 0 }

func (s *eventSource) gateway() *gateway {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.at
}

// notePage takes a page from a gateway, for a call that was first sent to asked.
func (c *Client) notePage(asked, from *gateway, page lagging) {
	s := &c.events
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case from != s.at && (s.at == nil || s.at == asked || s.at.avoided()):
		s.at, s.since = from, time.Now()
	case from == s.at && page.lags() && time.Since(s.since) >= leastStay:
		s.left = append(s.left[max(len(s.left)+1-sitesLeft, 0):], from)
		for i := range s.left {
			if g := c.elsewhere(s.left[i:]); g != nil {
				s.at, s.since = g, time.Now()
				return
			}
		}
	}
}
