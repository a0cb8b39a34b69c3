package rollout

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// This file reads a status. Each check returns what stands in the way, or "".

// strainMillis is the wait, or the stall, from which a store may be why requests fail.
const strainMillis = 200

// unsafe says why no further wave may restart.
func (r *rollout) unsafe(s *admin.Status) string {
	for _, h := range s.Holds {
		if h.Who != r.Owner {
			return fmt.Sprintf("%s holds %s (%s)", h.Who, h.Scope, h.Reason)
		}
	}
	return cmp.Or(unsafeToRestart(s), r.gatewaysMissing(s, func(string) bool { return true }))
}

// unsafeToRestart allows for requests that fail while no store is strained, since the rollout may be their cure.
func unsafeToRestart(s *admin.Status) string {
	view := *s
	if strained(s, nil) == "" {
		view.FailedShare = 0
	}
	return obstacle(view.SafeToRestart())
}

// needed says why a wave cannot be done without, whatever state it is in itself.
func (r *rollout) needed(s *admin.Status, w wave) string {
	if fault := r.fault(s, w); fault != "" || !w.is(cell.RoleStore) {
		return fault
	}
	for _, c := range s.Cells {
		inWave, others := false, 0
		for _, held := range c.Copies {
			if w.has(held.Store) {
				inWave = true
			} else if held.Ready() {
				others++
			}
		}
		if inWave && others < 2 {
			return fmt.Sprintf("cell %d has not two ready copies on other stores", c.Cell)
		}
	}
	return ""
}

// fault describes a failure in the cluster that is not a wave's own.
func (r *rollout) fault(s *admin.Status, w wave) string {
	if !s.FromLeader() && !w.is(cell.RoleController) {
		return "the controller has no leader"
	}
	for _, site := range s.Sites {
		if !site.Alive && !w.silences(s, site) {
			return "site " + site.Name + " is down or cut off"
		}
	}
	if len(s.Links) > 0 {
		return fmt.Sprintf("nothing gets from %s to %s", s.Links[0].From, s.Links[0].To)
	}
	for _, n := range r.Nodes {
		// A site's routers are heard through its member.
		heard := n.Role.KeepsData() || n.Role == cell.RoleRouter && !w.is(cell.RoleController) && !w.is(cell.RoleRouter)
		if heard && !w.has(n.Name) && !slices.Contains(r.Skip, n.Name) && !isUp(s, n) {
			return n.Name + " is down"
		}
	}
	return ""
}

// strained names a store outside a wave that is behind with its work.
func strained(s *admin.Status, w wave) string {
	for _, store := range s.Stores {
		if store.Alive && !w.has(store.Name) && (store.Full || isBehind(store)) {
			return store.Name + " is behind with its work"
		}
	}
	return ""
}

func isBehind(store admin.Store) bool {
	return max(store.WaitMillis, store.StallMillis) >= strainMillis
}

// isUp is true of any gateway, since the status only counts those.
func isUp(s *admin.Status, n config.Node) bool {
	switch n.Role {
	case cell.RoleGateway:
		return true
	case cell.RoleStore:
		store := storeOf(s, n.Name)
		return store.Mode == failover.ModeRetired || store.Alive && !store.Leaving
	}
	return slices.ContainsFunc(s.Nodes, func(known admin.Node) bool {
		return known.Name == n.Name && (known.TakesPart || known.Ready > 0)
	})
}

func storeOf(s *admin.Status, name string) admin.Store {
	if i := slices.IndexFunc(s.Stores, func(store admin.Store) bool { return store.Name == name }); i >= 0 {
		return s.Stores[i]
	}
	return admin.Store{}
}

// absent names one of a wave's nodes that is not up.
func (r *rollout) absent(s *admin.Status, w wave) string {
	if w.is(cell.RoleGateway) {
		return r.gatewaysMissing(s, func(site string) bool {
			return slices.ContainsFunc(w, func(n config.Node) bool { return n.SiteName == site })
		})
	}
	if down := w.without(func(n config.Node) bool { return isUp(s, n) }); len(down) > 0 {
		return "not up: " + down.String()
	}
	if w.is(cell.RoleController) && !s.FromLeader() {
		return "the controller has no leader"
	}
	return ""
}

// gatewaysMissing counts those that are not ready at one of some sites, beyond the ones that are skipped.
func (r *rollout) gatewaysMissing(s *admin.Status, at func(site string) bool) string {
	skipped := r.named(r.Skip)
	for _, group := range s.Nodes {
		if group.Role != cell.RoleGateway || !at(group.Site) {
			continue
		}
		excused := skipped.without(func(n config.Node) bool { return n.Role != cell.RoleGateway || n.SiteName != group.Site })
		if missing := group.Configured - len(excused) - group.Ready; missing > 0 {
			return fmt.Sprintf("not ready: %d of the %d %s", missing, group.Configured, group.Name)
		}
	}
	return ""
}
