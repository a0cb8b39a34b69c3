package incarnation

import (
	"slices"
	"time"

	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/version"
)

// Earlier releases stamped no folder, so two of their folders may be from either side of a restore. But their records
// name boot ids, which are random, and no process outlives the emptying of its folder. Two folders are kin if their
// records name one boot id, or both are kin to a third, and are then of one incarnation. The upgrade gives that an ID by these rules:
//
//  6. Two Unstamped nodes that are not kin are strangers. Nothing says which is the later, so both stand down as in rule 4.
//     But one whose records name no boot id is no evidence against another. If it is a store it stands down alone.
//  7. Once its epochs have leapt, for which the stores outside one site must take part, a cluster of Unstamped nodes
//     commits an ID to its log. Until then no gateway or router joins it.
//  8. An Unstamped node takes that ID from a peer which is kin and still awaits it. A member awaits each node until it,
//     or another member, has met that node with the ID. A store awaits only members. So a node brings in one folder.
//  9. Any other Unstamped node is superseded by rule 4, unless an operator vouches for its folder.
//  10. An upgrade's ID is earlier than any first boot's, and than that of any upgrade before it. Folders that are
//     upgraded out of everyone's reach are therefore superseded in the end, and no gateway moves on to them.
//
// See journal/bugs/old-disk-undoes-restore.md.

// Upgraded returns the ID for an upgrade at a time.
func Upgraded(at time.Time) ID {
	return maxUpgraded - min(ID(max(at.UnixMicro(), 0)), maxUpgraded-Unstamped-1)
}

// MaxBoots is more boot ids than one record of each cell can name.
const MaxBoots = 8 * cell.Count

// maxAwaited is more members and stores than a cluster can have.
const maxAwaited = 1 << 13

// MaxGreetingBytes bounds an encoded Greeting.
const MaxGreetingBytes = 32 + 10*MaxBoots + 3*maxAwaited

// Kinship is what an Unstamped folder held when this release first opened it.
type Kinship struct {
	// Boots are the boot ids that its records named, and those of its kin, in order.
	Boots []cell.BootID `json:"boots,omitempty"`
	// Awaited are the members and stores of its configuration, less those that have been met with an ID.
	Awaited []cell.NodeID `json:"awaited,omitempty"`
}

// KinshipOf returns the kinship of a folder that holds some records, the latest last.
func KinshipOf(records []cell.Record, t *cell.Topology) (k Kinship) {
	k.Boots = cell.BootsOf(records, MaxBoots)
	for _, n := range slices.Concat(t.Members(), t.Stores()) {
		k.Awaited = append(k.Awaited, n.ID)
	}
	return k
}

func (k Kinship) equal(l Kinship) bool {
	return slices.Equal(k.Boots, l.Boots) && slices.Equal(k.Awaited, l.Awaited)
}

func (k Kinship) sharesBoot(l Kinship) bool {
	return slices.ContainsFunc(l.Boots, func(boot cell.BootID) bool {
		_, shared := slices.BinarySearch(k.Boots, boot)
		return shared
	})
}

// Greeting is what a node tells a peer as they meet.
type Greeting struct {
	Claim
	Kinship
	Vouched bool
	// Version is that of the node's stamp, and Supports the latest that its program can run.
	Version, Supports version.Version
}

// CodeGreeting gives the layout of a Greeting.
func CodeGreeting(c *codec.Coder, g *Greeting) {
	codec.Uint(c, &g.ID)
	codec.Bool(c, &g.Superseded)
	codec.Slice(c, &g.Boots, MaxBoots, codec.Uint[cell.BootID])
	codec.Slice(c, &g.Awaited, maxAwaited, codec.Uint[cell.NodeID])
	codec.Bool(c, &g.Vouched)
	codec.Uint(c, &g.Version)
	codec.Uint(c, &g.Supports)
}

// Greeting returns what the node tells a peer as they meet.
func (s Stamp) Greeting() Greeting {
	return Greeting{s.Claim(), s.Kinship, s.Vouched, s.Version, version.Newest}
}

// Recall returns the stamp with the kinship of its folder, if it is Unstamped and has none yet.
// That must be durable before the node takes a message, since later records replace those that it comes from.
func (s Stamp) Recall(of func() Kinship) Stamp {
	if s.ID == Unstamped && len(s.Awaited) == 0 {
		s.Kinship = of()
	}
	return s
}

// Upgrade returns the stamp with the ID that its cluster has drawn by rule 7, if it is Unstamped. The word of those that it has met is then void.
func (s Stamp) Upgrade(self cell.Role, id ID) Stamp {
	if s.ID != Unstamped {
		return s
	}
	k := s.Kinship
	if self != cell.RoleController {
		k = k.without(func(id cell.NodeID) bool { return id.Role() != cell.RoleController })
	}
	return Stamp{ID: id, Kinship: k}
}

// admittedBy reports whether an Unstamped node may take a peer's ID.
func (s Stamp) admittedBy(self cell.NodeID, theirs Greeting) bool {
	return theirs.ID > Unstamped && !theirs.Superseded && (s.Vouched || s.sharesBoot(theirs.Kinship) && slices.Contains(theirs.Awaited, self))
}

func (s Stamp) strangerTo(theirs Greeting) bool {
	testifies := len(theirs.Boots) > 0 || len(s.Boots) == 0
	return s.ID == Unstamped && theirs.ID == Unstamped && !s.Vouched && !theirs.Vouched && !s.sharesBoot(theirs.Kinship) && testifies
}

// relatedTo returns an Unstamped node's kinship with the boot ids of a peer that is kin. A member that
// can show none has no record under which anything was written, and so is kin to any that is not standing down.
func (k Kinship) relatedTo(self cell.Role, theirs Greeting) Kinship {
	adopts := self == cell.RoleController && len(k.Boots) == 0 && !theirs.Superseded
	if !adopts && !k.sharesBoot(theirs.Kinship) {
		return k
	}
	k.Boots = slices.Clone(k.Boots)
	for _, boot := range theirs.Boots {
		if at, known := slices.BinarySearch(k.Boots, boot); !known && len(k.Boots) < MaxBoots {
			k.Boots = slices.Insert(k.Boots, at, boot)
		}
	}
	return k
}

// having returns the kinship of a node that has met a peer with its own ID.
func (k Kinship) having(peer cell.NodeID, theirs Greeting) Kinship {
	informed := peer.Role() == cell.RoleController && len(theirs.Boots) > 0 // One on an emptied folder awaits nobody.
	return k.without(func(id cell.NodeID) bool { return id == peer || informed && !slices.Contains(theirs.Awaited, id) })
}

func (k Kinship) without(met func(cell.NodeID) bool) Kinship {
	return Kinship{k.Boots, slices.DeleteFunc(slices.Clone(k.Awaited), met)}
}
