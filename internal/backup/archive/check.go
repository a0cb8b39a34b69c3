package archive

import (
	"cmp"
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
)

const (
	// checksAtOnce is low, since a controller member runs them, and may have one core.
	checksAtOnce = 8
	// findsAtOnce is higher, since a look for an object reads next to nothing.
	findsAtOnce = 64
	// Bundles come from every store each second, so to catch up a check reads bundlesPerStore of each at once.
	bundlesPerStore = 2
	// maxExpected bounds the names that are kept while no cut comes.
	maxExpected = 4096
)

// Faults has, for each cell that cannot be restored at a cut, the first reason found.
type Faults map[cell.ID]error

// Checker finds out whether the archive holds all that a cut needs. It is safe for concurrent use.
type Checker struct {
	archive *Archive
	seed    maphash.Seed

	mu sync.Mutex
	// read has the number of each bundle that a check has read, by a hash of its name, until it is in a pack.
	read map[uint64]uint64
	// packs has those of the log that the last listing showed, in order.
	packs []string
	// expected has the bundles that stores have reported lately, and is true for those since the last check began.
	expected map[string]bool
}

// NewChecker returns a Checker that has read nothing.
func (a *Archive) NewChecker() *Checker {
	return &Checker{archive: a, seed: maphash.MakeSeed(), read: map[uint64]uint64{}}
}

// Expect names a bundle that the next check is likely to need, which spares that a listing and a round trip for each cut.
func (c *Checker) Expect(bundle string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.expected == nil || len(c.expected) >= maxExpected {
		c.expected = map[string]bool{}
	}
	c.expected[bundle] = true
}

func (c *Checker) takeExpected(cut uint64) (r reportedBundles) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, name := range slices.Sorted(maps.Keys(c.expected)) {
		if c.expected[name] {
			r.fresh = append(r.fresh, name)
		} else if c.archive.seqInName(name)/SeqsPerCut+listAhead < cut {
			delete(c.expected, name)
			continue
		}
		r.all, c.expected[name] = append(r.all, name), false
	}
	return r
}

// Check follows some cells' logs back from their heads, to their snapshots or to where they join a
// sound cut, and looks for the parts of each snapshot that the sound cut does not have. Sound cuts
// have passed before, and come newest first; a cell whose head in one is zero owes nothing to it.
// An error means that the archive could not be asked. Check notes in m when the cut was marked.
func (c *Checker) Check(ctx context.Context, m *Manifest, sound []*Manifest, cells []cell.ID) (Faults, error) {
	r, err := c.check(ctx, m, sound, cells, access{findsAtOnce, c.archive.find, c.archive.outlineBundle, c.takeExpected(m.Cut)})
	if err != nil {
		return nil, err
	}
	m.noteMarks(r.marks)
	return r.faults, nil
}

// Audit reads every object that some cells need at a cut.
func (c *Checker) Audit(ctx context.Context, m *Manifest, cells []cell.ID) (Faults, error) {
	reading := c.archive.beginReading()
	defer reading.end()
	via := reading.access(ctx)
	via.checkPart = func(ctx context.Context, name string) error {
		return c.archive.noteIfDamaged(ctx, name, reading.checkPart(ctx, name))
	}
	r, err := c.check(ctx, m, nil, cells, via)
	return r.faults, err
}

// access is how a check gets at objects.
type access struct {
	partsAtOnce int
	checkPart   func(ctx context.Context, name string) error
	readBundle  func(ctx context.Context, name string) outlined
	reported    reportedBundles
}

func (c *Checker) check(ctx context.Context, m *Manifest, sound []*Manifest, cells []cell.ID, via access) (*round, error) {
	r := &round{Checker: c, cut: m.Cut, faults: Faults{}, waiting: map[string][]trail{}, marks: map[cell.ID][]markTaken{}, joined: map[cell.ID]string{}}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel() // It ends the reading ahead.
	r.bundles = c.archive.newOutliner(via.readBundle)
	r.bundles.expect(via.reported)
	parts, running := errgroup.WithContext(ctx)
	snapshots, listing := errgroup.WithContext(running)
	parts.SetLimit(via.partsAtOnce)
	snapshots.SetLimit(via.partsAtOnce)
	for _, id := range cells {
		if m.Lacks(id) {
			continue
		}
		h, s := &m.Heads[id], m.Snapshot(id)
		t := trail{cell: id, bundle: h.Bundle, end: h.Last, snapshot: s.Applied, snapshotSeq: s.Seq, sound: soundLogFor(sound, id, s)}
		if s.Applied != h.Last { // A cell at a standstill may have no log above its snapshot.
			r.follow(t)
		}
		if t.sound.snapshot.Name == s.Name {
			continue
		}
		snapshots.Go(func() error {
			names, err := c.archive.newSegmentParts(listing, s, &t.sound.snapshot)
			names = append(names, ownParts(s)...)
			for i := 0; i < len(names) && listing.Err() == nil && !r.hasFault(id); i++ {
				parts.Go(func() error { return r.note(id, via.checkPart(running, names[i])) })
			}
			return cmp.Or(r.note(id, err), listing.Err())
		})
	}
	err := snapshots.Wait()
	err = cmp.Or(parts.Wait(), err)
	for first := true; err == nil && len(r.waiting) > 0; first = false {
		err = r.readNewest(ctx, first)
	}
	if err != nil {
		return r, err
	}
	// What a place lacks, or has, says nothing of the archive unless the archive is there.
	return r, c.archive.Check(ctx)
}

// newSegmentParts names the parts of a snapshot's segments, but for those of a sound snapshot. It fails unless they have all its history.
func (a *Archive) newSegmentParts(ctx context.Context, s, sound *msg.Snapshot) (names []string, err error) {
	l, err := a.SegmentList(ctx, s)
	if err != nil {
		return nil, err
	}
	known, err := a.SegmentList(ctx, sound)
	if err != nil && !Unusable(err) {
		return nil, err
	}
	inSound := map[Segment]bool{}
	for _, g := range known.Segments {
		inSound[g] = true
	}
	for _, g := range l.Segments {
		if !inSound[g] {
			names = append(names, g.partNames()...)
		}
	}
	return names, a.checkDigest(ctx, s, l, sound, known)
}

// trail is a cell's log on its way back. The next piece is in bundle, and must end with end.
//
// An old home uploads beside the new one for a while, so the archived log forks, and the sound cut
// may be on the other branch. Names fall along both. So the one with the higher name goes back, until they meet.
type trail struct {
	cell          cell.ID
	bundle        string
	end, snapshot cell.Mark
	snapshotSeq   uint64
	sound         soundLog
}

// soundLog is known to be sound from a bundle back to a snapshot, unless it is zero. marks has its latest.
type soundLog struct {
	bundle   string
	snapshot msg.Snapshot
	marks    []markTaken
}

// soundLogFor returns a cell's log in the first of some cuts that vouches for the way to a snapshot.
func soundLogFor(sound []*Manifest, id cell.ID, s *msg.Snapshot) soundLog {
	for _, m := range sound {
		h, known := &m.Heads[id], m.Snapshot(id)
		// Two entries of one epoch are of one log. So a newer snapshot of the sound head's epoch is on its log.
		if known != nil && (known.Name == s.Name || known.Applied.Less(s.Applied) && s.Applied.Epoch == h.Last.Epoch) {
			return soundLog{h.Bundle, *known, m.marksOf(id)}
		}
	}
	return soundLog{}
}

// before returns the log less its last piece, which is nil if it could not be read.
func (l soundLog) before(p *outline) soundLog {
	if p == nil || p.beneath.Position <= l.snapshot.Applied.Position {
		return soundLog{}
	}
	l.bundle = p.prev
	if p.marks != nil {
		l.marks = slices.DeleteFunc(slices.Clone(l.marks), func(m markTaken) bool { return m.cut >= p.marks[0].cut })
	}
	return l
}

// round is one check. Checker.mu guards its faults while it has goroutines.
type round struct {
	*Checker
	cut    uint64
	faults Faults
	// marks has those of the cut and above that each cell's trail has passed, oldest first.
	marks map[cell.ID][]markTaken
	// joined has the bundle at which each trail met a sound log, if it did.
	joined map[cell.ID]string
	// waiting has the trails that go on in each bundle.
	waiting map[string][]trail
	bundles *outliner
}

func (r *round) follow(t trail) {
	if t.bundle == "" {
		_ = r.note(t.cell, ErrGap) // It is a fault.
		return
	}
	if t.bundle == t.sound.bundle {
		r.joined[t.cell] = t.bundle
		r.passMarks(t.cell, t.sound.marks)
	} else {
		next := max(t.bundle, t.sound.bundle)
		r.waiting[next] = append(r.waiting[next], t)
	}
}

func (r *round) passMarks(id cell.ID, marks []markTaken) {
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

func (r *round) hasFault(id cell.ID) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.faults[id] != nil
}

// Unusable reports whether an error is about what the archive holds, so that trying again will not help.
func Unusable(err error) bool {
	return errors.Is(err, ErrMissing) || errors.Is(err, ErrDamaged) || errors.Is(err, ErrGap)
}

// readNewest reads the awaited bundles of the latest cut. The older ones wait for the trails that are still
// to reach them, so that few are read twice. Most checks end with their first step, which so reads nothing ahead.
func (r *round) readNewest(ctx context.Context, first bool) error {
	a, names := r.archive, slices.Sorted(maps.Keys(r.waiting))
	newest, width, floor := a.seqInName(names[len(names)-1]), max(checksAtOnce, bundlesPerStore*len(names)), uint64(math.MaxUint64)
	for i := 0; i < len(names) && !first; i++ {
		for _, t := range r.waiting[names[i]] {
			floor = min(floor, max(t.snapshotSeq, a.seqInName(t.sound.bundle))+1)
		}
	}
	names = slices.DeleteFunc(names, func(name string) bool { return a.seqInName(name)+SeqsPerCut <= newest })
	if err := r.bundles.fetch(ctx, names, width, floor); err != nil {
		return err
	}
	for _, name := range slices.Backward(names) {
		if err := r.passBundle(name, r.bundles.read[name]); err != nil {
			return err
		}
	}
	return nil
}

// passBundle takes the trails that await a bundle through it.
func (r *round) passBundle(name string, b outlined) error {
	if b.err != nil && !Unusable(b.err) {
		return b.err
	}
	if b.err == nil {
		r.mu.Lock()
		r.read[maphash.String(r.seed, name)] = r.archive.seqInName(name)
		r.mu.Unlock()
	}
	trails := r.waiting[name]
	delete(r.waiting, name)
	for _, t := range trails {
		switch p := b.pieces[t.cell]; {
		case name != t.bundle:
			t.sound = t.sound.before(p)
			r.follow(t)
		case b.err != nil:
			_ = r.note(t.cell, b.err)
		case p == nil || p.last == p.beneath || p.last != t.end:
			_ = r.note(t.cell, r.archive.fault(name, fmt.Errorf("%w: it lacks the next piece of cell %d", ErrDamaged, t.cell)))
		default:
			r.pass(t, p)
		}
	}
	return nil
}

// pass takes a trail through its next piece.
func (r *round) pass(t trail, p *outline) {
	r.passMarks(t.cell, p.marks)
	if p.beneath.Position > t.snapshot.Position {
		t.bundle, t.end = p.prev, p.beneath
		r.follow(t)
	} else if p.markAt(t.snapshot.Position) != t.snapshot {
		_ = r.note(t.cell, fmt.Errorf("the snapshot at entry %v: %w", t.snapshot, ErrGap)) // A force has lost that entry.
	}
}

// Listed reports whether the archive lists the snapshots of a cut, and the bundles since
// then that checks have read. It reads no object, so it can be asked often. A listing
// may be short, and a bundle may be needed no more, so only an Audit can condemn a cut.
// One must follow a no, since Listed forgets the bundles that it missed. Segments are left to a SegmentWatch.
func (c *Checker) Listed(ctx context.Context, m *Manifest) (bool, error) {
	a, oldest := c.archive, m.OldestSeq()
	c.mu.Lock()
	maps.DeleteFunc(c.read, func(_, seq uint64) bool { return seq < oldest })
	wanted := maps.Clone(c.read)
	c.mu.Unlock()
	for _, id := range m.Cells() {
		s := m.Snapshot(id)
		names := ownParts(s)
		if s.Segments > 0 {
			names = append(names, listOf(s.Name))
		}
		for _, name := range names {
			wanted[maphash.String(c.seed, name)] = 0
		}
	}
	found := func(name string) bool { delete(wanted, maphash.String(c.seed, name)); return true }
	if err := errors.Join(a.scan(ctx, a.bundles(), a.bundlesFrom(oldest), found), a.scan(ctx, a.allSnapshots(), "", found)); err != nil {
		return false, err
	}
	packs, allPacks, err := c.listPacks(ctx, oldest)
	if err != nil {
		return false, err
	}
	moved, unlisted := map[string]bool{}, maps.Clone(wanted)
	for _, seq := range wanted {
		moved[subfolderOf(a.bundlesFrom(seq))] = true
	}
	members, err := a.withMembers(ctx, nil, slices.DeleteFunc(packs, func(name string) bool { return !moved[a.packedFrom(name)] }))
	if err != nil && allPacks { // The next call would not miss a lost pack.
		return false, err
	}
	for _, name := range members {
		found(name)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.read, func(hash, _ uint64) bool { _, gone := unlisted[hash]; return gone })
	return allPacks && len(wanted) == 0, nil
}

// listPacks names those of the log from a number on, and reports whether they include all that it named last.
func (c *Checker) listPacks(ctx context.Context, seq uint64) (packs []string, all bool, err error) {
	a := c.archive
	from := a.packStem(subfolderOf(a.bundlesFrom(seq)))
	packs, err = a.sorted(ctx, listing{folder: a.packsOf(a.bundles()), after: from})
	if err != nil {
		return nil, false, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	lost := slices.ContainsFunc(c.packs, func(name string) bool { _, listed := slices.BinarySearch(packs, name); return !listed && name > from })
	c.packs = slices.Clone(packs)
	return packs, !lost, nil
}
