package archive

import (
	"context"
	"fmt"
	"time"
)

// This file adds cuts and finds them. Names of manifests sort newer cuts first.

// announced points to the manifest that was written last. It sorts before those, so
// that a copy which is made in the order of the names, while cuts go on, has that manifest.
func (a *Archive) announced() string { return a.ID + "/announced" }

// PutManifest makes a cut restorable.
func (a *Archive) PutManifest(ctx context.Context, m *Manifest) error {
	name := a.manifestName(m)
	if err := a.putCoded(ctx, name, m.code); err != nil {
		return err
	}
	return a.putPointer(ctx, a.announced(), name)
}

// Announced returns the cut that was written last, or zero, in one cheap call. After a change of leader there may be a newer one.
func (a *Archive) Announced(ctx context.Context) (uint64, error) {
	name, err := a.getPointer(ctx, a.announced())
	if cut, _, ok := a.parseManifestName(name); ok {
		return cut, nil
	}
	return 0, err
}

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
func (a *Archive) Newest(ctx context.Context, notAfter time.Time) (m *Manifest, err error) {
	err = a.insist(ctx, func() error {
		found, next, err := a.search(ctx, func(_ uint64, at time.Time) bool { return notAfter.IsZero() || !at.After(notAfter) })
		switch {
		case err != nil:
			return err
		case found == "" && next == "":
			return a.fault(a.manifests(), ErrNoCut)
		case found == "":
			return fmt.Errorf("%w is that early: the oldest is of %s", ErrNoCut, a.timeInName(next))
		}
		m, err = a.getManifest(ctx, found)
		if err != nil {
			return fmt.Errorf("the cut of %s: %w", a.timeInName(found), err)
		}
		if _, latest := m.Times(); next == "" && !latest.Equal(notAfter) {
			return a.confirmLast(ctx, m)
		}
		return nil
	})
	return m, err
}

// maxUnannounced is how many cuts the log of a working backup can be ahead of its manifests. Past that the backup is stale.
const maxUnannounced = 30

// confirmLast fails if only a listing says that no cut follows one, while the log goes on long after it.
// No reader can tell whether later cuts were held back or are left out, so the operator has to name the cut.
func (a *Archive) confirmLast(ctx context.Context, m *Manifest) error {
	if announced, err := a.Announced(ctx); err != nil || announced > 0 {
		return err
	}
	goesOn := false
	err := a.retry(ctx, func() error {
		return a.scan(ctx, a.bundles(), a.bundlesFrom((m.Cut+maxUnannounced+1)*SeqsPerCut), func(string) bool { goesOn = true; return false })
	})
	if err == nil && goesOn {
		at := a.timeInName(a.manifestName(m))
		return fmt.Errorf("the newest cut that the storage lists is of %s, but the archive's log goes on for over %d more: "+
			"either the backup had stalled, or the listing is short; to take that cut all the same, give --at %[1]s", at, maxUnannounced)
	}
	return err
}

func (a *Archive) timeInName(manifest string) string {
	_, at, _ := a.parseManifestName(manifest)
	return at.Format(time.RFC3339Nano)
}

// Numbered returns the cut with a number.
func (a *Archive) Numbered(ctx context.Context, cut uint64) (m *Manifest, err error) {
	err = a.insist(ctx, func() error {
		found, _, err := a.search(ctx, func(n uint64, _ time.Time) bool { return n <= cut })
		if err != nil {
			return err
		}
		if n, _, ok := a.parseManifestName(found); !ok || n != cut {
			return a.fault(a.manifestsOf(cut)+"-*", ErrMissing)
		}
		m, err = a.getManifest(ctx, found)
		return err
	})
	return m, err
}

// search names the newest manifest that is early enough, and the next after it. Either may be empty.
// A listing leads it near. Each manifest names the one before, which shows any that the listing has left out.
func (a *Archive) search(ctx context.Context, early func(cut uint64, at time.Time) bool) (found, next string, err error) {
	narrow := func(name string) {
		switch cut, at, ok := a.parseManifestName(name); {
		case !ok || found != "" && name >= found:
		case early(cut, at):
			found = name
		default:
			next = max(next, name)
		}
	}
	announced, err := a.getPointer(ctx, a.announced())
	if err == nil {
		err = a.walk(ctx, a.manifests(), "", func(name string) bool { narrow(name); return found == "" })
	}
	narrow(announced)
	for followed := ""; err == nil && next != followed; {
		var before string
		followed = next
		before, err = a.manifestBefore(ctx, next)
		narrow(before)
	}
	return found, next, err
}

// manifestBefore names the manifest that another follows, unless either has expired or is lost.
func (a *Archive) manifestBefore(ctx context.Context, name string) (string, error) {
	m, err := a.getManifest(ctx, name)
	if err == nil && m.Before != "" {
		err = a.find(ctx, m.Before)
	}
	switch {
	case err == nil:
		return m.Before, nil
	case Unusable(err):
		return "", nil
	}
	return "", err
}
