package lab

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// ownPrograms is the folder of the programs that single nodes run in place of the lab's, until the next Up.
func (l *Lab) ownPrograms() string { return l.path("bin", "nodes") }

// ownProgram is a link to one of those, if the node has one.
func (l *Lab) ownProgram(n Node) string { return filepath.Join(l.ownPrograms(), n.Name) }

// Restart stops a node or a site's nodes, and starts them again. Unless program is empty, they run a copy of that from now on.
func (l *Lab) Restart(nodeOrSite, program string) error {
	nodes, err := l.find(nodeOrSite)
	if err == nil && program != "" {
		err = l.assign(nodes, program)
	}
	if err == nil {
		err = l.Stop(nodeOrSite)
	}
	if err != nil {
		return err
	}
	return l.Start(nodeOrSite)
}

// assign keeps one copy of each program, however many nodes run it.
func (l *Lab) assign(nodes []Node, program string) error {
	content, err := os.ReadFile(program)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	name := fmt.Sprintf("%x", sha256.Sum256(content))
	return l.locked(func() error {
		kept := filepath.Join(l.ownPrograms(), name)
		_, err := os.Stat(kept)
		if errors.Is(err, fs.ErrNotExist) {
			err = copyProgram(program, kept)
		}
		for _, n := range nodes {
			if err == nil {
				err = errors.Join(os.RemoveAll(l.ownProgram(n)), os.Symlink(name, l.ownProgram(n)))
			}
		}
		return err
	})
}
