package route

import (
	"cmp"
	"time"

	"github.com/ferrowise/cellgate/internal/cell"
	"github.com/ferrowise/cellgate/internal/msg"
)

const (
	// firstLatency stands in until a store has answered.
	firstLatency = 100 * time.Millisecond
	// Silence for a few latencies, within these bounds, is looked into. That
	// costs only questions, so it may start before the slowest write is due.
	minPatience = 200 * time.Millisecond
	maxPatience = 600 * time.Millisecond
	// An attempt at a store that is not silent is repeated after a few
	// latencies, within these bounds. The lower is twice the slowest write:
	// 180 ms to the home and 180 ms on to its standby.
	minResendAfter = 750 * time.Millisecond
	maxResendFirst = 2 * time.Second
	// The gap between probes of a silent store doubles between these.
	firstProbeGap = 100 * time.Millisecond
	maxProbeGap   = 800 * time.Millisecond
	// busyPatience is the wait before each probe of one that seems only to be slow.
	busyPatience = 2 * time.Second
)

// probeCells is what a probe asks about: any one cell makes a short answer.
var probeCells = []cell.ID{0}

// link is what a gateway knows of its way to one store.
type link struct {
	// addr is the path in use, direct or through another store.
	addr msg.Addr
	// site is the store's, or cell.Sites if the topology does not list it.
	site cell.Site
	// heard is when something last came by addr. missed is when the first request
	// since then began to wait in vain, or zero. Its caller may be long gone.
	heard, missed time.Duration
	// latency is the smoothed time from a request to its result.
	latency time.Duration
	// probes counts the probes since heard, and probeAt is when the next may go,
	// or never while it waits for its turn. probed is when the last one went.
	probes          int
	probeAt, probed time.Duration
	// told is when the store was last given the bulletins.
	told time.Duration
}

func (r *Router) link(store cell.NodeID) *link {
	l := r.links[store]
	if l == nil {
		l = &link{addr: msg.To(store), site: cell.Sites, latency: firstLatency}
		r.links[store] = l
	}
	return l
}

func (r *Router) sample(j *job, store cell.NodeID) {
	l, trip, latency := r.link(store), r.tripOf(j, store), r.now-j.since
	// It creeps up, in case the way has become longer.
	*trip = min(latency, cmp.Or(*trip, latency)+latency/1024)
	l.latency += (latency - l.latency) / 8
	r.latency += (latency - r.latency) / 8
}

// patience is how long a store may be silent before that is looked into. While
// all the answers are slow, it takes longer for one store's silence to mean anything.
func (r *Router) patience(l *link) time.Duration {
	return max(min(3*l.latency, maxPatience), minPatience, 2*r.latency)
}

func (r *Router) resendAfter(l *link) time.Duration {
	return max(min(4*l.latency, maxResendFirst), minResendAfter, 4*r.latency)
}

// heard notes a sign of life. A shorter path is taken whenever it answers,
// and any other only while the one in use is silent.
func (r *Router) heard(from msg.Addr) {
	l := r.link(from.Node)
	r.heardSite(l, from)
	old, silent, moved := l.addr, l.probes > 0, from != l.addr
	if moved && !silent && relays(from) >= relays(old) {
		return
	}
	l.addr, l.heard, l.missed, l.probes, l.probeAt = from, r.now, 0, 0, 0
	if !moved || !silent {
		return
	}
	r.resend(from.Node)
	if from.Via == 0 || l.site == cell.Sites {
		return
	}
	r.stats.Detours++
	// A cut is usually of a whole link between sites, so the store's quiet neighbours follow it.
	for _, store := range r.sites[l.site].stores {
		if n := r.link(store); n.addr.Via == old.Via && n.addr.Far == old.Far && r.now-n.heard > siteDoubt {
			n.addr.Via, n.addr.Far = from.Via, from.Far
			r.resend(store)
		}
	}
}

func relays(path msg.Addr) int { return int(min(path.Via, 1) + min(path.Far, 1)) }

// resend tries again what was sent to a store by a path that has been given up.
func (r *Router) resend(store cell.NodeID) {
	for i := range r.cells {
		for j := range r.cells[i].jobs.all {
			if j.current.store == store {
				r.retry(j)
			}
		}
	}
}

// tryPaths asks a silent store directly, and by the next of the detours that may
// lead to it: the way to another site that answers, and one step on from there.
func (r *Router) tryPaths(l *link) {
	store := l.addr.Node
	r.query(msg.To(store), probeCells)
	l.probes++
	for range cell.Sites {
		site := &r.detourOver[l.site]
		*site = (*site + 1) % cell.Sites
		if *site == l.site || !r.reachesAbroad(*site) {
			continue
		}
		switch relay := r.link(r.sites[*site].contact).addr; {
		case relay.Via == 0:
			r.query(msg.Addr{Node: store, Via: relay.Node}, probeCells)
			return
		case relay.Far == 0 && r.link(relay.Via).site != l.site:
			r.query(msg.Addr{Node: store, Via: relay.Via, Far: relay.Node}, probeCells)
			return
		}
	}
}
