package archive

import (
	"context"
	"fmt"
	"slices"
)

// A listing may be short, so the newest manifest is also found by name. One pointer cannot be rewritten for each cut: a bucket
// may keep every version of it, and refuse more than some thousands. So each cut adds a link, named after the cut before it.
// A reader follows those from the newest manifest that it knows of, and the pointer only bounds how far back that can be.

// pointEvery is how many cuts the pointer may be behind. As many links are kept beneath it, for readers that are on their way.
const pointEvery = 1024

// announced and links sort before the manifests, so that a copy which is made
// in the order of the names, while cuts go on, has each manifest that they name.
func (a *Archive) announced() string { return a.ID + "/announced" }

func (a *Archive) links() string { return a.ID + "/announced-after/" }

func (a *Archive) linkAfter(cut uint64) string { return fmt.Sprintf("%s%016x", a.links(), cut) }

// PutManifest makes a cut restorable, and moves the pointer to it. Releases before version.V2 follow no links.
func (a *Archive) PutManifest(ctx context.Context, m *Manifest) error {
	return a.putManifest(ctx, m, a.announced())
}

// AppendManifest makes a cut restorable, and overwrites nothing.
func (a *Archive) AppendManifest(ctx context.Context, m *Manifest) error {
	if before, _, ok := a.parseManifestName(m.Before); ok {
		return a.putManifest(ctx, m, a.linkAfter(before))
	}
	return a.PutManifest(ctx, m)
}

func (a *Archive) putManifest(ctx context.Context, m *Manifest, pointer string) error {
	name, format := a.manifestName(m), magic
	if m.Finalized {
		format = finalizedMagic
	}
	if err := a.putSealed(ctx, name, sealAs(format, name, encode(m.code))); err != nil {
		return err
	}
	return a.putPointer(ctx, pointer, name)
}

// MendLinks writes those that are missing on the way to a manifest. A keeper that wrote it may have ended before its link.
func (a *Archive) MendLinks(ctx context.Context, name string) error {
	pointer, err := a.getPointer(ctx, a.announced())
	for err == nil && pointer != "" && name != "" && name < pointer {
		var before, linked string
		before, linked, err = a.linkBefore(ctx, name)
		if err != nil || before == "" || linked != "" {
			break
		}
		cut, _, _ := a.parseManifestName(before)
		err, name = a.putPointer(ctx, a.linkAfter(cut), name), before
	}
	return err
}

// linkBefore names the manifest that another follows, and the one to which that is linked. Either is empty if it is unknown.
func (a *Archive) linkBefore(ctx context.Context, name string) (before, linked string, err error) {
	m, err := a.getManifest(ctx, name)
	if err != nil {
		return "", "", unlessUnusable(err)
	}
	cut, _, ok := a.parseManifestName(m.Before)
	if !ok {
		return "", "", nil
	}
	linked, err = a.getPointer(ctx, a.linkAfter(cut))
	return m.Before, linked, err
}

// lastAnnounced is followLinks from the newest manifest that is listed. If the link to that one failed, its keeper went on from the one before.
func (a *Archive) lastAnnounced(ctx context.Context, pointer, listed string) (string, error) {
	name, err := a.followLinks(ctx, pointer, listed)
	if err != nil || name != listed || name == pointer {
		return name, err
	}
	_, linked, err := a.linkBefore(ctx, name)
	if err != nil || linked == "" || linked >= name {
		return name, err
	}
	return a.followLinks(ctx, "", linked)
}

// PointTo moves the pointer to a manifest that has been written.
func (a *Archive) PointTo(ctx context.Context, m *Manifest) error {
	return a.putPointer(ctx, a.announced(), a.manifestName(m))
}

// TrimLinks moves the pointer up to the newest cut if it is far behind, and removes the links that are far behind it.
func (a *Archive) TrimLinks(ctx context.Context, newest *Manifest) error {
	pointer, _ := a.getPointer(ctx, a.announced()) // One that cannot be read is written again too.
	cut, _, ok := a.parseManifestName(pointer)
	if !ok || cut+pointEvery <= newest.Cut {
		return a.PointTo(ctx, newest)
	}
	names, err := a.sorted(ctx, listing{folder: a.links()})
	old, _ := slices.BinarySearch(names, a.linkAfter(cut-min(cut, pointEvery)))
	if err != nil || old == 0 {
		return err
	}
	return a.remove(ctx, names[:min(old, removeAtOnce)])
}

// followLinks returns the last manifest that has been announced, starting from the pointer's or a known one. Either may be empty.
func (a *Archive) followLinks(ctx context.Context, pointer, known string) (string, error) {
	name := pointer
	if name == "" || known != "" && known < name {
		name = known
	}
	for name != "" {
		cut, _, _ := a.parseManifestName(name)
		next, err := a.getPointer(ctx, a.linkAfter(cut))
		if err != nil {
			return "", err
		}
		if later, _, ok := a.parseManifestName(next); !ok || later <= cut {
			a.followed.Store(&name)
			break
		}
		name = next
	}
	return name, nil
}

// Announced returns the cut that was written last, or zero. Only the first call lists. After a change of keeper there may be a newer one.
func (a *Archive) Announced(ctx context.Context) (uint64, error) {
	name, err := a.getPointer(ctx, a.announced())
	if err != nil || name == "" {
		return 0, err
	}
	if known := a.followed.Load(); known != nil {
		name, err = a.followLinks(ctx, name, *known)
	} else {
		name, err = a.Last(ctx)
	}
	if cut, _, ok := a.parseManifestName(name); ok {
		return cut, nil
	}
	return 0, err
}
