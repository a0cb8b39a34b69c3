package config

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// slot is one entry of Cluster.Nodes in the making.
type slot struct {
	Node
	host  string
	place place
	// was is the same node in the old configuration, or the zero Node.
	was Node
	// router is the slot of the router on a gateway's host, if it has one.
	router *slot
}

// layOut gives each host of a spec its names, ids and ports. A node of the old
// configuration keeps its own, because its disk and its peers depend on them.
func layOut(spec *Spec, old *Cluster) (*Cluster, error) {
	c := old.Clone()
	c.PlainHTTP, c.Backup, c.Ports, c.Nodes = spec.PlainHTTP, spec.Backup, spec.Ports.withDefaults(), nil
	var v checker
	c.takeArchiveKey(&v, spec)
	c.takeSites(&v, spec, old)
	c.takeRegions(&v, spec, old)
	c.takeHistory(spec)
	c.takeStandbys(spec)
	slots := slotsOf(spec)
	c.retire(recognise(&v, slots, old))
	c.name(slots)
	c.number(slots, old)
	assignPorts(&v, slots, c.Ports, old.Ports, !spec.NoMetrics)
	for _, s := range slots {
		if s.router != nil {
			s.Router = s.router.Name
		}
		if s.Role.KeepsData() {
			dir := cmp.Or(spec.DataDir, DefaultDataDir)
			s.DataDir = filepath.Join(absolute(c.KeyDir, dir), s.Name)
			s.relativeDataDir = !filepath.IsAbs(dir) && c.hasInFolder(s.DataDir)
		}
		c.Nodes = append(c.Nodes, s.Node)
	}
	return c, v.err
}

func slotsOf(spec *Spec) []*slot {
	var slots []*slot
	for i, site := range spec.Sites {
		add := func(role cell.Role, h Host, steps ...any) *slot {
			s := &slot{Node: Node{Name: h.Name, Role: role, SiteName: site.Name}, host: h.Host, place: at("sites", i).at(steps...)}
			slots = append(slots, s)
			return s
		}
		for _, m := range site.members(nil) {
			add(cell.RoleController, m.Host, m.place...)
		}
		for j, h := range site.Stores {
			for range h.count() {
				add(cell.RoleStore, h, "stores", j)
			}
		}
		for j, h := range site.Routers {
			for range h.count() {
				add(cell.RoleRouter, h, "routers", j)
			}
		}
		gateways, routers := map[string]int{}, map[string]*slot{}
		for _, h := range site.Gateways {
			gateways[cmp.Or(h.Machine, h.Host)] += h.count()
		}
		for j, h := range site.Gateways {
			machine := cmp.Or(h.Machine, h.Host)
			if len(site.Routers) > 0 && gateways[machine] > 1 && routers[machine] == nil {
				routers[machine] = add(cell.RoleRouter, Host{Host: h.Host, Name: h.Machine}, "gateways", j)
				routers[machine].HostRouter = true
			}
			s := add(cell.RoleGateway, h, "gateways", j)
			s.router = routers[machine]
			if h.count() > 1 {
				s.Count = h.count()
			}
		}
	}
	return slots
}

// recognise pairs slots with old nodes, and returns the old nodes left over.
func recognise(v *checker, slots []*slot, old *Cluster) []Node {
	left := slices.Clone(old.Nodes)
	claim := func(s *slot, same func(Node) bool) {
		if i := slices.IndexFunc(left, same); i >= 0 && s.was.Name == "" {
			s.was, s.Name = left[i], cmp.Or(s.Name, left[i].Name)
			left = slices.Delete(left, i, i+1)
		}
	}
	for _, s := range slots {
		claim(s, func(n Node) bool { return n.Name == s.Name })
		v.require(s.was.Name == "" || s.was.Role == s.Role && (s.was.SiteName == s.SiteName || s.Role == cell.RoleController), s.place.at("name"),
			"%q is a %s of site %q, and cannot change its role or site", s.Name, s.was.Role, s.was.SiteName)
		v.require(!old.isRetired(s.Name), s.place.at("name"),
			"store %q was removed, and its name cannot be used again; --restore-store brings the same store back", s.Name)
	}
	for _, s := range slots {
		claim(s, func(n Node) bool {
			return n.Role == s.Role && n.HostRouter == s.HostRouter && n.SiteName == s.SiteName && n.Host() == s.host
		})
	}
	// A member on a new host is one that the file no longer has: of the same site, if there is one.
	for _, anySite := range []bool{false, true} {
		for _, s := range slots {
			claim(s, func(n Node) bool {
				return s.Role == cell.RoleController && n.Role == s.Role && (anySite || n.SiteName == s.SiteName)
			})
		}
	}
	for _, s := range slots {
		// A mistaken name must not pass for one store removed and another added.
		v.require(!s.Role.KeepsData() || s.was.Name == "" || s.was.Name == s.Name, s.place.at("name"),
			"this %s is named %q, and cannot be renamed", s.Role, s.was.Name)
	}
	return left
}

// name gives each new node the first free name like a-store-1.
func (c *Cluster) name(slots []*slot) {
	taken := make(map[string]bool)
	for _, r := range c.Retired {
		taken[r.Name] = true
	}
	for _, s := range slots {
		taken[s.Name] = true
	}
	last := make(map[string]int)
	for _, s := range slots {
		stem := s.SiteName + "-" + string(s.Role)
		if s.HostRouter {
			stem = s.SiteName + "-host-router"
		}
		if s.Name == "" && s.Role == cell.RoleController && !taken[stem] {
			s.Name, taken[stem], last[stem] = stem, true, 1
		}
		for s.Name == "" {
			last[stem]++
			if name := fmt.Sprintf("%s-%d", stem, last[stem]); !taken[name] {
				s.Name = name
			}
		}
	}
}

// number gives each new member or store an id above all that the cluster has ever used,
// and each new router one above the other routers'.
func (c *Cluster) number(slots []*slot, old *Cluster) {
	last := map[cell.Role]cell.NodeID{cell.RoleStore: cell.FirstStore - 1, cell.RoleRouter: cell.FirstRouter - 1}
	for _, n := range old.Nodes {
		last[n.Role] = max(last[n.Role], n.ID)
	}
	for _, r := range old.Retired {
		last[cell.RoleStore] = max(last[cell.RoleStore], r.ID)
	}
	for _, s := range slots {
		switch {
		case s.Role != cell.RoleGateway && s.was.ID == 0:
			last[s.Role]++
			s.ID = last[s.Role]
		default:
			s.ID = s.was.ID
		}
	}
}

// portClaim asks for a slot's run of ports, for one of its addresses.
type portClaim struct {
	slot    *slot
	address *string
	// first is where to start looking. The old address comes before it, unless
	// oldFirst shows that the operator has chosen other ports since.
	first, oldFirst int
	old             string
}

func (s *slot) portClaims(ports, old Ports, metrics bool) []portClaim {
	var claims []portClaim
	switch s.Role {
	case cell.RoleController:
		claims = append(claims, portClaim{s, &s.Address, ports.Controller, old.Controller, s.was.Address},
			portClaim{s, &s.HTTP, ports.Admin, old.Admin, s.was.HTTP})
	case cell.RoleStore:
		claims = append(claims, portClaim{s, &s.Address, ports.Store, old.Store, s.was.Address})
	case cell.RoleRouter:
		claims = append(claims, portClaim{s, &s.Address, ports.Router, old.Router, s.was.Address})
	case cell.RoleGateway:
		claims = append(claims, portClaim{s, &s.HTTP, ports.Gateway, old.Gateway, s.was.HTTP})
	}
	if metrics {
		claims = append(claims, portClaim{s, &s.Metrics, ports.Metrics, old.Metrics, s.was.Metrics})
	}
	return claims
}

type hostPort struct {
	host string
	port int
}

// take gives the claim the run of ports from port, if all of it is free.
func (p portClaim) take(taken map[hostPort]bool, port int) {
	end := port + p.slot.processes()
	for i := port; i < end; i++ {
		if i > maxPort || taken[hostPort{p.slot.host, i}] {
			return
		}
	}
	for i := port; i < end; i++ {
		taken[hostPort{p.slot.host, i}] = true
	}
	*p.address = joinAddress(p.slot.host, port)
}

func assignPorts(v *checker, slots []*slot, ports, old Ports, metrics bool) {
	var claims []portClaim
	for _, s := range slots {
		claims = append(claims, s.portClaims(ports, old, metrics)...)
	}
	// A group that has grown goes last, so it cannot push another off its ports.
	growth := func(p portClaim) int { return max(p.slot.processes()-p.slot.was.processes(), 0) }
	taken := make(map[hostPort]bool)
	for _, p := range slices.SortedStableFunc(slices.Values(claims), func(a, b portClaim) int { return growth(a) - growth(b) }) {
		if host, port, err := splitAddress(p.old); err == nil && host == p.slot.host && p.first == p.oldFirst {
			p.take(taken, port)
		}
	}
	for _, p := range claims {
		for port := p.first; *p.address == "" && port <= maxPort; port++ {
			p.take(taken, port)
		}
		v.require(*p.address != "", p.slot.place, "host %q has too few free ports from %d", p.slot.host, p.first)
	}
}
