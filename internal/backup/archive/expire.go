package archive

import (
	"context"
	"math"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

const (
	// An old home and a new one may both report for a few seconds, so a manifest can
	// name an older snapshot than the one before it did. overlapCuts outlasts that.
	overlapCuts  = 16
	removeAtOnce = 1000
)

// Expire removes what no restore at or after a time needs. The newest cut always stays.
func (a *Archive) Expire(ctx context.Context, before time.Time) error {
	var oldest []string
	err := a.list(ctx, a.manifests(), "", func(name string) bool {
		at, ok := timeInName(name)
		if ok {
			oldest = append(oldest[max(0, len(oldest)+1-overlapCuts):], name)
		}
		return !ok || at.After(before)
	})
	if err != nil || oldest == nil {
		return err
	}
	var needed [cell.Count]uint64
	for id := range needed {
		needed[id] = math.MaxUint64
	}
	logFrom := uint64(math.MaxUint64)
	for _, name := range oldest {
		m, err := a.getManifest(ctx, name)
		if err != nil {
			return err
		}
		for id := range needed {
			needed[id] = min(needed[id], m.Snapshot(cell.ID(id)).Seq)
			logFrom = min(logFrom, needed[id])
		}
	}
	// Manifests go first, so that none is left without its objects.
	err = a.removeRange(ctx, a.manifests(), oldest[len(oldest)-1], a.manifests()+"~")
	for id := 0; id < cell.Count && err == nil; id++ {
		err = a.removeRange(ctx, a.snapshots(cell.ID(id)), "", a.snapshotsFrom(cell.ID(id), needed[id]))
	}
	if err != nil {
		return err
	}
	return a.removeRange(ctx, a.bundles(), "", a.bundlesFrom(logFrom))
}

// removeRange removes a folder's objects that sort above after and beneath end.
func (a *Archive) removeRange(ctx context.Context, folder, after, end string) error {
	for {
		var names []string
		err := a.list(ctx, folder, after, func(name string) bool {
			if name < end {
				names = append(names, name)
			}
			return name < end && len(names) < removeAtOnce
		})
		if err != nil || names == nil {
			return err
		}
		removing, cancel := context.WithTimeout(ctx, callTimeout)
		err = a.bucket.remove(removing, names)
		cancel()
		if err != nil {
			return a.fault(folder, err)
		}
		after = names[len(names)-1]
	}
}
