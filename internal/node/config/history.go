package config

import (
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// noNewStoreMark ends the id of a revision that neither adds a store nor gives one another machine.
// Members learn of it from the signed RevocationList, which has the ids, and whose fields cannot change.
const noNewStoreMark = "-0"

func (c *Cluster) newRevisionID(old *Cluster) string {
	id := strings.ToLower(rand.Text()[:10])
	for _, store := range c.Stores() {
		if _, listed := old.Node(store.ID); !listed || c.shutsOut(old, store) {
			return id
		}
	}
	return id + noNewStoreMark
}

// mayAddStoresAfter reports whether any revision after this one lacks the mark, as all of an earlier release do.
func (l lineage) mayAddStoresAfter(revision uint64) bool {
	for later := revision + 1; later <= l.Revision; later++ {
		if !strings.HasSuffix(l.idAt(later), noNewStoreMark) {
			return true
		}
	}
	return false
}

// lineage is a configuration's revision, and the ids of the revisions that led to it.
type lineage struct {
	Revision uint64
	History  []string
}

func (c *Cluster) lineage() lineage { return lineage{c.Revision, c.History} }

// idAt returns the id of a revision, or "" for one from before version 3.
func (l lineage) idAt(revision uint64) string {
	if back := l.Revision - revision; back < uint64(len(l.History)) {
		return l.History[len(l.History)-1-int(back)]
	}
	return ""
}

// follows reports whether l is the earlier one, or was made from it by any number of steps.
func (l lineage) follows(earlier lineage) bool {
	return l.shares(earlier, earlier.Revision)
}

// shares reports whether l has come through the same revision of this number as another.
func (l lineage) shares(other lineage, revision uint64) bool {
	return l.Revision >= revision && l.idAt(revision) == other.idAt(revision)
}

// beforeIDs returns the last revision from before version 3, or 0.
func (l lineage) beforeIDs() uint64 { return l.Revision - uint64(len(l.History)) }

// ErrForked is the error for a configuration that is neither older nor newer than another.
var ErrForked = errors.New("init made it from an old copy of the cluster's folder: " +
	"put the " + FileName + " that the cluster runs on in that folder, and run init again")

// CheckSuccessor refuses a configuration that does not come from c, that changes what an id
// means, or that would bring back a token, a certificate or a CA.
func (c *Cluster) CheckSuccessor(next *Cluster) error {
	switch {
	case c.ID != next.ID:
		return errors.New("it belongs to another cluster")
	case next.Revision < c.Revision:
		return fmt.Errorf("it is revision %d, and this node has had revision %d", next.Revision, c.Revision)
	case !next.lineage().follows(c.lineage()):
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
	return c.Revision >= revision && (id == "" || c.lineage().idAt(revision) == id)
}

// RevisionID tells this revision from another of the same number. It is empty before version 3.
func (c *Cluster) RevisionID() string { return c.lineage().idAt(c.Revision) }
