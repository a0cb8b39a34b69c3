package config

import (
	"fmt"
	"os"

	"github.com/ferrowise/cellgate/internal/sys/keyring"
)

// ArchiveKeys returns the keys of the backup and of cold history, or nil without `archive_key`.
// It reads their file at each call, so a key that is added there needs no reload.
func (c *Cluster) ArchiveKeys() (*keyring.Ring, error) {
	if c.ArchiveKey == "" {
		return nil, nil //nolint:nilnil // A nil Ring has no keys.
	}
	keys, err := keyring.Load(c.ArchiveKeyFile())
	if err != nil {
		return nil, fmt.Errorf("archive_key: %w", err)
	}
	return keys, nil
}

// ArchiveKeyFile returns the path of the file that archive_key names, or nothing if there is none.
func (c *Cluster) ArchiveKeyFile() string {
	if c.ArchiveKey == "" {
		return ""
	}
	return absolute(c.KeyDir, c.ArchiveKey)
}

// takeArchiveKey reads the file, since a wrong name would stop the backup on every store at once.
func (c *Cluster) takeArchiveKey(v *checker, spec *Spec) {
	c.ArchiveKey = spec.ArchiveKey
	_, err := c.ArchiveKeys()
	v.require(err == nil, at("archive_key"), "%v; `openssl rand -hex 32` prints a new key", err)
	// Nodes take a file of any mode: to refuse it there would stop the backup, and every read of cold history.
	if info, err := os.Stat(c.ArchiveKeyFile()); err == nil {
		v.require(info.Mode().Perm()&0o006 == 0, at("archive_key"),
			"every user of this machine can read or change %s: run `chmod o-rw` on it, and on each node's copy, which the node's user or group must own", c.ArchiveKeyFile())
	}
}

func (p *Plan) describeArchiveKey() string {
	switch p.Cluster.ArchiveKey {
	case p.old.ArchiveKey:
		return ""
	case "":
		return "encrypt nothing more, and read nothing that the backup and cold history have encrypted"
	}
	return fmt.Sprintf("encrypt the backup and cold history with the keys in %s, which each store and member needs", p.Cluster.ArchiveKey)
}
