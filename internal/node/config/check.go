package config

import (
	"fmt"
	"net/netip"
	"regexp"
	"slices"
	"strings"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// place leads to a value in a file, by keys and list indexes.
type place []any

func at(steps ...any) place { return steps }

func (p place) at(steps ...any) place { return slices.Concat(p, steps) }

// problem is a wrong value. A source turns its place into a line.
type problem struct {
	place place
	cause string
}

func (p *problem) Error() string { return p.cause }

// checker keeps the first problem that it is told of, so that rules can be
// listed one to a line.
type checker struct {
	err  error
	seen map[string]bool
}

func (v *checker) require(ok bool, p place, format string, args ...any) {
	if !ok && v.err == nil {
		v.err = &problem{p, fmt.Sprintf(format, args...)}
	}
}

// once requires that no two calls give the same what.
func (v *checker) once(p place, what, advice string) {
	if v.seen == nil {
		v.seen = make(map[string]bool)
	}
	v.require(!v.seen[what], p, "%s appears twice%s", what, advice)
	v.seen[what] = true
}

// Names become file names, headers and metric labels, so they are kept plain.
const maxNameBytes = 80

var (
	nameSyntax = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_-]*$`)
	idSyntax   = regexp.MustCompile(`^([a-z][a-z0-9-]*\.)?[A-Za-z0-9][A-Za-z0-9_-]*$`)
	// The last label must not be a number, or a mistyped IP address would pass.
	hostSyntax = regexp.MustCompile(`^([A-Za-z0-9][A-Za-z0-9_-]*\.)*[0-9]*[A-Za-z][A-Za-z0-9_-]*$`)
)

func (v *checker) name(p place, kind, name string) {
	v.require(name != "", p, "the %s has no name", kind)
	v.require(len(name) <= maxNameBytes && nameSyntax.MatchString(name), p,
		"%s name %q must be up to %d letters, digits, '-' and '_'", kind, name, maxNameBytes)
	v.once(p, fmt.Sprintf("%s name %q", kind, strings.ToLower(name)), "") // Some disks ignore case.
}

func (v *checker) host(p place, host string) {
	_, err := netip.ParseAddr(host)
	v.require(host != "", p, "the host is missing")
	v.require(err == nil || hostSyntax.MatchString(host), p, "%q is not one host name or IP address, without a port", host)
}

// address checks one of a node's addresses, which may be absent unless needed.
func (v *checker) address(p place, n Node, key, address string, needed bool) {
	p = p.at(key)
	if address == "" {
		v.require(!needed, p, "%s %q has no %s", n.Role, n.Name, key)
		return
	}
	host, port, err := splitAddress(address)
	v.require(err == nil, p, "%s %q is wrong: %v", key, address, err)
	v.require(port+n.processes()-1 <= maxPort, p, "%d ports from %d pass %d", n.processes(), port, maxPort)
	if !strings.HasSuffix(key, "listen") {
		v.host(p, host)
		v.once(p, "address "+address, "")
	}
}

func (c *Cluster) check() error {
	var v checker
	v.require(c.Version >= 1 && c.Version <= Version, at("version"), "version is %d, and this program reads versions 1 to %d", c.Version, Version)
	v.require(idSyntax.MatchString(c.ID), at("id"), "the cluster's id is missing or damaged")
	v.require(uint64(len(c.History)) <= c.Revision, at("history"), "the history is longer than %d revisions", c.Revision)
	v.require(len(c.WalletTokens) > 0, at("wallet_token_sha256"), "there is no wallet token")
	v.require(len(c.AdminTokens) > 0, at("admin_token_sha256"), "there is no admin token")
	for i, hash := range c.AdminTokens {
		v.require(!slices.Contains(c.WalletTokens, hash), at("admin_token_sha256", i), "an admin token is also a wallet token")
	}
	v.backup(c.Backup)
	v.history(at("cold_history"), c.ColdHistory)
	c.checkNamedTokens(&v)
	c.checkSites(&v)
	c.checkRegions(&v)
	v.standbys(c.Standbys, c.Regions, c.presentSites())
	for i, r := range c.Retired {
		v.name(at("retired", i, "name"), "node", r.Name)
		v.once(at("retired", i, "id"), fmt.Sprintf("id %d", r.ID), "")
		if r.Address != "" {
			_, _, err := splitAddress(r.Address)
			v.require(err == nil, at("retired", i, "address"), "address %q is wrong: %v", r.Address, err)
		}
	}
	for i, n := range c.Nodes {
		c.checkNode(&v, at("nodes", i), n)
	}
	c.checkRevoked(&v)
	members := 0
	for i, site := range c.Sites {
		roles := make(map[cell.Role]int)
		for _, n := range c.Nodes {
			if n.SiteName == site {
				roles[n.Role]++
			}
		}
		v.require(roles[cell.RoleStore] > 0 || slices.Contains(c.RemovedSites, site), at("sites", i), "site %q has no store", site)
		v.membersAtSite(at("sites", i), site, roles[cell.RoleController])
		members += roles[cell.RoleController]
	}
	v.memberCount(members, len(c.Sites))
	return v.err
}

func (c *Cluster) checkNode(v *checker, p place, n Node) {
	v.name(p.at("name"), "node", n.Name)
	v.require(slices.Contains(c.Sites, n.SiteName), p.at("site"), "site %q is not one of %s", n.SiteName, strings.Join(c.Sites, ", "))
	v.require(!slices.Contains(c.RemovedSites, n.SiteName), p.at("site"), "site %q has been removed", n.SiteName)
	switch n.Role {
	case cell.RoleController:
		v.require(n.ID >= 1 && n.ID <= cell.Members, p.at("id"), "a controller's id must be from 1 to %d", cell.Members)
	case cell.RoleStore:
		v.require(n.ID.Role() == cell.RoleStore, p.at("id"), "a store's id must be from %d to %d", cell.FirstStore, cell.FirstRouter-1)
	case cell.RoleRouter:
		v.require(n.ID.Role() == cell.RoleRouter, p.at("id"), "a router's id must be from %d to %d", cell.FirstRouter, cell.FirstGuest-1)
	case cell.RoleGateway:
		v.require(n.ID == 0, p.at("id"), "a gateway has no id")
		v.require(n.Count >= 0 && n.Count <= maxPerHost, p.at("count"), "count %d is not from 1 to %d", n.Count, maxPerHost)
	default:
		v.require(false, p.at("role"), "role %q is not controller, store, router or gateway", n.Role)
	}
	v.require(n.Router == "" || n.Role == cell.RoleGateway && slices.ContainsFunc(c.Nodes, func(r Node) bool {
		return r.Name == n.Router && r.HostRouter && r.SiteName == n.SiteName
	}), p.at("router"), "%q is not a host's router in the site of a gateway", n.Router)
	v.require(!n.HostRouter || n.Role == cell.RoleRouter, p.at("host_router"), "only a router can be a host's router")
	lasting := n.Role != cell.RoleGateway
	if lasting {
		v.once(p.at("id"), fmt.Sprintf("id %d", n.ID), "")
		v.require(n.Count == 0, p.at("count"), "only gateways have a count")
		v.require(n.DataDir != "" || !n.Role.KeepsData(), p.at("data_dir"), "%s %q has no data_dir", n.Role, n.Name)
	}
	v.address(p, n, "address", n.Address, lasting)
	v.address(p, n, "http", n.HTTP, n.Role == cell.RoleGateway || n.Role == cell.RoleController)
	v.address(p, n, "listen", n.Listen, false)
	v.address(p, n, "http_listen", n.HTTPListen, false)
	v.address(p, n, "metrics", n.Metrics, false)
}
