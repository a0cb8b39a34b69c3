package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"
)

// This file finds cuts. Names of manifests sort newer cuts first.

// newestNames returns so many of the newest manifests, with the announced one.
func (a *Archive) newestNames(ctx context.Context, n int) (names []string, err error) {
	announced, err := a.getPointer(ctx, a.announced())
	if err != nil {
		return nil, err
	}
	err = a.walk(ctx, a.manifests(), "", func(name string) bool {
		if _, _, ok := a.parseManifestName(name); ok {
			names = append(names, name)
		}
		return len(names) < n
	})
	if err != nil {
		return nil, err
	}
	announced, err = a.followLinks(ctx, announced, cmp.Or(names...))
	return including(names, announced), err
}

// maxSkipped is how many unusable manifests End passes over. New snapshots are then quicker.
const maxSkipped = 16

// End returns the number of the newest cut, and the newest manifest that can be read, if any.
func (a *Archive) End(ctx context.Context) (cut uint64, m *Manifest, err error) {
	names, err := a.newestNames(ctx, maxSkipped)
	if err != nil || len(names) == 0 {
		return 0, nil, err
	}
	cut, _, _ = a.parseManifestName(names[0])
	for _, name := range names {
		if m, err := a.getManifest(ctx, name); !Unusable(err) {
			return cut, m, err
		}
	}
	return cut, nil, nil
}

// Last names the newest manifest that was written, if any, even if it is lost. The next one gives that as its Before.
func (a *Archive) Last(ctx context.Context) (string, error) {
	names, err := a.newestNames(ctx, 1)
	if err != nil || len(names) == 0 {
		return "", err
	}
	return names[0], nil
}

// Has reports whether a manifest is still in the archive.
func (a *Archive) Has(ctx context.Context, m *Manifest) (bool, error) {
	err := a.find(ctx, a.manifestName(m))
	return err == nil, unlessUnusable(err)
}

// NewestAbove returns the newest cut if its number is above one, and otherwise nil.
func (a *Archive) NewestAbove(ctx context.Context, cut uint64) (m *Manifest, err error) {
	err = a.insist(ctx, func() error {
		names, err := a.newestNames(ctx, 1)
		if err == nil && len(names) > 0 && names[0] < a.manifestsOf(cut) {
			m, err = a.getManifest(ctx, names[0])
		}
		return err
	})
	return m, err
}

// Newest returns the newest cut with no write from after a time, or of all if that is zero.
// It fails at any sign of a later one that it cannot find, or if the time is in a gap between cuts, unless it is that cut's own.
func (a *Archive) Newest(ctx context.Context, notAfter time.Time) (m *Manifest, err error) {
	var doubt string
	var hasLater bool
	err = a.insist(ctx, func() (err error) {
		m, doubt, err = a.latest(ctx, func(_ uint64, at time.Time) bool {
			late := !notAfter.IsZero() && at.After(notAfter)
			hasLater = hasLater || late
			return !late
		})
		return err
	})
	if err != nil {
		return nil, err
	}
	_, at := m.Times()
	if gap := notAfter.Sub(at); doubt == "" && hasLater && gap > maxUnannounced*CutEvery {
		doubt = fmt.Sprintf("that is %v too early: the backup was off or stalled then, or wrong clocks dated the cuts that follow", gap.Round(time.Second))
	}
	if doubt != "" && !at.Equal(notAfter) {
		return nil, fmt.Errorf("the newest cut to be found is of %s, but %s; to take that cut all the same, give --at %[1]s", at.Format(time.RFC3339Nano), doubt)
	}
	return m, nil
}

// latest returns the newest cut that is early enough, and any reason to doubt that it is.
func (a *Archive) latest(ctx context.Context, early func(cut uint64, at time.Time) bool) (m *Manifest, doubt string, err error) {
	announced, err := a.getPointer(ctx, a.announced())
	if err != nil {
		return nil, "", err
	}
	found, next, err := a.search(ctx, announced, early)
	_, ofPack := errors.AsType[lostPack](err)
	unlinked, nextLost := errors.Is(err, errUnlinked), errors.Is(err, errLinkLost)
	if Unusable(err) && found != "" {
		doubt, err = "those that follow are lost: "+err.Error(), nil
	} else if unlinked || Unusable(err) && !ofPack { // With none found, it has most likely expired.
		err = nil
	}
	switch {
	case err != nil:
		return nil, "", err
	case found == "" && next == "":
		return nil, "", a.fault(a.manifests(), ErrNoCut)
	case found == "":
		return nil, "", fmt.Errorf("%w is that early: the oldest is of %s", ErrNoCut, a.timeInName(next))
	}
	m, err = a.getManifest(ctx, found)
	if err != nil {
		return nil, "", fmt.Errorf("the cut of %s: %w", a.timeInName(found), err)
	}
	nextCut, _, _ := a.parseManifestName(next)
	if next == "" && announced != "" || next != "" && (!unlinked || nextCut == m.Cut+1) {
		return m, doubt, nil
	}
	s, err := a.lastInLog(ctx, m, early)
	if err != nil {
		return nil, "", err
	}
	if next == "" || m.Place != "" { // One with no Place is of a release that linked none.
		doubt = s.doubt()
	}
	if next == "" {
		pointed, err := a.hadPointer(ctx, s)
		if err != nil {
			return nil, "", err
		} else if pointed {
			doubt = "later ones may be lost with the pointer to the last cut: " + a.announced()
		}
	}
	if nextLost && nextCut != s.after.Cut+1 {
		doubt = "a later one is lost, and others may be lost with it: " + next
	}
	return s.after, doubt, nil
}

// hadPointer reports whether an archive with no pointer has lost it. The first releases wrote none.
func (a *Archive) hadPointer(ctx context.Context, s *sequel) (had bool, err error) {
	err = a.useStored(ctx, a.manifestName(s.after), func(sealed []byte) error {
		had = bytes.HasPrefix(sealed, []byte(finalizedMagic))
		return nil
	})
	if err != nil || had || s.lastCut <= s.after.Cut {
		return had, err
	}
	retention, err := a.getPointer(ctx, a.retained()) // That came with the same release.
	return retention != "", err
}

func (a *Archive) timeInName(manifest string) string {
	_, at, _ := a.parseManifestName(manifest)
	return at.Format(time.RFC3339Nano)
}

// Numbered returns the cut with a number.
func (a *Archive) Numbered(ctx context.Context, cut uint64) (m *Manifest, err error) {
	err = a.insist(ctx, func() error {
		m, _, err = a.latest(ctx, func(n uint64, _ time.Time) bool { return n <= cut })
		if errors.Is(err, ErrNoCut) || err == nil && m.Cut != cut {
			m, err = nil, a.fault(a.manifestsOf(cut)+"-*", ErrMissing)
		}
		return err
	})
	return m, err
}

// search names the newest manifest that is early enough, and the next after it. Either may be empty.
// A listing leads it near. Each manifest names the one before, which shows any that the listing has left out.
func (a *Archive) search(ctx context.Context, announced string, early func(cut uint64, at time.Time) bool) (found, next string, err error) {
	narrow := func(name string) {
		switch cut, at, ok := a.parseManifestName(name); {
		case !ok || found != "" && name >= found:
		case early(cut, at):
			found = name
		default:
			next = max(next, name)
		}
	}
	var newest string
	err = a.walk(ctx, a.manifests(), "", func(name string) bool {
		narrow(name)
		newest = cmp.Or(newest, found, next)
		return found == ""
	})
	if err == nil {
		announced, err = a.lastAnnounced(ctx, announced, newest)
	}
	narrow(announced)
	for followed := ""; err == nil && next != followed; {
		var before string
		followed = next
		before, err = a.manifestBefore(ctx, next)
		if cut, at, _ := a.parseManifestName(before); err == nil || Unusable(err) && before != "" && !early(cut, at) {
			narrow(before)
			err = nil
		}
	}
	return found, next, err
}

// errUnlinked means that a manifest does not tell which one it follows. That is no proof that it follows none.
var errUnlinked = errors.New("it names no manifest before it")

// errLinkLost is errUnlinked for a manifest that is itself missing or damaged.
var errLinkLost = fmt.Errorf("%w, since it is lost", errUnlinked)

// manifestBefore names the manifest that another follows, and fails if that one has expired or is lost.
// The loss of its own pack is such a failure too, since a pack has minutes of cuts.
func (a *Archive) manifestBefore(ctx context.Context, name string) (string, error) {
	m, err := a.getManifest(ctx, name)
	switch _, ofPack := errors.AsType[lostPack](err); {
	case err == nil && m.Before != "":
		return m.Before, a.find(ctx, m.Before)
	case err == nil:
		return "", errUnlinked
	case Unusable(err) && !ofPack:
		return "", errLinkLost
	}
	return "", err
}
