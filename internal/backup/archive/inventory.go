package archive

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"path"
	"slices"
	"strings"
	"time"
)

// Inventory is what a listing has shown of the kept cuts, and of the objects that they
// may need. There can be millions of those, so it counts them by folder. It does not change.
type Inventory struct {
	archive *Archive
	// cuts has the manifests, oldest first. One stays when later listings lack it, and gone then has it too.
	cuts, gone []string
	// oldest is the first of those that can be read, or nil. What only earlier cuts need is not counted.
	oldest      *Manifest
	bundlesFrom string
	// lists has the segments of oldest, and listed their folders.
	lists   segmentLists
	listed  map[string]bool
	folders map[string]tally
	// lacking has the earlier tally of each folder that has shown less ever since.
	lacking map[string]tally
}

// tally counts a folder's objects, and names the first and the last.
type tally struct {
	objects     int
	first, last string
}

func (t tally) with(name string) tally {
	return tally{t.objects + 1, min(cmp.Or(t.first, name), name), max(t.last, name)}
}

// recount tallies what a listing still shows of some earlier tallies.
type recount struct{ was, still map[string]tally }

func (r recount) add(folder, name string) {
	if was := r.was[folder]; was.first <= name && name <= was.last {
		r.still[folder] = r.still[folder].with(name)
	}
}

// shrunk returns the earlier tallies of the folders that show less.
func (r recount) shrunk() map[string]tally {
	shrunk := map[string]tally{}
	for folder, was := range r.was {
		if r.still[folder].objects < was.objects {
			shrunk[folder] = was
		}
	}
	return shrunk
}

// TakeInventory lists the cuts since a time, and their objects. It also names a folder that shows less than it did in the last
// inventory, which may be nil. It fails if it can tell that a listing is short. Since it cannot always, only a Survey can condemn a cut.
func (a *Archive) TakeInventory(ctx context.Context, since time.Time, last *Inventory) (inv *Inventory, shrunk string, err error) {
	inv, last = &Inventory{archive: a, folders: map[string]tally{}}, cmp.Or(last, &Inventory{archive: a})
	if err := inv.listCuts(ctx, since, last.cuts); err != nil {
		return nil, "", err
	}
	if err := inv.readLists(ctx, last.lists); err != nil {
		return nil, "", err
	}
	var unlisted []string
	if len(inv.gone) > 0 && !slices.Equal(inv.gone, last.gone[max(0, len(last.gone)-len(inv.gone)):]) {
		shrunk, unlisted = a.manifests(), []string{inv.gone[0], inv.gone[len(inv.gone)-1]}
	}
	known, lacked := recount{last.folders, map[string]tally{}}, recount{last.lacking, map[string]tally{}}
	if err := inv.count(ctx, known, lacked); err != nil {
		return nil, "", err
	}
	inv.lacking = lacked.shrunk()
	maps.DeleteFunc(inv.lacking, func(_ string, was tally) bool { return !inv.covers(was.last) })
	for folder, was := range known.shrunk() {
		shrunk, inv.lacking[folder] = max(shrunk, folder), cmp.Or(inv.lacking[folder], was)
		if still := known.still[folder]; still.last != was.last {
			unlisted = append(unlisted, was.last)
		} else if still.first != was.first {
			unlisted = append(unlisted, was.first)
		}
	}
	for _, name := range unlisted[:min(len(unlisted), maxSought)] {
		if err := unlessUnusable(a.confirmGone(ctx, name)); err != nil { // It may have gone with its pack's index.
			return nil, "", err
		}
	}
	return inv, shrunk, nil
}

// count lists all but the manifests.
func (inv *Inventory) count(ctx context.Context, known, lacked recount) error {
	a, packed := inv.archive, map[string]bool{}
	count := func(name string) {
		folder := path.Dir(name)
		known.add(folder, name)
		lacked.add(folder, name)
		if inv.covers(name) {
			inv.folders[folder] = inv.folders[folder].with(name)
		}
	}
	countPack := func(name string) {
		count(name)
		packed[a.packedFrom(name)] = true
	}
	countAll := func(name string) bool { count(name); return true }
	// A place that is unmounted lists nothing, so its label is looked for too.
	err := errors.Join(a.scanAll(ctx, a.bundles(), count), a.scanAll(ctx, a.packsOf(a.bundles()), countPack),
		a.scan(ctx, a.allSnapshots(), "", countAll), a.scanSegments(ctx, countAll), a.Check(ctx))
	if err != nil {
		return err
	}
	return errors.Join(known.addPacked(ctx, a, packed), lacked.addPacked(ctx, a, packed))
}

// addPacked counts again each folder that shows less and has packs, with the objects that have moved into those.
func (r recount) addPacked(ctx context.Context, a *Archive, packed map[string]bool) error {
	for folder := range r.shrunk() {
		if !packed[folder+"/"] {
			continue
		}
		loose, err := a.sorted(ctx, listing{folder: folder + "/"})
		latest, errPacks := a.listPacks(ctx, folder+"/")
		names, errMembers := a.withMembers(ctx, loose, latest)
		if err := errors.Join(err, errPacks, errMembers); err != nil {
			return err
		}
		delete(r.still, folder)
		for _, name := range names {
			r.add(folder, name)
		}
	}
	return nil
}

// maxSought is how many of the objects that a listing lacks are asked for by name.
const maxSought = 16

// Lacks reports whether a folder that has shrunk still shows less than it once did.
func (inv *Inventory) Lacks(folder string) bool {
	return inv.lacking[folder].objects > 0 || folder == inv.archive.manifests() && len(inv.gone) > 0
}

func (inv *Inventory) listCuts(ctx context.Context, since time.Time, known []string) error {
	a := inv.archive
	listed, err := a.allManifests(ctx)
	if err != nil {
		return err
	}
	if _, err := a.getPointer(ctx, a.announced()); err != nil { // Every reader begins there.
		return err
	}
	expired, err := a.expiredThrough(ctx)
	if err != nil {
		return err
	}
	inv.cuts = slices.DeleteFunc(slices.Concat(listed, known), func(name string) bool {
		cut, at, ok := a.parseManifestName(name)
		return !ok || at.Before(since) || cut <= expired
	})
	slices.Sort(inv.cuts)
	inv.cuts = slices.Compact(inv.cuts)
	slices.Reverse(inv.cuts)
	for _, name := range inv.cuts {
		if _, found := slices.BinarySearch(listed, name); !found {
			inv.gone = append(inv.gone, name)
		} else if inv.oldest == nil {
			m, err := a.getManifest(ctx, name)
			if err != nil && !Unusable(err) {
				return err
			}
			inv.oldest = m
		}
	}
	if inv.oldest != nil {
		inv.bundlesFrom = a.bundlesFrom(inv.oldest.OldestSeq())
	}
	return nil
}

func (inv *Inventory) readLists(ctx context.Context, known segmentLists) (err error) {
	if inv.oldest == nil {
		return nil
	}
	inv.lists, err = inv.archive.getSegmentLists(ctx, inv.oldest, known)
	inv.listed = map[string]bool{}
	for _, l := range inv.lists {
		for _, g := range l.Segments {
			inv.listed[g.Folder] = true
		}
	}
	return err
}

// covers reports whether a kept cut may need a bundle, a pack of them, or an object of a snapshot or a segment.
func (inv *Inventory) covers(name string) bool {
	a := inv.archive
	if inv.oldest == nil || strings.HasPrefix(name, a.bundles()) {
		return inv.oldest != nil && name >= inv.bundlesFrom
	}
	if strings.HasPrefix(name, a.packsOf(a.bundles())) {
		return name >= a.packStem(subfolderOf(inv.bundlesFrom))
	}
	id, ok := cellInName(name)
	if !ok {
		return false
	}
	from := a.segmentsFrom
	if strings.HasPrefix(name, a.allSnapshots()) {
		from = a.snapshotsFrom
	}
	return inv.listed[path.Dir(name)] || name >= from(id, inv.oldest.Snapshot(id).Seq)
}
