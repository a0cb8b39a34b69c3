package cold

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/store/storage/files"
	"github.com/ferrowise/cellgate/internal/store/storage/immutable"
)

// A volume's local file has its manifest, and then the directory of each part, all as they are stored. It is opened
// only for a read. If it fails in any way, the same bytes come from a place.

const localPrefix = "directories-"

var errLocal = errors.New("the local copy of a directory has another hash")

func (v *Volume) localName() string { return localPrefix + strings.ReplaceAll(v.Folder(), "/", "-") }

// IsLocalFile reports whether a name could be that of a volume's local file.
func IsLocalFile(file string) bool { return strings.HasPrefix(file, localPrefix) }

func (r *reader) readLocal(fs vfs.FS, b block, offset int) ([]byte, error) {
	file, err := fs.Open(fs.PathJoin(r.Dir.Path, r.volume.localName()), vfs.RandomReadsOption)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	stored := make([]byte, b.length)
	err = immutable.ReadFull(file, stored, int64(offset))
	if err == nil && hashOf(stored) != b.hash {
		err = errLocal
	}
	return stored, err
}

// stock writes the volume's local file, unless the disk has it whole.
func (r *reader) stock(ctx context.Context) error {
	v, disk := r.volume, files.FromDisk(r.Dir.FS)
	lacks := func(b block, offset int) bool {
		_, err := r.readLocal(disk, b, offset)
		return err != nil
	}
	if !lacks(v.listing(), headerBytes) && !slices.ContainsFunc(r.parts, func(p part) bool { return lacks(p.directory, p.local) }) {
		return nil
	}
	draft, err := immutable.NewDraft(r.Dir.FS, r.Dir.Path)
	if err != nil {
		return err
	}
	defer draft.Discard()
	_ = draft.Write(r.appendHeader(nil)) // Seal gives any error.
	stored, err := r.fetchStored(ctx, 0, v.manifest, v.listing())
	_ = draft.Write(stored)
	for i := 0; i < len(r.parts) && err == nil; i++ {
		stored, err = r.fetchStored(ctx, i+1, r.parts[i].object, r.parts[i].directory)
		_ = draft.Write(stored)
	}
	if err != nil {
		return err
	}
	file, err := draft.Seal(func(*codec.Coder) {})
	if err != nil {
		return err
	}
	defer file.Release()
	return draft.Publish(file, v.localName())
}

// LacksFiles reports whether some volume's local file is missing. It reads none.
func (h *History) LacksFiles() bool {
	listed, _ := h.Dir.FS.List(h.Dir.Path) // Restock tells of a failure.
	slices.Sort(listed)
	return slices.ContainsFunc(h.volumes, func(v *Volume) bool {
		_, found := slices.BinarySearch(listed, v.localName())
		return !found
	})
}

// Restock fetches the local files that are missing or damaged, as after a refill. Until then, a read of such a volume takes two more.
func (h *History) Restock(ctx context.Context, rest func() error) (err error) {
	for _, v := range h.volumes {
		r, failure := h.openVolume(ctx, v)
		if failure == nil {
			failure = r.stock(ctx)
		}
		if ended := rest(); ended != nil {
			return ended
		}
		err = errors.Join(err, failure)
	}
	return err
}

// Tidy removes what a crash, or another history of the cell, has left in the folder. Nothing else may be writing there.
func (h *History) Tidy() error {
	d, live := h.Dir, map[string]bool{}
	for _, v := range h.volumes {
		live[v.localName()] = true
	}
	listed, err := d.FS.List(d.Path)
	for _, file := range listed {
		if IsLocalFile(file) && !live[file] {
			err = errors.Join(err, d.FS.Remove(d.FS.PathJoin(d.Path, file)))
		}
	}
	return errors.Join(err, h.index.Tidy())
}
