package state

import (
	"bytes"
	"cmp"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/internal/store/storage/files"
)

// View is a state as it was at one entry, whatever happens to the copy later. It
// is a kv.Reader for one goroutine at a time.
type View struct {
	state    *State
	snapshot *pebble.Snapshot
	header   *header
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
	v := &View{state: s, snapshot: db.NewSnapshot()}
	v.header, err = readHeader(v.snapshot)
	if err != nil {
		return nil, errors.Join(v.noteDamage(err), v.Close())
	}
	return v, nil
}

// Applied is the last entry whose changes are in the view.
func (v *View) Applied() cell.Mark { return v.header.applied }

// Provisional reports whether the view's digests come from its own rows, so that an audit proves little.
func (v *View) Provisional() bool { return v.header.digests.Provisional }

// Get implements kv.Reader.
func (v *View) Get(key []byte) ([]byte, error) {
	value, err := get(v.snapshot, key)
	if err == nil {
		value, err = openRow(key, value)
	}
	return value, v.noteDamage(err)
}

// Scan implements kv.Reader.
func (v *View) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	return v.noteDamage(scanRows(v.snapshot, from, to, visit))
}

// Audit gives every row to visit, which may be nil, and then compares their sums with the digests. Only if it
// returns nil were they the right rows. It calls rest after each 256 KiB, and gives up with that function's error.
func (v *View) Audit(visit func(key, value []byte), rest func() error) error {
	a := newAudit(v.snapshot, v.header, integrity.FirstTable, integrity.LastTable)
	if visit != nil {
		a.visit = func(key, stored []byte) { visit(key, uncheckedValue(stored)) }
	}
	return v.run(a, rest)
}

func (v *View) run(a *audit, rest func() error) error {
	for {
		if more, err := a.step(); !more {
			return v.noteDamage(err)
		}
		if err := rest(); err != nil {
			return err
		}
	}
}

// CheckFiles reads the manifest and every table of the view's copy from their files. Get
// and Scan may be answered by the cache, whatever has become of those. It calls
// rest between steps, and gives up with that function's error.
func (v *View) CheckFiles(rest func() error) error {
	s := v.state
	for checked := false; !checked && s.folder.Current(s.name.cell) == s; {
		var err error
		checked = s.awaitRest(func() { err = errors.Join(s.checkNames(), s.eachManifest(files.DropCache), s.checkOwnManifest()) })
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
	if err != nil && isFault(asDamage(err)) {
		v.state.report(asDamage(err))
	}
	return err
}

// Close releases the view.
func (v *View) Close() error {
	defer v.state.users.Done()
	return v.snapshot.Close()
}

func get(r pebble.Reader, key []byte) ([]byte, error) {
	value, closer, err := r.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	return bytes.Clone(value), closer.Close()
}
