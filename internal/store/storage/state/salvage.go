package state

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/internal/protocol/period"
	"github.com/ferrowise/cellgate/internal/store/storage/files"
	"github.com/ferrowise/cellgate/internal/store/storage/immutable"
	"github.com/ferrowise/cellgate/internal/store/storage/salvage"
	"github.com/ferrowise/cellgate/internal/store/storage/segment"
	"github.com/ferrowise/cellgate/kv"
)

// Copies also lend each other their hot tables, damaged as they are. From those a state is made again as it was at its own
// last entry, so nothing changes that the copy has told others. It can use no table that is newer, and so the copy
// that has applied the most is the first to succeed. The others then get its snapshots.

// LendTables lists the hot tables of a cell's state, oldest first.
func (f *Folder) LendTables(id cell.ID) []string { return f.Current(id).tableFiles() }

func (s *State) tableFiles() []string {
	names, _ := s.folder.FS.List(s.path()) // What cannot be listed is lost.
	names = slices.DeleteFunc(names, func(file string) bool { return !isHotTable(file) })
	slices.SortFunc(names, func(a, b string) int { return cmp.Or(len(a)-len(b), strings.Compare(a, b)) })
	return names
}

func isHotTable(file string) bool {
	number, ok := strings.CutSuffix(file, tableSuffix)
	_, err := strconv.ParseUint(number, 10, 64)
	return ok && err == nil
}

// Salvage makes a state's database again. It is for one goroutine, which closes it.
type Salvage struct {
	// At is the last entry in the state.
	At    cell.Mark
	state *State
	// scratch has the fetched tables, of which unsurveyed are one copy's. It has no marker, so a start removes it.
	scratch    string
	unsurveyed []string
	pool       salvage.Pool
	// digests has those that any header or entry has given, and inTables the application's tables that are in any database.
	digests  map[cell.Mark]*integrity.Digests
	inTables [integrity.LastTable + 1]bool
	// inOwnTables has those that are in this copy's.
	inOwnTables [integrity.LastTable + 1]bool
	// periodRows has the longest value that has been seen for each row of package period, which names its volume if any does.
	periodRows map[string][]byte
}

// Salvage returns nil unless the fault of a cell's state is in its database. It has read what is left of that.
func (f *Folder) Salvage(id cell.ID) *Salvage {
	s := f.Current(id)
	if !s.isMendable() || !s.hasFlushed() || f.Unreadable() || !s.use() {
		return nil
	}
	v := &Salvage{At: s.Applied(), state: s, scratch: f.path(f.newName(id), ""), digests: map[cell.Mark]*integrity.Digests{{}: {}}, periodRows: map[string][]byte{}}
	if !s.hasLostHotFiles() {
		v.Close()
		return nil
	}
	for _, file := range s.tableFiles() {
		v.unsurveyed = append(v.unsurveyed, f.FS.PathJoin(s.path(), file))
	}
	v.EndCopy()
	v.inOwnTables = v.inTables
	return v
}

// isMendable reports whether the state has a fault that sound files would end.
func (s *State) isMendable() bool {
	fault := s.fault.Load()
	return fault != nil && !isSpoilt(*fault)
}

func (s *State) hasLostHotFiles() bool {
	if _, err := s.fs.Stat(s.folder.path(s.name, wrongSuffix)); !errors.Is(err, fs.ErrNotExist) {
		return false // Its digests may be what is wrong.
	}
	s.flushing.Lock()
	defer s.flushing.Unlock()
	return s.database() == nil || s.checkHotNames() != nil || s.checkOwnManifest() != nil || s.checkTables(true) != nil
}

// AddTable takes the next of the tables that another copy lends, or as much of it as arrives.
func (v *Salvage) AddTable(contents io.Reader) error {
	path := v.state.folder.FS.PathJoin(v.scratch, fmt.Sprint(len(v.pool.Copies), "-", len(v.unsurveyed)))
	v.unsurveyed = append(v.unsurveyed, path)
	return v.state.folder.saveLoan(path, contents)
}

// EndCopy follows the last table of each copy.
func (v *Salvage) EndCopy() {
	f := v.state.folder
	remains := salvage.Survey(f.FS, v.unsurveyed, v.At.Position, v.noteRow)
	v.pool.Copies, v.unsurveyed = append(v.pool.Copies, remains), nil
}

func (v *Salvage) noteRow(key, stored []byte) cell.Position {
	v.inTables[key[0]] = true
	if period.IsKey(key) {
		if value, _, err := integrity.CheckRow(key, stored); err == nil {
			v.notePeriod(key, value)
		}
	}
	if !bytes.Equal(key, headerKey) {
		return 0
	}
	h, err := decodeHeader(stored)
	if err != nil {
		return 0
	}
	if !h.digests.Provisional { // Those prove nothing.
		v.digests[h.applied] = &h.digests
	}
	return h.applied.Position
}

func (v *Salvage) notePeriod(key, value []byte) {
	if period.IsKey(key) && len(value) > len(v.periodRows[string(key)]) {
		v.periodRows[string(key)] = bytes.Clone(value)
	}
}

// flushedPeriods may give an unopened state a volume that was named later. Its index tells how many it had adopted, and the digests prove that.
func (v *Salvage) flushedPeriods(s *State) *periods {
	if !s.IsUnopened() {
		return s.knownPeriods()
	}
	p := new(periods)
	for _, key := range slices.Sorted(maps.Keys(v.periodRows)) {
		row, _ := period.Decode([]byte(key), v.periodRows[key]) // The keying's is none.
		if row != nil && row.End.Position > v.At.Position || p.put([]byte(key), v.periodRows[key], s.folder.Schema) != nil {
			break
		}
	}
	return p
}

// AddLog takes the entries that follow a mark and lead towards At. It comes after all tables, and each copy's log comes in order.
func (v *Salvage) AddLog(after cell.Mark, entries []cell.Entry) {
	var digests *integrity.Digests
	for _, e := range entries {
		if known := v.digests[after]; known != nil {
			digests = new(*known)
		}
		after = cell.Mark{Epoch: e.Epoch, Position: after.Position + 1}
		if digests != nil {
			if err := digests.Apply(e, noRows{}); err != nil {
				digests = nil
			}
		}
		layout := v.state.layout()
		_ = kv.Changes(e.Changes).Each(func(key, value []byte) { // The digests show if any is missing.
			v.notePeriod(key, value)
			if len(key) > 0 && (v.inTables[key[0]] || !layout.Seals(key)) {
				_, stored, _ := addRow(nil, key, value, integrity.Hash(key, value)).Cut()
				v.pool.Log(after.Position, key, stored)
			}
		})
	}
	if digests != nil {
		v.digests[after] = digests
	}
}

// noRows is the integrity.Rows of one who wants only the digests.
type noRows struct{}

func (noRows) Get([]byte) ([]byte, error)   { return nil, salvage.ErrIncomplete }
func (noRows) Change(_, _ []byte, _ uint64) {}

// Repair is Folder.Repair for a state with no database, by the digests that have been gathered. After it, Finish may be tried again.
func (v *Salvage) Repair() *Repair {
	digests := v.digests[v.At]
	if digests == nil || v.state.database() != nil {
		return nil
	}
	// The lost segments may have been all that showed a table's kind. A wrong guess names a segment that no rows add up to.
	var sealed uint64
	for table := kv.FirstKeyByte; table <= integrity.LastTable; table++ {
		if t := byte(table); !v.inTables[t] || !v.inOwnTables[t] && v.state.folder.Schema.IsAppendOnly(t) {
			sealed += digests.Table(t)
		}
	}
	return v.state.repair(v.flushedPeriods, func([]segment.Name) uint64 { return sealed })
}

// Finish returns a snapshot that has passed its audit, which the caller has installed and then discards.
func (v *Salvage) Finish() (*Snapshot, error) {
	old, f := v.state, v.state.folder
	digests := v.digests[v.At]
	if old.database() != nil {
		digests = new(old.Digests())
	}
	if digests == nil {
		return nil, salvage.ErrIncomplete
	}
	s := &Snapshot{state: f.newState(old.name.cell), base: old, applied: v.At, reused: map[string]reuse{}}
	err := v.build(s, &header{applied: v.At, digests: *digests})
	if bad, ok := errors.AsType[*immutable.Error](err); ok && isFault(err) {
		err = s.sealedFailed(bad) // A Repair then knows of it.
	}
	f.snapshotFailed(old.name.cell, err)
	for err == nil && !s.audited {
		_, err = s.Audit()
		err = cmp.Or(err, old.pause())
	}
	if err != nil {
		s.Discard()
		return nil, err
	}
	return s, nil
}

func (v *Salvage) build(s *Snapshot, h *header) error {
	next := s.state
	db, err := next.openToWrite()
	if err == nil {
		err = s.inheritSegments(h, v.flushedPeriods(v.state))
	}
	if err != nil {
		return err
	}
	layout, w := next.layout(), next.newTableWriter(bottomLevel)
	h.countSealed(layout)
	isHot := func(key []byte) bool { return key[0] >= integrity.FirstTable && !layout.Seals(key) }
	err = w.put(headerKey, h.encode())
	if err == nil {
		err = v.pool.Rows(isHot, h.digests.Total()-h.sealed, v.state.pause, w.put)
	}
	if err := errors.Join(err, w.finish()); err != nil {
		return err
	}
	if err := next.adopt(db, new(trail), w.paths); err != nil {
		return err
	}
	h.periods, err = next.folder.readPeriods(db)
	if err != nil {
		return err
	}
	next.standAt(h)
	next.countFetched(h.periods)
	next.adoption.due.Store(true)
	next.measure()
	s.planAudits()
	return files.SyncDir(next.fs, next.path())
}

// inheritSegments gives a salvaged state the sealed files of the old one, and new ones for the rows that were only in its buffers.
func (s *Snapshot) inheritSegments(h *header, flushedPeriods *periods) error {
	old, next := s.base, s.state
	old.flushing.Lock()
	defer old.flushing.Unlock()
	if !s.Mends() { // From here on its fault cannot end, so its buffers stay as they are.
		return ErrReplaced
	}
	flushed := &header{applied: old.Flushed(), digests: h.digests, periods: flushedPeriods}
	h.periods = old.appliedPeriods()
	if old.IsUnopened() {
		h.periods = flushedPeriods
	}
	for _, file := range old.sealedFiles() {
		if f, _ := parseSealed(file); f.kind == aSegment && f.To > flushed.applied.Position {
			continue
		}
		if err := next.fs.Link(next.fs.PathJoin(old.path(), file), next.fs.PathJoin(next.path(), file)); err != nil {
			return files.Unreadable(err)
		}
		s.reused[file] = reuse{from: old}
	}
	floor, err := next.findFloor(flushed.periods)
	if err != nil {
		return err
	}
	flushed.sealed = floor.Digests.Total() + segment.Total(segment.Above(old.segmentsThrough(flushed.applied.Position), floor.End))
	if flushed.applied != h.applied {
		old.rewindSealed(flushed)
	}
	segments, err := next.openSegments(flushed)
	if err != nil {
		return err
	}
	next.changeSegments(func(*segment.Set) *segment.Set { return segments })
	old.mu.Lock()
	buffers, ends := []*buffer{old.mu.frozen, old.mu.active}, []*header{old.mu.frozenAt, h}
	old.mu.Unlock()
	for i, b := range buffers {
		if b != nil && err == nil {
			next.standAt(flushed)
			flushed, err = ends[i], next.sealLocked(b, ends[i], func(_, _ []byte) error { return nil })
		}
	}
	return err
}

// rewindSealed gives the tables that are in segments the digests that they had at a header's entry.
func (s *State) rewindSealed(h *header) {
	segments := s.segments().Through(h.applied.Position)
	defer segments.Release()
	sealed := segments.Digests()
	for table := range integrity.LastTable + 1 {
		if t := byte(table); segments.Seals([]byte{t}) {
			h.digests.Add(t, sealed.Table(t)-h.digests.Table(t))
		}
	}
}

// Close removes what has been fetched.
func (v *Salvage) Close() {
	_ = v.state.folder.FS.RemoveAll(v.scratch) // The next start tries again.
	v.state.users.Done()
}

// Mends reports whether the state from which a snapshot was salvaged still stands where it did, and still needs it.
func (s *Snapshot) Mends() bool {
	return s.base.checkCurrent() == nil && s.base.isMendable() && s.base.Applied() == s.applied
}
