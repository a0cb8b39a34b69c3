package route

import (
	"time"

	"github.com/ferrowise/cellgate/internal/admission"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

const (
	// firstLatency stands in until a store has answered.
	firstLatency = 100 * time.Millisecond
	// A store that is silent for three times its usual latency, within these bounds, is probed. Probes are
	// cheap, so that may start before the slowest write would be answered.
	minPatience = 200 * time.Millisecond
	maxPatience = 600 * time.Millisecond
	// An attempt at a store that is not silent is repeated after a few
	// latencies, within these bounds. The lower is twice the slowest write:
	// 180 ms to the home and 180 ms on to its standby.
	minResendAfter = 750 * time.Millisecond
	maxResendFirst = 2 * time.Second
)

// link is what a node knows of one store, and of its way there.
type link struct {
	store cell.NodeID
	// site is the store's, or cell.NoSite if the topology does not list it.
	site cell.Site
	// addr is where its requests are sent: to the store, perhaps through others, or
	// to a router. Its Node is zero while no router answers.
	addr msg.Addr
	// usual is addr when no detour is taken.
	usual msg.Addr
	// latency is the smoothed time from a request to its result.
	latency time.Duration
	// rest keeps it from being given reads as a standby.
	rest rest
	// path caches the uplink's path to the address pathTo.
	path   *admission.Path
	pathTo msg.Addr
	silence
	shun
}

func (u *uplink) link(store cell.NodeID) *link {
	l := u.links[store]
	if l == nil {
		l = &link{store: store, addr: msg.To(store), usual: msg.To(store), site: cell.NoSite, latency: firstLatency}
		u.links[store] = l
		if r, ok := u.way.(*routers); ok {
			r.assign(l, r.shareOf(int(store)))
		}
	}
	return l
}

func (u *uplink) noteLatency(l *link, latency time.Duration) {
	l.latency += (latency - l.latency) / 8
	u.latency += (latency - u.latency) / 8
}

// patience is how long a store may be silent before it is probed. It grows while all stores answer slowly,
// since one store's silence then means less. Through routers it is the router that is asked, which answers at once.
func (u *uplink) patience(l *link) time.Duration {
	if len(u.layout.SiteRouters) > 0 {
		return minPatience
	}
	return max(min(3*l.latency, maxPatience), minPatience, 2*u.latency)
}

func (u *uplink) resendAfter(l *link) time.Duration {
	return max(min(4*l.latency, maxResendFirst), minResendAfter, 4*u.latency)
}
