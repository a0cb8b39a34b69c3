// Package wan is the lab's wide-area network: TCP proxies that delay, degrade
// and cut the traffic between sites, from outside the nodes.
//
// Each site has one proxy, which carries the connections that the site's nodes
// open. So the two directions between sites a and b are each handled in two
// places: a's proxy sends a's requests and b's answers, and b's proxy the rest.
//
// A proxy ends TCP, so it imitates what a network would do to the stream. The
// kernel accepts a connection and acknowledges bytes even across a cut: a node
// learns of a cut only from the silence, as it would behind any middlebox.
package wan

import (
	"net/netip"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// Spec is the whole state of the network. Every proxy is given all of it.
type Spec struct {
	Routes []Route `json:"routes"`
	// Delay is the one-way delay from the first site to the second.
	Delay  [cell.MaxSites][cell.MaxSites]time.Duration `json:"delay"`
	Faults Faults                                      `json:"faults"`
}

// Route is one listener: the way from a site to one node.
type Route struct {
	From   cell.Site      `json:"from"`
	To     cell.Site      `json:"to"`
	Listen netip.AddrPort `json:"listen"`
	Target netip.AddrPort `json:"target"`
	// Push marks a route whose answers suffer the push faults too.
	Push bool `json:"push,omitempty"`
}

// Faults is what is wrong with the network. The zero Faults is a healthy one.
type Faults struct {
	// Cut silences the direction from the first site to the second.
	Cut [cell.MaxSites][cell.MaxSites]bool `json:"cut"`
	// Limits restricts the direction from the first site to the second.
	Limits [cell.MaxSites][cell.MaxSites]Limits `json:"limits"`
	// Loss is the share of packets lost between sites, each way.
	Loss float64 `json:"loss"`
	// Jitter is the most that is added at random to a round trip between sites.
	Jitter time.Duration `json:"jitter"`
	// PushDelay holds back, and PushCut silences, the answers on push routes.
	PushDelay time.Duration `json:"push_delay"`
	PushCut   bool          `json:"push_cut"`
}

// Limits lets some traffic through and not the rest, so that signs of life can
// arrive while work does not. A field that is zero sets no limit.
type Limits struct {
	// PacketBytes is the largest write that arrives. A larger one holds up all that
	// follows it on its connection, as when a path's MTU is smaller than its ends think.
	PacketBytes int `json:"packet_bytes,omitempty"`
	// BytesPerSecond is the rate of each connection. Those of one proxy share a queue too.
	BytesPerSecond int `json:"bytes_per_second,omitempty"`
	// DeadShare of the connections carry nothing, as when one of several parallel
	// links has failed. Each new connection draws its lot.
	DeadShare float64 `json:"dead_share,omitempty"`
	// Delay and Loss add to the network's.
	Delay time.Duration `json:"delay,omitempty"`
	Loss  float64       `json:"loss,omitempty"`
}

// path is what one direction of a route does to traffic.
type path struct {
	delay, roundTrip, jitter time.Duration
	loss                     float64
	cut                      bool
	Limits
}

func (s *Spec) path(from, to cell.Site) path {
	if from == to {
		return path{}
	}
	limits := s.Faults.Limits[from][to]
	delay := s.Delay[from][to] + limits.Delay
	return path{
		delay:     delay,
		roundTrip: delay + s.Delay[to][from] + s.Faults.Limits[to][from].Delay,
		jitter:    s.Faults.Jitter / 2,
		loss:      1 - (1-s.Faults.Loss)*(1-limits.Loss),
		cut:       s.Faults.Cut[from][to],
		Limits:    limits,
	}
}

// paths returns a route's two directions: to its target, and back.
func (s *Spec) paths(r Route) (out, back path) {
	out, back = s.path(r.From, r.To), s.path(r.To, r.From)
	if r.Push {
		back.delay += s.Faults.PushDelay
		back.cut = back.cut || s.Faults.PushCut
	}
	return out, back
}
