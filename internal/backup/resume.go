package backup

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/ferrowise/cellgate/internal/backup/archive"
	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/protocol/version"
	"github.com/ferrowise/cellgate/internal/store/replica"
)

// What earlier runs of a restore have left is read from the cells. An open cell with data settles what may follow:
//
//   - If no restore has opened it, the data is a caller's. If no cell has been loaded, the closed ones are opened again.
//     If one has, a force has undone this cell's closing. Nothing may then open, as it would lack the archive's data.
//   - If one has, callers may have seen its cut. That cut alone can be finished, and no other cell opens without it.

// choose looks at every cell, and picks the cut: that of an unfinished run, unless a time is given.
func (r *Restore) choose(ctx context.Context) (m *archive.Manifest, err error) {
	if err := r.refuseUnfit(ctx); err != nil {
		return nil, err
	}
	if err := r.survey(ctx); err != nil {
		return nil, err
	}
	begun, unfinished := r.begun()
	resumes := strings.HasPrefix(begun, r.Archive.ID+"/")
	number, partial := strings.CutSuffix(cutIn(begun), partialSuffix)
	cut, _ := strconv.ParseUint(number, 10, 64) // An earlier run printed it.
	switch {
	case !r.At.IsZero():
		m, err = r.newestSound(ctx)
	case resumes && partial:
		m, err = r.Archive.NumberedPartial(ctx, cut)
	case r.Partial:
		m, err = r.Archive.NewestOfAll(ctx)
	case resumes:
		m, err = r.Archive.Numbered(ctx, cut)
	case unfinished && begun == "":
		err = errors.New("a restore was interrupted as it began on another cut, and the cells do not say which; give --at")
	default:
		m, err = r.newestSound(ctx)
	}
	if err != nil {
		return nil, err
	}
	r.source = fmt.Sprint(r.Archive.ID, "/", m.Cut)
	if m.Partial() {
		r.source += partialSuffix
	}
	if begun != r.source { // An earlier release named no snapshots.
		r.source += "/" + snapshotsOf(m)
	}
	if i := slices.IndexFunc(r.cells[:], servesData); i >= 0 && !unfinished {
		return nil, refuseData("from a restore of cut "+cutIn(r.cells[i].Source), "nothing was changed")
	}
	return m, nil
}

// partialSuffix follows the number of such a cut in a source, since a sound one may have the same.
const partialSuffix = "-partial"

// newestSound returns the newest such cut that is early enough. If a later partial one is the archive's last, each choice loses
// writes that the other has. So the operator must make it, by --partial or by the sound cut's own time.
func (r *Restore) newestSound(ctx context.Context) (*archive.Manifest, error) {
	m, err := r.Archive.Newest(ctx, r.At)
	if errors.Is(err, archive.ErrNoCut) && r.At.IsZero() {
		if later, _ := r.Archive.NewestPartial(ctx, 0); later != nil { // The error stands either way.
			err = fmt.Errorf("%w; it has only partial ones: see --partial", err)
		}
	}
	if err != nil {
		return nil, err
	}
	_, at := m.Times()
	if at.Equal(r.At) {
		return m, nil
	}
	choice := fmt.Sprintf("to lose every cell's writes since then, give --at %s; nothing was changed", at.Format(time.RFC3339Nano))
	partial, err := r.Archive.NewestPartial(ctx, m.Cut)
	var end uint64
	if partial != nil {
		end, _, err = r.Archive.End(ctx)
	}
	if err != nil {
		return nil, fmt.Errorf("a partial cut may follow the last sound one: %w\n%s", err, choice)
	} else if partial == nil || end > m.Cut {
		return m, nil
	}
	_, later := partial.Times()
	return nil, fmt.Errorf("the last sound cut is %v older than a partial one, which lacks the last writes of only %d cells, and all of %d of those\n"+
		"to take the partial one, give --partial; or %s", later.Sub(at).Round(time.Second), len(partial.Lost), len(partial.Absent()), choice)
}

// refuseOtherSource fails if another restore has gone too far to be undone.
func (r *Restore) refuseOtherSource() error {
	for _, c := range &r.cells {
		switch cut := cutIn(c.Source); {
		case c.Source == r.source:
		case servesData(c):
			return fmt.Errorf("a restore of cut %s has opened some cells, so no other can be made; to finish it, run it again from its archive, without --at or --whole", cut)
		case c.Bound:
			return fmt.Errorf("some cells have taken up the history of cut %s, so any other restore needs a new cluster; to finish that one, run it again from its archive, without --at or --whole", cut)
		}
	}
	return nil
}

// snapshotsOf hashes the names of a cut's snapshots. A restore goes on by a count of changes, which holds only for
// the same ones, and the old and the new place of a moved archive may each have a cut of one number.
func snapshotsOf(m *archive.Manifest) string {
	hash := sha256.New()
	for _, id := range m.Cells() {
		fmt.Fprintln(hash, m.Snapshot(id).Name)
	}
	return fmt.Sprintf("%.8x", hash.Sum(nil))
}

// cutIn returns the number in a restore's source.
func cutIn(source string) string {
	_, rest, _ := strings.Cut(source, "/")
	number, _, _ := strings.Cut(rest, "/")
	return number
}

// refuseUnfit fails if the cluster is being backed up, or its upgrade is not finalized.
func (r *Restore) refuseUnfit(ctx context.Context) error {
	status, err := r.Cluster.LeaderStatus(ctx)
	if admin.HasCode(err, admin.CodeNotLeader) {
		return errors.New("the controller has no leader within reach, and cannot tell whether this cluster is being backed up; run the restore again once it has one")
	}
	if err == nil && status.Backup != nil && status.Backup.On {
		err = errors.New("this cluster is being backed up; a restore needs a new one, whose backup is started afterwards; if this is the new one, run `backup stop --force` and restore again")
	}
	if err == nil && status.HasRecords() && status.Version < version.Newest {
		err = errors.New("this cluster's nodes can still go back to a program that might misread the archive's rows: run `cellgate upgrade finalize` first")
	}
	return err
}

// survey learns how every cell stands. If a caller has written to the cluster, it fails, and first opens the closed cells if none was loaded.
func (r *Restore) survey(ctx context.Context) error {
	err := eachCell(ctx, cell.Count, func(ctx context.Context, id cell.ID) error { return r.step(ctx, &msg.Restore{Cell: id}) })
	used := slices.IndexFunc(r.cells[:], func(c replica.Restored) bool { return servesData(c) && !opened(&c) })
	if err != nil || used < 0 {
		return err
	}
	outcome := "nothing was changed"
	if slices.ContainsFunc(r.cells[:], isClosed) {
		if slices.ContainsFunc(r.cells[:], wasLoaded) {
			return fmt.Errorf("the restore cannot be finished: cell %d was forced back to before it, and callers have written there; "+
				"the closed cells stay closed, so restore into a new cluster", used)
		}
		outcome = "the cells that a restore had closed are open again"
	}
	err = eachCell(ctx, cell.Count, func(ctx context.Context, id cell.ID) error {
		if c := r.cells[id]; c.Closed {
			return r.step(ctx, &msg.Restore{Cell: id, Step: msg.RestoreOpen, Source: c.Source, Origin: c.Origin})
		}
		return nil
	})
	if err != nil {
		return fmt.Errorf("the cluster holds data, and some cells could not be opened again; repeat the command: %w", err)
	}
	return refuseData(fmt.Sprintf("in cell %d for one", used), outcome)
}

// LostAfter returns a function that asks a cell, once, the earliest time after which a partial cut in its past lacked its entries.
// That is zero for any other cell. The function may be called concurrently.
func LostAfter(cluster *admin.Client) func(context.Context, cell.ID) (time.Time, error) {
	r := &Restore{Cluster: cluster}
	var asked [cell.Count]sync.Once
	var failures [cell.Count]error
	return func(ctx context.Context, id cell.ID) (time.Time, error) {
		asked[id].Do(func() { failures[id] = r.step(ctx, &msg.Restore{Cell: id}) })
		if failures[id] != nil || r.cells[id].LostAfter == 0 {
			return time.Time{}, failures[id]
		}
		return time.UnixMicro(r.cells[id].LostAfter), nil
	}
}

// begun returns the source of an unfinished restore. It is empty while the first cell is between two.
func (r *Restore) begun() (source string, unfinished bool) {
	first := slices.IndexFunc(r.cells[:], isClosed)
	if first < 0 {
		return "", false
	}
	if settled := slices.IndexFunc(r.cells[:], isBound); settled >= 0 {
		first = settled
	}
	return r.cells[first].Source, true
}

func refuseData(where, outcome string) error {
	return fmt.Errorf("the cluster already holds data, %s; a restore needs a new cluster, and %s", where, outcome)
}

func isClosed(c replica.Restored) bool   { return c.Closed }
func wasLoaded(c replica.Restored) bool  { return c.Loaded > 0 || len(c.Wiped) > 0 }
func servesData(c replica.Restored) bool { return !c.Closed && !c.Empty }

// isBound reports whether a cell can take no other restore.
func isBound(c replica.Restored) bool { return c.Bound || servesData(c) }

// opened reports whether a restore has opened a cell, which it did only after loading all.
func opened(c *replica.Restored) bool { return !c.Closed && c.Origin != cell.Mark{} }

// finished reports whether a cell has been opened with this run's cut.
func (r *Restore) finished(id cell.ID) bool {
	return opened(&r.cells[id]) && r.cells[id].Source == r.source
}
