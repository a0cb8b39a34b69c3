package config

import (
	"fmt"
	"strings"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// The controller has five members on any number of sites. Each keeps its name and id for the life of
// the cluster, so Raft's membership never changes. Only its site and its host can.

// memberSpec is a member in a file of sites.
type memberSpec struct {
	Host
	place place
}

// members lists those of the site at p.
func (s SiteSpec) members(p place) (members []memberSpec) {
	if s.Controller != (Host{}) {
		members = append(members, memberSpec{s.Controller, p.at("controller")})
	}
	for i, h := range s.Controllers {
		members = append(members, memberSpec{h, p.at("controllers", i)})
	}
	return members
}

func (v *checker) siteCount(sites int) {
	v.require(sites >= cell.MinSites && sites <= cell.MaxSites, at("sites"), "there must be %d to %d sites, not %d", cell.MinSites, cell.MaxSites, sites)
}

func (v *checker) membersAtSite(p place, site string, members int) {
	v.require(members <= cell.MaxMembersAtSite, p, "site %q has %d controllers, and the most is %d, or its loss would stop the controller", site, members, cell.MaxMembersAtSite)
}

func (v *checker) memberCount(members, sites int) {
	advice := "give five of the sites a `controller` each"
	if sites < cell.Members {
		advice = fmt.Sprintf("give %d of the sites `controllers: [HOST, HOST]`, and each other a `controller`", cell.Members-sites)
	}
	v.require(members == cell.Members, at("sites"), "there must be %d controllers in all, not %d: %s", cell.Members, members, advice)
}

// sameMachine reports whether a node is still where it was.
func sameMachine(was, is Node) bool { return was.Host() == is.Host() && was.SiteName == is.SiteName }

// checkOneMemberMoves refuses new machines for two members. The old two may only be cut off. With one more
// member that lacks the new file they would be a quorum, while the new two founded a history with the rest.
// One alone is safe: it takes part only once three others have answered it, which leaves the old machine one.
//
// A member that is revoked may have a new machine behind its old host. Stolen keys cannot wait, so there the operator's word is enough.
func (c *Cluster) checkOneMemberMoves(old *Cluster, changes Changes) error {
	const refusal = "this %s the members %s at once, and their old machines could then form a second controller: " +
		"change one in each run, and wait until `status` hears it before the next"
	if rehosted := c.rehostedMembers(old); len(rehosted) > 1 {
		return fmt.Errorf(refusal, "moves", strings.Join(rehosted, " and "))
	}
	if moved := c.movedMembers(old); len(moved) > 1 && !changes.Unchecked {
		return fmt.Errorf(refusal+". If the processes that you revoke have ended, pass --unchecked", "shuts out", strings.Join(moved, " and "))
	}
	return nil
}

func (c *Cluster) rehostedMembers(old *Cluster) (names []string) {
	for _, was := range old.Members() {
		if is, _ := c.Node(was.ID); !sameMachine(was, is) {
			names = append(names, was.Name)
		}
	}
	return names
}

// movedMembers names those that are rehosted or revoked.
func (c *Cluster) movedMembers(old *Cluster) (names []string) {
	for _, was := range old.Members() {
		if c.shutsOut(old, was) {
			names = append(names, was.Name)
		}
	}
	return names
}

// noteMovedMembers holds no revocation up unless another member has moved before.
func (p *Plan) noteMovedMembers(changes Changes) {
	c := p.Cluster
	p.movesMember = c.rehostedMembers(p.old) != nil
	for _, name := range c.movedMembers(p.old) {
		p.movesMember = p.movesMember || !changes.Unchecked && c.LastMoved != "" && c.LastMoved != name
		c.LastMoved, c.LastMovedIn = name, c.Revision+1
	}
}

// MovesMember reports whether the plan may give a member another machine, and so must wait until the last such move has ended.
func (p *Plan) MovesMember() bool { return p.movesMember }
