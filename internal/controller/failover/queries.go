package failover

import (
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover/facts"
	"github.com/ferrowise/cellgate/internal/controller/failover/health"
	"github.com/ferrowise/cellgate/internal/controller/failover/rules"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// This file has the questions that a member puts to its Coordinator. None changes anything.

// SiteDead reports whether a majority of members hear nothing from a site.
func (b *Coordinator) SiteDead(site cell.Site) bool { return b.detector.SiteDead(site) }

// Calm reports whether no verdict of death is near.
func (b *Coordinator) Calm() bool { return b.detector.Calm() }

// Suspects reports whether this member hears nothing from a site.
func (b *Coordinator) Suspects(site cell.Site) bool { return b.detector.Suspects(site) }

// LinkCut reports whether the members at to say that they hear nothing from from.
func (b *Coordinator) LinkCut(from, to cell.Site) bool { return b.detector.LinkCut(from, to) }

// Patience returns the silence after which this member would now suspect a site.
func (b *Coordinator) Patience(site cell.Site) time.Duration { return b.detector.Patience(site) }

// Sight counts the sites of whose stores this member has a timely account. Relays give
// a leader all that its followers have, so one with less sight than they is deaf.
// One that hears no majority has none: it times nothing, and so gives up no plan.
func (b *Coordinator) Sight(now time.Duration) int {
	if b.sent.Abstains {
		return 0
	}
	return b.monitor.Sight(now)
}

// Store describes a store.
func (b *Coordinator) Store(now time.Duration, id cell.NodeID) health.StoreStatus {
	return b.monitor.Status(now, id)
}

// Remote reports whether a store is kept out of pairs for want of sound links.
func (b *Coordinator) Remote(now time.Duration, state *State, id cell.NodeID) bool {
	return b.newRound(now, time.Time{}, state).health.Of(b.heard.Store(id)).Has(health.Remote | health.BadLinks)
}

// Losses foretells what the loss of each site would leave. Only a leader has measured the cells' loads.
func (b *Coordinator) Losses(now time.Duration, state *State) []Loss {
	return b.newRound(now, time.Time{}, state).placement.Losses()
}

// Origin returns the highest origin heard, which is zero unless the cluster was restored.
func (b *Coordinator) Origin() cell.Epoch { return b.heard.Origin() }

// Known returns the highest epochs that stores have reported.
func (b *Coordinator) Known() *cell.Epochs { return b.heard.Known() }

// Held returns the latest record of a cell that a store has sent.
func (b *Coordinator) Held(id cell.ID) cell.Record { return b.heard.Held(id) }

// MayStillServe reports whether a record's pair may be working in its epoch: neither is gone, and no store has reported a later one.
func (b *Coordinator) MayStillServe(r cell.Record) bool {
	gone := func(p cell.Proc) bool { return b.monitor.Gone(b.heard.Topology, p.Store) }
	return r.State.Active() && b.heard.News(r.Cell).Epoch <= r.Epoch && !slices.ContainsFunc(r.Members(), gone)
}

// beside is for the questions whose answers do not depend on the time.
func (b *Coordinator) beside(state *State) *facts.Moment { return b.heard.At(0, time.Time{}, state) }

// Behind counts the cells of which a store knows a higher epoch than the state does, or a rival record.
func (b *Coordinator) Behind(state *State) int { return b.beside(state).CellsBehind() }

// Lacks is Behind, less the cells that are behind only by what was heard after Known returned known.
func (b *Coordinator) Lacks(state *State, known *cell.Epochs) int {
	return b.beside(state).Lacks(known)
}

// Unseen lists the stores that report a later epoch of a cell than Held has.
func (b *Coordinator) Unseen(state *State, id cell.ID) []cell.NodeID {
	return b.beside(state).Unseen(id)
}

// Unreported lists the stores that a leap still waits to hear from.
func (b *Coordinator) Unreported(now time.Duration, state *State) []cell.NodeID {
	return b.newRound(now, time.Time{}, state).leap.Unreported()
}

// ArchiveUnread reports whether this member should read the backup's newest cut, and tell HearArchive.
func (b *Coordinator) ArchiveUnread(state *State) bool { return b.beside(state).ArchiveUnread() }

// AwaitsArchive reports whether no cell can leap by itself until it has.
func (b *Coordinator) AwaitsArchive(state *State) bool {
	return (&rules.Leap{Moment: b.beside(state)}).AwaitsArchive()
}

// Outdated reports whether this member's configuration is too old for a leader's work.
func (b *Coordinator) Outdated(state *State) bool { return rules.Outdated(b.beside(state)) }
