// Package incarnation tells a cluster from those that have run on the same machines and certificates.
//
// An incarnation begins with a first boot on empty folders, as before a restore. Its epochs
// start at 1, so they say nothing against another's. These rules keep any two apart, and
// spec/founding checks them:
//
//  1. Only a member that is of no incarnation proposes a first boot, and it draws a new ID for that.
//  2. A node takes the first ID that it hears, and stamps its folder before it takes anything else.
//  3. Nodes of two incarnations exchange no message.
//  4. A member or a store that has met a later incarnation is superseded. It exchanges no message
//     even with its own, until each node that showed it the later one has given that up.
//  5. A gateway or a router moves on to a later incarnation, without its routes. It never goes back.
//
// Only the last two depend on a clock. A wrong one can make the wrong side stand down, but cannot mix the two.
package incarnation

import (
	"cmp"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// ID names an incarnation by the time of its first boot, in Unix nanoseconds.
type ID uint64

const (
	// None is the ID of an empty folder, and of a gateway or a router that has just started.
	None ID = iota
	// Unstamped is the ID of every cluster whose first boot drew none. It is earlier than any other.
	Unstamped
)

// New returns the ID for a first boot at a time.
func New(at time.Time) ID { return max(ID(max(at.UnixNano(), 0)), Unstamped+1) }

// Founded returns the time of the first boot, or the zero time if that is not known.
func (id ID) Founded() time.Time {
	if id <= Unstamped {
		return time.Time{}
	}
	return time.Unix(0, int64(id)).UTC()
}

func (id ID) String() string {
	switch id {
	case None:
		return "no incarnation"
	case Unstamped:
		return "an incarnation that an earlier release founded"
	}
	return "the incarnation founded at " + id.Founded().Format(time.RFC3339)
}

// Claim is what a node tells its peers of its incarnation.
type Claim struct {
	ID         ID
	Superseded bool
}

// CodeClaim gives the layout of a Claim.
func CodeClaim(c *codec.Coder, v *Claim) {
	codec.Uint(c, &v.ID)
	codec.Bool(c, &v.Superseded)
}

func (c Claim) String() string {
	if c.Superseded {
		return c.ID.String() + " (superseded)"
	}
	return c.ID.String()
}

// Agrees reports whether two nodes that have met may keep a connection.
func (c Claim) Agrees(d Claim) bool {
	return !c.Superseded && !d.Superseded && (c.ID == d.ID || c.ID == None || d.ID == None)
}

// Heeds reports whether a node may take a message. One from a node that is still of no incarnation has no record in it.
func (c Claim) Heeds(sender Claim) bool {
	return c.Agrees(sender) && (sender.ID == c.ID || sender.ID == None)
}

// Stamp is what a node remembers of its incarnation. A member or a store makes a new one durable before it acts on it.
type Stamp struct {
	ID ID `json:"id"`
	// SupersededBy lists the members and stores that were of a later incarnation when they were last met.
	SupersededBy []cell.NodeID `json:"superseded_by,omitempty"`
}

// Claim returns what the node tells its peers.
func (s Stamp) Claim() Claim { return Claim{s.ID, len(s.SupersededBy) > 0} }

// Equal reports whether two stamps say the same.
func (s Stamp) Equal(t Stamp) bool {
	return s.ID == t.ID && slices.Equal(s.SupersededBy, t.SupersededBy)
}

// Join returns the stamp with an ID, unless it has one.
func (s Stamp) Join(id ID) Stamp { return Stamp{cmp.Or(s.ID, id), s.SupersededBy} }

// Meet returns the stamp of a node in some role, once a peer has made a claim. A guest's
// counts for nothing: it may have outlived its cluster, and has no right to stop one.
func (s Stamp) Meet(self cell.Role, peer cell.NodeID, theirs Claim) Stamp {
	switch {
	case peer.Role() == cell.RoleGateway:
	case s.ID == None || !self.KeepsData():
		if !theirs.Superseded {
			s.ID = max(s.ID, theirs.ID)
		}
	case theirs.ID <= s.ID:
		return s.Without(func(id cell.NodeID) bool { return id == peer })
	case !slices.Contains(s.SupersededBy, peer):
		s.SupersededBy = append(slices.Clip(s.SupersededBy), peer)
	}
	return s
}

// Without returns the stamp without the word of some peers.
func (s Stamp) Without(gone func(cell.NodeID) bool) Stamp {
	return Stamp{s.ID, slices.DeleteFunc(slices.Clone(s.SupersededBy), gone)}
}
