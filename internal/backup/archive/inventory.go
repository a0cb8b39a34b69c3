package archive

import (
	"cmp"
	"context"
	"errors"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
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
	folders     map[string]tally
}

// tally counts a folder's objects, and names the last.
type tally struct {
	objects int
	last    string
}

// TakeInventory lists the cuts since a time, and their objects. It also names a folder that shows less than it did in
// the last inventory, which may be nil. A listing may be short, and objects expire, so only a Survey can condemn a cut.
func (a *Archive) TakeInventory(ctx context.Context, since time.Time, last *Inventory) (inv *Inventory, shrunk string, err error) {
	inv, last = &Inventory{archive: a, folders: map[string]tally{}}, cmp.Or(last, &Inventory{archive: a})
	if err := inv.listCuts(ctx, since, last.cuts); err != nil {
		return nil, "", err
	}
	if len(inv.gone) > 0 && !slices.Equal(inv.gone, last.gone[max(0, len(last.gone)-len(inv.gone)):]) {
		shrunk = a.manifests()
	}
	still := map[string]int{}
	count := func(name string) bool {
		folder := path.Dir(name)
		if name <= last.folders[folder].last && last.covers(name) {
			still[folder]++
		}
		if inv.covers(name) {
			inv.folders[folder] = tally{inv.folders[folder].objects + 1, name}
		}
		return true
	}
	// A place that is unmounted lists nothing, so its label is looked for too.
	if err := errors.Join(a.list(ctx, a.bundles(), "", count), a.list(ctx, a.allSnapshots(), "", count), a.Check(ctx)); err != nil {
		return nil, "", err
	}
	for folder, was := range last.folders {
		if still[folder] < was.objects {
			shrunk = max(shrunk, folder)
		}
	}
	return inv, shrunk, nil
}

func (inv *Inventory) listCuts(ctx context.Context, since time.Time, known []string) error {
	a := inv.archive
	var listed []string
	if err := a.list(ctx, a.manifests(), "", func(name string) bool { listed = append(listed, name); return true }); err != nil {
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

// covers reports whether a kept cut may need a bundle, or a part of a snapshot.
func (inv *Inventory) covers(name string) bool {
	if inv.oldest == nil {
		return false
	}
	rest, ok := strings.CutPrefix(name, inv.archive.allSnapshots())
	if !ok {
		return name >= inv.bundlesFrom
	}
	number, _, _ := strings.Cut(rest, "/")
	id, err := strconv.ParseUint(number, 10, 64)
	return err == nil && id < cell.Count && name >= inv.archive.snapshotsFrom(cell.ID(id), inv.oldest.Snapshot(cell.ID(id)).Seq)
}
