package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// CutEvery is the time that a cut's number stands for. Keepers raise the number no faster than that, by
// their monotonic clocks, so it is a clock that no jump can set, and that stands still while the backup is off.
const CutEvery = time.Second

// CutsIn returns how many numbers take at least a time.
func CutsIn(d time.Duration) uint64 {
	return uint64(d/CutEvery + min(d%CutEvery, 1))
}

// ErrNoCut means that the archive has no cut, or none that is early enough.
var ErrNoCut = errors.New("no consistent cut")

// Manifest says where a cut lies in the archive.
type Manifest struct {
	Cut uint64
	// Heads is by cell. Each has marked Cut or a later one, unless it is in Standstills. Its part is then all of its log.
	Heads       []msg.Head
	Standstills []msg.Standstill
	// Place is the URL at which all that the cut needs was found, if it was looked for.
	Place string
	// Earliest and Latest, unless zero, bound the marks of Cut, in microseconds. The heads may have later marks.
	Earliest, Latest int64
	// Before names the last manifest that its writer knew of, if any, so that the loss of that one shows.
	Before string
	// Lost lists the cells that make the cut a partial one.
	Lost []cell.ID
	// Finalized is set by a writer whose cluster is past version.V1. It is not read back.
	Finalized bool

	// marks is not stored. It has each head's marks from that of Cut on, as a check has found them.
	marks map[cell.ID][]markTaken
}

type markTaken struct {
	cut       uint64
	unixMicro int64
}

// marksOf returns a head's marks from that of the cut on, or else its last.
func (m *Manifest) marksOf(id cell.ID) []markTaken {
	if marks := m.marks[id]; marks != nil {
		return marks
	}
	return []markTaken{{m.Heads[id].Cut, m.Heads[id].UnixMicro}}
}

func (m *Manifest) noteMarks(marks map[cell.ID][]markTaken) {
	if m.marks == nil {
		m.marks = marks
	}
	maps.Copy(m.marks, marks)
	m.Earliest, m.Latest = math.MaxInt64, 0
	for _, id := range m.Cells() {
		at := m.marksOf(id)[0].unixMicro
		if s := m.standstill(id); s != nil {
			at = s.UnixMicro
		}
		m.Earliest, m.Latest = min(m.Earliest, at), max(m.Latest, at)
	}
}

// standstill returns nil if the cell has marked the cut.
func (m *Manifest) standstill(id cell.ID) *msg.Standstill {
	if i := slices.IndexFunc(m.Standstills, func(s msg.Standstill) bool { return s.Cell == id }); i >= 0 {
		return &m.Standstills[i]
	}
	return nil
}

// StandsAt reports whether a standstill is at the end of all that a head has, and is of a cut that it has not marked.
func StandsAt(s *msg.Standstill, h *msg.Head) bool {
	return s.Last == h.Last && s.Cut > h.Cut && !slices.ContainsFunc(h.Snapshots, func(p msg.Snapshot) bool { return h.Last.Less(p.Applied) })
}

// ManifestOf returns the newest cut that some heads hold whole, with the standstills that are
// at them. If they hold none, it lists the cells that have no usable snapshot.
func ManifestOf(heads []msg.Head, standstills ...msg.Standstill) (m *Manifest, lacking []cell.ID) {
	m, lacking = newestCut(heads, standstills)
	if lacking != nil {
		return nil, lacking
	}
	return m, nil
}

func newestCut(heads []msg.Head, standstills []msg.Standstill) (m *Manifest, lacking []cell.ID) {
	m = &Manifest{Cut: math.MaxUint64, Heads: slices.Clone(heads), Standstills: slices.Clone(standstills)}
	for id, h := range heads {
		if s := m.standstill(cell.ID(id)); s != nil {
			h.Cut = s.Cut
		}
		m.Cut = min(m.Cut, h.Cut)
	}
	m.Standstills = slices.DeleteFunc(m.Standstills, func(s msg.Standstill) bool { return heads[s.Cell].Cut >= m.Cut })
	for id := range heads {
		if m.Snapshot(cell.ID(id)) == nil {
			lacking = append(lacking, cell.ID(id))
		}
	}
	return m, lacking
}

// Snapshot returns a cell's latest snapshot from before the cut.
func (m *Manifest) Snapshot(id cell.ID) (latest *msg.Snapshot) {
	for i, s := range m.Heads[id].Snapshots {
		if s.Cut < m.Cut {
			latest = &m.Heads[id].Snapshots[i]
		}
	}
	return latest
}

// Times says when the cut was taken, by the homes' clocks: it holds the writes that
// were acknowledged before earliest, and none from after latest. That leaves out any cell that it lacks.
func (m *Manifest) Times() (earliest, latest time.Time) {
	first, last := int64(math.MaxInt64), int64(0)
	for _, id := range m.Cells() {
		first, last = min(first, m.Heads[id].UnixMicro), max(last, m.Heads[id].UnixMicro)
	}
	return time.UnixMicro(cmp.Or(m.Earliest, first)).UTC(), time.UnixMicro(cmp.Or(m.Latest, last)).UTC()
}

// WholeBefore returns a time such that the cut holds every write that is dated earlier. A cell at a
// standstill may have logged writes that commit only later, and all that is known of those is that they follow its last mark.
// If the archive has no mark of that cell, there is no such time, and the result is zero.
func (m *Manifest) WholeBefore() time.Time {
	whole, _ := m.Times()
	for _, s := range m.Standstills {
		if m.Heads[s.Cell].UnixMicro == 0 || m.Lacks(s.Cell) {
			return time.Time{}
		}
		if marked := time.UnixMicro(m.Heads[s.Cell].UnixMicro).UTC(); marked.Before(whole) {
			whole = marked
		}
	}
	return whole
}

func (m *Manifest) code(c *codec.Coder) {
	codec.Uint(c, &m.Cut)
	codec.Slice(c, &m.Heads, cell.Count, msg.CodeHead)
	codec.String(c, &m.Place)
	codec.Int(c, &m.Earliest)
	codec.Int(c, &m.Latest)
	codec.Slice(c, &m.Standstills, cell.Count, msg.CodeStandstill)
	codec.String(c, &m.Before)
	codec.Slice(c, &m.Lost, cell.Count, codec.Uint)
}

func (a *Archive) manifests() string { return a.ID + "/cuts/" }

// manifestsOf sorts newer cuts first, so that the newest is found without a long listing.
func (a *Archive) manifestsOf(cut uint64) string { return a.manifests() + numbered(^cut, 2) }

func (a *Archive) manifestName(m *Manifest) string {
	_, latest := m.Times()
	if m.Partial() {
		return fmt.Sprint(a.partialsOf(m.Cut), "-", latest.UnixMicro())
	}
	return a.manifestAt(m.Cut, latest.UnixMicro())
}

func (a *Archive) manifestAt(cut uint64, unixMicro int64) string {
	return fmt.Sprint(a.manifestsOf(cut), "-", unixMicro)
}

// parseManifestName returns a manifest's cut, and the latest of its Times. It fails for a stray file.
func (a *Archive) parseManifestName(name string) (cut uint64, latest time.Time, ok bool) {
	inverted, ok := parseNumbered(strings.TrimPrefix(name, a.manifests()))
	micros, err := strconv.ParseInt(name[strings.LastIndexByte(name, '-')+1:], 10, 64)
	return ^inverted, time.UnixMicro(micros).UTC(), ok && err == nil
}

// Link has a manifest name the one before it.
func (a *Archive) Link(m, before *Manifest) { m.Before = a.manifestName(before) }

func (a *Archive) getManifest(ctx context.Context, name string) (*Manifest, error) {
	m := new(Manifest)
	if err := a.getCoded(ctx, name, m.code); err != nil {
		return nil, err
	}
	if len(m.Heads) != cell.Count {
		return nil, a.fault(name, fmt.Errorf("%w: it has %d cells", ErrDamaged, len(m.Heads)))
	}
	return m, nil
}
