package archive

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// While a cell's log does not reach the archive, no sound cut may exist: others can have taken messages from entries that
// the archive lacks. A partial cut is a true cut of the others, with each such lost cell at the end of its archived log.
// To restore it is to force those cells back to there, so only an operator's word selects one. They lie apart
// from the sound cuts, and no feed, age or retention counts them.
//
// A lost cell whose log has no snapshot goes back further, to its part in an earlier cut. With none, the cut lacks it altogether.

// Partial reports whether the cut is one. Each cell in Lost then has a standstill, for which no home has vouched.
func (m *Manifest) Partial() bool { return len(m.Lost) > 0 }

// PartialOf returns the newest cut of the cells that are at most so many cuts behind the foremost. It is nil if that
// is all of them, or if one of them lacks a snapshot. The earlier cuts come newest first.
func PartialOf(heads []msg.Head, standstills []msg.Standstill, behind uint64, earlier []*Manifest) *Manifest {
	heads, standstills = slices.Clone(heads), slices.Clone(standstills)
	foremost := slices.MaxFunc(heads, func(a, b msg.Head) int { return cmp.Compare(a.Cut, b.Cut) }).Cut
	var lost []cell.ID
	for i := range heads {
		h, id := &heads[i], cell.ID(i)
		own := func(s msg.Standstill) bool { return s.Cell == id }
		if h.Cut+behind >= foremost || slices.ContainsFunc(standstills, func(s msg.Standstill) bool { return own(s) && s.Cut+behind >= foremost }) {
			continue
		}
		h.Snapshots = slices.DeleteFunc(slices.Clone(h.Snapshots), func(s msg.Snapshot) bool { return h.Last.Less(s.Applied) })
		for j := 0; j < len(earlier) && len(h.Snapshots) == 0; j++ {
			if s := earlier[j].Snapshot(id); s != nil {
				*h = earlier[j].Heads[id]
				h.Snapshots = []msg.Snapshot{*s}
			}
		}
		standstills = append(slices.DeleteFunc(standstills, own), msg.Standstill{Cell: id, Last: h.Last, Origin: h.Origin, Cut: foremost, UnixMicro: h.UnixMicro})
		lost = append(lost, id)
	}
	if lost == nil {
		return nil
	}
	m, lacking := newestCut(heads, standstills)
	// A snapshot that is only too new for this cut will do for one of the next.
	if slices.ContainsFunc(lacking, func(id cell.ID) bool { return !slices.Contains(lost, id) || len(heads[id].Snapshots) > 0 }) {
		return nil
	}
	m.Lost = lost
	return m
}

func (a *Archive) partials() string { return a.ID + "/partial/" }

// partialsOf sorts older cuts first, as expiry takes them.
func (a *Archive) partialsOf(cut uint64) string { return a.partials() + numbered(cut, 2) }

// PutPartial stores one that has passed its check.
func (a *Archive) PutPartial(ctx context.Context, m *Manifest) error {
	return a.putCoded(ctx, a.manifestName(m), m.code)
}

// NewestPartial returns the newest partial cut, or nil unless that is above a cut. A listing that is short gives an older one.
func (a *Archive) NewestPartial(ctx context.Context, above uint64) (*Manifest, error) {
	return a.newestPartial(ctx, above, 0)
}

// PartialEnd is to NewestPartial what End is to Newest: it passes over manifests that cannot be read.
func (a *Archive) PartialEnd(ctx context.Context, above uint64) (*Manifest, error) {
	m, err := a.newestPartial(ctx, above, maxSkipped)
	return m, unlessUnusable(err)
}

func (a *Archive) newestPartial(ctx context.Context, above uint64, maySkip int) (*Manifest, error) {
	subfolders, err := a.subfolders(ctx, listing{folder: a.partials()})
	for i := len(subfolders) - 1; i >= 0 && err == nil; i-- {
		var names []string
		names, err = a.sorted(ctx, listing{folder: subfolders[i]})
		for _, name := range slices.Backward(names) {
			cut, ok := parseNumbered(strings.TrimPrefix(name, a.partials()))
			if ok && cut <= above {
				return nil, err
			} else if ok && err == nil {
				if m, err := a.getManifest(ctx, name); !Unusable(err) || maySkip == 0 {
					return m, err
				}
				maySkip--
			}
		}
	}
	return nil, err
}

// NumberedPartial returns the partial cut with a number. Of two keepers' it takes the last.
func (a *Archive) NumberedPartial(ctx context.Context, cut uint64) (*Manifest, error) {
	names, err := a.sorted(ctx, listing{folder: subfolderOf(a.partialsOf(cut))})
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, a.partialsOf(cut)+"-") })
	if err != nil || len(names) == 0 {
		return nil, cmp.Or(err, a.fault(a.partialsOf(cut)+"-*", ErrMissing))
	}
	return a.getManifest(ctx, names[len(names)-1])
}

// NewestOfAll returns the newest partial cut, unless a sound one is as new.
func (a *Archive) NewestOfAll(ctx context.Context) (*Manifest, error) {
	end, _, err := a.End(ctx)
	if err != nil {
		return nil, err
	}
	m, err := a.NewestPartial(ctx, end)
	if err == nil && m == nil {
		return nil, fmt.Errorf("%w is partial and later than the newest sound one", ErrNoCut)
	}
	return m, err
}

// LostCells returns Lost as numbers.
func (m *Manifest) LostCells() (cells []int) {
	for _, id := range m.Lost {
		cells = append(cells, int(id))
	}
	return cells
}

// Lacks reports whether the cut is a partial one that has nothing of a cell. A Reader must not be asked for that cell.
func (m *Manifest) Lacks(id cell.ID) bool {
	return slices.Contains(m.Lost, id) && m.Snapshot(id) == nil
}

// Absent returns the numbers of the cells that the cut lacks.
func (m *Manifest) Absent() []int {
	return slices.DeleteFunc(m.LostCells(), func(id int) bool { return !m.Lacks(cell.ID(id)) })
}

// Cells returns those that the cut does not lack.
func (m *Manifest) Cells() []cell.ID {
	cells := make([]cell.ID, 0, len(m.Heads))
	for id := range m.Heads {
		if !m.Lacks(cell.ID(id)) {
			cells = append(cells, cell.ID(id))
		}
	}
	return cells
}
