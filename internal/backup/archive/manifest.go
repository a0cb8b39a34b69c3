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
	for id := range m.Heads {
		at := m.marksOf(cell.ID(id))[0].unixMicro
		if s := m.standstill(cell.ID(id)); s != nil {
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
	if lacking != nil {
		return nil, lacking
	}
	return m, nil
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

// Times says when the cut was taken, by the homes' clocks: it holds the writes
// from before earliest, and none from after latest.
func (m *Manifest) Times() (earliest, latest time.Time) {
	first, last := int64(math.MaxInt64), int64(0)
	for _, h := range m.Heads {
		first, last = min(first, h.UnixMicro), max(last, h.UnixMicro)
	}
	return time.UnixMicro(cmp.Or(m.Earliest, first)).UTC(), time.UnixMicro(cmp.Or(m.Latest, last)).UTC()
}

func (m *Manifest) code(c *codec.Coder) {
	codec.Uint(c, &m.Cut)
	codec.Slice(c, &m.Heads, cell.Count, msg.CodeHead)
	codec.String(c, &m.Place)
	codec.Int(c, &m.Earliest)
	codec.Int(c, &m.Latest)
	codec.Slice(c, &m.Standstills, cell.Count, msg.CodeStandstill)
	codec.String(c, &m.Before)
}

func (a *Archive) manifests() string { return a.ID + "/cuts/" }

// manifestsOf sorts newer cuts first, so that the newest is found without a long listing.
func (a *Archive) manifestsOf(cut uint64) string { return a.manifests() + numbered(^cut, 2) }

func (a *Archive) manifestName(m *Manifest) string {
	_, latest := m.Times()
	return fmt.Sprint(a.manifestsOf(m.Cut), "-", latest.UnixMicro())
}

// parseManifestName returns a manifest's cut, and the latest of its Times. It fails for a stray file.
func (a *Archive) parseManifestName(name string) (cut uint64, latest time.Time, ok bool) {
	inverted, ok := parseNumbered(strings.TrimPrefix(name, a.manifests()))
	micros, err := strconv.ParseInt(name[strings.LastIndexByte(name, '-')+1:], 10, 64)
	return ^inverted, time.UnixMicro(micros).UTC(), ok && err == nil
}

// Link has a manifest name the one before it.
func (a *Archive) Link(m, before *Manifest) { m.Before = a.manifestName(before) }

// PutManifest makes a cut restorable.
func (a *Archive) PutManifest(ctx context.Context, m *Manifest) error {
	return a.putCoded(ctx, a.manifestName(m), m.code)
}

// maxSkipped is how many unusable manifests End passes over. New snapshots are then quicker.
const maxSkipped = 16

// End returns the number of the newest cut, and the newest manifest that can be read, if any.
func (a *Archive) End(ctx context.Context) (cut uint64, m *Manifest, err error) {
	var names []string
	err = a.list(ctx, a.manifests(), "", func(name string) bool {
		if n, _, ok := a.parseManifestName(name); ok {
			cut, names = max(cut, n), append(names, name)
		}
		return len(names) < maxSkipped
	})
	for i := 0; i < len(names) && m == nil && err == nil; i++ {
		m, err = a.getManifest(ctx, names[i])
		if Unusable(err) {
			err = nil
		}
	}
	return cut, m, err
}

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

// Newest returns the newest cut with no write from after a time, or of all if that is zero.
func (a *Archive) Newest(ctx context.Context, notAfter time.Time) (*Manifest, error) {
	var found string
	var oldest time.Time
	err := a.list(ctx, a.manifests(), "", func(name string) bool {
		if _, at, ok := a.parseManifestName(name); ok && (notAfter.IsZero() || !at.After(notAfter)) {
			found = name
		} else if ok {
			oldest = at
		}
		return found == ""
	})
	switch {
	case err != nil:
		return nil, err
	case found != "":
		return a.getManifest(ctx, found)
	case oldest.IsZero():
		return nil, a.fault(a.manifests(), ErrNoCut)
	}
	return nil, fmt.Errorf("%w is that early: the oldest is of %s", ErrNoCut, oldest.Format(time.RFC3339Nano))
}

// Numbered returns the cut with a number.
func (a *Archive) Numbered(ctx context.Context, cut uint64) (*Manifest, error) {
	var found string
	err := a.list(ctx, a.manifests(), a.manifestsOf(cut), func(name string) bool { found = name; return false })
	if err != nil {
		return nil, err
	}
	if !strings.HasPrefix(found, a.manifestsOf(cut)) {
		return nil, a.fault(a.manifestsOf(cut)+"-*", ErrMissing)
	}
	return a.getManifest(ctx, found)
}

// NewestAbove returns the newest cut if its number is above one, and otherwise nil.
func (a *Archive) NewestAbove(ctx context.Context, cut uint64) (*Manifest, error) {
	var found string
	err := a.list(ctx, a.manifests(), "", func(name string) bool {
		_, _, ok := a.parseManifestName(name)
		if ok && name < a.manifestsOf(cut) {
			found = name
		}
		return !ok
	})
	if err != nil || found == "" {
		return nil, err
	}
	return a.getManifest(ctx, found)
}
