package rollout

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// Waves of gateways or routers grow by this factor, up to that part of them all.
const growth = 8

// wave is nodes of one role that restart together.
type wave []config.Node

func (w wave) names() (names []string) {
	for _, n := range w {
		names = append(names, n.Name)
	}
	return names
}

func (w wave) has(name string) bool {
	return slices.ContainsFunc(w, func(n config.Node) bool { return n.Name == name })
}

func (w wave) is(role cell.Role) bool { return len(w) > 0 && w[0].Role == role }

func (w wave) without(drop func(config.Node) bool) wave {
	return slices.DeleteFunc(slices.Clone(w), drop)
}

func (w wave) String() string {
	const most = 5
	if len(w) > most {
		return fmt.Sprintf("%s and %d more", w[:most], len(w)-most)
	}
	return strings.Join(w.names(), ", ")
}

// outOfReach reports whether a site of the wave is down, other than by the wave's own restart.
func (w wave) outOfReach(s *admin.Status) bool {
	return slices.ContainsFunc(s.Sites, func(site admin.Site) bool {
		return !site.Alive && slices.ContainsFunc(w, func(n config.Node) bool { return n.SiteName == site.Name }) && !w.silences(s, site)
	})
}

// silences reports whether the wave has all the processes by which the controller hears a site.
func (w wave) silences(s *admin.Status, site admin.Site) bool {
	return !slices.ContainsFunc(s.Nodes, func(n admin.Node) bool { return n.Site == site.Name && n.Role.KeepsData() && !w.has(n.Name) })
}

func (r *rollout) named(names []string) wave {
	return wave(r.Nodes).without(func(n config.Node) bool { return !slices.Contains(names, n.Name) })
}

func (r *rollout) checkSkipped() error {
	for _, name := range r.Skip {
		if !wave(r.Nodes).has(name) {
			return fmt.Errorf("%w: no node is called %q", ErrInvalid, name)
		}
	}
	return nil
}

// waves puts the nodes in order. The members follow the canary, so that the new controller paces the other stores' moves.
// No cell has two copies at one site, and a cluster is sized for a site's loss, so a site's stores go together.
func (r *rollout) waves() (waves []wave) {
	left := wave(r.Nodes).without(func(n config.Node) bool { return slices.Contains(r.Skip, n.Name) })
	take := func(wanted func(config.Node) bool) wave {
		taken := left.without(func(n config.Node) bool { return !wanted(n) })
		left = left.without(wanted)
		return taken
	}
	ofRole := func(role cell.Role) wave { return take(func(n config.Node) bool { return n.Role == role }) }
	waves = append(waves, take(func(n config.Node) bool { return slices.Contains(r.Suspects, n.Name) && n.Role != cell.RoleStore }))
	waves = append(waves, take(func(n config.Node) bool { return slices.Contains(r.Trial.Stores, n.Name) }))
	waves = slices.AppendSeq(waves, slices.Chunk(ofRole(cell.RoleController), 1))
	stores := groupBy(ofRole(cell.RoleStore), siteOf)
	slices.SortStableFunc(stores, byLength)
	waves = append(waves, stores...)
	waves = append(waves, growing(take(func(n config.Node) bool { return n.Role == cell.RoleRouter && !n.HostRouter }))...)
	waves = append(waves, growing(ofRole(cell.RoleRouter))...)
	waves = append(waves, growing(ofRole(cell.RoleGateway))...)
	return slices.DeleteFunc(waves, func(w wave) bool { return len(w) == 0 })
}

// bakes reports whether a wave is the first of the members, without which nothing fails over,
// or of the gateways, which run the application's code as stores do.
func bakes(waves []wave, i int) bool {
	role := waves[i][0].Role
	return (role == cell.RoleController || role == cell.RoleGateway) && i == slices.IndexFunc(waves, func(w wave) bool { return w.is(role) })
}

// growing splits nodes into waves that begin with one, and that take an even part of each site and of each host.
func growing(nodes wave) (waves []wave) {
	sites := groupBy(nodes, siteOf)
	for i, site := range sites {
		sites[i] = interleave(groupBy(site, config.Node.Host))
	}
	left, most := interleave(sites), max(1, len(nodes)/growth)
	for size := 1; len(left) > 0; size = min(size*growth, most, len(left)) {
		waves, left = append(waves, left[:size]), left[size:]
	}
	return waves
}

func siteOf(n config.Node) string { return n.SiteName }

func byLength(a, b wave) int { return len(a) - len(b) }

func groupBy(nodes wave, key func(config.Node) string) (groups []wave) {
	index := map[string]int{}
	for _, n := range nodes {
		if _, ok := index[key(n)]; !ok {
			index[key(n)], groups = len(groups), append(groups, nil)
		}
		groups[index[key(n)]] = append(groups[index[key(n)]], n)
	}
	return groups
}

// interleave spaces each group's nodes evenly among the others.
func interleave(groups []wave) wave {
	place := map[string]float64{}
	for _, group := range groups {
		for i, n := range group {
			place[n.Name] = (float64(i) + 0.5) / float64(len(group))
		}
	}
	all := slices.Concat(groups...)
	slices.SortStableFunc(all, func(a, b config.Node) int { return cmp.Compare(place[a.Name], place[b.Name]) })
	return all
}
