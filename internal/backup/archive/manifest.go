package archive

import (
	"context"
	"errors"
	"fmt"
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
	// Heads is by cell. Each has marked Cut or a later one.
	Heads []msg.Head
}

// ManifestOf returns the newest cut that some heads hold whole. If they hold
// none, it lists the cells that have no usable snapshot.
func ManifestOf(heads []msg.Head) (m *Manifest, lacking []cell.ID) {
	m = &Manifest{Cut: math.MaxUint64, Heads: slices.Clone(heads)}
	for _, h := range heads {
		m.Cut = min(m.Cut, h.Cut)
	}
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
	return time.UnixMicro(first).UTC(), time.UnixMicro(last).UTC()
}

func (m *Manifest) code(c *codec.Coder) {
	codec.Uint(c, &m.Cut)
	codec.Slice(c, &m.Heads, cell.Count, msg.CodeHead)
}

func (a *Archive) manifests() string { return a.ID + "/cuts/" }

// manifestsOf sorts newer cuts first, so that the newest is found without a long listing.
func (a *Archive) manifestsOf(cut uint64) string { return a.manifests() + numbered(^cut, 2) }

// timeInName returns the latest of a manifest's Times. It fails for a stray file.
func timeInName(name string) (time.Time, bool) {
	micros, err := strconv.ParseInt(name[strings.LastIndexByte(name, '-')+1:], 10, 64)
	return time.UnixMicro(micros).UTC(), err == nil
}

// PutManifest makes a cut restorable.
func (a *Archive) PutManifest(ctx context.Context, m *Manifest) error {
	_, latest := m.Times()
	return a.putCoded(ctx, fmt.Sprint(a.manifestsOf(m.Cut), "-", latest.UnixMicro()), m.code)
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
		if at, ok := timeInName(name); ok && (notAfter.IsZero() || !at.After(notAfter)) {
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
		_, ok := timeInName(name)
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
