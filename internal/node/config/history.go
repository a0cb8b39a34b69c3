package config

import (
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

func newRevisionID() string { return strings.ToLower(rand.Text()[:10]) }

// idAt returns the id of a revision that the configuration has come through, or "" for one from before version 3.
func (c *Cluster) idAt(revision uint64) string { return c.History.Back(c.Revision - revision) }

// Follows reports whether c is of the same revision as another, or was made from it by any number of steps.
func (c *Cluster) Follows(earlier *Cluster) bool {
	return c.ID == earlier.ID && c.Revision >= earlier.Revision && c.idAt(earlier.Revision) == earlier.RevisionID()
}

// Forks reports whether neither of two configurations comes from the other.
func (c *Cluster) Forks(other *Cluster) bool { return !c.Follows(other) && !other.Follows(c) }

// ErrForked is the error for a configuration that is neither older nor newer than another.
var ErrForked = errors.New("it was made from an old copy of the cluster's folder: " +
	"bring that up to date with apply's --fetch, and make the change again")

// CheckSuccessor refuses a configuration that does not come from c, that changes what an id
// means, or that would bring back a token, a certificate or a CA.
func (c *Cluster) CheckSuccessor(next *Cluster) error {
	switch {
	case c.ID != next.ID:
		return errors.New("it belongs to another cluster")
	case !next.Follows(c):
		return fmt.Errorf("it does not come from the revision %d that this node has had: %w", c.Revision, ErrForked)
	case next.bringsBack(c):
		return fmt.Errorf("it takes a token, a certificate or a CA that revision %d refuses", c.Revision)
	case len(next.Sites) < len(c.Sites) || !slices.Equal(c.Sites, next.Sites[:len(c.Sites)]):
		return errors.New("it renames or reorders the sites")
	case slices.ContainsFunc(next.Topology().Nodes, func(n cell.Node) bool {
		was, known := c.Topology().Node(n.ID)
		namesake, named := c.Topology().Named(n.Name)
		if n.ID.Role() == cell.RoleController {
			was.Site, namesake.Site = n.Site, n.Site // A member may move.
		}
		return known && was != n || named && namesake != n
	}):
		return errors.New("it changes the name, id or site of a node")
	}
	return nil
}

// bringsBack catches what the history cannot: an edit by hand, and a file of version 2.
func (c *Cluster) bringsBack(old *Cluster) bool {
	return slices.ContainsFunc(slices.Concat(c.tokenHashes(), c.Authorities), func(h Hash) bool { return slices.Contains(old.Withdrawn, h) }) ||
		c.Revision == old.Revision && c.Version > 1 && slices.ContainsFunc(c.tokenHashes(), func(h Hash) bool { return !slices.Contains(old.tokenHashes(), h) }) ||
		slices.ContainsFunc(old.Revoked, func(r Revoked) bool { return c.revocationOf(r.Role, r.Name).Before < r.Before })
}

// withdraw gives up for good the tokens or CAs that were valid, and are no longer.
func (c *Cluster) withdraw(were, are []Hash) {
	for _, h := range were {
		if !slices.Contains(are, h) && !slices.Contains(c.Withdrawn, h) {
			c.Withdrawn = append(c.Withdrawn, h)
		}
	}
}

// ComesFrom reports whether this is the revision with that number and id, or was made from it.
func (c *Cluster) ComesFrom(revision uint64, id string) bool {
	return c.Revision >= revision && (id == "" || c.idAt(revision) == id)
}

// RevisionID tells this revision from another of the same number. It is empty before version 3.
func (c *Cluster) RevisionID() string { return c.idAt(c.Revision) }
