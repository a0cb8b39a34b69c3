package backup

import (
	"slices"

	"github.com/ferrowise/cellgate/internal/backup/archive"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// maxSpoilt is twice a head's snapshots. One that comes back after it is forgotten is checked again.
const maxSpoilt = 4

// reported is what a member has heard of one cell.
type reported struct {
	head       msg.Head
	standstill msg.Standstill
	answers    answers
	// spoilt names the latest snapshots from which no restore can go on.
	spoilt []string
}

func (r *reported) spoil(snapshot string) {
	if !slices.Contains(r.spoilt, snapshot) {
		r.spoilt = append(r.spoilt[max(0, len(r.spoilt)+1-maxSpoilt):], snapshot)
	}
}

// appendSpoilt adds the spoilt snapshots that the head still has.
func (r *reported) appendSpoilt(names []string) []string {
	for _, s := range r.head.Snapshots {
		if slices.Contains(r.spoilt, s.Name) {
			names = append(names, s.Name)
		}
	}
	return names
}

// snapshotsFrom returns those that a cut and the later ones rest on.
func (r *reported) snapshotsFrom(cut uint64) []msg.Snapshot {
	s := r.head.Snapshots
	for len(s) > 1 && s[1].Cut < cut {
		s = s[1:]
	}
	return s
}

// reported returns the heads less what is spoilt, and the standstills that are at them.
func (p *progress) reported() (heads []msg.Head, standstills []msg.Standstill) {
	heads = make([]msg.Head, cell.Count)
	for id := range heads {
		r := &p.cells[id]
		heads[id] = without(r.head, r.spoilt)
		if archive.StandsAt(&r.standstill, &r.head) {
			standstills = append(standstills, r.standstill)
		}
	}
	return heads, standstills
}

func (p *progress) gather() (m *archive.Manifest, lacking []cell.ID) {
	heads, standstills := p.reported()
	return archive.ManifestOf(heads, standstills...)
}

// candidate returns the newest cut that the reports hold whole, or nil.
func (p *progress) candidate() *archive.Manifest {
	m, _ := p.gather()
	if m != nil {
		m.Place = p.url
	}
	return m
}

// spoiltIn reports whether a cell is known not to be restorable at a cut.
func (p *progress) spoiltIn(m *archive.Manifest, id cell.ID) bool {
	return !m.Lacks(id) && slices.Contains(p.cells[id].spoilt, m.Snapshot(id).Name)
}

// spoilt reports whether any cell is.
func (p *progress) spoilt(m *archive.Manifest) bool {
	return slices.ContainsFunc(m.Cells(), func(id cell.ID) bool { return p.spoiltIn(m, id) })
}
