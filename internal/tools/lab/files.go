package lab

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"

	"github.com/ferrowise/cellgate/internal/sys/filelock"
)

const (
	// formatVersion stamps the lab's own files.
	formatVersion = 1
	// The folder holds keys and tokens, so it is private.
	folderMode = 0o700
	fileMode   = 0o600
)

// stamped is the layout of the lab's own files.
type stamped[T any] struct {
	Version int `json:"version"`
	Content *T  `json:"content"`
}

func readFile[T any](path string, into *T) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	file := stamped[T]{Content: into}
	if err := json.Unmarshal(text, &file); err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	if file.Version != formatVersion {
		return fmt.Errorf("read %s: its version is %d, and this program reads %d", path, file.Version, formatVersion)
	}
	return nil
}

func writeFile[T any](path string, from *T) error {
	return replaceFile(path, fileMode, func(w io.Writer) error {
		out := json.NewEncoder(w)
		out.SetIndent("", " ")
		return out.Encode(stamped[T]{formatVersion, from})
	})
}

// replaceFile writes a file so that readers see the old one or the new, whole.
// The caller holds the lab's lock.
func replaceFile(path string, mode os.FileMode, write func(io.Writer) error) error {
	f, err := os.OpenFile(path+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, mode)
	if err != nil {
		return err
	}
	if err := errors.Join(write(f), f.Close()); err != nil {
		return fmt.Errorf("write %s: %w", path, errors.Join(err, os.Remove(f.Name())))
	}
	return os.Rename(f.Name(), path)
}

// locked runs f while no other command changes the lab.
func (l *Lab) locked(f func() error) error {
	folder, err := filelock.Await(l.dir)
	if err != nil {
		return err
	}
	defer func() { _ = folder.Close() }()
	return f()
}

// Binary is the copy of the program that the nodes run.
func (l *Lab) Binary() string { return l.path("bin", "cellgate") }

// install copies the program that the nodes run into the lab. The original may
// be rebuilt or, by `go run`, deleted.
func (l *Lab) install(program string) (err error) {
	if program == "" {
		program, err = os.Executable()
		if err != nil {
			return err
		}
	}
	return copyProgram(program, l.Binary())
}

func copyProgram(program, to string) error {
	source, err := os.Open(program)
	if err != nil {
		return fmt.Errorf("copy the program: %w", err)
	}
	defer func() { _ = source.Close() }()
	if err := os.MkdirAll(filepath.Dir(to), folderMode); err != nil {
		return err
	}
	// A child forked meanwhile would hold the copy open for writing, and nothing
	// could run it until that child let go.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	return replaceFile(to, folderMode, func(w io.Writer) error {
		_, err := io.Copy(w, source)
		return err
	})
}
