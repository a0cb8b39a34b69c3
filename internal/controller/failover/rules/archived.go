package rules

import (
	"slices"

	"github.com/ferrowise/cellgate/internal/controller/failover/facts"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/version"
)

// The backup lies outside every data folder, and its newest cut has an entry that each cell committed seconds ago. So it shows
// folders that have all gone back, even within one epoch. Names in brackets are those of spec/founding/archive.go.

// AwaitsArchive reports whether a running backup has yet to be read, and a pair may be on old folders [archiveAwaited, twoMayBeOld].
func (l *Leap) AwaitsArchive() bool { return l.ArchiveUnread() && l.NeedsArchive() }

// NeedsArchive reports whether only a running backup can show that no pair is on old folders. It must then go on running, even
// if it has been read, since another leader or founding would not wait for one that has ended [witnessStays].
func (l *Leap) NeedsArchive() bool {
	return l.State.Backup().On && l.State.InDoubt() && l.pairMayBeOld()
}

// LacksArchive reports whether a pair may be on old folders, and no backup with a cut runs that could show it [noWitnessWaits].
// One that began now would show nothing [noLateWitness]. Before version 2 a configuration could not say that it needs none.
func (l *Leap) LacksArchive() bool {
	if l.Topology.NoBackup || l.State.Version() < version.V2 || !l.State.InDoubt() || !l.pairMayBeOld() {
		return false
	}
	unarchived := func(r cell.Record) bool { return l.State.Unconfirmed(r.Cell) && l.Archived(r.Cell).Position == 0 }
	return !l.State.Backup().On || !l.ArchiveUnread() && slices.ContainsFunc(l.Records, unarchived)
}

// ForgotArchive is LacksArchive for members that have no records at all, and so do not know of any backup.
func (l *Leap) ForgotArchive() bool {
	return !l.Topology.NoBackup && !l.State.Started() && l.pairMayBeOld()
}

// ArchiveKnowsMore reports whether the backup has writes that the stores have lost [archiveObjects].
// One such cell holds up all, since the same folders may lack others' writes from after the cut.
func (l *Leap) ArchiveKnowsMore() bool {
	if l.archiveKnowsMore == nil {
		l.archiveKnowsMore = new(slices.ContainsFunc(l.Records, l.lacksArchived))
	}
	return *l.archiveKnowsMore
}

func (l *Leap) lacksArchived(r cell.Record) bool {
	archived := l.Archived(r.Cell)
	switch {
	case !l.State.Unconfirmed(r.Cell) || archived.Position == 0:
		return false
	case archived.Epoch > l.knownEpoch(r.Cell):
		return true
	case archived.Epoch < r.Marker.Epoch, AnyVerified(l.Moment, r): // A force may have given up an earlier pair's entries.
		return false
	case r.Stuck || r.Forcing() || slices.ContainsFunc(r.Members(), func(p cell.Proc) bool { return !l.Store(p.Store).Whole() }):
		return false // The cell stays closed by the usual rules.
	}
	return !slices.ContainsFunc(l.Stores, func(s *facts.Store) bool {
		last := s.Report(r.Cell).Last
		return last.Epoch >= archived.Epoch && last.Position >= archived.Position
	})
}

// SealOnArchived is Seal, and holds the next home to the backup's entry. The only log that has it may yet be lost [cutIsFloor].
func (l *Leap) SealOnArchived(r cell.Record) cell.Record {
	if AnyVerified(l.Moment, r) {
		return l.Seal(r)
	}
	return rebased(l.Seal(r), l.Archived(r.Cell))
}
