package archive

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"maps"
	"math"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/store/replica"
)

// checksAtOnce is low, since a controller member runs them, and may have one core.
const checksAtOnce = 8

// Faults has, for each cell that cannot be restored at a cut, the first reason found.
type Faults map[cell.ID]error

// Checker finds out whether the archive holds all that a cut needs. It is safe for concurrent use.
type Checker struct {
	archive *Archive
	seed    maphash.Seed

	mu sync.Mutex
	// read has the number of each bundle that a check has read, by a hash of its name.
	read map[uint64]uint64
}

// NewChecker returns a Checker that has read nothing.
func (a *Archive) NewChecker() *Checker {
	return &Checker{archive: a, seed: maphash.MakeSeed(), read: map[uint64]uint64{}}
}

// Check follows some cells' logs back from their heads, to their snapshots or to where they join a
// sound cut, and looks for the parts of each snapshot that the sound cut does not have. A sound
// cut is one that passed before; a cell whose head in it is zero is checked from its snapshot on.
// An error means that the archive could not be asked. Check notes in m when the cut was marked.
func (c *Checker) Check(ctx context.Context, m, sound *Manifest, cells []cell.ID) (Faults, error) {
	r, err := c.check(ctx, m, sound, cells, c.archive.find)
	if err != nil {
		return nil, err
	}
	m.noteMarks(r.marks)
	return r.faults, nil
}

// Audit reads every object that some cells need at a cut.
func (c *Checker) Audit(ctx context.Context, m *Manifest, cells []cell.ID) (Faults, error) {
	r, err := c.check(ctx, m, nil, cells, func(ctx context.Context, name string) error {
		_, err := c.archive.getPacked(ctx, name)
		return err
	})
	return r.faults, err
}

func (c *Checker) check(ctx context.Context, m, sound *Manifest, cells []cell.ID, checkPart func(context.Context, string) error) (*round, error) {
	r := &round{Checker: c, cut: m.Cut, sound: sound, faults: Faults{}, waiting: map[string][]trail{}, marks: map[cell.ID][]markTaken{}}
	parts, running := errgroup.WithContext(ctx)
	parts.SetLimit(checksAtOnce)
	for _, id := range cells {
		h, s := &m.Heads[id], m.Snapshot(id)
		t := trail{cell: id, end: h.Last, snapshot: s.Applied}
		var known *msg.Snapshot
		if sound != nil {
			known = sound.Snapshot(id)
		}
		// Two entries of one epoch are of one log. So a newer snapshot of the sound head's epoch is on its log.
		if known != nil && (known.Name == s.Name || known.Applied.Less(s.Applied) && s.Applied.Epoch == sound.Heads[id].Last.Epoch) {
			t.joins = sound.Heads[id].Bundle
		}
		if s.Applied != h.Last { // A cell at a standstill may have no log above its snapshot.
			r.follow(t, h.Bundle)
		}
		for part := uint64(0); part < s.Parts && (known == nil || known.Name != s.Name); part++ {
			parts.Go(func() error { return r.note(id, checkPart(running, partName(s.Name, part))) })
		}
	}
	err := parts.Wait()
	for err == nil && len(r.waiting) > 0 {
		err = r.readNewest(ctx)
	}
	if err != nil {
		return r, err
	}
	// What a place lacks, or has, says nothing of the archive unless the archive is there.
	return r, c.archive.Check(ctx)
}

// trail is a cell's log on its way back. The next piece must end with end.
type trail struct {
	cell          cell.ID
	end, snapshot cell.Mark
	// joins, if set, names a bundle from which on the log is known to be sound.
	joins string
}

// round is one check. Checker.mu guards its maps while it has goroutines.
type round struct {
	*Checker
	cut    uint64
	sound  *Manifest
	faults Faults
	// marks has those of the cut and above that each cell's trail has passed, oldest first.
	marks map[cell.ID][]markTaken
	// waiting has the trails that go on in each bundle.
	waiting map[string][]trail
}

func (r *round) follow(t trail, bundle string) {
	if bundle == "" {
		_ = r.note(t.cell, ErrGap) // It is a fault.
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if bundle == t.joins {
		r.passLocked(t.cell, r.sound.marksOf(t.cell))
	} else {
		r.waiting[bundle] = append(r.waiting[bundle], t)
	}
}

func (r *round) passLocked(id cell.ID, marks []markTaken) {
	if i := slices.IndexFunc(marks, func(m markTaken) bool { return m.cut >= r.cut }); i >= 0 {
		r.marks[id] = slices.Concat(marks[i:], r.marks[id])
	}
}

// note keeps an error that is a fault of the archive, and returns any other.
func (r *round) note(id cell.ID, err error) error {
	if !Unusable(err) {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.faults[id] == nil {
		r.faults[id] = err
	}
	return nil
}

// Unusable reports whether an error is about what the archive holds, so that trying again will not help.
func Unusable(err error) bool {
	return errors.Is(err, ErrMissing) || errors.Is(err, ErrDamaged) || errors.Is(err, ErrGap)
}

// readNewest reads the awaited bundles of the latest cut. The older ones wait
// for the trails that are still to reach them, so that few are read twice.
func (r *round) readNewest(ctx context.Context) error {
	names := slices.Sorted(maps.Keys(r.waiting))
	newest, taken := r.archive.seqInName(names[len(names)-1]), map[string][]trail{}
	for _, name := range names {
		if r.archive.seqInName(name)+SeqsPerCut > newest {
			taken[name] = r.waiting[name]
			delete(r.waiting, name)
		}
	}
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(checksAtOnce)
	for name, trails := range taken {
		all.Go(func() error { return r.readBundle(ctx, name, trails) })
	}
	return all.Wait()
}

func (r *round) readBundle(ctx context.Context, name string, trails []trail) error {
	var pieces []Piece
	if err := r.archive.getCoded(ctx, name, codeBundle(&pieces)); err != nil {
		for _, t := range trails {
			if err := r.note(t.cell, err); err != nil {
				return err
			}
		}
		return nil
	}
	r.mu.Lock()
	r.read[maphash.String(r.seed, name)] = r.archive.seqInName(name)
	r.mu.Unlock()
	for _, t := range trails {
		i := slices.IndexFunc(pieces, func(p Piece) bool { return p.Cell == t.cell })
		if i < 0 || len(pieces[i].Entries) == 0 || pieces[i].markAt(math.MaxInt64) != t.end {
			_ = r.note(t.cell, r.archive.fault(name, fmt.Errorf("%w: it lacks the next piece of cell %d", ErrDamaged, t.cell)))
		} else {
			r.pass(t, &pieces[i])
		}
	}
	return nil
}

// pass takes a trail through its next piece.
func (r *round) pass(t trail, p *Piece) {
	var marks []markTaken
	for _, e := range p.Entries {
		if meta := replica.MetaIn(e.Changes); meta.Cut != 0 {
			marks = append(marks, markTaken{meta.Cut, meta.At.UnixMicro})
		}
	}
	r.mu.Lock()
	r.passLocked(t.cell, marks)
	r.mu.Unlock()
	if p.Beneath.Position > t.snapshot.Position {
		t.end = p.Beneath
		r.follow(t, p.Prev)
	} else if p.markAt(t.snapshot.Position) != t.snapshot {
		_ = r.note(t.cell, fmt.Errorf("the snapshot at entry %v: %w", t.snapshot, ErrGap)) // A force has lost that entry.
	}
}

// markAt returns the mark of the entry at a position from Beneath on, or of the last if the piece ends sooner.
func (p *Piece) markAt(position cell.Position) cell.Mark {
	n := min(position-p.Beneath.Position, cell.Position(len(p.Entries)))
	if n == 0 {
		return p.Beneath
	}
	return cell.Mark{Epoch: p.Entries[n-1].Epoch, Position: p.Beneath.Position + n}
}

// Listed reports whether the archive lists the snapshots of a cut, and the bundles since
// then that checks have read. It reads no object, so it can be asked often. A listing
// may be short, and a bundle may be needed no more, so only an Audit can condemn a cut.
// One must follow a no, since Listed forgets the bundles that it missed.
func (c *Checker) Listed(ctx context.Context, m *Manifest) (bool, error) {
	a, oldest := c.archive, m.OldestSeq()
	c.mu.Lock()
	maps.DeleteFunc(c.read, func(_, seq uint64) bool { return seq < oldest })
	wanted := maps.Clone(c.read)
	c.mu.Unlock()
	for id := range m.Heads {
		s := m.Snapshot(cell.ID(id))
		for part := range s.Parts {
			wanted[maphash.String(c.seed, partName(s.Name, part))] = 0
		}
	}
	found := func(name string) bool { delete(wanted, maphash.String(c.seed, name)); return true }
	if err := errors.Join(a.list(ctx, a.bundles(), a.bundlesFrom(oldest), found), a.list(ctx, a.allSnapshots(), "", found)); err != nil {
		return false, err
	}
	if len(wanted) > 0 {
		c.mu.Lock()
		defer c.mu.Unlock()
		maps.DeleteFunc(c.read, func(hash, _ uint64) bool { _, lacking := wanted[hash]; return lacking })
	}
	return len(wanted) == 0, nil
}
