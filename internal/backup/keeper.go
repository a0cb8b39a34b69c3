package backup

import (
	"bytes"
	"cmp"
	"encoding/json"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/protocol/version"
)

// One member is the backup's keeper: it announces the cuts, and checks, reads, packs and expires the archive. Raft's leader
// has failovers to decide, so it names another, and the next leader keeps that choice. Before version 2 it is the keeper itself.
//
// The naming only saves work. Two keepers do no harm, since whatever could needs the leader's word first: see confirm.go.

const (
	// The leader replaces a keeper that has been silent for keeperSilence.
	keeperSilence = 4 * lookEvery
	// A keeper goes on for namingLife without word from a leader, which outlasts an election.
	namingLife = 3 * time.Second
)

// keeping is what a member knows of who keeps the backup.
type keeping struct {
	// keeper was last named at namedAt, when the leader's clock showed leaderProbe.
	keeper      cell.NodeID
	namedAt     time.Time
	leaderProbe []msg.Probe
	// started is an operator's start of which another member has told.
	started start
	// unread is the keeper's, as last heard. The next one goes on from it, since what cannot be read can also get a keeper replaced.
	unread unread
	// members has each other member's last gossip, and gossiped counts this one's.
	members  map[cell.NodeID]gossip
	gossiped uint64
}

type gossip struct {
	msg.BackupGossip
	// at is when it came, and agreedAt when that member last followed the same leader as this one.
	at, agreedAt time.Time
}

func (g gossip) fresh() bool { return time.Since(g.at) < keeperSilence }

// keeps reports whether this member is the keeper.
func (p *progress) keeps(cluster *Cluster) bool {
	if cluster.Version < version.V2 {
		return cluster.Leading
	}
	return p.keeper == cluster.Self && time.Since(p.namedAt) < namingLife
}

// able reports whether this member would do as keeper.
func (p *progress) able() bool {
	return p.loaded && !p.shutOut() && time.Since(p.namedAt) < namingLife
}

// nameKeeper is the leader's part. It names itself only if no other member will do, and they have had time to say so.
func (p *progress) nameKeeper(cluster *Cluster) {
	able := func(id cell.NodeID) bool {
		return p.members[id].Able && time.Since(p.members[id].agreedAt) < keeperSilence
	}
	heard := slices.ContainsFunc(cluster.Members, func(id cell.NodeID) bool { return p.members[id].fresh() })
	last := p.members[p.keeper]
	p.namedAt, p.leaderProbe = time.Now(), nil
	switch next := slices.IndexFunc(cluster.Members, able); {
	case able(p.keeper):
	case next >= 0:
		p.keeper = cluster.Members[next]
	case heard && time.Since(p.began) > namingLife && (p.able() || !last.fresh() || len(last.Findings) == 0):
		p.keeper = cluster.Self
	}
}

// gossipLocked tells the other members how this one stands.
func (c *Coordinator) gossipLocked(p *progress) {
	if c.cluster.Version < version.V2 {
		return
	}
	p.gossiped++
	g := &msg.BackupGossip{Archive: p.id, URL: p.url, Probe: p.probe(), Seq: p.gossiped, Able: p.able(), Leader: c.cluster.Leader, Keeper: p.keeper}
	if c.wasStarted(p) {
		g.StartedRetain, g.StartedIn = c.cluster.Retain, c.cluster.History
	}
	if p.tenure != nil {
		g.News = p.news
		g.Findings, _ = json.Marshal(p.findings()) // It has only plain fields.
	}
	for _, member := range c.cluster.Members {
		c.send(msg.To(member), g)
	}
}

// HearGossip takes another member's.
func (c *Coordinator) HearGossip(from cell.NodeID, g *msg.BackupGossip) {
	c.mu.Lock()
	defer c.mu.Unlock()
	p := c.progress
	if p == nil || !p.is(g.Archive, g.URL) {
		return
	}
	last := p.members[from]
	if last.Probe.Run == g.Probe.Run && last.Seq >= g.Seq {
		return
	}
	g.Findings = bytes.Clone(g.Findings) // It lies in the connection's buffer.
	if g.Leader == c.cluster.Leader {
		last.agreedAt = time.Now()
	}
	p.members[from] = gossip{*g, time.Now(), last.agreedAt}
	if theirs := (start{g.Archive, g.URL, g.StartedRetain, g.StartedIn}); theirs == startOf(c.cluster.Backup, c.cluster.History) {
		p.started = theirs
	}
	if from == c.cluster.Leader {
		p.keeper, p.namedAt, p.leaderProbe = g.Keeper, time.Now(), []msg.Probe{g.Probe}
	}
	if from == p.keeper && len(g.Findings) > 0 && p.tenure == nil {
		p.hear(g.News)
		f := p.findings()
		p.unread = unread{f.Unread, time.Now().Add(-f.UnreadFor), f.Kept.Unreadable}
	}
}

// findings is what only the keeper knows of the backup's status.
type findings struct {
	// AuditedFor is the start of the backup after which an audit has found a cut sound.
	AuditedFor             time.Time
	Checking, Throttled    bool
	Failure, ExpiryFailure string
	Kept                   admin.KeptCuts
	Partial                *admin.PartialCut
	Pins                   []string
	// Unread has not been read for UnreadFor.
	Unread    string
	UnreadFor time.Duration
}

// findings returns this member's own if it is the keeper, and otherwise the keeper's last.
func (p *progress) findings() (f findings) {
	t := p.tenure
	if t == nil {
		_ = json.Unmarshal(p.members[p.keeper].Findings, &f) // With none, nothing has been found.
		return f
	}
	f = findings{AuditedFor: t.auditedFor, Throttled: p.throttled(), Kept: t.kept.describe()}
	f.Failure, f.ExpiryFailure = cmp.Or(t.auditFailure, t.partialFailure, t.partialAuditFailure), cmp.Or(t.expiryFailure, t.packFailure)
	f.Pins, f.Checking = t.pins, !t.checking.IsZero() && time.Since(t.checking) > assignedFor
	if u := t.kept.unread; u.name != "" {
		f.Unread, f.UnreadFor = u.name, time.Since(u.since)
	}
	if m := p.restorablePartial(t); m != nil {
		f.Partial = &admin.PartialCut{Cut: m.Cut, Lost: m.LostCells(), Absent: m.Absent()}
		_, f.Partial.Time = m.Times()
	}
	if own := p.failures[0]; own.text != "" && time.Since(own.at) < failureLife {
		f.Failure = own.text
	}
	return f
}
