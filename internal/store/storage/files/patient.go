package files

import (
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Patient returns a file system that has retry run each link, and each change to the paths which needed picks, as often as it likes.
// A write goes on from where it stopped. A sync is never repeated: after one has failed, the kernel may have dropped its pages.
func Patient(inner vfs.FS, needed func(path string) bool, retry func(change func() error) error) vfs.FS {
	return &patientFS{inner, needed, retry}
}

type patientFS struct {
	vfs.FS
	needed func(string) bool
	retry  func(func() error) error
}

func (p *patientFS) Unwrap() vfs.FS { return p.FS }

func (p *patientFS) change(path string, do func() error) error {
	if !p.needed(path) {
		return do()
	}
	return p.retry(do)
}

func (p *patientFS) open(path string, open func() (vfs.File, error)) (file vfs.File, err error) {
	err = p.change(path, func() (err error) {
		file, err = open()
		return err
	})
	if err != nil || !p.needed(path) {
		return file, err
	}
	return &patientFile{file, p.retry}, nil
}

func (p *patientFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return p.open(path, func() (vfs.File, error) { return p.FS.Create(path, category) })
}

func (p *patientFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	return p.open(path, func() (vfs.File, error) { return p.FS.OpenReadWrite(path, category, opts...) })
}

func (p *patientFS) MkdirAll(path string, perm os.FileMode) error {
	return p.change(path, func() error { return p.FS.MkdirAll(path, perm) })
}

func (p *patientFS) Rename(from, to string) error {
	return p.change(to, func() error { return p.FS.Rename(from, to) })
}

func (p *patientFS) Link(from, to string) error {
	return p.retry(func() error { return p.FS.Link(from, to) })
}

type patientFile struct {
	vfs.File
	retry func(func() error) error
}

func (f *patientFile) Write(data []byte) (written int, err error) {
	err = f.retry(func() error {
		n, err := f.File.Write(data[written:])
		written += n
		return err
	})
	return written, err
}

func (f *patientFile) WriteAt(data []byte, offset int64) (written int, err error) {
	err = f.retry(func() error {
		n, err := f.File.WriteAt(data[written:], offset+int64(written))
		written += n
		return err
	})
	return written, err
}
