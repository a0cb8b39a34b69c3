package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowise/cellgate/internal/backup/archive"
	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/protocol/period"
	"github.com/ferrowise/cellgate/internal/store/storage/cold"
	"github.com/ferrowise/cellgate/internal/sys/clock"
)

// A restored cell need not load its history. It inherits the archive's volumes as its first periods, and each
// copy indexes their fingerprints. The stores read old rows from the archive until they have fetched those volumes.
//
// A cell cannot give up what it has inherited. So that comes last, once every cell has loaded all its other rows.

const (
	// A cell loads the rows of its newest volumes, up to loadedBytes of them. For so few, that is quicker than indexing them.
	loadedBytes = 256 << 10
	// volumesAtOnce of a cell's descriptions are read together.
	volumesAtOnce = 8
	// inheritsSuffix ends the source of a restore whose cells inherit, since they then count other changes.
	inheritsSuffix = "/inherits"
	indexedEvery   = 50 * time.Millisecond
)

// inheritance is the first volumes of a cell's snapshot.
type inheritance struct {
	period.List
	// bytes is their size, and otherBytes that of the snapshot's other volumes.
	bytes, otherBytes int64
	// folders has where they lie.
	folders []string
	// stubs counts the volumes whose rows were lost before the backup began.
	stubs int
	// gap says what else the snapshot lacks, if anything.
	gap string
}

// planInheritance settles which volumes each cell inherits, and with that the restore's source.
func (r *Restore) planInheritance(ctx context.Context, reader *archive.Reader) error {
	err := eachCell(ctx, cellsAtOnce, func(ctx context.Context, id cell.ID) (err error) {
		r.inherits[id], err = r.readInheritance(ctx, reader, id)
		return err
	})
	if err == nil {
		err = r.refuseGaps()
	}
	if err != nil {
		return err
	}
	begun, _ := r.begun()
	inherits := slices.ContainsFunc(r.inherits[:], func(h inheritance) bool { return len(h.Periods) > 0 })
	switch {
	case begun == r.source || r.Whole || !inherits:
		inherits = false
	case begun == r.source+inheritsSuffix && slices.ContainsFunc(r.cells[:], isBound):
		_ = r.pin(ctx, reader.Manifest) // The run that began to inherit has pinned the history, or was told not to.
	default:
		err := r.probeStores(ctx)
		if err == nil {
			err = r.pin(ctx, reader.Manifest)
		}
		if errors.Is(err, errOutOfReach) || errors.Is(err, errUnpinned) {
			r.Note(fmt.Sprintf("all history is loaded first, since %v", err))
			inherits = false
		} else if err != nil {
			return err
		}
	}
	if id := slices.IndexFunc(r.inherits[:], func(h inheritance) bool { return h.stubs > 0 }); id >= 0 {
		lack := fmt.Sprintf("some cold history, as of cell %d, was lost before this backup began", id)
		if !inherits {
			return errors.New(lack + ", so only a restore that serves first can take it; nothing was changed")
		}
		r.Note(lack + ": requests for it will fail, as they did")
	}
	if inherits {
		r.source += inheritsSuffix
		return nil
	}
	for id, h := range &r.inherits {
		r.inherits[id] = inheritance{otherBytes: h.bytes + h.otherBytes}
	}
	return nil
}

var errUnpinned = errors.New("it cannot be pinned, and so could expire before it is fetched (if no cluster writes to this archive any more, --unpinned is far quicker)")

// pin keeps the archive's own cluster from expiring what the cells are to inherit.
func (r *Restore) pin(ctx context.Context, m *archive.Manifest) error {
	if r.Unpinned {
		return nil
	}
	status, err := r.locate(ctx)
	if err != nil {
		return err
	}
	var folders []string
	for _, h := range &r.inherits {
		folders = append(folders, h.folders...)
	}
	name := archive.PinName(m, status.Incarnation.Founded)
	if err := r.Archive.Pin(ctx, name, m, folders); err != nil {
		return cmp.Or(ctx.Err(), fmt.Errorf("%w: %w", errUnpinned, err))
	}
	r.pinName = name
	return nil
}

// PinName returns that of the pin which the restore has left in the archive, if any.
func (r *Restore) PinName() string { return r.pinName }

// disinheritWiped has the cells that cannot inherit load all their history. It follows their closing, which wipes them.
func (r *Restore) disinheritWiped() {
	cells := 0
	for id, h := range &r.inherits {
		if len(h.Periods) > 0 && !r.cells[id].MayInherit() {
			r.inherits[id] = inheritance{otherBytes: h.bytes + h.otherBytes}
			r.total, cells = r.total+volumeGain*h.bytes, cells+1
		}
	}
	if cells > 0 {
		r.Note(fmt.Sprintf("%d cells load all their history first, since another restore had begun to fill them; on empty data folders they need not", cells))
	}
}

// InheritedBytes returns how much of the archive the stores had yet to fetch as the cells opened.
func (r *Restore) InheritedBytes() (bytes int64) {
	for _, h := range &r.inherits {
		bytes += h.bytes
	}
	return bytes
}

func (r *Restore) readInheritance(ctx context.Context, reader *archive.Reader, id cell.ID) (h inheritance, err error) {
	if reader.Lacks(id) {
		return h, nil
	}
	l, volumes, err := historyOf(ctx, reader, id)
	if err == nil {
		h.gap, err = findGap(ctx, reader, r.Schema, id, l, volumes)
	}
	if err != nil || len(l.Keying) == 0 {
		return h, err
	}
	h.List, err = h.With([]byte(period.Prefix), l.Keying)
	if err != nil {
		return h, err
	}
	for _, v := range volumes {
		h.bytes += v.Bytes
		if v.IsStub() {
			h.stubs++
		}
	}
	volumes = volumes[:countInherited(id, h.Keying, volumes)]
	var digests integrity.Digests
	h.otherBytes, h.bytes = h.bytes, 0
	for i, v := range volumes {
		v.AddTo(&digests)
		v.Origin, h.folders = r.Archive.Origin(&l.Segments[i]), append(h.folders, l.Segments[i].Folder)
		h.Periods = append(h.Periods, &period.Period{Number: uint32(i + 1), UnixMicro: reader.Snapshot(id).UnixMicro, Digests: digests, Volume: v.Encode()})
		h.bytes, h.otherBytes = h.bytes+v.Bytes, h.otherBytes-v.Bytes
	}
	return h, reader.FindParts(ctx, id, l.Segments[:len(volumes)])
}

func readVolumes(ctx context.Context, reader *archive.Reader, segments []archive.Segment) ([]*cold.Volume, error) {
	volumes := make([]*cold.Volume, len(segments))
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(volumesAtOnce)
	for i := range segments {
		all.Go(func() (err error) {
			volumes[i], err = reader.Volume(ctx, &segments[i])
			return err
		})
	}
	return volumes, all.Wait()
}

// countInherited returns how many of its first volumes a cell inherits. The rows that it loads must replace none of theirs.
func countInherited(id cell.ID, k *period.Keying, volumes []*cold.Volume) int {
	c := cold.Config{Cell: id, Keying: cold.Keying{Secret: k.Secret, Numbered: k.Numbered}}
	if c.AcceptsAll(volumes) != nil {
		return 0
	}
	n := len(volumes)
	for room := int64(loadedBytes); n > 0 && volumes[n-1].Bytes <= room && !volumes[n-1].IsStub(); n-- {
		room -= volumes[n-1].Bytes
	}
	if n > 0 && slices.ContainsFunc(volumes[n:], (*cold.Volume).Replaces) {
		return len(volumes)
	}
	return n
}

var errOutOfReach = errors.New("a store cannot read the archive")

// probeStores has each store that is of a pair try to read a volume.
func (r *Restore) probeStores(ctx context.Context) error {
	return r.askPairs(ctx, func(cells []cell.ID) []byte { return r.inherits[cells[0]].Periods[0].Volume }, func(store string, _ []cell.ID, a *msg.Inherited) error {
		if a.Failure != "" {
			return fmt.Errorf("%w: %s: %s", errOutOfReach, store, a.Failure)
		}
		return nil
	})
}

// askPairs asks each store that is the home or a standby of some cells that inherit. It gives take one answer at a time.
func (r *Restore) askPairs(ctx context.Context, probe func([]cell.ID) []byte, take func(store string, cells []cell.ID, a *msg.Inherited) error) error {
	for began := time.Now(); ; {
		status, err := r.locate(ctx)
		if err != nil {
			return err
		}
		pairs := r.heirs(status)
		answers, err := r.ask(ctx, status.Member, pairs, probe)
		for store, a := range answers {
			if err == nil {
				if err := take(store, pairs[store], a); err != nil {
					return err
				}
			}
		}
		if err == nil || time.Since(began) > stepPatience || !clock.Sleep(ctx, stepPause) {
			return err
		}
	}
}

// heirs lists, for each store, the cells that inherit and whose writes wait for it.
func (r *Restore) heirs(status *admin.Status) map[string][]cell.ID {
	cells := map[string][]cell.ID{}
	for id, c := range status.Cells {
		if len(r.inherits[id].Periods) > 0 {
			for _, store := range c.MemberStores() {
				cells[store] = append(cells[store], cell.ID(id))
			}
		}
	}
	return cells
}

func (r *Restore) ask(ctx context.Context, member string, stores map[string][]cell.ID, probe func([]cell.ID) []byte) (map[string]*msg.Inherited, error) {
	var all errgroup.Group
	var mu sync.Mutex
	answers := map[string]*msg.Inherited{}
	for store, cells := range stores {
		all.Go(func() error {
			answer, err := r.call(ctx, member, store, &msg.Restore{Cell: cells[0], Step: msg.RestoreAsk, Changes: probe(cells)})
			if err != nil {
				return fmt.Errorf("store %s: %w", store, err)
			}
			m, _ := msg.Decode(answer)
			reply, ok := m.(*msg.Reply)
			if !ok || reply.Status != msg.Done {
				return fmt.Errorf("store %s does not answer", store)
			}
			mu.Lock()
			defer mu.Unlock()
			answers[store] = new(msg.Inherited)
			return answers[store].Decode(reply.Body)
		})
	}
	return answers, all.Wait()
}

// inherit sends a cell its periods, which follow so many other changes.
func (r *Restore) inherit(ctx context.Context, id cell.ID, loaded uint64) error {
	h := r.inherits[id]
	if len(h.Periods) == 0 || r.finished(id) {
		return nil
	}
	l := &loader{Restore: r, cell: id, seen: loaded}
	for rows := h.Changes(); len(rows) > 0; {
		var key, value []byte
		key, value, rows = rows.Cut()
		if err := l.add(ctx, key, value); err != nil {
			return err
		}
	}
	return l.send(ctx)
}

// awaitIndexed waits until each pair can tell a new key from an inherited one. A copy that cannot gives no answer that depends on it.
func (r *Restore) awaitIndexed(ctx context.Context) error {
	for most, movedAt := 0, time.Now(); ; {
		indexed, lacking, failure := 0, 0, ""
		err := r.askPairs(ctx, func([]cell.ID) []byte { return nil }, func(store string, cells []cell.ID, a *msg.Inherited) error {
			for _, id := range cells {
				has := min(a.Indexed[id], len(r.inherits[id].Periods))
				indexed, lacking = indexed+has, lacking+len(r.inherits[id].Periods)-has
			}
			if a.Failure != "" {
				failure = store + ": " + a.Failure
			}
			return nil
		})
		switch {
		case err != nil || lacking == 0:
			return err
		case indexed > most || failure == "":
			most, movedAt = indexed, time.Now()
		case time.Since(movedAt) > stepPatience:
			return fmt.Errorf("a store cannot index the archive's history: %s", failure)
		}
		if !clock.Sleep(ctx, indexedEvery) {
			return ctx.Err()
		}
	}
}
