package facts

import (
	"slices"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// File is what a node has said of its configuration.
type File struct {
	Revision uint64
	// Localities has that of each named region, in order. A node of an earlier release gives none.
	Localities []cell.Locality
}

// Allows reports whether the file is known to let a named region have a copy at a site.
func (f File) Allows(region int, site cell.Site) bool {
	return region < len(f.Localities) && f.Localities[region].Allows(site)
}

// LaterRegions lists the files that are newer than this member's, and are not known to have its regions.
// Those of dead nodes count, since such a file may have been in force.
func (m *Moment) LaterRegions() (files []File) {
	if len(m.Topology.Localities) == 0 || !m.HasOldFile() {
		return nil
	}
	own := File{m.Topology.Revision, m.Topology.NamedLocalities()}
	note := func(f File) {
		agrees := func(other File) bool { return slices.Equal(f.Localities, other.Localities) }
		if f.Revision > own.Revision && !agrees(own) && !slices.ContainsFunc(files, agrees) {
			files = append(files, f)
		}
	}
	for member := range cell.AllMembers {
		note(m.files[member])
	}
	for _, s := range m.Stores {
		note(s.file)
	}
	return files
}

// DoubtsRegions reports whether the regions may have other sites than this member knows.
func (m *Moment) DoubtsRegions() bool { return m.LaterRegions() != nil }
