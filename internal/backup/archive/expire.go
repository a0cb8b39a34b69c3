package archive

import (
	"context"
	"errors"
	"hash/maphash"
	"maps"
	"math"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

const (
	removeAtOnce = 1000
	// maxGrace is how long a cut outlasts its retention, so that a restore which began in time can end.
	maxGrace = time.Hour
	// minDatedGap is less than any keeper leaves between two cuts. Dates that are closer come from a clock that has stuck.
	minDatedGap = 100 * time.Millisecond
)

// Expirer removes what no kept cut needs. It reads every kept manifest to know that, and
// remembers them by folder, so that each is read about once. It is for one goroutine.
type Expirer struct {
	// Pins names those that it met when it last had segments to remove.
	Pins []string

	archive *Archive
	seed    maphash.Seed
	// folders is by a hash of the names of a folder's kept manifests.
	folders map[uint64]*needs
	// segments has, for each kept snapshot, a hash of the folder of each of its segments.
	segments map[string][]uint64
}

// needs is what some manifests say.
type needs struct {
	floors *floors
	// before has the other manifests that those follow.
	before []string
	// snapshots has the cell of each snapshot of theirs that has segments.
	snapshots map[msg.Snapshot]cell.ID
}

// floors has, for each cell, the lowest Seq of its snapshots that is needed. Its later bundles have higher ones.
type floors [cell.Count]uint64

func (f *floors) lower(id int, seq uint64) { f[id] = min(f[id], seq) }

func newNeeds() *needs { return &needs{floors: noFloors(), snapshots: map[msg.Snapshot]cell.ID{}} }

func noFloors() *floors {
	return (*floors)(slices.Repeat([]uint64{math.MaxUint64}, cell.Count))
}

// NewExpirer returns an Expirer that has read nothing.
func (a *Archive) NewExpirer() *Expirer { return &Expirer{archive: a, seed: maphash.MakeSeed()} }

// Expire removes the cuts that are past a recorded retention, and what only those need. The caller has
// written newest. A cut's age is the sum of the gaps from there to that one, so no wall clock can raise it.
// Before each removal, confirm must say that the setting still holds.
func (e *Expirer) Expire(ctx context.Context, r Retention, newest *Manifest, confirm func() error) error {
	a := e.archive
	period, err := a.longestSince(ctx, r)
	if err != nil {
		return err
	}
	kept, expired, packs, err := e.sortCuts(ctx, newest, period+min(period, maxGrace, math.MaxInt64-period))
	if err != nil || len(expired) == 0 {
		return err
	}
	needed, err := e.needsOf(ctx, kept)
	if err != nil {
		return err
	}
	// A kept cut that the listing has left out may need more than the others.
	for _, name := range needed.before {
		if _, listed := slices.BinarySearch(kept, name); !listed && name > a.manifestName(newest) && name < kept[len(kept)-1] {
			if err := a.confirmGone(ctx, name); err != nil {
				return err
			}
		}
	}
	listed, segmentFloors, err := e.listedSegments(ctx, needed)
	if err != nil {
		return err
	}
	if err := confirm(); err != nil {
		return err
	}
	oldest, _, _ := a.parseManifestName(kept[len(kept)-1])
	if err := a.noteExpired(ctx, oldest-1); err != nil { // That covers any cut which the listing has left out.
		return err
	}
	remove := func(names []string) error {
		if err := confirm(); err != nil {
			return err
		}
		return a.remove(ctx, names)
	}
	// Manifests go first, so that none is left without its objects.
	for names := range slices.Chunk(append(a.withLists(packs), expired...), removeAtOnce) {
		if err := remove(names); err != nil {
			return err
		}
	}
	if err := e.removeBeneath(ctx, a.partials(), a.partialsOf(oldest), remove); err != nil {
		return err
	}
	for id, seq := range needed.floors {
		if err := e.removeBeneath(ctx, a.snapshots(cell.ID(id)), a.snapshotsFrom(cell.ID(id), seq), remove); err != nil {
			return err
		}
	}
	if err := e.removeBundles(ctx, a.bundlesFrom(slices.Min(needed.floors[:])), remove); err != nil {
		return err
	}
	return e.removeSegments(ctx, segmentFloors, listed, remove)
}

// withLists puts the lists that name some packs before those, so that no list is left behind.
func (a *Archive) withLists(packs []string) (names []string) {
	for _, name := range packs {
		names = append(names, a.packList(a.packedFrom(name)))
	}
	return append(slices.Compact(names), packs...)
}

// removeBundles removes those that sort beneath end, unless they share a pack with later ones.
func (e *Expirer) removeBundles(ctx context.Context, end string, remove func([]string) error) error {
	a := e.archive
	if err := e.removeBeneath(ctx, a.bundles(), end, remove); err != nil {
		return err
	}
	return e.removeBeneath(ctx, a.packsOf(a.bundles()), a.packStem(subfolderOf(end)), func(packs []string) error { return remove(a.withLists(packs)) })
}

// gap returns how long before one manifest's cut another's was, at least. That is a second for each number, unless their dates show less:
// numbers leap when the backup comes back from an archive that is further on, and b12e7723 raised them faster while cells moved.
func (a *Archive) gap(earlier, later string) time.Duration {
	from, fromDate, _ := a.parseManifestName(earlier)
	to, toDate, _ := a.parseManifestName(later)
	numbered := time.Duration(to-from) * CutEvery
	if dated := toDate.Sub(fromDate); dated >= minDatedGap {
		return min(numbered, dated)
	}
	return numbered
}

// sortCuts keeps the highest cut that has reached an age, and all that are higher.
// A cut has expired only if it, that one and newest were listed, so a short listing expires less.
func (e *Expirer) sortCuts(ctx context.Context, newest *Manifest, keep time.Duration) (kept, expired, packs []string, err error) {
	own, ownListed, reached := e.archive.manifestName(newest), false, false
	loose, errLoose := e.archive.sorted(ctx, listing{folder: e.archive.manifests()})
	packs, errPacks := e.archive.sorted(ctx, listing{folder: e.archive.packsOf(e.archive.manifests())})
	names, err := e.archive.withMembers(ctx, loose, packs)
	err = errors.Join(errLoose, errPacks, err)
	var age time.Duration
	for _, name := range names {
		switch _, _, ok := e.archive.parseManifestName(name); {
		case !ok:
		case reached:
			expired = append(expired, name)
		default:
			if ownListed {
				age += e.archive.gap(name, kept[len(kept)-1])
			}
			kept, ownListed = append(kept, name), ownListed || name == own
			reached = ownListed && age >= keep
		}
	}
	if err == nil && !ownListed {
		err = e.archive.fault(own, errNotListed)
	}
	kept, expired, packs = e.archive.byWholePacks(kept, expired, packs)
	return kept, expired, packs, err
}

// byWholePacks keeps the expired manifests that may share a pack with a kept one, and picks the packs that can go.
func (a *Archive) byWholePacks(kept, expired, packs []string) (_, _, expiredPacks []string) {
	spared := map[string]bool{}
	for _, name := range packs {
		subfolder := a.packedFrom(name)
		if i, _ := slices.BinarySearch(kept, subfolder); i < len(kept) && subfolderOf(kept[i]) == subfolder {
			spared[subfolder] = true
		} else if len(expired) > 0 && subfolder >= subfolderOf(expired[0]) {
			expiredPacks = append(expiredPacks, name)
		}
	}
	var rest []string
	for _, name := range expired {
		if spared[subfolderOf(name)] {
			kept = append(kept, name)
		} else {
			rest = append(rest, name)
		}
	}
	slices.Sort(kept)
	return kept, rest, expiredPacks
}

// needsOf fails unless it can read every one of some manifests, which are in order.
func (e *Expirer) needsOf(ctx context.Context, names []string) (*needs, error) {
	if e.folders == nil {
		e.folders = map[uint64]*needs{}
	}
	all, used := newNeeds(), map[uint64]*needs{}
	for len(names) > 0 {
		n := 1
		for n < len(names) && path.Dir(names[n]) == path.Dir(names[0]) {
			n++
		}
		key := maphash.String(e.seed, strings.Join(names[:n], "\n"))
		if e.folders[key] == nil {
			f, err := e.readNeeds(ctx, names[:n])
			if err != nil {
				return nil, err
			}
			e.folders[key] = f
		}
		used[key], names = e.folders[key], names[n:]
		all.before = append(all.before, used[key].before...)
		maps.Copy(all.snapshots, used[key].snapshots)
		for id, seq := range used[key].floors {
			all.floors.lower(id, seq)
		}
	}
	e.folders = used
	return all, nil
}

func (e *Expirer) readNeeds(ctx context.Context, names []string) (*needs, error) {
	f := newNeeds()
	for _, name := range names {
		m, err := e.archive.getManifest(ctx, name)
		if err != nil {
			return nil, err
		}
		if !slices.Contains(names, m.Before) {
			f.before = append(f.before, m.Before)
		}
		for id := range f.floors {
			// The second bound spares what is being uploaded for later cuts, whose numbers are above it.
			f.floors.lower(id, min(m.Snapshot(cell.ID(id)).Seq, m.Cut*SeqsPerCut))
			for _, s := range m.Heads[id].Snapshots {
				if s.Segments > 0 && s.Seq >= m.Snapshot(cell.ID(id)).Seq {
					f.snapshots[s] = cell.ID(id)
				}
			}
		}
	}
	return f, nil
}

// listedSegments returns a hash of the folder of each segment that is needed, and the floors beneath which
// the others may go. A cell of which a list is lost keeps them all.
func (e *Expirer) listedSegments(ctx context.Context, needed *needs) (listed map[uint64]bool, _ *floors, _ error) {
	floors := new(*needed.floors)
	listed, kept := map[uint64]bool{}, map[string][]uint64{}
	for s, id := range needed.snapshots {
		folders := e.segments[s.Name]
		if folders == nil {
			l, err := e.archive.SegmentList(ctx, &s)
			if err != nil && !Unusable(err) {
				return nil, nil, err
			}
			for _, g := range l.Segments {
				folders = append(folders, maphash.String(e.seed, g.Folder))
			}
		}
		kept[s.Name] = folders
		if folders == nil {
			floors[id] = 0
		}
		for _, folder := range folders {
			listed[folder] = true
		}
	}
	e.segments = kept
	return listed, floors, nil
}

// removeSegments removes those that are beneath their cells' floors, and neither listed nor pinned. Their cuts must be gone.
func (e *Expirer) removeSegments(ctx context.Context, f *floors, listed map[uint64]bool, remove func([]string) error) error {
	var names []string
	err := e.archive.scanSegments(ctx, func(name string) bool {
		if id, ok := cellInName(name); ok && name < e.archive.segmentsFrom(id, f[id]) && !listed[maphash.String(e.seed, path.Dir(name))] {
			names = append(names, name)
		}
		return true
	})
	e.Pins = nil
	if err == nil && len(names) > 0 {
		e.Pins, err = e.archive.Pins(ctx)
	}
	if err != nil {
		return err
	}
	pinned, err := e.archive.pinnedFolders(ctx, e.Pins)
	names = slices.DeleteFunc(names, func(name string) bool { return pinned[path.Dir(name)] })
	for some := range slices.Chunk(names, removeAtOnce) {
		if err == nil {
			err = remove(some)
		}
	}
	return err
}

// removeBeneath removes the objects in a folder's subfolders that sort beneath end.
func (e *Expirer) removeBeneath(ctx context.Context, folder, end string, remove func([]string) error) error {
	subfolders, err := e.archive.subfolders(ctx, listing{folder: folder})
	var names []string
	for ; err == nil && len(subfolders) > 0 && subfolders[0] < end; subfolders = subfolders[1:] {
		var listed []string
		listed, err = e.archive.sorted(ctx, listing{folder: subfolders[0]})
		names = append(names, slices.DeleteFunc(listed, func(name string) bool { return name >= end })...)
		for ; err == nil && len(names) >= removeAtOnce; names = names[removeAtOnce:] {
			err = remove(names[:removeAtOnce])
		}
	}
	if err != nil || len(names) == 0 {
		return err
	}
	return remove(names)
}
