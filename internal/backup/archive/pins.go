package archive

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/ferrowise/cellgate/codec"
)

// A restored cluster reads its history in the archive until it has fetched it, and the archive's own cluster may still be
// running. So a restore first leaves a pin, which lists the segments that it borrows, and no expiry removes those.
//
// An expiry may be under way. Each side therefore writes before it reads. An expiry notes and removes its cuts, and then
// reads the pins. A restore writes its pin, and then looks for its cut. At least one of them sees the other.
//
// A pin never lapses, since a cluster that is silent may only be down.

var errExpiring = errors.New("its cut is expiring")

func (a *Archive) pins() string { return a.ID + "/pins/" }

// pinIndex names the pins too, so that no short listing can hide one. It may name some that are gone.
func (a *Archive) pinIndex() string { return a.ID + "/pinned" }

func codeNames(names *[]string) func(*codec.Coder) {
	return func(c *codec.Coder) { codec.Slice(c, names, math.MaxInt32, codec.String) }
}

// PinName names the pin of a cut for the cluster that was founded at a time. Each run of one restore so has the same, unless the time is zero.
func PinName(m *Manifest, founded time.Time) string {
	if founded.IsZero() {
		return fmt.Sprint(m.Cut, "-", randomName())
	}
	return fmt.Sprint(m.Cut, "-", founded.UTC().Format("20060102T150405.000000000Z"))
}

// Pin keeps some segments of a cut until Unpin, if it returns nil. It does not wait long for a place that takes no writes.
func (a *Archive) Pin(ctx context.Context, name string, m *Manifest, folders []string) error {
	hasty := &Archive{label: a.label, URL: a.URL, bucket: a.bucket}
	if a.patience != nil {
		hasty.patience = &patience{warn: a.patience.warn}
	}
	if err := hasty.putCoded(ctx, a.pins()+name, codeNames(&folders)); err != nil {
		return err
	}
	names, err := a.Pins(ctx)
	if err == nil {
		err = hasty.putCoded(ctx, a.pinIndex(), codeNames(new(including(names, name))))
	}
	if err != nil {
		return err
	}
	expired, err := a.expiredThrough(ctx)
	if err == nil {
		err = a.find(ctx, a.manifestName(m)) // A replaced keeper may have lowered the note.
	}
	if errors.Is(err, ErrMissing) || err == nil && m.Cut <= expired {
		return errExpiring
	}
	return err
}

// Pins returns their names, in order.
func (a *Archive) Pins(ctx context.Context) (names []string, err error) {
	var indexed []string
	if err := a.getCoded(ctx, a.pinIndex(), codeNames(&indexed)); err != nil && !Unusable(err) {
		return nil, err
	}
	listed, err := a.sorted(ctx, listing{folder: a.pins()})
	if err != nil {
		return nil, err
	}
	for _, name := range listed {
		names = append(names, strings.TrimPrefix(name, a.pins()))
	}
	for _, name := range indexed {
		if slices.Contains(names, name) {
			continue
		}
		if err := a.find(ctx, a.pins()+name); err == nil {
			names = including(names, name)
		} else if !errors.Is(err, ErrMissing) {
			return nil, err
		}
	}
	return names, a.Check(ctx) // A place that is unmounted has none.
}

// Unpin removes one of Pins.
func (a *Archive) Unpin(ctx context.Context, name string) error {
	names, err := a.Pins(ctx)
	if err != nil {
		return err
	} else if !slices.Contains(names, name) {
		return fmt.Errorf("the archive has no pin %q", name)
	}
	return a.remove(ctx, []string{a.pins() + name})
}

// pinnedFolders returns those of the segments that some pins list. It fails if one cannot be read.
func (a *Archive) pinnedFolders(ctx context.Context, names []string) (pinned map[string]bool, err error) {
	pinned = map[string]bool{}
	for i := 0; i < len(names) && err == nil; i++ {
		var folders []string
		err = a.getCoded(ctx, a.pins()+names[i], codeNames(&folders))
		for _, folder := range folders {
			pinned[folder] = true
		}
	}
	return pinned, err
}
