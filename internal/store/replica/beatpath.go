package replica

import (
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// This file chooses how a store's beats reach the controller's members, so that a member's
// packet rate does not grow with the number of stores. A site's first few stores are its
// aggregators: they beat often, and forward the less frequent beats of the other stores.
// A store bypasses them ("goes direct") when a move needs its report, and at any sign of trouble.

const (
	// beatInterval is for a store that is its site's only process. It must beat often for the site's loss to be noticed quickly.
	beatInterval = 20 * time.Millisecond
	// In any other site an aggregator beats each aggregatorInterval, and another store
	// each directInterval while it goes direct. Both are multiples of CalmTickInterval.
	aggregatorInterval, directInterval = CalmTickInterval, 2 * CalmTickInterval
	// directFor is how long a store goes direct after a sign of trouble. It outlasts
	// the time that the transport takes to notice a cut.
	directFor = 5 * time.Second
	// aggregatorsUsed carry each Bundle, so that no one pause or lost packet delays it.
	aggregatorsUsed = 2
)

// beatPath carries a store's messages to the members.
type beatPath struct {
	id   cell.NodeID
	send func(msg.Addr, msg.Message)

	topology *cell.Topology
	// alone says that the site has no member, and no other store.
	alone bool
	// aggregators has the site's, in the order in which this store tries them. It is
	// nil if the store is one of them.
	aggregators []cell.NodeID
	directUntil time.Duration
	// own and gathered wait for the next beat. Until then Held is the time of arrival.
	own      [][]byte
	gathered []msg.HeldBundle
}

// SetTopology takes the list of nodes. It costs nothing if that is the same.
func (p *beatPath) SetTopology(t *cell.Topology) {
	if t == p.topology {
		return
	}
	self, _ := t.Node(p.id)
	all := t.Aggregators(self.Site)
	p.topology, p.alone, p.aggregators = t, len(all) == 1 && len(t.MembersAt(self.Site)) == 0, nil
	if t.Aggregated(p.id) {
		first := 0
		for _, n := range t.Stores() {
			if n.Site == self.Site && n.ID < p.id {
				first = (first + 1) % len(all)
			}
		}
		p.aggregators = slices.Concat(all[first:], all[:first])
	}
}

// TicksSlowly reports whether a Tick at each multiple of CalmTickInterval is enough for beats.
func (p *beatPath) TicksSlowly() bool { return !p.alone }

// goDirect has the store bypass the aggregators for a while. It sends them nothing
// meanwhile, so a store that can reach only its own site is declared dead.
func (p *beatPath) goDirect(now time.Duration) { p.directUntil = now + directFor }

// HearBundle takes another store's messages for the members. Stores repeat what is dropped.
func (p *beatPath) HearBundle(now time.Duration, from cell.NodeID, m *msg.Bundle) {
	if p.aggregators != nil {
		return
	}
	if len(p.gathered) == msg.MaxDigestBundles-1 {
		p.gathered = p.gathered[1:]
	}
	p.gathered = append(p.gathered, msg.HeldBundle{Store: from, Held: now, Bundle: *m})
}

// Tell sends every member a message that can wait for the next beat.
func (p *beatPath) Tell(now time.Duration, m msg.Message) {
	switch {
	case p.aggregators == nil || now < p.directUntil:
		p.toMembers(m)
	case len(p.own) < msg.MaxBundleMessages-1:
		p.own = append(p.own, msg.Encode(nil, m))
	}
}

// way returns the aggregators that are to carry the next beat, or nil if it goes direct.
func (p *beatPath) way(now time.Duration, connected func(cell.NodeID) bool) (through []cell.NodeID) {
	if p.aggregators == nil {
		return nil
	}
	for _, id := range p.aggregators {
		if len(through) < aggregatorsUsed && connected(id) {
			through = append(through, id)
		}
	}
	members := 0
	for id := range cell.AllMembers {
		if connected(id) {
			members++
		}
	}
	if len(through) < aggregatorsUsed || members < cell.Quorum {
		p.goDirect(now)
	}
	if now < p.directUntil {
		return nil
	}
	return through
}

// nextBeat returns when to look again whether a beat is due.
func (p *beatPath) nextBeat(now time.Duration) time.Duration {
	switch {
	case p.alone:
		return now + beatInterval - TickInterval/2
	case p.aggregators == nil:
		return now.Truncate(aggregatorInterval) + aggregatorInterval
	}
	return now.Truncate(directInterval) + directInterval
}

func (p *beatPath) sendThrough(aggregators []cell.NodeID, beat *msg.Beat) {
	bundle := &msg.Bundle{Messages: append(p.own, msg.Encode(nil, beat))}
	p.own = nil
	for _, id := range aggregators {
		p.send(msg.To(id), bundle)
	}
}

func (p *beatPath) sendDirect(now time.Duration, beat *msg.Beat) {
	if p.own == nil && p.gathered == nil {
		p.toMembers(beat)
		return
	}
	digest := &msg.Digest{Bundles: []msg.HeldBundle{{Store: p.id, Bundle: msg.Bundle{Messages: append(p.own, msg.Encode(nil, beat))}}}}
	for _, b := range p.gathered {
		b.Held = max(now-b.Held, 0)
		digest.Bundles = append(digest.Bundles, b)
	}
	p.own, p.gathered = nil, nil
	p.toMembers(digest)
}

func (p *beatPath) toMembers(m msg.Message) {
	for id := range cell.AllMembers {
		p.send(msg.To(id), m)
	}
}
