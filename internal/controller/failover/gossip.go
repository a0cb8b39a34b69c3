package failover

import (
	"slices"
	"time"

	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/controller/failover/detect"
	"github.com/ferrowise/cellgate/internal/controller/failover/facts"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

const (
	// gossipEvery is a little under a whole number of ticks, so that a tick
	// that comes early does not put the gossip off to the next.
	gossipEvery = 18 * time.Millisecond
	// wantFor is how long a leader's request for a store's beats stands.
	wantFor = 500 * time.Millisecond
	// maxRelays bounds the beats in one gossip. Stores repeat what is dropped.
	maxRelays = 256
	// maxCommits is about the most commits in one gossip, which should stay within a small packet.
	maxCommits = 16
	// maxStores bounds the lists of stores that are decoded.
	maxStores = 1 << 12
)

// gossip is what a member tells the other four.
type gossip struct {
	view detect.View
	// wants lists, from the leader, the stores whose beats it is missing.
	wants []cell.NodeID
	// relays has beats of those stores that the sender did hear.
	relays []relay
	// file is the sender's configuration.
	file facts.File
	// reserve is what the leader asks of the stores.
	reserve *msg.Reserve
	// origin is the highest that the sender has heard.
	origin cell.Epoch
	// commits has some that only members may know of.
	commits []facts.Commit
}

type relay struct {
	store cell.NodeID
	beat  []byte
}

// gossiper is the part of a Coordinator that makes gossip.
type gossiper struct {
	sent detect.View
	// wanted is the leader's latest list of wants, which arrived at wantedAt.
	wanted   []cell.NodeID
	wantedAt time.Duration
	relays   []relay
	// hurry says that a move may be waiting for one of the relays.
	hurry bool
	// beatsRequestedAt is when RequestBeats last looked.
	beatsRequestedAt time.Duration
	// reserve is the leader's request as of reserveAt, which is next sent at nextReserve.
	reserve                *msg.Reserve
	reserveAt, nextReserve time.Duration
}

// HearGossip takes another member's gossip, and reports whether it may change a
// verdict or let a move go on. Gossip that cannot be read counts as silence.
func (b *Coordinator) HearGossip(now time.Duration, from cell.NodeID, m *msg.Gossip) (urgent bool) {
	var g gossip
	c := codec.WireReader(m.View)
	codeGossip(&c, &g)
	if from < 1 || from > cell.Members || from == b.self || c.Done() != nil {
		return false
	}
	urgent = b.detector.HearMember(now, from, &g.view)
	b.heard.HearFile(from, g.file)
	b.HearOrigin(g.origin)
	for _, commit := range g.commits {
		b.heard.HearCommit(commit)
	}
	if g.reserve != nil && !b.leading {
		b.reserve, b.reserveAt = g.reserve, now
	}
	if len(g.wants) > 0 {
		b.wanted, b.wantedAt = g.wants, now
	}
	for _, r := range g.relays {
		// A beat that fails to decode is nil, and so is not a beat.
		decoded, _ := msg.Decode(r.beat)
		if beat, ok := decoded.(*msg.Beat); ok && b.learn(now, r.store, beat) {
			urgent = true
		}
	}
	return urgent
}

// maybeRelay queues a beat for a leader that cannot hear the store itself.
func (g *gossiper) maybeRelay(now time.Duration, from cell.NodeID, beat *msg.Beat, urgent bool) {
	if len(g.relays) == maxRelays || !beat.Whole && len(beat.Reports) == 0 && !urgent {
		return
	}
	if slices.Contains(g.relayed(now), from) {
		g.relays = append(g.relays, relay{from, msg.Encode(nil, beat)})
		g.hurry = g.hurry || urgent
	}
}

func (b *Coordinator) maybeGossip(now time.Duration, view *detect.View) *msg.Gossip {
	if now-b.sent.Sent < gossipEvery && view.SameOpinion(&b.sent) && !b.hurry {
		return nil
	}
	file := facts.File{Revision: b.heard.Topology.Revision, Localities: b.heard.Topology.NamedLocalities()}
	g := gossip{view: *view, relays: b.relays, file: file, origin: b.Origin(), commits: b.heard.NextUnreported(now, maxCommits)}
	if b.leading {
		g.wants, g.reserve = b.monitor.Missing(now), b.reserve
	}
	b.sent, b.relays, b.hurry = *view, nil, false
	c := codec.WireWriter(nil)
	codeGossip(&c, &g)
	return &msg.Gossip{View: c.Buffer()}
}

func codeGossip(c *codec.Coder, g *gossip) {
	codec.Struct(c, &g.view, func(c *codec.Coder, v *detect.View) { detect.CodeView(c, v, maxStores) })
	codec.Slice(c, &g.wants, maxStores, codec.Uint[cell.NodeID])
	codec.Slice(c, &g.relays, maxRelays, func(c *codec.Coder, r *relay) {
		codec.Uint(c, &r.store)
		codec.Bytes(c, &r.beat)
	})
	codec.Uint(c, &g.file.Revision)
	codec.Optional(c, &g.reserve, msg.CodeReserve)
	codec.Uint(c, &g.origin)
	msg.CodeLocalities(c, &g.file.Localities)
	codec.Slice(c, &g.commits, cell.Count, func(c *codec.Coder, commit *facts.Commit) {
		codec.Uint(c, &commit.Cell)
		cell.CodeMark(c, &commit.Mark)
	})
}

// relayed lists the stores whose beats the leader has asked the members for.
func (g *gossiper) relayed(now time.Duration) []cell.NodeID {
	if now-g.wantedAt > wantFor {
		return nil
	}
	return g.wanted
}
