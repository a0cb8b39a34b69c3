package incarnation

import (
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/version"
)

// An incarnation has a version, which is kept and passed on as its ID is:
//
//  11. A member takes the version that its log has committed. Any node takes a later one from a peer of its
//     incarnation that is not a guest, and stamps its folder before it takes anything else from that peer.
//  12. A node whose version has risen greets each peer again, ahead of its next message.
//  13. Two nodes exchange no message unless the program of each supports the version of the other.

// Advance returns the stamp with a version, if that is later and the program supports it.
func (s Stamp) Advance(v version.Version) Stamp {
	if s.ID > Unstamped && v > s.Version.OrFirst() && v <= version.Newest {
		s.Version = v
	}
	return s
}

// Meet returns a node's stamp once a peer has greeted it.
func (s Stamp) Meet(self, peer cell.NodeID, theirs Greeting) Stamp {
	next := s.meet(self, peer, theirs)
	if next.ID != s.ID {
		next.Version = 0 // A gateway or a router has moved on, perhaps to a cluster that an earlier program founded.
	}
	if theirs.ID == next.ID && peer.Role() != cell.RoleGateway {
		return next.Advance(theirs.Version)
	}
	return next
}
