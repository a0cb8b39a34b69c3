package faultfs

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const sectorBytes = 512

// Damage spoils one file under a folder, or all of its kind, durably, whether or not
// they are in use. Each kind is as likely as any other. It returns the kind and what
// it did, or nothing if there is no file.
func (d *Disk) Damage(r *rand.Rand, dir string) (kind, what string, err error) {
	files := d.Unfaulted()
	byKind := map[string][]string{}
	gather(files, dir, byKind)
	kinds := slices.Sorted(maps.Keys(byKind))
	if len(kinds) == 0 {
		return "", "", nil
	}
	kind = kinds[r.IntN(len(kinds))]
	names := byKind[kind]
	if i := r.IntN(len(names)); r.IntN(2) == 0 {
		names = names[i : i+1]
	}
	var done []string
	for _, name := range names {
		how, failure := spoil(r, files, name)
		done, err = append(done, name+" "+how), errors.Join(err, failure, syncPath(files, path.Dir(name)))
	}
	return kind, strings.Join(done, "; "), err
}

// gather sorts the files under a folder by what is left of their paths without numbers.
func gather(files vfs.FS, dir string, byKind map[string][]string) {
	names, _ := files.List(dir) // A folder that is missing has no files.
	slices.Sort(names)
	for _, name := range names {
		name = path.Join(dir, name)
		if info, err := files.Stat(name); err == nil && info.IsDir() {
			gather(files, name, byKind)
			continue
		}
		kind := strings.Join(strings.FieldsFunc(name, func(c rune) bool { return c >= '0' && c <= '9' }), "N")
		byKind[kind] = append(byKind[kind], name)
	}
}

func spoil(r *rand.Rand, files vfs.FS, name string) (how string, err error) {
	data, err := read(files, name)
	used := len(bytes.TrimRight(data, "\x00"))
	if err != nil || used == 0 || r.IntN(8) == 0 {
		return "is deleted", errors.Join(err, files.Remove(name))
	}
	// Damage near the end looks most like a write that a crash has torn.
	at := r.IntN(used)
	if r.IntN(2) == 0 {
		at = used - 1 - r.IntN(min(used, 32))
	}
	var file vfs.File
	switch r.IntN(4) {
	case 0:
		how, data = "is cut short", data[:at]
		file, err = files.Create(name, vfs.WriteCategoryUnspecified)
	case 1:
		how, at = "has a sector of zeros", at-at%sectorBytes
		clear(data[at:min(at+sectorBytes, len(data))])
	default:
		how = "has a flipped bit"
		data[at] ^= 1 << r.IntN(8)
	}
	if file == nil && err == nil {
		file, err = files.OpenReadWrite(name, vfs.WriteCategoryUnspecified)
	}
	if err != nil {
		return how, err
	}
	_, err = file.WriteAt(data, 0)
	return fmt.Sprintf("%s at byte %d of %d", how, at, used), errors.Join(err, file.Sync(), file.Close())
}

func read(files vfs.FS, name string) ([]byte, error) {
	file, err := files.Open(name)
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(file)
	return data, errors.Join(err, file.Close())
}

func syncPath(files vfs.FS, name string) error {
	dir, err := files.OpenDir(name)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
