package archive

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"math"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

const (
	removeAtOnce = 1000
	// maxGrace is how long a cut outlasts its retention, so that a restore which began in time can end.
	maxGrace = time.Hour
)

// Retention is how far back a restore can go, as it was set at a time.
type Retention struct {
	Period time.Duration
	Since  time.Time
}

func (a *Archive) retentions() string { return a.ID + "/retention/" }

// retentionName holds all of it, and sorts later settings first.
func (a *Archive) retentionName(r Retention) string {
	return fmt.Sprintf("%s%016x-%d", a.retentions(), ^uint64(r.Since.UnixMicro()), r.Period)
}

// PutRetention records a setting, so that a controller which has gone back to an earlier one deletes nothing that it keeps.
func (a *Archive) PutRetention(ctx context.Context, r Retention) error {
	return a.put(ctx, a.retentionName(r), nil)
}

// periodInName gives zero for a stray file.
func periodInName(retention string) time.Duration {
	period, _ := strconv.ParseInt(retention[strings.LastIndexByte(retention, '-')+1:], 10, 64)
	return time.Duration(period)
}

// LastRetention returns the period of the latest setting that this place lists, or zero.
func (a *Archive) LastRetention(ctx context.Context) (period time.Duration, err error) {
	err = a.list(ctx, a.retentions(), "", func(name string) bool { period = periodInName(name); return period == 0 })
	return period, err
}

// longestSince returns the longest period of a recorded setting and those after it.
func (a *Archive) longestSince(ctx context.Context, r Retention) (time.Duration, error) {
	own, found, longest := a.retentionName(r), false, r.Period
	err := a.list(ctx, a.retentions(), "", func(name string) bool {
		found, longest = name == own, max(longest, periodInName(name))
		return !found
	})
	if err == nil && !found {
		err = a.fault(own, errNotListed)
	}
	return longest, err
}

var errNotListed = errors.New("it was written, but the archive does not list it")

// Expirer removes what no kept cut needs. It reads every kept manifest to know that, and
// remembers them by folder, so that each is read about once. It is for one goroutine.
type Expirer struct {
	archive *Archive
	seed    maphash.Seed
	// folders is by a hash of the names of a folder's kept manifests.
	folders map[uint64]*floors
}

// floors has, for each cell, the lowest Seq of its snapshots that is needed. Its later bundles have higher ones.
type floors [cell.Count]uint64

func (f *floors) lower(id int, seq uint64) { f[id] = min(f[id], seq) }

func noFloors() *floors {
	return (*floors)(slices.Repeat([]uint64{math.MaxUint64}, cell.Count))
}

// NewExpirer returns an Expirer that has read nothing.
func (a *Archive) NewExpirer() *Expirer { return &Expirer{archive: a, seed: maphash.MakeSeed()} }

// Expire removes the cuts that are past a recorded retention, and what only those need. The caller has
// written newest. Ages count from that cut or from now, whichever is earlier, so no one clock
// can shorten them. Before each removal, confirm must say that the setting still holds.
func (e *Expirer) Expire(ctx context.Context, r Retention, newest *Manifest, now time.Time, confirm func() error) error {
	a := e.archive
	period, err := a.longestSince(ctx, r)
	if err != nil {
		return err
	}
	if taken, _ := newest.Times(); taken.Before(now) {
		now = taken
	}
	kept, expired, err := e.sortCuts(ctx, newest, now.Add(-period).Add(-min(period, maxGrace)))
	if err != nil || expired == nil {
		return err
	}
	needed, err := e.floorsOf(ctx, kept)
	if err != nil {
		return err
	}
	if err := confirm(); err != nil {
		return err
	}
	highest, _, _ := a.parseManifestName(expired[0])
	if err := a.noteExpired(ctx, highest); err != nil {
		return err
	}
	remove := func(names []string) error {
		if err := confirm(); err != nil {
			return err
		}
		removing, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		return a.fault(names[0], a.bucket.remove(removing, names))
	}
	// Manifests go first, so that none is left without its objects.
	for names := range slices.Chunk(expired, removeAtOnce) {
		if err := remove(names); err != nil {
			return err
		}
	}
	for id, seq := range needed {
		if err := e.removeBeneath(ctx, a.snapshots(cell.ID(id)), a.snapshotsFrom(cell.ID(id), seq), remove); err != nil {
			return err
		}
	}
	return e.removeBeneath(ctx, a.bundles(), a.bundlesFrom(slices.Min(needed[:])), remove)
}

// sortCuts keeps newest, the cut that a restore at a time would take, and all that are later by number or by time.
// A cut has expired only if both it and that one were listed, so a short listing expires less.
func (e *Expirer) sortCuts(ctx context.Context, newest *Manifest, at time.Time) (kept, expired []string, err error) {
	own, ownListed, reached := e.archive.manifestName(newest), false, false
	err = e.archive.list(ctx, e.archive.manifests(), "", func(name string) bool {
		switch _, taken, ok := e.archive.parseManifestName(name); {
		case !ok:
		case reached && !taken.After(at):
			expired = append(expired, name)
		default:
			kept, ownListed = append(kept, name), ownListed || name == own
			reached = reached || ownListed && !taken.After(at)
		}
		return true
	})
	if err == nil && !ownListed {
		err = e.archive.fault(own, errNotListed)
	}
	return kept, expired, err
}

// floorsOf fails unless it can read every one of some manifests, which are in order.
func (e *Expirer) floorsOf(ctx context.Context, names []string) (*floors, error) {
	if e.folders == nil {
		e.folders = map[uint64]*floors{}
	}
	all, used := noFloors(), map[uint64]*floors{}
	for len(names) > 0 {
		n := 1
		for n < len(names) && path.Dir(names[n]) == path.Dir(names[0]) {
			n++
		}
		key := maphash.String(e.seed, strings.Join(names[:n], "\n"))
		if e.folders[key] == nil {
			f, err := e.readFloors(ctx, names[:n])
			if err != nil {
				return nil, err
			}
			e.folders[key] = f
		}
		used[key], names = e.folders[key], names[n:]
		for id, seq := range used[key] {
			all.lower(id, seq)
		}
	}
	e.folders = used
	return all, nil
}

func (e *Expirer) readFloors(ctx context.Context, names []string) (*floors, error) {
	f := noFloors()
	for _, name := range names {
		m, err := e.archive.getManifest(ctx, name)
		if err != nil {
			return nil, err
		}
		for id := range f {
			// The second bound spares what is being uploaded for later cuts, whose numbers are above it.
			f.lower(id, min(m.Snapshot(cell.ID(id)).Seq, m.Cut*SeqsPerCut))
		}
	}
	return f, nil
}

// removeBeneath removes a folder's objects that sort beneath end.
func (e *Expirer) removeBeneath(ctx context.Context, folder, end string, remove func([]string) error) error {
	for after := ""; ; {
		var names []string
		err := e.archive.list(ctx, folder, after, func(name string) bool {
			if name < end {
				names = append(names, name)
			}
			return name < end && len(names) < removeAtOnce
		})
		if err != nil || names == nil {
			return err
		}
		if err := remove(names); err != nil {
			return err
		}
		after = names[len(names)-1]
	}
}
