package state

import (
	"cmp"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/internal/store/storage/cold"
	"github.com/ferrowise/cellgate/internal/store/storage/files"
	"github.com/ferrowise/cellgate/internal/store/storage/segment"
)

// View is a state as it was at one entry, whatever happens to the copy later. It
// is a kv.Reader for one goroutine at a time.
type View struct {
	state    *State
	snapshot *pebble.Snapshot
	flushedRows
	// rewritesEnded is the state's count from just before the snapshot.
	rewritesEnded uint64
	// history is the result of Cold, once that has been asked for.
	history *cold.History
}

// View returns a cell's state at no earlier an entry than was applied before the
// call. It waits for a flush. The caller closes it.
func (f *Folder) View(id cell.ID) (*View, error) {
	return f.Current(id).view()
}

func (s *State) view() (*View, error) {
	v, err := s.tryView()
	if isPassing(err) {
		// Pebble gives all who wait for a table the result of one read, which may have failed a while ago.
		return s.tryView()
	}
	return v, err
}

func (s *State) tryView() (*View, error) {
	if err := s.useFlushed(); err != nil {
		return nil, err
	}
	return s.viewOf(s.database())
}

// viewOf takes over a use of the state.
func (s *State) viewOf(db *pebble.DB) (_ *View, err error) {
	ended := s.rewrites.ended.Load()
	s.mu.Lock() // A flush adds its segments first, so these reach at least as far as the snapshot.
	snapshot, segments := db.NewSnapshot(), s.mu.segments.Hold()
	flushed, flushing := s.mu.flushedPeriods, s.mu.frozenAt
	s.mu.Unlock()
	v := &View{s, snapshot, flushedRows{db: snapshot, segments: segments}, ended, nil}
	v.header, err = readHeader(snapshot)
	if err != nil {
		return nil, errors.Join(v.noteDamage(err), v.Close())
	}
	v.header.periods = flushed
	if flushing != nil && flushing.applied == v.header.applied {
		v.header.periods = flushing.periods
	}
	v.segments = segmentsAt(segments, v.header.applied.Position, v.header.periods)
	segments.Release()
	return v, nil
}

// Applied is the last entry whose changes are in the view.
func (v *View) Applied() cell.Mark { return v.header.applied }

// Provisional reports whether the view's digests come from its own rows, so that an audit proves little.
func (v *View) Provisional() bool { return v.header.digests.Provisional }

// Digest returns the total of the view's digests.
func (v *View) Digest() uint64 { return v.header.digests.Total() }

// SealedDigest returns the part of that total which is of the tables that AuditHot leaves out, cold rows included.
func (v *View) SealedDigest() uint64 {
	sealed := sealedDigests(v.flushedRows)
	return sealed.Total()
}

// Periods returns those that have ended. The caller does not change the list.
func (v *View) Periods() []Period { return v.header.periods.all }

// Cold returns the volumes that the copy has adopted, or nil. It lasts until Close.
func (v *View) Cold() *cold.History {
	if v.history == nil && v.segments.Cold() != nil {
		v.history = v.state.readable(v.segments, v.header.periods)
	}
	return v.history
}

// Floor names the cold rows as if they were one segment, beneath Segments.
func (v *View) Floor() segment.Name { return v.segments.Floor() }

// Unindexed reports whether Cold lacks some volumes that the cell has inherited.
func (v *View) Unindexed() bool { return v.segments.Adopted() < v.header.periods.inherited }

// Get implements kv.Reader. It may wait for a place, and fail with cold.ErrUnavailable or cold.ErrDamaged. Those say nothing against the copy.
func (v *View) Get(key []byte) (value []byte, err error) {
	stored, known, err := v.getStored(key)
	switch {
	case err != nil:
	case known:
		value, err = openRow(key, stored)
	default:
		value, err = v.getCold(key)
	}
	return value, v.noteDamage(err)
}

func (v *View) getCold(key []byte) ([]byte, error) {
	if v.Unindexed() {
		return nil, errIncomplete
	} else if v.Cold() == nil {
		return nil, nil
	}
	return v.Cold().Get(v.state.folder.ctx, key)
}

// Scan implements kv.Reader. It waits and fails as Get does.
func (v *View) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	return v.noteDamage(v.withCold().scanRows(from, to, visit))
}

func (v *View) withCold() flushedRows {
	rows := v.flushedRows
	if v.segments.Beneath().Volumes > 0 {
		rows.beneath = v.coldRows(0, v.ColdPeriods())
	}
	return rows
}

// coldRows gives those of the volumes above after and through through.
func (v *View) coldRows(after, through int) func(from, to []byte) (_ rowSource, stop func()) {
	return func(from, to []byte) (rowSource, func()) {
		if v.Unindexed() {
			return func() (pair, error) { return pair{}, errIncomplete }, func() {}
		}
		return waitForRows(v.state.folder.ctx, v.Cold(), after, through, from, to)
	}
}

// Seals reports whether a key belongs in segments.
func (v *View) Seals(key []byte) bool { return v.segments.Seals(key) }

// Segments returns those that hold the view's local append-only rows, oldest first. They last until Close.
func (v *View) Segments() []*segment.Segment { return v.segments.Segments() }

// Audit gives every local row to visit, in order of key, and then compares their sums with the digests. Only if it returns nil were
// they the right rows. visit may be nil. It calls rest about every millisecond, and gives up with that function's error.
func (v *View) Audit(visit func(key, value []byte), rest func() error) error {
	a := newAudit(v.flushedRows, integrity.FirstTable, integrity.LastTable)
	a.found = v.segments.Beneath().Digests
	a.unsummed = v.segments.Beneath().Volumes > 0 && slices.ContainsFunc(v.Segments(), (*segment.Segment).Replaces)
	if err := v.run(a, visit, rest); err != nil || !a.unsummed {
		return err
	}
	return v.auditTables(integrity.FirstTable, integrity.LastTable, rest)
}

// AuditHot is like Audit, for the rows that are in no segment.
func (v *View) AuditHot(visit func(key, value []byte), rest func() error) error {
	return v.run(newHotAudit(v.flushedRows, integrity.FirstTable, integrity.LastTable), visit, rest)
}

// AuditSegment is like Audit, for one of Segments. Rarely, its rows replace those of an older one, or delete them with an empty value.
func (v *View) AuditSegment(g *segment.Segment, visit func(key, value []byte), rest func() error) error {
	a := g.NewAudit()
	a.Visit = visit
	return v.state.reporting(a.Run, rest)
}

func (v *View) auditTables(first, last byte, rest func() error) error {
	err := v.run(newHotAudit(v.flushedRows, first, last), nil, rest)
	for _, g := range slices.Backward(v.Segments()) {
		if err == nil && g.Holds(first, last) {
			err = v.AuditSegment(g, nil, rest)
		}
	}
	if err == nil && v.header.periods.hasCold(first, last) {
		err = v.state.reporting(v.segments.AuditCold, rest)
	}
	return err
}

func (v *View) run(a *audit, visit func(key, value []byte), rest func() error) error {
	if visit != nil {
		a.visit = func(key, stored []byte) { visit(key, uncheckedValue(stored)) }
	}
	return v.state.reporting(a.run, rest)
}

// reporting runs a check, and reports any fault that it finds. An error of rest's is no such fault.
func (s *State) reporting(check func(rest func() error) error, rest func() error) error {
	var stopped error
	err := check(func() error {
		stopped = rest()
		return stopped
	})
	if stopped == nil && isFault(err) {
		s.report(err)
	}
	return err
}

// CheckFiles reads the manifest, every table and every segment of the view's copy from their files. Get
// and Scan may be answered by the cache, whatever has become of those. It calls
// rest between steps, and gives up with that function's error.
func (v *View) CheckFiles(rest func() error) error {
	if err := v.CheckHotFiles(rest); err != nil {
		return err
	}
	return v.state.scrubSegments(rest)
}

// CheckSegment is like AuditSegment, and reads past the kernel's cache.
func (v *View) CheckSegment(g *segment.Segment, visit func(key, value []byte), rest func() error) error {
	return v.state.reporting(func(rest func() error) error { return g.Scrub(visit, rest) }, rest)
}

// CheckHotFiles is like CheckFiles, but only makes sure that the segments are there.
func (v *View) CheckHotFiles(rest func() error) error {
	s := v.state
	for checked := false; !checked && s.folder.Current(s.name.cell) == s; {
		var err error
		checked = s.awaitRest(func() { err = errors.Join(s.checkNames(), s.checkOwnManifest()) })
		if err := cmp.Or(v.noteDamage(err), rest()); err != nil {
			return err
		}
	}
	for _, t := range s.listTables() {
		if err := cmp.Or(s.scrubTable(t), rest()); err != nil {
			return err
		}
	}
	return nil
}

// noteDamage reports a fault that a read has met. A view reads far sooner
// than the scrubber, and until then the copy would pass for a good one.
func (v *View) noteDamage(err error) error {
	if err != nil && !isCold(err) && isFault(files.AsDamage(err)) {
		v.state.report(files.AsDamage(err))
	}
	return err
}

// Close releases the view.
func (v *View) Close() error {
	defer v.state.users.Done()
	v.releaseHistory()
	v.segments.Release()
	return v.snapshot.Close()
}

func (v *View) releaseHistory() {
	if v.history != nil {
		v.history.Release()
	}
}
