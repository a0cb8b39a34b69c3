package state

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/internal/store/storage/files"
	"github.com/ferrowise/cellgate/internal/store/storage/immutable"
	"github.com/ferrowise/cellgate/internal/sys/invariant"
)

// Snapshot is another store's Export as it arrives here. It is written, finished,
// and then installed or discarded. It implements replica.Snapshot.
type Snapshot struct {
	state *State
	// base is what a difference would be applied to, or what the snapshot was salvaged from. It may be nil.
	base *State
	// head gathers the listing. Then files are those still to come, and the
	// first one's size is what it still lacks.
	head    []byte
	listed  bool
	listing listing
	// bytes is the size of the files that it lacked at first.
	bytes int64
	// expected is this snapshot's part of the folder's.
	expected atomic.Int64
	files    []listedFile
	file     vfs.File
	// unchecked names the tables that were taken from this disk, and have not been read yet.
	unchecked []string
	// unsynced has the whole files that are left for Sync. synced says that it has run, with syncErr.
	unsynced []vfs.File
	synced   bool
	syncErr  error
	applied  cell.Mark
	// reused has the sealed files that were taken from this disk.
	reused map[string]reuse
	// These are for share.go.
	claims             *claims
	mayShare, isHelper bool
	// audits has those that are left, once the snapshot is open. audited says that all have passed.
	audits  []func() (more bool, err error)
	audited bool
	// spent says that it has been installed or discarded.
	spent atomic.Bool
}

// Receive starts a snapshot of a cell. Until it is installed, a restart removes it.
func (f *Folder) Receive(id cell.ID) *Snapshot {
	return &Snapshot{state: f.newState(id), base: f.baseFor(id)}
}

// Base is the point to give to the source's ExportSince.
func (s *Snapshot) Base() Point {
	if s.base == nil {
		return Point{}
	}
	return s.base.point()
}

// IsDifference reports whether the source has sent only what Base lacks.
func (s *Snapshot) IsDifference() bool { return s.listing.isDifference() }

// Skip passes over as many whole units of the stream as an earlier attempt has
// already brought, and returns their number.
func (s *Snapshot) Skip(unitBytes int64) int64 {
	var held int64
	for i := 0; i < len(s.files) && s.files[i].held; i++ {
		held += s.files[i].size
	}
	for left := held - held%unitBytes; left > 0; {
		n := min(left, s.files[0].size)
		s.passOver(n)
		left -= n
	}
	return held / unitBytes
}

func (s *Snapshot) passOver(bytes int64) {
	s.files[0].size -= bytes
	if s.files[0].size == 0 {
		s.files = s.files[1:]
	}
}

// expect changes what the snapshot has still to write.
func (s *Snapshot) expect(bytes int64) {
	if s.isHelper {
		return // The snapshot that it helps has found room for all.
	}
	s.expected.Add(bytes)
	s.state.folder.expected.Add(bytes)
}

func (s *Snapshot) pathOf(file listedFile) string {
	return s.state.folder.FS.PathJoin(s.state.path(), file.name)
}

// failed sees to it that the next attempt does not meet the same damage.
func (s *Snapshot) failed(err error) error {
	if bad, ok := errors.AsType[*immutable.Error](err); ok && isFault(err) {
		return s.sealedFailed(bad)
	}
	if isDamage(err) {
		s.reuseNothing()
	}
	s.state.folder.snapshotFailed(s.state.name.cell, err)
	return err
}

func (s *Snapshot) reuseNothing() {
	s.state.folder.dropPartial(s.state.name.cell)
	if s.IsDifference() && s.base != nil {
		s.base.distrusted.Store(true)
	}
	for _, r := range s.reused {
		if r.from != nil && !s.IsDifference() { // After a difference, a whole hot state is tried first.
			r.from.segmentsDistrusted.Store(true)
		}
	}
}

// CheckReused reads one more of the hot tables that did not travel: those of a difference's base, and of
// an earlier attempt. It reports whether others are left. It is a part of Finish, for a caller who would pace it.
func (s *Snapshot) CheckReused() (more bool, err error) {
	if len(s.unchecked) == 0 {
		return false, nil
	}
	table := s.unchecked[0]
	if err := s.state.checkTableOnDisk(s.pathOf(listedFile{name: table})); err != nil {
		if isFault(err) {
			s.reuseNothing() // A sector that cannot be read may stay so.
			if s.IsDifference() {
				s.base.reportLinked(table, err)
			}
		}
		return false, err
	}
	s.unchecked = s.unchecked[1:]
	return len(s.unchecked) > 0, nil
}

// Write takes the next bytes of the stream. It returns ErrNoRoom rather than fill the disk.
func (s *Snapshot) Write(p []byte) (int, error) {
	data := p
	if !s.listed {
		var err error
		data, err = s.takeListing(p)
		if err != nil {
			return 0, err
		}
	}
	for len(s.files) > 0 && (len(data) > 0 || s.files[0].size == 0) {
		n := min(int64(len(data)), s.files[0].size)
		if s.files[0].held {
			s.passOver(n)
		} else if err := s.writeFile(data[:n]); err != nil {
			s.state.folder.snapshotFailed(s.state.name.cell, err)
			return 0, err
		}
		data = data[n:]
	}
	if len(data) > 0 {
		return 0, fmt.Errorf("%w: the snapshot is longer than its files", ErrDamaged)
	}
	return len(p), nil
}

// takeListing returns the bytes of p that follow the listing.
func (s *Snapshot) takeListing(p []byte) (rest []byte, err error) {
	s.head = append(s.head, p...)
	if len(s.head) < lengthBytes {
		return nil, nil
	}
	end := lengthBytes + int(binary.LittleEndian.Uint32(s.head))
	if end > maxListingBytes {
		return nil, fmt.Errorf("%w: the snapshot's listing is too long", ErrDamaged)
	}
	if len(s.head) < end {
		return nil, nil
	}
	var l listing
	c := codec.Reader(s.head[lengthBytes:end])
	l.code(&c)
	if c.Done() != nil || l.cell != s.state.name.cell {
		return nil, fmt.Errorf("%w: the snapshot's listing is malformed, of another version or of another cell", ErrDamaged)
	}
	rest = s.head[end:]
	s.head, s.listed, s.listing, s.files = nil, true, l, slices.Clone(l.files)
	return rest, s.failed(s.begin())
}

// begin makes the snapshot's folder, with what need not be fetched, if the rest will fit.
func (s *Snapshot) begin() (err error) {
	if s.IsDifference() {
		err = s.cloneBase()
	} else {
		err = s.state.folder.FS.MkdirAll(s.state.path(), 0o700)
	}
	if err != nil {
		return err
	}
	s.reuseSealed()
	if !s.isHelper {
		s.reusePartial()
	}
	for _, file := range s.files {
		if !file.held {
			s.bytes += file.size
			s.expect(file.size)
		} else if !file.isSealed() {
			s.unchecked = append(s.unchecked, file.name)
		}
	}
	if err := s.state.folder.checkRoom(); err != nil {
		return err
	}
	s.maybeShare()
	return nil
}

// writeFile adds to the first of files, and checks it once it is whole.
// It syncs the file then only if another attempt might use it, or too many are open.
func (s *Snapshot) writeFile(data []byte) (err error) {
	f, file := s.state.folder, s.files[0]
	path := s.pathOf(file)
	if s.file == nil {
		// The store's own writes may have taken the room since the last one.
		if err := f.checkRoom(); err != nil {
			return err
		}
		s.file, err = f.FS.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		s.file = files.WriteBack(s.file)
	}
	if _, err := s.file.Write(data); err != nil {
		return err
	}
	s.expect(-int64(len(data)))
	s.files[0].size -= int64(len(data))
	if s.files[0].size > 0 {
		return nil
	}
	if s.resumable() || !f.unsynced.TryAcquire(1) {
		err = errors.Join(s.file.Sync(), s.file.Close())
	} else {
		s.unsynced = append(s.unsynced, s.file)
	}
	s.file, s.files = nil, s.files[1:]
	if err != nil || !file.isTable() {
		return err
	}
	if !file.isSealed() { // The audit reads all of that.
		if err := s.state.checkTable(path); err != nil {
			return err
		}
	}
	s.savePartial(file)
	s.claimNext()
	return nil
}

// Sync makes a whole snapshot durable. It is the part of Finish that only waits for the disk,
// for a caller who would have that overlap with others.
func (s *Snapshot) Sync() (err error) {
	if s.synced {
		return s.syncErr
	}
	if !s.listed || len(s.files) > 0 {
		return fmt.Errorf("%w: the snapshot is cut short", ErrDamaged)
	}
	for _, file := range s.unsynced {
		err = errors.Join(err, file.Sync(), file.Close())
	}
	f := s.state.folder
	err = errors.Join(err, files.SyncDir(s.state.fs, s.state.path()), files.SyncDir(s.state.fs, f.Dir))
	f.unsynced.Release(int64(len(s.unsynced)))
	s.unsynced, s.synced, s.syncErr = nil, true, err
	f.snapshotFailed(s.state.name.cell, err)
	return err
}

// Finish makes the snapshot durable, and checks, opens and audits it, so that Install has little to do.
func (s *Snapshot) Finish() error {
	err := s.Open()
	for err == nil && !s.audited {
		_, err = s.Audit()
	}
	return err
}

// Audit adds up some more rows of an open snapshot, and reports whether others are left. It is the last
// part of Finish, for a caller who would pace it.
func (s *Snapshot) Audit() (more bool, err error) {
	more, err = s.audits[0]()
	if err != nil {
		return false, s.failed(err)
	}
	if !more {
		s.audits = s.audits[1:]
	}
	s.audited = len(s.audits) == 0
	return !s.audited, nil
}

// Open is all of Finish but the audit.
func (s *Snapshot) Open() error {
	if err := s.Sync(); err != nil {
		return err
	}
	for len(s.unchecked) > 0 {
		if _, err := s.CheckReused(); err != nil {
			return err
		}
	}
	err := s.state.loadDatabase(cell.Mark{})
	if err == nil && s.IsDifference() {
		err = s.applyDeltas()
	}
	if err == nil {
		err = s.state.loadSegments()
	}
	if err != nil {
		return s.failed(err)
	}
	s.applied = s.state.Flushed()
	s.planAudits()
	return nil
}

func (s *Snapshot) planAudits() {
	rows := flushedRows{db: s.state.database(), segments: s.state.segments(), header: &header{digests: s.state.Digests()}}
	hot := newHotAudit(rows, integrity.FirstTable, integrity.LastTable)
	s.audits = append(s.audits, func() (bool, error) {
		more, err := hot.step()
		return more, files.AsDamage(err)
	})
	s.planSegmentChecks(rows.segments)
	s.planRunChecks(rows.segments)
	s.planKeptChecks()
}

// Applied is the last entry whose changes are in a finished snapshot.
func (s *Snapshot) Applied() cell.Mark { return s.applied }

// Spent reports whether the snapshot has been installed or discarded.
func (s *Snapshot) Spent() bool { return s.spent.Load() }

// Discard removes the snapshot, unless it has been installed. It may race with Install.
func (s *Snapshot) Discard() {
	if s.spent.Swap(true) {
		return
	}
	if s.file != nil {
		_ = s.file.Close() // It is about to be removed.
	}
	for _, file := range s.unsynced {
		_ = file.Close()
	}
	s.state.folder.unsynced.Release(int64(len(s.unsynced)))
	s.expect(-s.expected.Load())
	s.state.retire(deleteFiles)
}

// Install makes a finished snapshot a cell's state, durably and as one step.
func (f *Folder) Install(id cell.ID, s *Snapshot) error {
	invariant.Check(s.state.folder == f && s.state.name.cell == id, "a snapshot is installed where it was received")
	invariant.Check(s.audited, "a snapshot is audited before it is installed")
	if s.spent.Swap(true) {
		return fmt.Errorf("install a snapshot of cell %d: it has expired", id)
	}
	if !s.state.Sound() { // A compaction has met damage in what was cloned.
		s.state.retire(deleteFiles)
		return s.failed(*s.state.fault.Load())
	}
	old := f.current[id].Swap(s.state)
	if err := s.state.replace(old); err != nil {
		old.retire(keepFiles)
		err = fmt.Errorf("install a snapshot of cell %d: %w", id, err)
		f.fail(err)
		return err
	}
	if old.Sound() {
		old.retire(deleteFiles)
	} else {
		old.retire(setAside)
	}
	f.dropKept(f.kept[id].Load())
	f.workers.Go(func() { f.dropPartial(id) })
	signal(f.replan)
	signal(f.reindex)
	signal(f.readopt)
	return nil
}
