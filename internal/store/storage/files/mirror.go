package files

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrowise/cellgate/internal/sys/atomicfile"
)

var errAltered = errors.New("it is not as it was written")

// Mirror has in memory the small private files that only a start reads, and so can mend them while the process runs.
// The zero value is ready, and safe for concurrent use.
type Mirror struct {
	// mu is held while any of the files is used.
	mu    sync.Mutex
	files map[string]mirrored
}

type mirrored struct {
	data   []byte
	folder ID
}

// Use runs a function that loads or replaces a file, and mirrors the file as that has left it. Nothing else may change it.
func (m *Mirror) Use(path string, use func() error) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if err := use(); err != nil {
		return err
	}
	if m.files == nil {
		m.files = map[string]mirrored{}
	}
	delete(m.files, path)
	data, err := os.ReadFile(path)
	folder, errFolder := Identify(vfs.Default.Stat(filepath.Dir(path)))
	if err == nil && errFolder == nil { // There need be no such file.
		m.files[path] = mirrored{data, folder}
	}
	return nil
}

// Mend writes again each file that the disk does not give back, and returns what was wrong. It writes in no other
// folder than the file's own: a mount point or an emptied disk must not come to look like that.
func (m *Mirror) Mend() (faults error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for path, f := range m.files {
		fault := CheckContents(path, f.data)
		if fault != nil && CheckPlace(vfs.Default, filepath.Dir(path), f.folder) == nil {
			fault = errors.Join(fault, atomicfile.Write(path, f.data, 0o600))
		}
		faults = errors.Join(faults, fault)
	}
	return faults
}

// CheckContents makes sure that the disk itself has a file as it was written.
func CheckContents(path string, want []byte) (fault error) {
	for range 2 { // Reading twice tells a wrong file from a wrong read.
		switch got, err := ReadFile(FromDisk(vfs.Default), path); {
		case err != nil:
			fault = err
		case !bytes.Equal(got, want):
			fault = errAltered
		default:
			return nil
		}
	}
	return fmt.Errorf("%s: %w", path, fault)
}
