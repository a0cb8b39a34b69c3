package config

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"go.yaml.in/yaml/v3"

	"github.com/ferrowise/cellgate/internal/sys/atomicfile"
)

// Load reads and checks a cluster.yaml. An error names the line and the cause.
// It reads no other file, so it works on a machine that holds no secret.
func Load(path string) (*Cluster, error) {
	src, err := readSource(path)
	if err != nil {
		return nil, err
	}
	return parseCluster(src)
}

// Parse is Load for the text of a file at path.
func Parse(path string, text []byte) (*Cluster, error) {
	src, err := parseSource(path, text)
	if err != nil {
		return nil, err
	}
	return parseCluster(src)
}

func parseCluster(src *source) (*Cluster, error) {
	c := new(Cluster)
	// A later version's keys are unknown here, and its number says why.
	if err := src.decode(c); err != nil && c.Version <= Version {
		return nil, err
	}
	if c.Version > 1 && c.Version <= Version && !c.Complete {
		return nil, fmt.Errorf("%s: the file is cut short: its last line should be %q; copy it again", src.path, lastLine)
	}
	if err := c.check(); err != nil {
		return nil, src.locate(err)
	}
	dir, err := filepath.Abs(filepath.Dir(src.path))
	if err != nil {
		return nil, err
	}
	for i, n := range c.Nodes {
		c.Nodes[i].relativeDataDir = n.DataDir != "" && !filepath.IsAbs(n.DataDir)
	}
	c.mapPaths(func(path string) string { return absolute(dir, path) })
	c.index()
	return c, nil
}

func absolute(dir, path string) string {
	if filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(dir, path)
}

// hasInFolder reports whether an absolute path is inside the cluster's folder.
func (c *Cluster) hasInFolder(path string) bool {
	inside, err := filepath.Rel(c.KeyDir, path)
	return err == nil && filepath.IsLocal(inside)
}

// mapPaths changes the paths that move with the file.
func (c *Cluster) mapPaths(change func(string) string) {
	for i, n := range c.Nodes {
		if n.relativeDataDir {
			c.Nodes[i].DataDir = change(n.DataDir)
		}
	}
	c.KeyDir = change(c.KeyDir)
}

const (
	fileHeader = "# Written by cellgate. To change it, edit the file of sites and run `cellgate apply`.\n"
	// lastLine has no line end, so that the file needs every one of its bytes.
	lastLine = "complete: true"
)

// Save checks the configuration and replaces the file at path with it. The file
// may be in any folder: it still finds the same keys and data.
func (c *Cluster) Save(path string) error {
	if err := c.check(); err != nil {
		return fmt.Errorf("save %s: %w", path, err)
	}
	text, err := c.Encode(path)
	if err := errors.Join(err, os.MkdirAll(filepath.Dir(path), 0o755)); err != nil {
		return fmt.Errorf("save %s: %w", path, err)
	}
	return atomicfile.Write(path, text, publicMode)
}

// Encode returns the text of the configuration, for a file at path.
func (c *Cluster) Encode(path string) ([]byte, error) {
	dir, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	// Paths inside the cluster's folder are relative, so the folder can be copied.
	portable := c.Clone()
	portable.Complete = c.Version > 1
	portable.mapPaths(func(path string) string {
		if relative, err := filepath.Rel(dir, path); err == nil && c.hasInFolder(path) {
			return relative
		}
		return path
	})
	text := bytes.NewBufferString(fileHeader)
	encoder := yaml.NewEncoder(text)
	encoder.SetIndent(2)
	err = errors.Join(encoder.Encode(portable), encoder.Close())
	return bytes.TrimSuffix(text.Bytes(), []byte("\n")), err
}
