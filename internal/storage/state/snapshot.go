package state

import (
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrowise/cellgate/internal/cell"
	"github.com/ferrowise/cellgate/internal/codec"
	"github.com/ferrowise/cellgate/internal/invariant"
)

// Snapshot is another store's Export as it arrives here. It is written, finished,
// and then installed or discarded. It implements replica.Snapshot.
type Snapshot struct {
	state *State
	// head gathers the listing. Then files are those still to come, and the
	// first one's size is what it still lacks.
	head    []byte
	listed  bool
	files   []listedFile
	file    vfs.File
	applied cell.Mark
	// spent says that it has been installed or discarded.
	spent atomic.Bool
}

// Receive starts a snapshot of a cell. Until it is installed, a restart removes it.
func (f *Folder) Receive(id cell.ID) *Snapshot { return &Snapshot{state: f.newState(id)} }

// Write takes the next bytes of the stream.
func (s *Snapshot) Write(p []byte) (int, error) {
	data := p
	if !s.listed {
		var err error
		if data, err = s.takeListing(p); err != nil {
			return 0, err
		}
	}
	for len(s.files) > 0 && (len(data) > 0 || s.files[0].size == 0) {
		n := min(int64(len(data)), s.files[0].size)
		if err := s.writeFile(data[:n]); err != nil {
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
	if s.head = append(s.head, p...); len(s.head) < lengthBytes {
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
	if l.code(&c); c.Done() != nil || l.cell != s.state.name.cell {
		return nil, fmt.Errorf("%w: the snapshot's listing is malformed, of another version or of another cell", ErrDamaged)
	}
	rest = s.head[end:]
	s.head, s.listed, s.files = nil, true, l.files
	return rest, s.state.folder.FS.MkdirAll(s.state.path(), 0o700)
}

// writeFile adds to the first of files, and syncs and checks it once it is whole.
func (s *Snapshot) writeFile(data []byte) (err error) {
	f := s.state.folder
	path := f.FS.PathJoin(s.state.path(), s.files[0].name)
	if s.file == nil {
		if s.file, err = f.FS.Create(path, vfs.WriteCategoryUnspecified); err != nil {
			return err
		}
	}
	if _, err := s.file.Write(data); err != nil {
		return err
	}
	if s.files[0].size -= int64(len(data)); s.files[0].size > 0 {
		return nil
	}
	err = errors.Join(s.file.Sync(), s.file.Close())
	s.file, s.files = nil, s.files[1:]
	if err == nil && strings.HasSuffix(path, tableSuffix) {
		err = s.state.checkTable(path)
	}
	return err
}

// Finish makes the snapshot durable and opens it, so that Install has little to do.
func (s *Snapshot) Finish() error {
	if !s.listed || len(s.files) > 0 {
		return fmt.Errorf("%w: the snapshot is cut short", ErrDamaged)
	}
	f := s.state.folder
	if err := errors.Join(SyncDir(f.FS, s.state.path()), SyncDir(f.FS, f.Dir)); err != nil {
		return err
	}
	if err := s.state.load(cell.Mark{}); err != nil {
		return err
	}
	s.applied = s.state.Flushed()
	return nil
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
	s.state.retire(deleteFiles)
}

// Install makes a finished snapshot a cell's state, durably and as one step.
func (f *Folder) Install(id cell.ID, s *Snapshot) error {
	invariant.Check(s.state.folder == f && s.state.name.cell == id, "a snapshot is installed where it was received")
	if s.spent.Swap(true) {
		return fmt.Errorf("install a snapshot of cell %d: it has expired", id)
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
	return nil
}
