// Package incarnation tells a cluster from those that have run on the same machines and certificates.
//
// An incarnation begins with a first boot on empty folders, as before a restore. Its epochs
// start at 1, so they say nothing against another's. These rules keep any two apart, and
// spec/founding checks them:
//
//  1. Only a member that is of no incarnation proposes a first boot, on an operator's word, and it draws a new ID for that.
//  2. A node takes the first ID that it hears, and stamps its folder before it takes anything else.
//  3. Nodes of two incarnations exchange no message.
//  4. A member or a store that has met a later incarnation is superseded. It exchanges no message
//     even with its own, until each node that showed it the later one has given that up.
//  5. A gateway or a router moves on to a later incarnation, without its routes. It never goes back.
//
// Only the last two depend on a clock. A wrong one can make the wrong side stand down, but cannot mix the two.
// The rules for the folders of earlier releases are in upgrade.go, and those for an incarnation's version in version.go.
package incarnation

import (
	"cmp"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/version"
)

// ID names an incarnation by the time of its first boot, in Unix nanoseconds from firstFounded on.
type ID uint64

const (
	// None is the ID of an empty folder, and of a gateway or a router that has just started.
	None ID = iota
	// Unstamped is the ID of a folder that an earlier release wrote, until the upgrade gives it one. It is earlier than any other.
	Unstamped
	// maxUpgraded bounds the IDs that upgrades draw.
	maxUpgraded  ID = 1 << 52
	firstFounded    = maxUpgraded + 1
)

// New returns the ID for a first boot at a time.
func New(at time.Time) ID { return firstFounded + ID(max(at.UnixNano(), 0)) }

// Founded returns the time of the first boot, or the zero time if that is not known.
func (id ID) Founded() time.Time {
	if id <= maxUpgraded {
		return time.Time{}
	}
	return time.Unix(0, int64(id-firstFounded)).UTC()
}

func (id ID) String() string {
	switch {
	case id == None:
		return "no incarnation"
	case id == Unstamped:
		return "an incarnation that an earlier release founded"
	case id <= maxUpgraded:
		return "the incarnation upgraded at " + time.UnixMicro(int64(maxUpgraded-id)).UTC().Format(time.RFC3339)
	}
	return "the incarnation founded at " + id.Founded().Format(time.RFC3339)
}

// Claim is what a node tells its peers of its incarnation.
type Claim struct {
	ID         ID
	Superseded bool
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
	// Version is the latest that the node knows its incarnation to have.
	Version version.Version `json:"version,omitempty"`
	// SupersededBy lists the members and stores that were of a later incarnation when they were last met.
	SupersededBy []cell.NodeID `json:"superseded_by,omitempty"`
	// Strangers lists those that were Unstamped like this node, and not its kin.
	Strangers []cell.NodeID `json:"strangers,omitempty"`
	Kinship
	// Vouched says that an operator takes an Unstamped folder for kin to any. It is not kept with the rest.
	Vouched bool `json:"-"`
}

// Claim returns what the node tells its peers.
func (s Stamp) Claim() Claim { return Claim{s.ID, len(s.SupersededBy)+len(s.Strangers) > 0} }

// Equal reports whether two stamps say the same.
func (s Stamp) Equal(t Stamp) bool {
	return s.ID == t.ID && s.Version == t.Version && slices.Equal(s.SupersededBy, t.SupersededBy) && slices.Equal(s.Strangers, t.Strangers) && s.equal(t.Kinship)
}

// Join returns the stamp with an ID, unless it has one.
func (s Stamp) Join(id ID) Stamp {
	s.ID = cmp.Or(s.ID, id)
	return s
}

// meet is Meet without the version. A guest's word counts
// for nothing: it may have outlived its cluster, and has no right to stop one.
func (s Stamp) meet(self, peer cell.NodeID, theirs Greeting) Stamp {
	switch {
	case peer.Role() == cell.RoleGateway:
		return s
	case !self.Role().KeepsData():
		if !theirs.Superseded && theirs.ID != Unstamped {
			s.ID = max(s.ID, theirs.ID)
		}
		return s
	case s.ID == None:
		if !theirs.Superseded && (theirs.ID != Unstamped || len(theirs.Boots) > 0 || theirs.Vouched) {
			s.ID = theirs.ID
		}
		if s.ID == Unstamped {
			s.Kinship = theirs.Kinship
		}
		return s
	case s.ID == Unstamped:
		s.Kinship = s.relatedTo(self.Role(), theirs)
	}
	if s.ID == Unstamped && s.admittedBy(self, theirs) {
		s = s.Upgrade(self.Role(), theirs.ID)
	}
	s.SupersededBy = listed(s.SupersededBy, peer, theirs.ID > s.ID)
	s.Strangers = listed(s.Strangers, peer, s.strangerTo(theirs))
	if s.ID != Unstamped && theirs.ID == s.ID {
		s.Kinship = s.having(peer, theirs)
	}
	return s
}

// listed returns a list that has a peer, or lacks it. The one given is left as it is.
func listed(list []cell.NodeID, peer cell.NodeID, wanted bool) []cell.NodeID {
	switch at := slices.Index(list, peer); {
	case wanted && at < 0:
		return append(slices.Clip(list), peer)
	case !wanted && at >= 0:
		return slices.Concat(list[:at], list[at+1:])
	}
	return list
}

// Without returns the stamp without the word of some peers.
func (s Stamp) Without(gone func(cell.NodeID) bool) Stamp {
	s.SupersededBy = slices.DeleteFunc(slices.Clone(s.SupersededBy), gone)
	s.Strangers = slices.DeleteFunc(slices.Clone(s.Strangers), gone)
	return s
}
