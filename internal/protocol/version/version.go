// Package version numbers what a cluster may write: to disks, to logs, to its archive and to the wire.
//
// A cluster has one version, which only rises. While it is at a version, its nodes may run any program
// that supports it, so they can be upgraded one by one and can go back. Code that brings a new format
// or message follows two rules:
//
//  1. It understands the new at once, whatever version it has heard of.
//  2. It writes or sends the new only once its node knows that the cluster has that version.
//
// An operator's `upgrade finalize` commits the next version to the controller's log. From there it
// travels ahead of every message, and a node stamps its folder with it before it takes that message. So
// no folder holds anything of a version that its stamp lacks, and a program refuses a stamp that is too
// new for it. Package incarnation has those rules, and spec/upgrade checks them.
package version

// Version is a cluster's. The zero value, which is what a missing field reads as, is below every other and stands for V1.
type Version uint32

const (
	// V1 is what b12e7723 reads and speaks.
	V1 Version = 1
	// V2 is what 068a7675 reads and speaks.
	V2 Version = 2
	// V3 has all that has been added since. CHANGELOG.md lists it.
	V3 Version = 3

	// Newest is the latest that this program supports, and that of a new cluster.
	Newest = V3
)

// OrFirst returns V1 for the zero value.
func (v Version) OrFirst() Version { return max(v, V1) }
