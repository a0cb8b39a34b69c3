package controller

import (
	"context"
	"log/slog"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/sys/clock"
)

const narrateEvery = 100 * time.Millisecond

// glimpse is what the log tells the story of.
type glimpse struct {
	leader    cell.NodeID
	term      uint64
	lost      int
	siteDead  cell.BySite[bool]
	health    map[cell.NodeID]failover.Health
	events    []failover.Event
	lastEvent uint64
}

// narrate logs and counts what changes. It looks on from outside the loop, so
// that a slow log cannot delay a failover.
func (c *controller) narrate(ctx context.Context) {
	var before glimpse
	for range clock.Every(ctx, narrateEvery) {
		after, err := inLoop(ctx, c, func(now time.Duration) glimpse { return c.glimpse(now, before.lastEvent) })
		if err != nil {
			return
		}
		t := names{c.node.Config().Topology()}
		logChanges(c.node.Log, t, before, after)
		for _, e := range after.events {
			if e.Epoch != 0 {
				c.metrics.moves.WithLabelValues(e.State.String(), string(e.Cause)).Inc()
				c.node.Log.Info("cell moved", "decided", e.Time, "cell", e.Cell, "epoch", e.Epoch, "state", e.State,
					"home", t.node(e.Home), "standby", t.node(e.Standby), "cause", e.Cause, "store", t.node(e.Store), "by", e.By)
			}
		}
		before = after
	}
}

func (c *controller) glimpse(now time.Duration, afterEvent uint64) glimpse {
	raft, coordinator, state := c.member.Raft(), c.member.Coordinator(), c.member.State()
	g := glimpse{leader: raft.Leader, term: raft.Term, lost: c.member.Lost(), lastEvent: state.LastEvent(), health: map[cell.NodeID]failover.Health{}}
	for site := range c.member.Topology().Sites().All {
		g.siteDead[site] = coordinator.SiteDead(site)
	}
	for _, n := range c.member.Topology().Stores() {
		g.health[n.ID] = coordinator.Store(now, n.ID).Health
	}
	// Only the leader tells of moves, so that the cluster's logs have each once.
	if raft.Leader == c.node.Self.ID {
		g.events = state.Events(afterEvent)
	}
	return g
}

func logChanges(log *slog.Logger, t names, before, after glimpse) {
	switch {
	case after.leader == 0 && before.leader != 0:
		log.Warn("no leader", "term", after.term)
	case after.leader != 0 && (after.leader != before.leader || after.term != before.term):
		log.Info("new leader", "leader", t.node(after.leader), "term", after.term)
	}
	if after.lost > 0 && before.lost == 0 {
		log.Error("stores know later records than the leader, which leaves those cells alone; run cellgate recover", "cells", after.lost)
	}
	for site, dead := range after.siteDead {
		if dead && !before.siteDead[site] {
			log.Warn("site is dead", "dead_site", t.SiteNames[site])
		} else if !dead && before.siteDead[site] {
			log.Info("site is back", "live_site", t.SiteNames[site])
		}
	}
	for _, n := range t.Stores() {
		if was, is := before.health[n.ID], after.health[n.ID]; was != "" && was != is {
			log.Info("store's health changed", "store", n.Name, "from", was, "to", is)
		}
	}
}
