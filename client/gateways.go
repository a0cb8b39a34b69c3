package client

import (
	"math/rand/v2"
	"sync/atomic"
	"time"
)

// avoidFor is how long a gateway is passed over after a failure of its own.
const avoidFor = 5 * time.Second

// gateway is what the client has learned of one gateway.
type gateway struct {
	base string
	// site is nil until an answer has named it.
	site atomic.Pointer[string]
	// answers counts those that showed it to be sound. Each clears failed.
	answers atomic.Uint64
	failed  atomic.Pointer[time.Time]
	// surveyed is when it was last asked for its site.
	surveyed atomic.Pointer[time.Time]
}

func (g *gateway) avoid() { g.failed.Store(new(time.Now())) }

func (g *gateway) avoided() bool {
	at := g.failed.Load()
	return at != nil && time.Since(*at) <= avoidFor
}

func (g *gateway) learnSite(site string) {
	if known := g.site.Load(); site != "" && (known == nil || *known != site) {
		g.site.Store(&site)
	}
}

// How far one gateway is from another, and so how unlikely to share its failure.
const (
	sameGateway = iota
	sameSite
	unknownSite
	otherSite
)

func (g *gateway) distance(other *gateway) int {
	switch here, there := g.site.Load(), other.site.Load(); {
	case g == other:
		return sameGateway
	case here == nil || there == nil:
		return unknownSite
	case *here == *there:
		return sameSite
	}
	return otherSite
}

// next returns the next gateway in turn that has not just failed, or any if all have.
func (c *Client) next() *gateway {
	n := uint64(len(c.gateways))
	for range n {
		if g := &c.gateways[c.turn.Add(1)%n]; !g.avoided() {
			return g
		}
	}
	return &c.gateways[c.turn.Add(1)%n]
}

// elsewhere returns a gateway that has not just failed, as far as can be from all
// those that a call has tried. It is nil if there is no such gateway.
func (c *Client) elsewhere(tried []*gateway) (best *gateway) {
	n, farthest := len(c.gateways), sameGateway
	first := rand.IntN(n)
	for i := 0; i < n && farthest < otherSite; i++ {
		g, distance := &c.gateways[(first+i)%n], otherSite
		for _, other := range tried {
			distance = min(distance, g.distance(other))
		}
		if distance > farthest && !g.avoided() {
			best, farthest = g, distance
		}
	}
	return best
}
