package facts

import "github.com/ferrowise/cellgate/internal/protocol/cell"

// Reading is what a member has found in the backup's archive since its history began.
type Reading struct {
	// Archive is the id of the archive at URL.
	Archive, URL string
	// Marks has each cell's last entry in the newest cut, and zeros if there is no cut.
	Marks [cell.Count]cell.Mark
	// Fault, unless empty, says why that could not be read.
	Fault string
}

// HearArchive takes a reading. The marks of earlier ones stay, so that no change of the setting can hide them.
func (h *Heard) HearArchive(r Reading) {
	for id, earlier := range h.reading.Marks {
		if r.Marks[id].Less(earlier) {
			r.Marks[id] = earlier
		}
	}
	h.reading = r
}

// Archived returns a cell's last entry in the backup, or the zero Mark. It was committed.
func (h *Heard) Archived(id cell.ID) cell.Mark { return h.reading.Marks[id] }

// ArchiveFault says why the last reading failed, if it did.
func (h *Heard) ArchiveFault() string { return h.reading.Fault }

// ArchiveUnread reports whether records are in doubt, and the state names an archive whose newest cut this member has not read.
func (m *Moment) ArchiveUnread() bool {
	b, r := m.State.Backup(), &m.reading
	return b.Archive != "" && (r.Archive != b.Archive || r.URL != b.URL || r.Fault != "") && m.State.InDoubt()
}
